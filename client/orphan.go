package client

import (
	"errors"
	"slices"

	"github.com/coppicefs/coppice/api"
)

// Orphan is for a file that has been removed while its output is still wanted. From now
// on the Writer never saves by itself, and holds all its changes ready for SaveToTrash.
func (w *Writer) Orphan() error {
	if err := w.resolveNewDoubts(); err != nil {
		return err
	}
	w.orphaned = true
	w.PinBase()
	return nil
}

// SaveToTrash orphans the Writer, and adds the whole file as it shows it to the trash, as an item
// that was at path. The Writer keeps its changes, so a later call makes another whole item.
// [Client.RestorePath] brings the newest back with the directory that it was removed from.
func (w *Writer) SaveToTrash(path string, m Metadata) (uint64, error) {
	return w.saveToTrash(path, m, false)
}

// SavePartToTrash is SaveToTrash for a file to which more may be written. The item is Unfinished.
func (w *Writer) SavePartToTrash(path string, m Metadata) (uint64, error) {
	return w.saveToTrash(path, m, true)
}

func (w *Writer) saveToTrash(path string, m Metadata, unfinished bool) (uint64, error) {
	if err := w.Orphan(); err != nil {
		return 0, err
	}
	if _, err := w.measureBase(); err != nil {
		return 0, err
	}
	patch := &api.Patch{Path: path, Metadata: m.message(), ToTrash: true, Unfinished: unfinished}
	if end := w.baseEnd(); end > 0 {
		patch.Start = &api.Patch_FromFile{FromFile: &api.FileAt{Path: w.base.path, Version: w.base.version}}
		patch.Unfinished = unfinished || w.onPart
		patch.Edits = []*api.Edit{{Content: &api.Edit_Size{Size: uint64(end)}}}
	}
	outcome, err := w.buildItem(patch)
	if errors.Is(err, ErrExpired) && w.uploader.replaceEndedLeases() {
		outcome, err = w.buildItem(patch)
	}
	if err != nil {
		return outcome.GetVersion(), err
	}
	w.dropKept()
	return outcome.GetVersion(), nil
}

// buildItem commits a patch to the trash, with the Writer's changes after its own edits. If those are
// too many for one write, each write but the last makes a draft, which the next one goes on with.
func (w *Writer) buildItem(patch *api.Patch) (*api.Outcome, error) {
	if err := w.client.conn.VoidAbandoned(w.ctx); err != nil {
		return nil, err
	}
	edits, err := w.edits()
	if err != nil {
		return nil, err
	}
	edits = slices.Concat(patch.Edits, edits)
	start := patch.Start
	for {
		n := min(len(edits), maxSaveEdits)
		step := &api.Patch{
			Path: patch.Path, Metadata: patch.Metadata, ToTrash: true, Unfinished: patch.Unfinished,
			Start: start, Edits: edits[:n], Draft: n < len(edits),
		}
		outcome, err := w.client.conn.Apply(w.ctx, w.client.Begin().Patch(step).ops...)
		if err != nil || !step.Draft {
			return outcome, err
		}
		start = &api.Patch_FromDraft{FromDraft: itemID(outcome)}
		edits = edits[n:]
	}
}

// itemID returns the id of the item that a patch to the trash has made.
func itemID(outcome *api.Outcome) string {
	return api.TrashID(outcome.GetVersion(), uint32(outcome.GetPatched().GetBase()))
}

// isDraft reports whether an item is what a SaveToTrash left when it failed halfway.
func isDraft(item *TrashItem) bool { return item.Entry.GetUnfinished() && item.Entry.GetChanged() == 0 }

// savedToTrash reports whether an item is one that SaveToTrash made. No version of the tree has held it.
func savedToTrash(item *TrashItem) bool {
	return item.Replaced && item.Entry.GetKind() == api.Kind_FILE && item.Entry.GetAttached() == item.Version
}
