package commit

import (
	"errors"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// displacement is what an operation does that claims must follow.
type displacement struct {
	path   string // Whatever is here is removed or replaced.
	from   string // A move brings this there.
	forced bool   // It goes ahead even if another client is writing a file there.
}

// displacementOf has no path if the step neither moves, removes nor replaces anything.
func displacementOf(s *plan.Step) displacement {
	d := displacement{forced: s.Traits.Has(plan.Forced)}
	switch moves := s.At.Use == plan.Vacates && s.To.Path != ""; {
	case moves && s.At.Path == s.To.Path:
	case moves:
		d.path, d.from = s.To.Path, s.At.Path
	case s.To.Use.Displaces():
		d.path = s.To.Path
	case s.At.Use.Displaces():
		d.path = s.At.Path
	}
	return d
}

// claimed reports whether there are claims or listed quotas to follow d, or writers that it may cut off.
func (d displacement) claimed(b catalog.Catalog, e *namespace.Editor) (bool, error) {
	if d.path == "" {
		return false, nil
	}
	open, err := e.OpenAt(d.path)
	if err != nil || open > 0 {
		return open > 0, err
	}
	found, err := claims.Any(b, d.path)
	if err != nil || found || d.from == "" {
		return found, err
	}
	found, err = claims.Any(b, d.from)
	if err != nil || found {
		return found, err
	}
	quotas, err := quotasWithin(b, d.from)
	return len(quotas) > 0, err
}

// disturbsClaims reports whether a request may move or displace something that is claimed. Such a
// request changes the catalog too, so it cannot be done beside others. It only reads the catalog.
func disturbsClaims(draft *commitlog.Draft, e *namespace.Editor, req *write) bool {
	return slices.ContainsFunc(req.plan.Steps, func(s plan.Step) bool {
		claimed, err := displacementOf(&s).claimed(draft.Catalog(), e)
		return claimed || err != nil
	})
}

func (tx transaction) claims() claims.Editor {
	newKey := func() string { return catalog.ChangeKey(tx.commit.Number, len(tx.commit.Rows)) }
	return claims.Editor{Rows: tx.draft, NewKey: newKey}
}

// doWithClaims does any operation, and keeps locks with their files.
func (tx transaction) doWithClaims(index int, op *api.Op) error {
	switch o := op.GetOp().(type) {
	case *api.Op_TakeClaimLease:
		if refusal := tx.GetLeaseRefusal(); refusal != nil {
			return refusal
		}
		return tx.claims().TakeLease(o.TakeClaimLease, tx.commit.Number, tx.GetWho(), tx.GetWrite().GetClient())
	case *api.Op_EndClaimLease:
		return tx.claims().EndLease(o.EndClaimLease, tx.commit.Number, tx.GetWho())
	case *api.Op_NoteSilence:
		return tx.claims().NoteSilence(o.NoteSilence, tx.GetWho())
	case *api.Op_Lock:
		return tx.lock(o.Lock)
	case *api.Op_Remove:
		if tx.GetAmendment() != nil { // It is by a rule of expiry.
			r, root := tx.tree.View()
			if err := claims.CheckUnused(tx.draft.Catalog(), r, root, o.Remove.GetPath()); err != nil {
				return err
			}
		}
	}
	d := displacementOf(&tx.plan.Steps[index])
	claimed, err := d.claimed(tx.draft.Catalog(), tx.tree)
	if err != nil {
		return err
	}
	if !claimed {
		return tx.do(index, op)
	}
	return tx.displace(index, op, d)
}

// displace does an operation that locks must follow, or that may take a file from its writers.
//
// A Put or Copy of a file over a file leaves the locks in place: that is how a file is rewritten.
// A Copy over a directory, which is how that is restored, rewrites each file that both directories have,
// as far as locks go.
func (tx transaction) displace(index int, op *api.Op, d displacement) error {
	own := tx.GetWrite().GetFence().GetLease()
	tx.tree.Sender = namespace.WriteLeaseOf(own)
	defer func() { tx.tree.Sender = namespace.WriteLeaseOf(nil) }()
	var busy error
	if !d.forced || skipsTrash(op) {
		r, root := tx.tree.View()
		busy = claims.CheckNotOpen(tx.draft.Catalog(), r, root, d.path, own)
	}
	if busy != nil && !errors.Is(busy, api.Code_BUSY) {
		return busy
	}
	if busy != nil {
		op = intoTrash(op)
	}
	// The tree's own refusals come first, but for a failed guard: a writer's saves cause that, and its name says more.
	err := tx.doKeepingLocked(index, op, d.path)
	if busy != nil && !d.forced && (err == nil || errors.Is(err, api.Code_CONFLICT)) {
		return busy
	}
	if err != nil {
		return err
	}
	// No number of locks may keep a directory from being removed. So the search for their holders
	// is never cut short, and costs the write no more than uses up its token's share of the batch.
	var search catalog.Meter
	searched := func() catalog.Catalog {
		rows := tx.draft.Catalog()
		rows.Meter = &search
		return rows
	}
	defer func() { tx.draft.RowMeter.Work += min(search.Work, 2*maxBatchWork) }()
	holds, err := claims.HeldByPath(searched(), d.path, own)
	if err != nil {
		return err
	}
	if err := tx.follow(d); err != nil {
		return err
	}
	loose, err := claims.LooseAmong(searched(), holds)
	if err != nil {
		return err
	}
	return tx.claims().Fence(loose)
}

// follow takes locks and quotas through a displacement that has been done.
func (tx transaction) follow(d displacement) error {
	if d.from == "" {
		return tx.claims().KeepLocksOfFiles(d.path, tx.tree)
	}
	if err := tx.moveQuotaKeys(d.from, d.path); err != nil {
		return err
	}
	return tx.claims().Move(d.from, d.path)
}

// doKeepingLocked is do, but refuses the swap of a draft in which a locked file has not kept its place. Its lock could not follow.
func (tx transaction) doKeepingLocked(index int, op *api.Op, dir string) error {
	if op.GetCopy().GetDraft() != api.Copy_SWAP {
		return tx.do(index, op)
	}
	locked := map[string]namespace.ID{}
	for _, path := range claims.LockedBeneath(tx.draft.Catalog(), dir, new(math.MaxInt)) {
		path = api.Beneath(dir, path)
		held, err := claims.IsLocked(tx.draft.Catalog(), path)
		if err != nil {
			return err
		}
		if !held {
			continue
		}
		id, err := tx.tree.IDAt(path)
		if err != nil {
			return err
		}
		locked[path] = id
	}
	if err := tx.do(index, op); err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(locked)) {
		there, err := tx.tree.Holds(path, locked[path])
		if err != nil {
			return err
		}
		if !there {
			return api.Errorf(api.Code_BUSY, path, "it is locked, and has been moved, rewritten or removed in the draft")
		}
	}
	return nil
}

