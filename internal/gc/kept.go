package gc

import (
	"cmp"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/namespace"
	"github.com/coppicefs/coppice/internal/planted"
)

// kept is the versions that must stay readable: those from the horizon on, and those held before it.
type kept struct {
	horizon *chain.Fold
	tails   []tail // in order
}

// tail is a fold before the horizon, and its commits up to the last held version that is built on it.
type tail struct {
	fold *chain.Fold
	last uint64
}

func (c *collection) keptFrom(horizon *chain.Fold) (*kept, error) {
	k := &kept{horizon: horizon}
	for hold, err := range books.Holds.Scan(c.books, "") {
		version := books.Number(hold.Key)
		if err != nil || version >= horizon.Number {
			return k, err
		}
		if planted.On(planted.IgnorePins) && strings.HasPrefix(hold.Key, books.HoldKey(version, books.Leases.Key(""))) {
			continue
		}
		fold, err := c.foldAt(version)
		if err != nil {
			return nil, err
		}
		if n := len(k.tails); n > 0 && k.tails[n-1].fold.Number == fold.Number {
			k.tails[n-1].last = version
		} else {
			k.tails = append(k.tails, tail{fold, version})
		}
	}
	return k, nil
}

// tailFrom returns the first tail that ends at or after a version, or nil.
func (k *kept) tailFrom(version uint64) *tail {
	i, _ := slices.BinarySearchFunc(k.tails, version, func(t tail, v uint64) int { return cmp.Compare(t.last, v) })
	if i == len(k.tails) {
		return nil
	}
	return &k.tails[i]
}

// replays reports whether opening some kept version replays the commit that made
// this one. If so, all that the commit brought into the tree is needed too.
func (k *kept) replays(version uint64) bool { return k.replaysAny(version, version) }

func (k *kept) replaysAny(first, last uint64) bool {
	t := k.tailFrom(first)
	return last > k.horizon.Number || t != nil && t.fold.Number < last
}

func (k *kept) needsFold(number uint64) bool {
	t := k.tailFrom(number)
	return number >= k.horizon.Number || t != nil && t.fold.Number == number
}

// roots visits the entries from which every live block in a pack added by the horizon
// can be reached, if the pack's number is at least from. Later versions and later
// trash need no visit: they were made from these, and from blocks added since.
func (k *kept) roots(b books.Books, from uint64, visit func(*namespace.Entry)) error {
	visit(k.horizon.Root)
	for _, t := range k.tails {
		visit(t.fold.Root)
	}
	for graft, err := range books.Grafts.Scan(b, "") {
		if err != nil {
			return err
		}
		if k.replays(books.Number(graft.Key)) {
			visit(graft.Entry)
		}
	}
	for item, err := range books.Trash.Scan(b, books.Ascending(from)) {
		if err != nil || books.Number(item.Key) > k.horizon.Number {
			return err
		}
		if !item.Entry.Folded() {
			return api.Errorf(api.Code_INTERNAL, item.Value.GetPath(), "trash from before the horizon is in no fold")
		}
		visit(item.Entry)
	}
	return nil
}

// spentRows returns the edits that remove the rows which only versions no longer kept had a use for.
func (k *kept) spentRows(b books.Books) (edits []edit, err error) {
	for fold, err := range books.Folds.Scan(b, books.Descending(k.horizon.Number)) {
		if err != nil {
			return nil, err
		}
		if !k.needsFold(^books.Number(fold.Key)) {
			edits = append(edits, changing(books.Folds.Delete(fold.Key)))
		}
	}
	last := ^uint64(0) // of the epoch; they come newest first
	for epoch, err := range books.Epochs.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		first := ^books.Number(epoch.Key)
		if !k.replaysAny(first, last) {
			edits = append(edits, changing(books.Epochs.Delete(epoch.Key)))
		}
		last = first - 1
	}
	for graft, err := range books.Grafts.Scan(b, "") {
		if err != nil || books.Number(graft.Key) > k.horizon.Number {
			return edits, err
		}
		if !k.replays(books.Number(graft.Key)) {
			edits = append(edits, changing(books.Grafts.Delete(graft.Key)))
		}
	}
	return edits, nil
}
