package client

import "github.com/coppicefs/coppice/api"

// Orphan is for a file that has been removed while its output is still wanted. From now
// on the Writer never saves by itself, and holds all its changes ready for SaveToTrash.
func (w *Writer) Orphan() error {
	if _, err := w.resolveDoubt(); err != nil {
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
	edits, err := w.edits()
	if err != nil {
		return 0, err
	}
	if end := w.baseEnd(); end > 0 {
		source := &api.FileRange{Path: w.base.path, At: w.client.At(w.base.version).at, Length: uint64(end)}
		edits = append([]*api.Edit{{Content: &api.Edit_File{File: source}}}, edits...)
	}
	version, err := w.client.Begin().Patch(&api.Patch{Path: path, Edits: edits, Metadata: m.message(), ToTrash: true, Unfinished: unfinished}).Commit(w.ctx)
	if err != nil {
		return version, err
	}
	w.dropKept()
	return version, nil
}

// savedToTrash reports whether an item is one that SaveToTrash made. No version of the tree has held it.
func savedToTrash(item *TrashItem) bool {
	return item.Replaced && item.Entry.GetKind() == api.Kind_FILE && item.Entry.GetAttached() == item.Version
}
