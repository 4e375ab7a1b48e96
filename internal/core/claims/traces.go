package claims

// A lock that ends with its lease may leave a trace: a row like a claim's, which follows its file as a claim does, and is
// in nobody's way. The grant of a range that conflicts with it removes it. So while it is there, nobody has held what
// the lock would have kept from them, and its owner can take the lock back under a new lease. The old lease stays
// ended, and so every write that was sent under it stays refused.

import (
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lockranges"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// traceKey returns the key of a claim's trace, which sorts after all the claims of its lease.
func traceKey(claimKey string) string {
	lease := leaseOf(claimKey)
	return lease + "/t" + claimKey[len(lease)+1:]
}

// leaveTrace comes before a claim is dropped. Traces leave half of a file's room to live claims.
func (e Editor) leaveTrace(c claim, version uint64) error {
	node, err := getNode(e.Catalog(), c.Value.GetNode())
	if err != nil || len(c.Value.GetHeld()) == 0 || node.GetClaims() > api.MaxClaimsPerFile/2 {
		return err
	}
	path, err := pathOf(e.Catalog(), c.Value.GetNode())
	if err != nil {
		return err
	}
	trace := claim{Key: traceKey(c.Key), Value: &catalog.Claim{
		Kind: c.Value.GetKind(), Node: c.Value.GetNode(),
		Trace: &catalog.Trace{Held: c.Value.GetHeld(), LostIn: version, Nameless: path == ""},
	}}
	if err := e.count(trace, +1); err != nil {
		return err
	}
	return e.rewrite(trace.Key, nil, trace.Value)
}

// dropTraces removes those that conflict with ranges which have been granted.
func (e Editor) dropTraces(node string, kind catalog.Claim_Kind, granted []*api.LockRange) error {
	if planted.On(planted.KeepTraces) {
		return nil
	}
	var doomed []claim
	for _, role := range rolesAgainst(granted) {
		for c, err := range inRole(e.Catalog(), node, kind, traced+role) {
			if err != nil {
				return err
			}
			if api.Blocking(c.Value.GetTrace().GetHeld(), granted) != nil {
				doomed = append(doomed, c)
			}
		}
	}
	for _, c := range doomed {
		if err := e.drop(c); err != nil {
			return err
		}
	}
	return nil
}

func (e Editor) dropAllTraces(node string) error {
	for _, kind := range []catalog.Claim_Kind{catalog.Claim_RANGES, catalog.Claim_FLOCK} {
		if err := e.dropTraces(node, kind, []*api.LockRange{{Last: api.LastByte, Exclusive: true}}); err != nil {
			return err
		}
	}
	return nil
}

func errCameBetween(what string) error {
	return api.Errorf(api.Code_CONFLICT, "", "the lock cannot be resumed: %s", what)
}

// Resume applies an op that resumes a lock, under a lease that has passed CheckFence. It can be repeated.
func (e Editor) Resume(lease *api.Lease, op *api.Lock, who string, tree *namespace.Editor) error {
	key := claimKey(LeaseKey(lease), op.GetClaim())
	resumed, err := catalog.Claims.Get(e.Catalog(), key)
	if err != nil || lockranges.Equal(resumed.Value.GetHeld(), op.GetRanges()) {
		return err
	}
	if resumed.Value != nil {
		return api.Errorf(api.Code_INVALID, "", "claim %d is in use", op.GetClaim())
	}
	old, err := catalog.ClaimLeases.Get(e.Catalog(), LeaseKey(op.GetResumes().GetLease()))
	if err != nil {
		return err
	}
	if old.Value != nil && old.Value.GetWho() != who {
		return errCameBetween("it was another token's")
	}
	oldKey := claimKey(LeaseKey(op.GetResumes().GetLease()), op.GetClaim())
	lost, err := catalog.Claims.Get(e.Catalog(), traceKey(oldKey))
	if err != nil {
		return err
	}
	if old.Value.GetEnded() && old.Value.GetTraces() > 0 && lost.Value == nil {
		lost, err = catalog.Claims.Get(e.Catalog(), oldKey) // The end of its lease may not have reached it yet.
		if err != nil {
			return err
		}
	}
	held := slices.Concat(lost.Value.GetHeld(), lost.Value.GetTrace().GetHeld())
	if lost.Value.GetKind() != kindOf(op) || !lockranges.Covers(held, op.GetRanges()) {
		return errCameBetween("another has had it, or it was lost too long ago")
	}
	if err := checkUnchanged(e.Catalog(), lost.Value, tree); err != nil {
		return err
	}

	next := claim{Key: key, Value: &catalog.Claim{Kind: kindOf(op), Node: lost.Value.GetNode(), Held: op.GetRanges()}}
	if err := e.count(next, +1); err != nil {
		return err
	}
	if err := e.rewrite(key, nil, next.Value); err != nil {
		return err
	}
	return e.remove(lost)
}

// checkUnchanged fails if the file of a trace has been changed, moved or removed since that was left.
// A move of a directory above it changes nothing. Whatever else replaces one has removed the trace: see KeepLocksOfFiles.
func checkUnchanged(b catalog.Catalog, c *catalog.Claim, tree *namespace.Editor) error {
	trace := c.GetTrace()
	if trace == nil || trace.GetNameless() {
		return nil
	}
	path, err := pathOf(b, c.GetNode())
	if err != nil {
		return err
	}
	if path == "" {
		return errCameBetween("its file has been removed or replaced")
	}
	r, root := tree.View()
	file, err := r.Lookup(root, path)
	if err != nil {
		return err
	}
	if max(file.Changed, file.Attached) >= trace.GetLostIn() {
		return errCameBetween("its file has been changed or moved")
	}
	return nil
}

// IsLocked reports whether somebody holds a range of the file at a path. A trace does not count.
func IsLocked(b catalog.Catalog, path string) (bool, error) {
	node, err := find(b, path)
	if err != nil || node == "" {
		return false, err
	}
	all := []*api.LockRange{{Last: api.LastByte, Exclusive: true}}
	for _, kind := range []catalog.Claim_Kind{catalog.Claim_RANGES, catalog.Claim_FLOCK} {
		holder, err := findBlocker(b, node, kind, "", all)
		if err != nil || holder.Value != nil {
			return holder.Value != nil, err
		}
	}
	return false, nil
}
