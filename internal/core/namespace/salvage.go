package namespace

import (
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
)

// Salvaged is a directory without the entries that are lost, and with totals to match.
type Salvaged struct {
	*Entry
	Losses   []btree.Loss
	Recalled int // So many placeholders have given way to their entries.
}

// Salvage returns what can be saved of a directory. It reads all of that, and nothing of its subdirectories.
// If recall is nil, each placeholder is a loss.
func (r Reader) Salvage(dir *Entry, recall Recall) (Salvaged, error) {
	var totals Totals
	children, losses, err := r.Prune(dir.Children, func(e *Entry) { totals = totals.Plus(e.Totals()) })
	if err != nil {
		return Salvaged{}, err
	}
	s := Salvaged{Entry: new(*dir)}
	r.Source = remembering{r.Source, map[block.Hash]any{}}
	for _, loss := range losses {
		if loss.Placeholder == nil || recall == nil {
			s.Losses = append(s.Losses, loss)
			continue
		}
		refilled, added, err := r.refill(dir, children, loss.Placeholder, recall)
		switch {
		case block.Unreadable(err):
			s.Losses = append(s.Losses, loss)
		case err != nil:
			return Salvaged{}, err
		default:
			children, totals = refilled, totals.Plus(added)
			s.Recalled++
		}
	}
	s.Children = children
	s.Size, s.Files, s.Dirs, s.Open = totals.Bytes, totals.Files, totals.Dirs, totals.Open
	return s, nil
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
	c := Change{Type: Put, Path: path, Entry: mended, Before: at.entry.Totals(), After: mended.Totals()}
	c.Trash = c.Before != c.After
	e.linkFor(&c, at, mended)
	return Effect{Change: c, Displaced: at.entry}, nil
}
