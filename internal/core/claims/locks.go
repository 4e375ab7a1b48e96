package claims

import (
	"cmp"
	"math"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

func kindOf(op *api.Lock) catalog.Claim_Kind {
	if op.GetFlock() {
		return catalog.Claim_FLOCK
	}
	return catalog.Claim_RANGES
}

// Target returns the path of the file that op is about, which is empty if the file has been
// removed or replaced. Held tells whether the owner has a claim on it already.
func Target(b catalog.Catalog, lease *api.Lease, op *api.Lock) (path string, held bool, err error) {
	c, err := catalog.Claims.Get(b, claimKey(LeaseKey(lease), op.GetClaim()))
	if err != nil || c.Value == nil {
		return op.GetPath(), false, err
	}
	path, err = pathOf(b, c.Value.GetNode())
	return path, true, err
}

// Lock applies op under a lease that has passed CheckFence. If the claim is new, a file must be at its path.
func (e Editor) Lock(lease *api.Lease, op *api.Lock) error {
	key := claimKey(LeaseKey(lease), op.GetClaim())
	old, err := catalog.Claims.Get(e.Catalog(), key)
	switch {
	case err != nil:
		return err
	case old.Value == nil && len(op.GetRanges()) == 0:
		return nil
	case old.Value != nil && old.Value.GetKind() != kindOf(op):
		return api.Errorf(api.Code_INVALID, "", "claim %d is of another kind", op.GetClaim())
	case len(op.GetRanges()) == 0:
		return e.remove(old)
	}

	next := &catalog.Claim{Kind: kindOf(op), Node: old.Value.GetNode(), Held: op.GetRanges()}
	if old.Value == nil {
		next.Node, err = e.ensure(op.GetPath())
		if err != nil {
			return err
		}
		if err := e.count(claim{Key: key, Value: next}, +1); err != nil {
			return err
		}
	}
	blocker, err := findBlocker(e.Catalog(), next.GetNode(), next.GetKind(), key, op.GetRanges())
	if err != nil {
		return err
	}
	if blocker.Value != nil && !op.GetWait() {
		holder, err := holderOf(e.Catalog(), blocker)
		return cmp.Or(err, error(api.Errorf(api.Code_BUSY, "", "it is locked by %s", describe(holder))))
	}
	if blocker.Value != nil {
		next.Held = old.Value.GetHeld()
		next.Wanted = op.GetRanges()
		next.Ticket = e.NewKey()
		if since := op.GetWaitedSince(); since != 0 { // It follows the other waits that began in that version.
			next.Ticket = min(next.Ticket, catalog.ChangeKey(since, math.MaxInt32)+next.Ticket)
		}
		return e.rewrite(key, old.Value, next)
	}
	if err := e.rewrite(key, old.Value, next); err != nil {
		return err
	}
	if err := e.dropTraces(next.GetNode(), next.GetKind(), next.GetHeld()); err != nil {
		return err
	}
	return e.wake(next.GetNode(), next.GetKind(), old.Value.GetHeld())
}

// findBlocker returns a claim, other than the one with the key own, that holds something in the way of wanted.
// Waiters are in nobody's way, as on Linux: a process that has a shared lock may count on getting a second.
func findBlocker(b catalog.Catalog, node string, kind catalog.Claim_Kind, own string, wanted []*api.LockRange) (claim, error) {
	for _, role := range rolesAgainst(wanted) {
		for c, err := range inRole(b, node, kind, role) {
			if err != nil {
				return claim{}, err
			}
			if c.Key != own && api.Blocking(c.Value.GetHeld(), wanted) != nil {
				return c, nil
			}
		}
	}
	return claim{}, nil
}

// Blocker is a claim that is in the way of another.
type Blocker struct {
	Lease string // This is the key of its lease.
	Claim uint64
}

// Blockers returns the path of the file that op is about, as Target does, and all who are in its way.
// An op with no ranges stands for what its owner is waiting for.
func Blockers(b catalog.Catalog, lease *api.Lease, op *api.Lock) (path string, blockers []Blocker, err error) {
	own, err := catalog.Claims.Get(b, claimKey(LeaseKey(lease), op.GetClaim()))
	if err != nil {
		return "", nil, err
	}
	path, node := op.GetPath(), own.Value.GetNode()
	if len(op.GetRanges()) == 0 {
		op = &api.Lock{Flock: own.Value.GetKind() == catalog.Claim_FLOCK, Ranges: own.Value.GetWanted()}
	}
	if own.Value != nil {
		path, err = pathOf(b, node)
	} else if path != "" {
		node, err = find(b, path)
	}
	if err != nil || node == "" {
		return "", nil, err
	}
	for _, role := range rolesAgainst(op.GetRanges()) {
		for c, err := range inRole(b, node, kindOf(op), role) {
			if err != nil {
				return "", nil, err
			}
			if c.Key != own.Key && api.Blocking(c.Value.GetHeld(), op.GetRanges()) != nil {
				lease, number, _ := strings.Cut(c.Key, "/")
				blockers = append(blockers, Blocker{lease, catalog.Number(number)})
			}
		}
	}
	return path, blockers, nil
}

// rolesAgainst returns the roles of the holders who could be in the way of wanted.
func rolesAgainst(wanted []*api.LockRange) []string {
	if api.AnyExclusive(wanted) {
		return []string{exclusive, shared}
	}
	return []string{exclusive}
}

// wake grants what it can to a node's waiters, in the order of their arrival, after an owner has ceased to hold freed, or part of it.
//
// A waiter that is granted gives up what it held before, which may let in one that was passed over. So each that is passed
// over is noted under a holder who is in its way, and is looked at again only if that one is granted.
func (e Editor) wake(node string, kind catalog.Claim_Kind, freed []*api.LockRange) error {
	if len(freed) == 0 {
		return nil
	}
	w := waking{Editor: e, holders: newHolders(node, kind), behind: map[string][]string{}}
	if err := w.grantAll(); err != nil {
		return err
	}
	for _, span := range []*api.LockRange{w.exclusiveSpan, w.sharedSpan} {
		if span == nil {
			continue
		}
		if err := e.dropTraces(node, kind, []*api.LockRange{span}); err != nil {
			return err
		}
	}
	return nil
}

func (w *waking) grantAll() error {
	for {
		c, err := w.nextGrant()
		if err != nil || c.Value == nil {
			return err
		}
		granted := &catalog.Claim{Kind: c.Value.GetKind(), Node: c.Value.GetNode(), Held: c.Value.GetWanted()}
		if err := w.rewrite(c.Key, c.Value, granted); err != nil {
			return err
		}
		for _, r := range granted.GetHeld() {
			if r.GetExclusive() {
				w.exclusiveSpan = spanning(w.exclusiveSpan, r)
			} else {
				w.sharedSpan = spanning(w.sharedSpan, r)
			}
		}
		if excludesAll(granted.GetHeld()) {
			return nil
		}
		w.holders.set(c.Key, granted.GetHeld())
		w.again = append(w.again, w.behind[c.Key]...)
		delete(w.behind, c.Key)
	}
}

// waking is one wake under way.
type waking struct {
	Editor
	holders *holders
	ticket  string              // The waiters before this have been looked at. The catalog cannot be edited during a scan, so each grant ends one.
	behind  map[string][]string // These are the keys of the waiters that were passed over, by that of a holder in their way.
	again   []string            // These were behind a holder whose ranges have changed since.

	// These cover all that has been granted, so that the traces are looked at twice, and not for each waiter.
	exclusiveSpan, sharedSpan *api.LockRange
}

// spanning returns the least range that covers r and span, which may be nil.
func spanning(span, r *api.LockRange) *api.LockRange {
	span = cmp.Or(span, r)
	return &api.LockRange{First: min(span.First, r.First), Last: max(span.Last, r.Last), Exclusive: r.Exclusive}
}

// nextGrant returns the next waiter that nobody is in the way of. If there is none, its Value is nil.
func (w *waking) nextGrant() (claim, error) {
	for len(w.again) > 0 {
		c, err := catalog.Claims.Get(w.Catalog(), w.again[0])
		if err != nil {
			return claim{}, err
		}
		w.again = w.again[1:]
		passed, err := w.passOver(c)
		if err != nil || !passed {
			return c, err
		}
	}
	for c, err := range inRoleFrom(w.Catalog(), w.holders.node, w.holders.kind, waiting, w.ticket) {
		if err != nil {
			return claim{}, err
		}
		w.ticket = c.Value.GetTicket() + "~" // This sorts after the waiter's own key, and before the next ticket.
		passed, err := w.passOver(c)
		if err != nil || !passed {
			return c, err
		}
	}
	return claim{}, nil
}

// passOver reports whether a waiter is silent, or somebody is in its way. It notes who.
func (w *waking) passOver(c claim) (bool, error) {
	lease, err := catalog.ClaimLeases.Get(w.Catalog(), leaseOf(c.Key))
	if err != nil {
		return false, err
	}
	silentMs, termMs := lease.Value.GetSilentMs(), 1000*lease.Value.GetSeconds()
	if silentMs >= termMs/2 || lease.Value.GetEnded() {
		return true, nil
	}
	blocker, err := w.holders.blocker(w.Catalog(), c.Key, c.Value.GetWanted())
	if err != nil || blocker == "" {
		return false, err
	}
	w.behind[blocker] = append(w.behind[blocker], c.Key)
	return true, nil
}

func excludesAll(held []*api.LockRange) bool {
	return held[0].GetExclusive() && held[0].GetFirst() == 0 && held[0].GetLast() == api.LastByte
}

// Waiting reports whether an owner is in a queue. It fails unless the lease is live and belongs to who.
func Waiting(b catalog.Catalog, req *api.AwaitLock, who string) (bool, error) {
	if _, err := liveLease(b, req.GetLease(), who); err != nil {
		return false, err
	}
	c, err := catalog.Claims.Get(b, claimKey(LeaseKey(req.GetLease()), req.GetClaim()))
	if err != nil || c.Value == nil {
		return false, err
	}
	if req.GetInTree() {
		if path, err := pathOf(b, c.Value.GetNode()); err != nil || path == "" {
			return false, cmp.Or(err, error(api.Errorf(api.Code_NOT_FOUND, "", "the file has been removed or replaced")))
		}
	}
	return len(c.Value.GetWanted()) > 0, nil
}

// Test returns who holds something in the way of a lock on the file at its path, and what. Both are nil if nobody does.
func Test(b catalog.Catalog, req *api.TestLock) (*api.Holder, *api.LockRange, error) {
	op := req.GetLock()
	if err := cmp.Or(checkPath(op.GetPath()), checkRanges(op.GetRanges())); err != nil {
		return nil, nil, err
	}
	node, err := find(b, op.GetPath())
	if err != nil || node == "" {
		return nil, nil, err
	}
	blocker, err := findBlocker(b, node, kindOf(op), claimKey(LeaseKey(req.GetLease()), op.GetClaim()), op.GetRanges())
	if err != nil || blocker.Value == nil {
		return nil, nil, err
	}
	holder, err := holderOf(b, blocker)
	return holder, api.Blocking(blocker.Value.GetHeld(), op.GetRanges()), err
}