func skipsTrash(op *api.Op) bool {
	return op.GetPut().GetSkipTrash() || op.GetMove().GetSkipTrash() || op.GetRemove().GetSkipTrash()
}

// intoTrash returns op, changed so that what it displaces or overwrites goes to the trash.
func intoTrash(op *api.Op) *api.Op {
	op = proto.CloneOf(op)
	switch o := op.GetOp().(type) {
	case *api.Op_Put:
		o.Put.SkipTrash = false
	case *api.Op_Move:
		o.Move.SkipTrash = false
	case *api.Op_Remove:
		o.Remove.SkipTrash = false
	case *api.Op_Patch:
		o.Patch.Trash = true
	}
	return op
}

// fence returns the fence under which a claim changes, and voids older ones. It is checked afresh,
// since an earlier operation of the write may have ended the lease.
func (tx transaction) fence() (*api.Fence, error) {
	fence := tx.GetWrite().GetFence()
	if fence == nil {
		return nil, api.Errorf(api.Code_INVALID, "", "the write needs the fence of a claim lease")
	}
	if err := claims.CheckFence(tx.draft.Catalog(), fence, tx.GetWho()); err != nil {
		return nil, err
	}
	return fence, tx.claims().RaiseGeneration(fence)
}

// renewClaimLease ends the silence that a lease's row has. An epoch may be too short for a tick to do that.
func (tx transaction) renewClaimLease() error {
	fence := tx.GetWrite().GetFence()
	if fence == nil {
		return nil
	}
	undo := tx.mark()
	err := tx.claims().NoteSilence(&api.NoteSilence{Lease: fence.GetLease()}, "")
	if err != nil {
		undo()
	}
	return err
}

func (tx transaction) lock(op *api.Lock) error {
	fence, err := tx.fence()
	if err != nil {
		return err
	}
	if op.GetResumes() != nil {
		return tx.resume(fence, op)
	}
	path, held, err := claims.Target(tx.draft.Catalog(), fence.GetLease(), op)
	if err != nil {
		return err
	}
	if !held && len(op.GetRanges()) > 0 {
		if path == "" {
			return api.Errorf(api.Code_INVALID, "", "a new lock needs a path")
		}
		if _, err := tx.tree.File(path); err != nil {
			return err
		}
	}
	if err := tx.checkRightToLock(op, path); err != nil {
		return err
	}
	return tx.claims().Lock(fence.GetLease(), op)
}

func (tx transaction) resume(fence *api.Fence, op *api.Lock) error {
	// FENCED would be taken to speak of the new lease.
	err := checkLocksNotUndone(tx.draft, op.GetResumes())
	if errors.Is(err, api.Code_FENCED) {
		return api.Errorf(api.Code_CONFLICT, "", "%s", api.AsError(err).GetDetail())
	}
	if err != nil {
		return err
	}
	if err := tx.claims().Resume(fence.GetLease(), op, tx.GetWho(), tx.tree); err != nil {
		return err
	}
	path, _, err := claims.Target(tx.draft.Catalog(), fence.GetLease(), op)
	if err != nil {
		return err
	}
	return tx.checkRightToLock(op, path)
}

func (tx transaction) checkRightToLock(op *api.Lock, path string) error {
	rights := tx.GetRights()
	if rights != nil && path != "" && api.AnyExclusive(op.GetRanges()) && !access.MayWrite(rights, path) {
		return api.Errorf(api.Code_DENIED, "", "token %s has no write right to the file", rights.GetName())
	}
	return nil
}
