package write

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// unlessInDoubt keeps the failure of a repeat from saying that the save did not happen, while an earlier try may have.
// A mount tells its programs no such thing, and needs the refusal.
func (h *Handle) unlessInDoubt(err error) error {
	if h.doubt == nil || h.options.Settle || errors.Is(err, api.Code_UNKNOWN) {
		return err
	}
	return api.Errorf(api.Code_UNKNOWN, h.base.Path, "an earlier try may have been applied; this one: %v", err)
}

// onlyAsks reports whether the repeat of a numbered save must not be applied, since a lock of its first try has ended.
// The writer rests, so api.Save.if_named then refuses it unless an earlier try was applied.
func (h *Handle) onlyAsks(r request) bool {
	return h.doubt != nil && r.ticket == nil && r.restOf == nil && !h.files.Conn.StillHolds(r.locks)
}

// asLeft returns api.Save.as_left. A save without a fingerprint is otherwise judged by versions, and a rename stamps a
// file as a write does.
func (h *Handle) asLeft() *api.FileState {
	switch file := h.base.Entry; {
	case file.GetChanged() == 0 && h.kept != nil: // The base is known only from the record.
		return h.kept.record.AsLeft
	case h.seenContent != 0 || h.seen < h.base.Version:
		return nil
	default:
		return &api.FileState{Generation: file.GetGeneration(), Size: file.GetSize()}
	}
}

// errNeverApplied says that no try of a save in doubt has been applied, and that none will be.
var errNeverApplied = errors.New("the file does not have the save")

// askFile is for a save in doubt whose file has left its path, so that its guard refuses every try from now on.
// It returns the outcome of a repeat if the file has the save, wherever it is.
func (h *Handle) askFile(ctx context.Context, patch *api.Patch) (*api.Outcome, error) {
	ref := h.base.ref()
	if ref.Id == nil {
		stats, err := h.files.Conn.Stat(ctx, &api.Stat{Paths: []string{ref.Path}, At: conn.At(ref.Version)})
		if err != nil {
			return nil, err
		}
		ref.Id = stats.Found[0].GetEntry().GetId()
	}
	// The writer rests, so this is refused unless it is a repeat.
	question := proto.CloneOf(patch)
	question.Path = "/"
	question.Save.IfNamed = true
	outcome, err := h.files.Conn.Describe(ctx, &api.Op{Base: ref, Op: &api.Op_Patch{Patch: question}})
	if errors.Is(err, api.Code_CONFLICT) {
		return nil, errNeverApplied
	}
	return outcome, err
}

// mayHaveBeenApplied reports whether a save that the guard of its own file has refused may be a repeat.
// A kept save that empties its file trips its own guard, if an earlier try has been applied.
func (h *Handle) mayHaveBeenApplied(r request, patch *api.Patch) bool {
	if r.to == nil {
		return h.doubt != nil && r.restOf == nil
	}
	return r.dead && patch.Empties()
}

// settleMoved follows the refusal of a repeat by its guard, and finds out what became of the earlier tries.
func (h *Handle) settleMoved(ctx context.Context, r request, patch *api.Patch) (_ Saved, applied bool) {
	outcome, err := h.askFile(ctx, patch)
	if err == nil || errors.Is(err, errNeverApplied) {
		h.doubt = nil
	}
	if err != nil {
		return Saved{}, false
	}
	left := h.base.place()
	saved := h.saved(r, patch, outcome)
	if emptiedThere := patch.Empties() && !saved.Displaced && saved.Path == string(left.Path); !emptiedThere {
		h.left = &left
	}
	return saved, true
}

// saveRest ends the repeat of a save whose transaction has been committed. Only newer metadata may be left to save.
func (h *Handle) saveRest(ctx context.Context, r request) (Saved, error) {
	r.to, r.restOf = nil, r.to
	saved, err := h.send(ctx, r)
	if err != nil && h.doubt == nil {
		h.doubt = &r // No refusal may deny the transaction.
	}
	if err != nil {
		return Saved{}, h.unlessInDoubt(err)
	}
	return saved, nil
}
