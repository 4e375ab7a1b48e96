package claims

import (
	"cmp"
	"math/rand/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// holders is an index of the ranges that are held of one file, for a wake that has many waiters to judge.
// It reads each holder from the catalog at most once, and no more of them than it takes to find one in the way.
type holders struct {
	node string
	kind catalog.Claim_Kind

	held              map[string][]*api.LockRange // These are the holders in the index, by the keys of their claims.
	exclusive, shared *interval
	readTo            map[string]string // For each role, the index has its holders that sort before this.
	complete          map[string]bool   // For each role, whether that is all of them.
	dice              *rand.PCG
}

func newHolders(node string, kind catalog.Claim_Kind) *holders {
	return &holders{
		node: node, kind: kind, held: map[string][]*api.LockRange{},
		readTo: map[string]string{}, complete: map[string]bool{}, dice: rand.NewPCG(1, 1),
	}
}

// blocker returns the key of a claim, other than own, that holds something in the way of wanted. It is empty if there is none.
func (h *holders) blocker(b catalog.Catalog, own string, wanted []*api.LockRange) (string, error) {
	for _, r := range wanted {
		found := h.exclusive.overlapping(r, own)
		if found == nil && r.GetExclusive() {
			found = h.shared.overlapping(r, own)
		}
		if found != nil {
			return found.owner, nil
		}
	}
	for _, role := range rolesAgainst(wanted) {
		if h.complete[role] {
			continue
		}
		for c, err := range inRoleFrom(b, h.node, h.kind, role, h.readTo[role]) {
			if err != nil {
				return "", err
			}
			h.readTo[role] = " " + c.Key + "\x00"
			h.set(c.Key, c.Value.GetHeld())
			if c.Key != own && api.Blocking(c.Value.GetHeld(), wanted) != nil {
				return c.Key, nil
			}
		}
		h.complete[role] = true
	}
	return "", nil
}

// set replaces what the index has of one owner.
func (h *holders) set(owner string, ranges []*api.LockRange) {
	for _, r := range h.held[owner] {
		tree := h.treeFor(r)
		*tree = (*tree).without(&interval{LockRange: r, owner: owner})
	}
	h.held[owner] = ranges
	for _, r := range ranges {
		tree := h.treeFor(r)
		added := &interval{LockRange: r, owner: owner, priority: h.dice.Uint64(), reach: r.GetLast()}
		before, after := (*tree).split(added)
		*tree = before.join(added).join(after)
	}
}

func (h *holders) treeFor(r *api.LockRange) **interval {
	if r.GetExclusive() {
		return &h.exclusive
	}
	return &h.shared
}

// interval is a node of an interval tree: a treap in order of first byte and owner. Nil is the empty tree.
type interval struct {
	*api.LockRange
	owner       string
	priority    uint64 // It is random, and no lower than that of any node beneath.
	reach       uint64 // This is the last byte of any range at or beneath the node.
	left, right *interval
}

func (n *interval) compare(other *interval) int {
	return cmp.Or(cmp.Compare(n.GetFirst(), other.GetFirst()), cmp.Compare(n.owner, other.owner))
}

// withChildren gives n other children, and returns it.
func (n *interval) withChildren(left, right *interval) *interval {
	n.left = left
	n.right = right
	n.reach = n.GetLast()
	for _, child := range [...]*interval{left, right} {
		if child != nil {
			n.reach = max(n.reach, child.reach)
		}
	}
	return n
}

// split divides a tree into the nodes that come before at, and the others.
func (n *interval) split(at *interval) (before, after *interval) {
	if n == nil {
		return nil, nil
	}
	if n.compare(at) < 0 {
		before, after = n.right.split(at)
		return n.withChildren(n.left, before), after
	}
	before, after = n.left.split(at)
	return before, n.withChildren(after, n.right)
}

// join returns one tree of two, of which n comes first.
func (n *interval) join(after *interval) *interval {
	switch {
	case n == nil:
		return after
	case after == nil:
		return n
	case n.priority >= after.priority:
		return n.withChildren(n.left, n.right.join(after))
	}
	return after.withChildren(n.join(after.left), after.right)
}

// without returns the tree less the node that sorts as gone does, which it must have.
func (n *interval) without(gone *interval) *interval {
	switch order := gone.compare(n); {
	case order < 0:
		return n.withChildren(n.left.without(gone), n.right)
	case order > 0:
		return n.withChildren(n.left, n.right.without(gone))
	}
	return n.left.join(n.right)
}

// overlapping returns a node that overlaps r and is not own's, or nil. It prefers the highest, which is
// one at random. So a waiter behind many holders, who are granted one by one, is seldom looked at again.
func (n *interval) overlapping(r *api.LockRange, own string) *interval {
	if n == nil || n.reach < r.GetFirst() {
		return nil
	}
	if n.GetFirst() > r.GetLast() {
		return n.left.overlapping(r, own)
	}
	if n.GetLast() >= r.GetFirst() && n.owner != own {
		return n
	}
	if found := n.left.overlapping(r, own); found != nil {
		return found
	}
	return n.right.overlapping(r, own)
}
