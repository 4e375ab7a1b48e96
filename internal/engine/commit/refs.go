package commit

// A path of a write may start from a Ref. The server that received the write has followed each old Ref up to its own
// version, so the committer has only recent moves to follow, and never reads the history.
//
// It binds the write: it gives it full paths, and checks the sender's rights at those. All else sees only the bound
// write, which is bound afresh whenever a base is not where it has it. Nearly all are bound in place, and unbound
// before they are answered. A copy is bound if more than that would have to be undone.
//
// Invariant: an operation is applied only if each of its bases gives its id, in the tree as it is at that moment.

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// movesBytes holds the moves of several full commits.
	movesBytes = 32 << 20
	// followBytes bounds the work of following the bases of one write.
	followBytes = 4 * api.MaxWrite
)

// write is a request that is ready to be applied: its paths are full ones, and it has its plan.
type write struct {
	*Request
	plan plan.Plan

	// These are set only if it has bases.
	sent    *Request   // This is the request as it was sent, once it has been unbound.
	refusal *api.Error // It may not be applied at these paths.
	spared  []string   // See access.Authorize.
}

func newWrite(req *Request) write {
	w := write{Request: req, plan: plan.Of(req.GetWrite().GetOps())}
	if w.plan.Traits.Has(plan.Based) {
		w.sent = req
		w.plan.Bind()
		if !access.Unrestricted(req.GetRights(), &w.plan) {
			return w.boundAt((*api.Ref).GetPath)
		}
		w.authorize()
	}
	w.mindAmendment()
	return w
}

// mindAmendment corrects a plan, which knows only the operations.
func (w *write) mindAmendment() {
	if w.GetAmendment() != nil {
		w.plan.OneStep, w.plan.Local = false, false
	}
}

// unbind leaves the request as it was sent. After that, w cannot be applied.
func (w *write) unbind() {
	if w.sent == w.Request {
		w.plan.Unbind()
	}
}

// boundAt returns a write in place of w, whose bases are where locate says.
func (w *write) boundAt(locate func(*api.Ref) string) write {
	w.unbind()
	bound := write{Request: proto.CloneOf(w.sent), sent: w.sent}
	ops := bound.GetWrite().GetOps()
	bound.plan = plan.Of(ops)
	for place := range bound.plan.Places() {
		if place.Base != nil {
			place.Base.Path = locate(place.Base)
		}
	}
	bound.plan.Bind()
	bound.authorize()
	bound.plan.Unbind()
	bound.plan = plan.Of(ops) // Authorize may have restricted the operations.
	bound.plan.Bind()
	bound.mindAmendment()
	return bound
}

// authorize checks w at the paths that it has been bound to. Check has not seen them if a server has followed its bases.
func (w *write) authorize() {
	w.spared, w.refusal = access.Authorize(w.GetRights(), w.plan)
	for _, op := range w.GetWrite().GetOps() {
		if err := checkOp(op); err != nil && w.refusal == nil {
			w.refusal = blame(op, err)
		}
	}
}

// checkBases fails as STALE unless each base of these steps is where they have it.
// A step for which excused returns true is left out; it may be nil.
func checkBases(e *namespace.Editor, steps []plan.Step, excused func(*plan.Step) bool) error {
	var last *api.Ref
	for i := range steps {
		if excused != nil && excused(&steps[i]) {
			continue
		}
		for place := range steps[i].Places() {
			if place.Base == nil || isSameBase(place.Base, last) {
				continue
			}
			last = place.Base
			there, err := e.Holds(last.GetPath(), namespace.ID(last.GetId()))
			if err != nil {
				return err
			}
			if !there {
				return blame(steps[i].Op, &api.Error{Code: api.Code_STALE, Path: last.GetPath()})
			}
		}
	}
	return nil
}

func isSameBase(a, b *api.Ref) bool {
	return a.GetPath() == b.GetPath() && bytes.Equal(a.GetId(), b.GetId())
}

// checkBinding fails unless w may be applied as it is bound.
func (w *write) checkBinding(e *namespace.Editor, excused func(*plan.Step) bool) error {
	if w.sent == nil {
		return nil
	}
	err := checkBases(e, w.plan.Steps, excused)
	if w.refusal != nil && (err == nil || errors.Is(err, api.Code_STALE)) {
		return w.refusal // Ids can be guessed, so one who has no right there is not told whether the entry is gone.
	}
	return err
}

// recheckBases is for an operation that follows others of its write.
func (w *write) recheckBases(e *namespace.Editor, index int) error {
	if w.sent == nil || index == 0 {
		return nil
	}
	err := checkBases(e, w.plan.Steps[index:index+1], outlivesItsFile)
	if errors.Is(err, api.Code_STALE) {
		return api.Errorf(api.Code_CONFLICT, "", "an earlier operation of the write has moved or removed its base")
	}
	return err
}

// rebind binds p to where its bases are in the draft. One that is gone keeps the path with which it was sent.
// It fails if a base is not in its place, and the moves since then are no longer in memory.
func (b *batch) rebind(p *pending) (failure *api.Error) {
	tree := b.draft.Tree
	if p.sent == nil || checkBases(tree, p.plan.Steps, nil) == nil {
		return nil
	}
	seq, budget := b.sequencer, followBytes
	published := seq.cfg.Replica.Current().Number // The replica has an index of the moves up to here.
	if seq.moves == nil || seq.moves.Version() < published {
		seq.moves = namespace.NewMoves(min(published, b.commit.Number-1), movesBytes)
	}
	seq.moves = seq.head.Load().AddMoves(seq.moves, movesBytes)
	seq.moves.AddDraft(b.commit.Number, b.commit.Changes)
	// If a block is missing here, applying the write meets that too. It is then bound again once the block has come.
	mayHold := func(path string, ref *api.Ref) bool {
		there, err := tree.Holds(path, namespace.ID(ref.GetId()))
		return there || err != nil
	}
	p.parts = nil
	p.write = p.boundAt(func(ref *api.Ref) string {
		path, from, known := ref.GetPath(), max(ref.GetVersion(), seq.moves.Since()), true
		if from > ref.GetVersion() {
			path, known = seq.cfg.Replica.FollowMoves(path, ref.GetVersion(), from, &budget)
		}
		if known {
			path, known = seq.moves.Follow(path, from, b.commit.Number, &budget)
		}
		if known && mayHold(path, ref) {
			return path
		}
		if !known && !mayHold(ref.GetPath(), ref) {
			failure = api.Errorf(api.Code_UNAVAILABLE, "", "a base of the write must be looked up again")
		}
		return ref.GetPath()
	})
	return failure
}

// describe returns what the outcome of w tells of the tree, just after w has been applied to it.
func (w *write) describe(e *namespace.Editor) commitlog.Described {
	if !w.GetWrite().GetDescribe() {
		return ""
	}
	last := w.plan.LastPath()
	if last == "" {
		return ""
	}
	found, _ := e.Identify(last) // If the write has left an entry there, it has loaded the way to it.
	return commitlog.Describe(last, found)
}
