package claims

// A mount writes to the file that it has locked, wherever that is. The SDK's programs write to a path. Once their file
// has left the tree, another can lock what is at that path, such as the same file back from the trash, and both would write
// there. So a lock that is ByPath does not outlive its file's name, unless its own client has taken that away.

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// FileNodes returns the nodes of the claimed files at or beneath a path, for FenceIfLoose.
func FileNodes(b catalog.Catalog, path string) (files []string, err error) {
	top, err := find(b, path)
	if err != nil || top == "" {
		return nil, err
	}
	for left := []string{top}; len(left) > 0; {
		node, others := left[len(left)-1], len(left)-1
		left = left[:others]
		for edge, err := range catalog.ClaimEdges.Scan(b, edgeKey(node, "")) {
			if err != nil {
				return nil, err
			}
			if !strings.HasPrefix(edge.Key, edgeKey(node, "")) {
				break
			}
			left = append(left, edge.Value.GetNode())
		}
		if len(left) == others {
			files = append(files, node)
		}
	}
	return files, nil
}

// FenceIfLoose ends every lease but one that has a claim by path on any of some files which has been cut loose.
// The committer removes the claims of such a lease soon after.
func (e Editor) FenceIfLoose(files []string, own *api.Lease) error {
	for _, file := range files {
		path, err := pathOf(e.Catalog(), file)
		if err != nil {
			return err
		}
		if path != "" {
			continue
		}
		leases, err := leasesByPath(e.Catalog(), file)
		if err != nil {
			return err
		}
		for _, key := range leases {
			if key == LeaseKey(own) {
				continue
			}
			if err := e.fence(key); err != nil {
				return err
			}
		}
	}
	return nil
}

// leasesByPath returns the keys of the leases that hold a file by path, or wait to.
func leasesByPath(b catalog.Catalog, file string) (leases []string, err error) {
	for row, err := range catalog.ClaimIndex.Scan(b, file) {
		if err != nil {
			return nil, err
		}
		if !strings.HasPrefix(row.Key, file) {
			break
		}
		_, key, _ := strings.Cut(row.Key, " ")
		lease, number, _ := strings.Cut(key, "/")
		if !strings.HasPrefix(number, traced) && catalog.Number(number)&api.ByPath != 0 {
			leases = append(leases, lease)
		}
	}
	return leases, nil
}

func (e Editor) fence(leaseKey string) error {
	lease, err := catalog.ClaimLeases.Get(e.Catalog(), leaseKey)
	if err != nil || lease.Value == nil || lease.Value.GetEnded() {
		return err
	}
	lease.Value.Ended = true
	return e.Set(catalog.ClaimLeases.Set(leaseKey, lease.Value))
}
