package claims

import (
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// PerEnd bounds the work of one EndLease.
const PerEnd = 64

// CheckFence refuses a fence unless its lease is live and belongs to who.
func CheckFence(b catalog.Catalog, fence *api.Fence, who string) error {
	lease, err := liveLease(b, fence.GetLease(), who)
	if err != nil {
		return err
	}
	if fence.GetGeneration() < lease.GetGeneration() {
		return api.Errorf(api.Code_FENCED, "", "the client's locks have changed since it sent this write")
	}
	return nil
}

func liveLease(b catalog.Catalog, id *api.Lease, who string) (*catalog.ClaimLease, error) {
	lease, err := catalog.ClaimLeases.Get(b, LeaseKey(id))
	switch {
	case err != nil:
		return nil, err
	case lease.Value == nil || lease.Value.GetEnded():
		return nil, api.Errorf(api.Code_FENCED, "", "the client's claim lease has ended")
	case lease.Value.GetWho() != who:
		return nil, errForeignLease()
	}
	return lease.Value, nil
}

func errForeignLease() error { return api.Errorf(api.Code_DENIED, "", api.ForeignClaimLease) }

// TakeLease grants a lease in the commit of this version.
func (e Editor) TakeLease(op *api.TakeClaimLease, version uint64, who string, client []byte) error {
	key := LeaseKey(&api.Lease{Version: version, Nonce: op.GetNonce()})
	taken, err := catalog.ClaimLeases.Has(e.Catalog(), key)
	if err != nil {
		return err
	}
	if taken {
		return api.Errorf(api.Code_EXISTS, "", "the nonce is taken")
	}
	lease := &catalog.ClaimLease{Who: who, Machine: op.GetMachine(), Seconds: op.GetSeconds()}
	if op.GetPolls() {
		lease.Client = client
	}
	return e.Set(catalog.ClaimLeases.Set(key, lease))
}

// EndLease fences a lease's holder in the commit of this version, and removes some of its claims, or else of its traces.
// If more are left, so is the lease's row, and the call must be repeated. An empty who, which is a server's, may end any lease.
func (e Editor) EndLease(op *api.EndClaimLease, version uint64, who string) error {
	key := LeaseKey(op.GetLease())
	lease, err := catalog.ClaimLeases.Get(e.Catalog(), key)
	if err != nil || lease.Value == nil {
		return err
	}
	if who != "" && who != lease.Value.GetWho() {
		return errForeignLease()
	}
	// A lease that has begun to end without traces was ended on purpose.
	leaveTraces := op.GetLeaveTraces() && (!lease.Value.GetEnded() || lease.Value.GetTraces() > 0)
	doomed := lease.Value.GetClaims()
	if !leaveTraces {
		doomed += lease.Value.GetTraces()
	}
	lease.Value.Ended = true
	if err := e.Set(catalog.ClaimLeases.Set(key, lease.Value)); err != nil {
		return err
	}
	var freed []*catalog.Claim // This has one holder for each file and kind, since one wake looks at all their waiters.
	for range min(doomed, PerEnd) {
		c, err := catalog.Claims.First(e.Catalog(), claimKey(key, 0))
		if err != nil {
			return err
		}
		if leaseOf(c.Key) != key {
			return api.Errorf(api.Code_CORRUPT, "", "the catalog lacks a claim of lease %s", key)
		}
		if leaveTraces {
			if err := e.leaveTrace(c, version); err != nil {
				return err
			}
		}
		if err := e.drop(c); err != nil {
			return err
		}
		alike := func(other *catalog.Claim) bool {
			return other.GetNode() == c.Value.GetNode() && other.GetKind() == c.Value.GetKind()
		}
		if len(c.Value.GetHeld()) > 0 && !slices.ContainsFunc(freed, alike) {
			freed = append(freed, c.Value)
		}
	}
	for _, c := range freed {
		if err := e.wake(c.GetNode(), c.GetKind(), c.GetHeld()); err != nil {
			return err
		}
	}
	lease, err = catalog.ClaimLeases.Get(e.Catalog(), key)
	if err != nil || lease.Value.GetClaims()+lease.Value.GetTraces() > 0 {
		return err
	}
	return e.Set(catalog.ClaimLeases.Delete(key))
}

// NoteSilence records a holder's silence. When that ends, its waiters get what they were passed over for.
func (e Editor) NoteSilence(op *api.NoteSilence, who string) error {
	if who != "" {
		return api.Errorf(api.Code_DENIED, "", "only a server notes a client's silence")
	}
	key := LeaseKey(op.GetLease())
	lease, err := catalog.ClaimLeases.Get(e.Catalog(), key)
	if err != nil || lease.Value == nil || lease.Value.GetSilentMs() == op.GetMs() {
		return err
	}
	lease.Value.SilentMs = op.GetMs()
	if err := e.Set(catalog.ClaimLeases.Set(key, lease.Value)); err != nil || op.GetMs() > 0 {
		return err
	}
	var waits []*catalog.Claim // This has one for each file and kind.
	seen := map[string]bool{}
	for c, err := range catalog.Claims.Scan(e.Catalog(), claimKey(key, 0)) {
		if err != nil {
			return err
		}
		if leaseOf(c.Key) != key {
			break
		}
		queue := indexPrefix(c.Value.GetNode(), c.Value.GetKind(), waiting)
		if len(c.Value.GetWanted()) > 0 && !seen[queue] {
			seen[queue] = true
			waits = append(waits, c.Value)
		}
	}
	for _, c := range waits {
		if err := e.wake(c.GetNode(), c.GetKind(), c.GetWanted()); err != nil {
			return err
		}
	}
	return nil
}

// RaiseGeneration refuses, from now on, the writes that a client sent under older fences than this one.
func (e Editor) RaiseGeneration(fence *api.Fence) error {
	key := LeaseKey(fence.GetLease())
	lease, err := catalog.ClaimLeases.Get(e.Catalog(), key)
	if err != nil || fence.GetGeneration() <= lease.Value.GetGeneration() {
		return err
	}
	lease.Value.Generation = fence.GetGeneration()
	return e.Set(catalog.ClaimLeases.Set(key, lease.Value))
}

func holderOf(b catalog.Catalog, c claim) (*api.Holder, error) {
	lease, err := catalog.ClaimLeases.Get(b, leaseOf(c.Key))
	return &api.Holder{Who: lease.Value.GetWho(), Machine: lease.Value.GetMachine()}, err
}

// describe names a holder for people.
func describe(h *api.Holder) string {
	if h.GetWho() == "" {
		return "a client on " + h.GetMachine()
	}
	return h.GetWho() + " on " + h.GetMachine()
}

// Paths returns where the files of a lease's first claims are. A file that has been removed is left out.
func Paths(b catalog.Catalog, lease string, most int) (paths []string, err error) {
	for c, err := range catalog.Claims.Scan(b, claimKey(lease, 0)) {
		if err != nil {
			return nil, err
		}
		if leaseOf(c.Key) != lease || len(paths) == most {
			break
		}
		path, err := pathOf(b, c.Value.GetNode())
		if err != nil {
			return nil, err
		}
		if path != "" {
			paths = append(paths, path)
		}
	}
	return paths, nil
}
