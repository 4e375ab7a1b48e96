// Package claims keeps locks on files, and the leases that they are held under, as rows of the catalog.
// Such a lease also says whether the named writers of a file are alive: see writers.go.
//
// A lock must follow its file through moves, and outlast a restore, which changes ids. So the locked paths are
// mirrored in a trie. A claim names its file's node, and a move relinks one node, however many files or claims lie
// beneath it. Keying claims by their paths would be simpler, but then a move would rewrite a row for each.
//
//	lease ─▶ its claims ─▶ node of the file ─▶ node of its directory ─▶ … ─▶ node of "/"
//	             ▲               │
//	             └───────────────┘ index, by role: exclusive holders, shared holders, waiters in order
//
// Invariants:
//   - A node exists exactly while there is a claim on it or beneath it.
//   - A node that the root reaches stands for the entry at that path. One whose entry was removed or
//     replaced is cut loose, with all beneath it, and lives on until its claims end, as an unlinked file does.
//   - No two owners hold ranges of one node that conflict, and every waiter is kept waiting by some holder, or by
//     the silence of its own lease.
//   - No range that conflicts with a trace has been granted since the trace was left. See traces.go.
package claims

import (
	"iter"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Rows is a catalog that can be changed.
type Rows interface {
	Catalog() catalog.Catalog
	Set(...catalog.Change) error
}

// Editor changes claims, as part of a commit. After an error, the caller must undo what it has set.
type Editor struct {
	Rows
	// NewKey returns a catalog.ChangeKey that sorts after that of every row which was set before the call.
	NewKey func() string
}

// claim is a row of catalog.Claims.
type claim = catalog.Item[*catalog.Claim]

// The roles that a claim can have on its file. One that waits for more than it holds has two.
const (
	exclusive = "x" // It holds at least one exclusive range.
	shared    = "s" // It holds only shared ranges, or is a mark of a format before 6.
	waiting   = "w"
	// A trace has the role that its lock had, after this.
	traced = "t"
)

// LeaseKey returns a lease's key in catalog.ClaimLeases.
func LeaseKey(id *api.Lease) string { return namespace.WriteLeaseOf(id).String() }

func claimKey(lease string, number uint64) string { return lease + "/" + catalog.Ascending(number) }

// RowKey returns the key in the catalog of a claim's row.
func RowKey(lease *api.Lease, number uint64) string {
	return catalog.Claims.Key(claimKey(LeaseKey(lease), number))
}

func leaseOf(claimKey string) string {
	lease, _, _ := strings.Cut(claimKey, "/")
	return lease
}

func indexPrefix(node string, kind catalog.Claim_Kind, role string) string {
	return node + string('a'+rune(kind)) + role
}

// indexKeys returns the keys in catalog.ClaimIndex that lead to c.
func indexKeys(c claim) (keys []string) {
	add := func(role, ticket string) {
		keys = append(keys, indexPrefix(c.Value.GetNode(), c.Value.GetKind(), role)+ticket+" "+c.Key)
	}
	switch {
	case api.AnyExclusive(c.Value.GetHeld()):
		add(exclusive, "")
	case len(c.Value.GetHeld()) > 0 || c.Value.GetKind() == catalog.Claim_MARK:
		add(shared, "")
	case api.AnyExclusive(c.Value.GetTrace().GetHeld()):
		add(traced+exclusive, "")
	case c.Value.GetTrace() != nil:
		add(traced+shared, "")
	}
	if len(c.Value.GetWanted()) > 0 {
		add(waiting, c.Value.GetTicket())
	}
	return keys
}

// inRole yields the claims that have a role on a node. Waiters come in the order of their arrival.
func inRole(b catalog.Catalog, node string, kind catalog.Claim_Kind, role string) iter.Seq2[claim, error] {
	return inRoleFrom(b, node, kind, role, "")
}

// inRoleFrom is inRole, from a ticket on.
func inRoleFrom(b catalog.Catalog, node string, kind catalog.Claim_Kind, role, ticket string) iter.Seq2[claim, error] {
	return func(yield func(claim, error) bool) {
		prefix := indexPrefix(node, kind, role)
		for row, err := range catalog.ClaimIndex.Scan(b, prefix+ticket) {
			if err != nil {
				yield(claim{}, err)
				return
			}
			if !strings.HasPrefix(row.Key, prefix) {
				return
			}
			_, key, _ := strings.Cut(row.Key, " ")
			c, err := catalog.Claims.Get(b, key)
			if !yield(c, err) || err != nil {
				return
			}
		}
	}
}

// rewrite replaces a claim's row, and its rows in the index. Either value may be nil.
func (e Editor) rewrite(key string, before, after *catalog.Claim) error {
	var rows []catalog.Change
	for _, index := range indexKeys(claim{Key: key, Value: before}) {
		rows = append(rows, catalog.ClaimIndex.Delete(index))
	}
	for _, index := range indexKeys(claim{Key: key, Value: after}) {
		rows = append(rows, catalog.ClaimIndex.Set(index, &catalog.Hold{}))
	}
	if after == nil {
		return e.Set(append(rows, catalog.Claims.Delete(key))...)
	}
	return e.Set(append(rows, catalog.Claims.Set(key, after))...)
}

// count notes that a lease and a node have one more claim or trace, or one less.
func (e Editor) count(c claim, delta int) error {
	leaseKey, nodeKey := leaseOf(c.Key), c.Value.GetNode()
	lease, err := catalog.ClaimLeases.Get(e.Catalog(), leaseKey)
	if err != nil {
		return err
	}
	node, err := getNode(e.Catalog(), nodeKey)
	if err != nil {
		return err
	}
	if c.Value.GetTrace() != nil {
		lease.Value.Traces += uint32(delta)
	} else {
		lease.Value.Claims += uint32(delta)
	}
	node.Claims += uint32(delta)
	switch {
	case lease.Value.GetClaims() > api.MaxClaims:
		return api.Errorf(api.Code_OVER_QUOTA, "", "one client cannot have over %d locks", api.MaxClaims)
	case node.GetClaims() > api.MaxClaimsPerFile:
		return api.Errorf(api.Code_OVER_QUOTA, "", "one file cannot have over %d locks", api.MaxClaimsPerFile)
	}
	return e.Set(catalog.ClaimLeases.Set(leaseKey, lease.Value), catalog.ClaimNodes.Set(nodeKey, node))
}

// remove ends a claim, and passes what it held to those who wait.
func (e Editor) remove(c claim) error {
	if err := e.drop(c); err != nil {
		return err
	}
	return e.wake(c.Value.GetNode(), c.Value.GetKind(), c.Value.GetHeld())
}

// drop ends a claim. The caller must then wake those who wait for its file.
func (e Editor) drop(c claim) error {
	if err := e.rewrite(c.Key, c.Value, nil); err != nil {
		return err
	}
	if err := e.count(c, -1); err != nil {
		return err
	}
	return e.prune(c.Value.GetNode())
}

// Check refuses an operation on claims that no tree could accept.
func Check(op *api.Op) error {
	switch o := op.GetOp().(type) {
	case *api.Op_TakeClaimLease:
		seconds := o.TakeClaimLease.GetSeconds()
		if seconds == 0 || float64(seconds) > api.MaxClaimLease.Seconds() || len(o.TakeClaimLease.GetMachine()) > api.MaxName {
			return api.Errorf(api.Code_INVALID, "", "a claim lease lasts from 1 second to %v, and names its machine in up to %d bytes", api.MaxClaimLease, api.MaxName)
		}
	case *api.Op_Lock:
		if err := checkRanges(o.Lock.GetRanges()); err != nil {
			return err
		}
		if o.Lock.GetPath() != "" {
			return checkPath(o.Lock.GetPath())
		}
	}
	return nil
}

func checkPath(path string) error {
	if strings.Count(path, "/") > api.MaxClaimDepth {
		return api.Errorf(api.Code_INVALID, "", "a file over %d levels deep cannot be locked", api.MaxClaimDepth)
	}
	return api.CheckPath(path)
}

func checkRanges(ranges []*api.LockRange) error {
	if len(ranges) > api.MaxLockRanges {
		return api.Errorf(api.Code_OVER_QUOTA, "", "one owner cannot lock over %d ranges of a file", api.MaxLockRanges)
	}
	for i, r := range ranges {
		if r.GetFirst() > r.GetLast() || i > 0 && r.GetFirst() <= ranges[i-1].GetLast() {
			return api.Errorf(api.Code_INVALID, "", "a lock's ranges must be in order, and must not overlap")
		}
	}
	return nil
}
