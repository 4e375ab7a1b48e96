package claims

import (
	"fmt"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// Mark adds a mark to the file at op's path, under a lease that has passed CheckFence. If the claim marks that file
// already, nothing changes. If it marks another, it leaves that one unfinished.
func (e Editor) Mark(lease *api.Lease, op *api.Mark) error {
	key := claimKey(LeaseKey(lease), op.GetClaim())
	c, err := catalog.Claims.Get(e.Catalog(), key)
	if err != nil {
		return err
	}
	if c.Value.GetKind() == catalog.Claim_MARK {
		here, err := Marks.Find(e.Catalog(), op.GetPath())
		if err != nil || here == c.Value.GetNode() {
			return err
		}
	}
	if _, err := e.Unmark(lease, op.GetClaim()); err != nil {
		return err
	}
	return e.addMark(key, op.GetPath())
}

func (e Editor) addMark(key, path string) error {
	node, err := e.ensure(Marks, path)
	if err != nil {
		return err
	}
	if err := e.count(leaseOf(key), node, +1); err != nil {
		return err
	}
	return e.rewrite(key, nil, &catalog.Claim{Kind: catalog.Claim_MARK, Node: node, Ticket: e.NewKey()})
}

// Unmark removes a mark, and returns where its file is. That is empty if there
// was no such mark, or if the file has been removed or replaced.
func (e Editor) Unmark(lease *api.Lease, number uint64) (path string, err error) {
	c, err := catalog.Claims.Get(e.Catalog(), claimKey(LeaseKey(lease), number))
	if err != nil || c.Value == nil {
		return "", err
	}
	if c.Value.GetKind() != catalog.Claim_MARK {
		return "", api.Errorf(api.Code_INVALID, "", "claim %d is not a mark", number)
	}
	path, err = pathOf(e.Catalog(), c.Value.GetNode())
	if err != nil {
		return "", err
	}
	return path, e.remove(c)
}

// Marked returns where a mark's file is. That is empty if the claim is no mark, or if the file has been removed or replaced.
func Marked(b catalog.Catalog, lease *api.Lease, number uint64) (path string, err error) {
	c, err := catalog.Claims.Get(b, claimKey(LeaseKey(lease), number))
	if err != nil || c.Value.GetKind() != catalog.Claim_MARK {
		return "", err
	}
	return pathOf(b, c.Value.GetNode())
}

// LiveMarks returns how many marks the file at a path has.
func LiveMarks(b catalog.Catalog, path string) (uint64, error) {
	key, err := Marks.Find(b, path)
	if err != nil || key == "" {
		return 0, err
	}
	node, err := getNode(b, key)
	return uint64(node.GetClaims()), err
}

// MarksSince returns how many of a lease's marks on the file at a path were on that file in a version already.
func MarksSince(b catalog.Catalog, path string, lease *api.Lease, version uint64) (count uint64, err error) {
	marks, err := ownMarks(b, path, lease)
	for _, c := range marks {
		if set := c.Value.GetTicket(); set != "" && set < catalog.ChangeKey(version+1, 0) {
			count++
		}
	}
	return count, err
}

// KeepOwnMarks cuts loose the marks of the file at a path, but for those of one lease.
func (e Editor) KeepOwnMarks(lease *api.Lease, path string) error {
	marks, err := ownMarks(e.Catalog(), path, lease)
	if err != nil {
		return err
	}
	if err := e.Detach(Marks, path); err != nil {
		return err
	}
	for _, c := range marks {
		if err := e.remove(c); err != nil {
			return err
		}
		if err := e.addMark(c.Key, path); err != nil {
			return err
		}
	}
	return nil
}

// ownMarks returns the marks that a lease has on the file at a path.
func ownMarks(b catalog.Catalog, path string, lease *api.Lease) (marks []claim, err error) {
	node, err := Marks.Find(b, path)
	if err != nil || node == "" {
		return nil, err
	}
	own := LeaseKey(lease)
	for c, err := range inRoleFrom(b, node, catalog.Claim_MARK, shared, " "+own+"/") {
		if err != nil {
			return nil, err
		}
		if leaseOf(c.Key) != own {
			break
		}
		marks = append(marks, c)
	}
	return marks, nil
}

// Writer returns one of those who have marked the file at a path, or nil.
func Writer(b catalog.Catalog, path string) (*api.Holder, error) {
	node, err := Marks.Find(b, path)
	if err != nil || node == "" {
		return nil, err
	}
	return otherWriter(b, node, "")
}

// otherWriter returns the holder of a mark on a node that is not under the lease with the key own, or nil.
func otherWriter(b catalog.Catalog, node, own string) (*api.Holder, error) {
	// The marks of one lease lie together, so the first of all and the first after those of own are enough to look at.
	for _, from := range []string{"", " " + own + "/~"} {
		for c, err := range inRoleFrom(b, node, catalog.Claim_MARK, shared, from) {
			if err != nil {
				return nil, err
			}
			if leaseOf(c.Key) != own {
				return holderOf(b, c)
			}
			break
		}
	}
	return nil, nil
}

// CheckNoWriters fails as BUSY, and names some files, if any at or beneath a path is marked under another lease than own.
// It visits only the files that own has marked, and those that it names.
func CheckNoWriters(b catalog.Catalog, path string, own *api.Lease) error {
	node, err := Marks.Find(b, path)
	if err != nil || node == "" {
		return err
	}
	var named []string
	type place struct {
		node, name string // The first place has the whole path for its name.
		next       string // The children before this name have been visited.
	}
	for stack := []place{{node: node, name: path}}; len(stack) > 0 && len(named) <= maxNamed; {
		top := &stack[len(stack)-1]
		if top.next == "" {
			writer, err := otherWriter(b, top.node, LeaseKey(own))
			if err != nil {
				return err
			}
			if writer != nil {
				names := make([]string, len(stack))
				for i := range stack {
					names[i] = strings.TrimSuffix(stack[i].name, "/")
				}
				named = append(named, fmt.Sprintf("%s is being written by %s", strings.Join(names, "/"), describe(writer)))
			}
		}
		edge, err := catalog.ClaimEdges.First(b, edgeKey(top.node, top.next))
		if err != nil {
			return err
		}
		name, isChild := strings.CutPrefix(edge.Key, edgeKey(top.node, ""))
		if !isChild {
			stack = stack[:len(stack)-1]
			continue
		}
		top.next = name + "\x00"
		stack = append(stack, place{node: edge.Value.GetNode(), name: name})
	}
	if len(named) == 0 {
		return nil
	}
	if len(named) > maxNamed {
		named[maxNamed] = "and there are more"
	}
	return api.Errorf(api.Code_BUSY, path, "%s", strings.Join(named, "; "))
}
