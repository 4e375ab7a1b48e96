package claims

// A mount writes to the file that it has locked, wherever that is. The SDK's programs write to a path. Once their file
// has left the tree, another can lock what is at that path, such as the same file back from the trash, and both would write
// there. So a lock that is ByPath does not outlive its file's name, unless its own client has taken that away.
// An owner that only waits has written nothing under the lock. It is told, and asks again: see Waiting.

import (
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// PathHold is a lease's lock by path on the file of a node.
type PathHold struct{ lease, node string }

// HeldByPath returns such locks at or beneath a path, but for those of one lease.
func HeldByPath(b catalog.Catalog, path string, own *api.Lease) (holds []PathHold, err error) {
	top, err := find(b, path)
	if err != nil || top == "" {
		return nil, err
	}
	ownKey := LeaseKey(own)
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
		if len(left) > others {
			continue
		}
		for row, err := range catalog.ClaimIndex.Scan(b, node) {
			if err != nil {
				return nil, err
			}
			kindAndRole, isOfNode := strings.CutPrefix(row.Key, node)
			if !isOfNode {
				break
			}
			role, key, _ := strings.Cut(kindAndRole[1:], " ")
			lease, number, _ := strings.Cut(key, "/")
			if (role == exclusive || role == shared) && catalog.Number(number)&api.ByPath != 0 && lease != ownKey {
				holds = append(holds, PathHold{lease, node})
			}
		}
	}
	return holds, nil
}

// LooseAmong returns one of some holds for each lease that has any whose file has been cut loose since.
func LooseAmong(b catalog.Catalog, holds []PathHold) (loose []PathHold, err error) {
	found := map[string]bool{}
	for _, hold := range holds {
		if found[hold.lease] {
			continue
		}
		path, err := pathOf(b, hold.node)
		if err != nil {
			return nil, err
		}
		if path == "" {
			found[hold.lease] = true
			loose = append(loose, hold)
		}
	}
	return loose, nil
}

// Fence ends the leases of some holds. The committer removes the claims of such a lease soon after.
func (e Editor) Fence(holds []PathHold) error {
	for _, hold := range holds {
		lease, err := catalog.ClaimLeases.Get(e.Catalog(), hold.lease)
		if err != nil {
			return err
		}
		if lease.Value == nil || lease.Value.GetEnded() {
			continue
		}
		lease.Value.Ended = true
		if err := e.Set(catalog.ClaimLeases.Set(hold.lease, lease.Value)); err != nil {
			return err
		}
	}
	return nil
}
