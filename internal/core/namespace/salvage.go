package namespace

import "github.com/coppicefs/coppice/internal/core/btree"

// Salvage returns a directory without the entries that its damaged blocks held, and with totals to match.
// It reads all of that directory, and nothing of its subdirectories.
func (r Reader) Salvage(dir *Entry) (*Entry, []btree.Loss, error) {
	var totals Totals
	children, losses, err := r.Prune(dir.Children, func(e *Entry) { totals = totals.Plus(e.Totals()) })
	if err != nil {
		return nil, nil, err
	}
	salvaged := *dir
	salvaged.Children = children
	salvaged.Size = totals.Bytes
	salvaged.Files = totals.Files
	salvaged.Dirs = totals.Dirs
	salvaged.Open = totals.Open
	return &salvaged, losses, nil
}

// Mend puts a salvage of the directory at path in its place, unless that has changed since the version seen.
// Unlike a copy it is the same directory, so all that is beneath it keeps its id and its writers.
func (e *Editor) Mend(path string, seen uint64, salvaged *Entry) (Effect, error) {
	at, err := e.walkToEntry(path, 0)
	if err != nil {
		return Effect{}, err
	}
	if err := e.guard(path, seen, true); err != nil {
		return Effect{}, err
	}
	mended := e.updated(salvaged, salvaged)
	mended.nextGeneration()
	c := Change{Type: Put, Path: path, Entry: mended, Trash: true, Before: at.entry.Totals(), After: mended.Totals()}
	e.linkFor(&c, at, mended)
	return Effect{Change: c, Displaced: at.entry}, nil
}
