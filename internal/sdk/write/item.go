package write

// A client builds an item of the trash itself if a save has too many edits for one write, or has been overtaken.

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// buildItem puts the file in the trash, as the handle shows it. If its edits take several writes, each but the last
// makes a draft there, which the next goes on with. The outcome is like that of a displaced save.
func (h *Handle) buildItem(ctx context.Context, whole *api.Patch) (*api.Outcome, error) {
	isPart := h.partial || whole.Save.Partial || h.base.Entry.GetDeadWriters() > 0
	unfinished := isPart || whole.Save.Stage == api.Save_WRITING
	step := &api.Patch{Path: h.ref().Path, Metadata: whole.Metadata, ToTrash: true, Unfinished: unfinished}
	if h.baseEnd() > 0 {
		step.Start = &api.Patch_FromFile{FromFile: h.start()}
		step.OwnWriter = h.writer.name
	}
	for edits := whole.Edits; ; edits = edits[maxSaveEdits:] {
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

// restoreItem moves what buildItem has made to a path where there is no file. The outcome is like that of a save.
func (h *Handle) restoreItem(ctx context.Context, item *api.Patched, path string) (*api.Outcome, error) {
	restore := &api.RestoreTrash{Id: item.TrashId, To: path}
	outcome, err := h.files.Conn.Describe(ctx, &api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: restore}})
	if err == nil {
		outcome.Patched = &api.Patched{Size: item.Size, Base: outcome.Version}
	}
	return outcome, err
}
