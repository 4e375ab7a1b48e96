package write

// A client builds an item of the trash itself if an emptying has been overtaken, or if it has too many edits for one write and
// no home has most of them.

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// buildItem puts the file in the trash, as the handle shows it. If its edits take several writes, each but the last
// makes a draft there, which the next goes on with. The outcome is like that of a displaced save.
func (h *Handle) buildItem(ctx context.Context, whole *api.Patch, edits []*api.Edit) (*api.Outcome, error) {
	isPart := h.partial || (whole.Save.Partial && !whole.Save.Sent.GetAbridged()) || h.base.Entry.GetDeadWriters() > 0
	unfinished := isPart || whole.Save.Stage == api.Save_WRITING
	step := &api.Patch{Path: h.ref().Path, Metadata: whole.Metadata, ToTrash: true, Unfinished: unfinished}
	if h.baseEnd() > 0 {
		step.Start = &api.Patch_FromFile{FromFile: h.start()}
		step.OwnWriter = h.writer.name
	}
	for ; ; edits = edits[maxSaveEdits:] {
		step.Edits = edits[:min(len(edits), maxSaveEdits)]
		step.Draft = len(edits) > maxSaveEdits
		outcome, err := h.files.Conn.Apply(ctx, &api.Op{Op: &api.Op_Patch{Patch: step}})
		switch {
		case err != nil:
			return outcome, err
		case outcome.Patched == nil:
			return nil, conn.Malformed()
		case !step.Draft:
			outcome.Patched.Result = api.Save_DISPLACED
			outcome.Patched.FromPart = false // Of a save, that would say that bytes are lost.
			return outcome, nil
		}
		step.Start = &api.Patch_FromDraft{FromDraft: outcome.Patched.TrashId}
		step.Unfinished = step.Unfinished || outcome.Patched.FromPart
	}
}

// finishOvertaken follows a last save that was made to a file which has been replaced since. It makes an item in which
// the writer has finished. Others may have appended to that file too, so appends are finished at its home.
func (h *Handle) finishOvertaken(ctx context.Context, made *api.Patch) (*api.Outcome, error) {
	if !made.OnlyAppends() || !made.Save.Settle || h.partial {
		return h.buildItem(ctx, made, made.Edits)
	}
	finish := proto.CloneOf(made)
	save := finish.Save
	save.Sent = &api.Sent{Number: save.Number}
	for i := range finish.Edits {
		save.Sent.Edits = append(save.Sent.Edits, uint32(i))
	}
	save.Number++
	save.Stage, save.Careful = api.Save_RESTING, false
	finish.Edits = append(finish.Edits, extendTo(h.baseEnd())) // It changes nothing, but is sure to make an item.
	return h.files.Conn.Apply(ctx, &api.Op{Base: h.ref(), Op: &api.Op_Patch{Patch: finish}})
}

// restoreItem moves what buildItem has made to a path where there is no file. The outcome is like that of a save.
func (h *Handle) restoreItem(ctx context.Context, item *api.Patched, path string) (*api.Outcome, error) {
	restore := &api.RestoreTrash{Id: item.TrashId, To: path}
	outcome, err := h.files.Conn.Describe(ctx, &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: restore}})
	if err == nil {
		outcome.Patched = &api.Patched{Size: item.Size, Base: outcome.Version}
	}
	return outcome, err
}
