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
