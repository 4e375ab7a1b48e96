package commit

import (
	"errors"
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
	path      string // Whatever is here is removed or replaced.
	from      string // A move brings this there.
	heedsMark bool   // The operation is refused if it would displace a file that another client is writing.
}

// displacementOf has no path if the step neither moves, removes nor replaces anything.
func displacementOf(s *plan.Step) displacement {
	d := displacement{heedsMark: !s.Traits.Has(plan.Forced)}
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

// claimed reports whether there are claims to follow d, or writers that it may cut off.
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
	return claims.Any(b, d.from)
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

// doWithClaims does any operation, and keeps locks and marks with their files.
func (tx transaction) doWithClaims(index int, op *api.Op) error {
	switch o := op.GetOp().(type) {
	case *api.Op_TakeClaimLease:
		if refusal := tx.GetLeaseRefusal(); refusal != nil {
			return refusal
		}
		return tx.claims().TakeLease(o.TakeClaimLease, tx.commit.Number, tx.GetWho(), tx.GetWrite().GetClient())
	case *api.Op_EndClaimLease:
		return tx.claims().EndLease(o.EndClaimLease.GetLease(), tx.GetWho())
	case *api.Op_Lock:
		return tx.lock(o.Lock)
	case *api.Op_Mark:
		return tx.mark(o.Mark)
	}
	d := displacementOf(&tx.plan.Steps[index])
	claimed, err := d.claimed(tx.draft.Catalog(), tx.draft.Tree)
	if err != nil {
		return err
	}
	if !claimed {
		return tx.do(index, op)
	}
	return tx.displace(index, op, d)
}

// displace does an operation that claims must follow.
//
// A Put or Copy of a file over a file leaves the locks in place, and its sender's own marks: that
// is how a file is rewritten, and a shell rewrites a lock file each time that it opens one with ">".
// A Copy over a directory, which is how that is restored, rewrites each file that both directories have, as far as locks go.
func (tx transaction) displace(index int, op *api.Op, d displacement) error {
	lease := tx.GetWrite().GetFence().GetLease()
	busy := claims.CheckNoWriters(tx.draft.Catalog(), d.path, lease)
	if busy == nil && (d.heedsMark || skipsTrash(op)) {
		r, root := tx.draft.Tree.View()
		busy = claims.CheckNotOpen(tx.draft.Catalog(), r, root, d.path, lease)
	}
	if busy != nil && !errors.Is(busy, api.Code_BUSY) {
		return busy
	}
	if busy != nil {
		op = intoTrash(op)
	}
	wasFile, err := tx.isFile(d.path)
	if err != nil {
		return err
	}
	counted, err := tx.marksInSource(index, op.GetCopy())
	if err != nil {
		return err
	}
	// The tree's own refusals come first, but for a failed guard: a writer's saves cause that, and its name says more.
	err = tx.do(index, op)
	if busy != nil && d.heedsMark && (err == nil || errors.Is(err, api.Code_CONFLICT)) {
		return busy
	}
	if err != nil {
		return err
	}
	if d.from != "" {
		return tx.moveClaims(d.from, d.path)
	}
	if err := tx.claims().KeepLocksOfFiles(d.path, tx.draft.Tree); err != nil {
		return err
	}
	isFile, err := tx.isFile(d.path)
	if err != nil {
		return err
	}
	if !wasFile || !isFile {
		return tx.claims().Detach(claims.Marks, d.path)
	}
	if busy != nil {
		if err := tx.claims().KeepOwnMarks(lease, d.path); err != nil {
			return err
		}
	}
	return tx.countLiveMarks(d.path, counted)
}

// moveClaims has claims follow a move, and cuts loose those of what it has replaced.
func (tx transaction) moveClaims(from, to string) error {
	for _, trie := range []claims.Trie{claims.Locks, claims.Marks} {
		if err := tx.claims().Detach(trie, to); err != nil {
			return err
		}
		if err := tx.claims().Move(trie, from, to); err != nil {
			return err
		}
	}
	return nil
}

func (tx transaction) isFile(path string) (bool, error) {
	_, err := tx.draft.Tree.File(path)
	if namespace.Absent(err) || errors.Is(err, api.Code_IS_DIRECTORY) || errors.Is(err, api.Code_INVALID) {
		return false, nil
	}
	return err == nil, err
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

func (tx transaction) lock(op *api.Lock) error {
	fence, err := tx.fence()
	if err != nil {
		return err
	}
	path, held, err := claims.Target(tx.draft.Catalog(), fence.GetLease(), op)
	if err != nil {
		return err
	}
	if !held && len(op.GetRanges()) > 0 {
		if path == "" {
			return api.Errorf(api.Code_INVALID, "", "a new lock needs a path")
		}
		if _, err := tx.draft.Tree.File(path); err != nil {
			return err
		}
	}
	rights := tx.GetRights()
	if rights != nil && path != "" && api.AnyExclusive(op.GetRanges()) && !access.MayWrite(rights, path) {
		return api.Errorf(api.Code_DENIED, "", "token %s has no write right to the file", rights.GetName())
	}
	return tx.claims().Lock(fence.GetLease(), op)
}

// mark sets a file's count of writers: one for each live mark, and one for each writer who has no claim.
// A count names nobody. So a resume leaves its version on the file, and one who died before then finds no place of its own there.
func (tx transaction) mark(op *api.Mark) error {
	if op.GetFinish() {
		return tx.finish(op)
	}
	file, err := tx.draft.Tree.File(op.GetPath())
	if err != nil {
		return err
	}
	live, err := claims.LiveMarks(tx.draft.Catalog(), op.GetPath())
	if err != nil {
		return err
	}
	unclaimed := max(file.Writers(), live) - live
	resumes := op.GetResume() && unclaimed > 0
	displaced := op.GetCountedIn() != 0 && op.GetCountedIn() < file.Resumed()
	switch {
	case resumes:
		unclaimed = 0
	case op.GetAgain() && !displaced && unclaimed > 0:
		unclaimed--
	}
	wasLive := live
	switch op.GetCount() {
	case api.Mark_CLAIMED:
		live, err = tx.claimMark(op)
		if err != nil {
			return err
		}
	case api.Mark_UNCLAIMED:
		unclaimed++
	case api.Mark_NOT_COUNTED:
	}
	// A new claim stamps the file even if it takes a dead writer's place, so that its version is exact.
	if live == wasLive && live+unclaimed == file.Writers() && !resumes {
		return nil
	}
	return tx.setWriters(op.GetPath(), live+unclaimed, resumes)
}

// claimMark returns how many live marks the file has, with this one.
func (tx transaction) claimMark(op *api.Mark) (uint64, error) {
	fence, err := tx.fence()
	if err != nil {
		return 0, err
	}
	if err := tx.claims().Mark(fence.GetLease(), op); err != nil {
		return 0, err
	}
	return claims.LiveMarks(tx.draft.Catalog(), op.GetPath())
}

func (tx transaction) finish(op *api.Mark) error {
	fence, err := tx.fence()
	if err != nil {
		return err
	}
	path, err := tx.claims().Unmark(fence.GetLease(), op.GetClaim())
	if err != nil || path == "" || op.GetAbandon() {
		return err
	}
	file, err := tx.draft.Tree.File(path)
	if err != nil {
		return err
	}
	return tx.setWriters(path, max(file.Writers(), 1)-1, false)
}

// marksInSource returns how many of the sender's marks on the file that op replaces are among the writers of op's source.
// That can be told only if the source is that very file, now or in a version since it was put at its path.
func (tx transaction) marksInSource(index int, op *api.Copy) (uint64, error) {
	if op == nil || op.GetFrom() != op.GetTo() {
		return 0, nil
	}
	version := tx.commit.Number
	if op.GetAt().GetWhich() != nil {
		version = tx.startOf(index).GetVersion()
	}
	marks, err := claims.MarksSince(tx.draft.Catalog(), op.GetTo(), tx.GetWrite().GetFence().GetLease(), version)
	if err != nil || marks == 0 {
		return 0, err
	}
	r, root := tx.draft.Tree.View()
	file, err := r.Lookup(root, op.GetTo())
	if err != nil || file.PathAttached > version {
		return 0, err
	}
	return marks, nil
}

// countLiveMarks has a file that has just been rewritten count its live marks, of which it has counted some already.
// A copy still counts the writers of its source, or a part would pass for the whole.
func (tx transaction) countLiveMarks(path string, counted uint64) error {
	live, err := claims.LiveMarks(tx.draft.Catalog(), path)
	if err != nil || live == 0 {
		return err
	}
	file, err := tx.draft.Tree.File(path)
	if err != nil {
		return err
	}
	return tx.setWriters(path, file.Writers()+live-counted, false)
}

func (tx transaction) setWriters(path string, writers uint64, resumed bool) error {
	effect, err := tx.draft.Tree.SetWriters(path, writers, resumed)
	if err != nil {
		return err
	}
	return tx.record(effect)
}
