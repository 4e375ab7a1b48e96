package fsck

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/chain"
)

// scanPage is how many rows are taken from one state of the books.
const scanPage = 256

// scan is Table.Scan, for a reader so slow that the books which it began with may be collected.
func scan[M proto.Message](c *check, table books.Table[M], from string) iter.Seq2[books.Item[M], error] {
	return func(yield func(books.Item[M], error) bool) {
		for {
			var page []books.Item[M]
			for row, err := range table.Scan(c.books(), from) {
				if err != nil {
					yield(row, err)
					return
				}
				if page = append(page, row); len(page) == scanPage {
					break
				}
			}
			for _, row := range page {
				if from = row.Key + "\x00"; !yield(row, nil) {
					return
				}
			}
			if len(page) < scanPage {
				return
			}
		}
	}
}

// each checks the rows of a table side by side.
func each[M proto.Message](c *check, table books.Table[M], from string, inspect func(books.Item[M]) error) error {
	t := c.tasks()
	for row, err := range scan(c, table, from) {
		if t.fail(err) != nil || !t.start(func() error { return inspect(row) }) {
			break
		}
	}
	return t.wait()
}

// hasRow makes the test of a holder that is one row.
func hasRow(key string) func(books.Books) (bool, error) {
	return func(b books.Books) (bool, error) {
		_, found, err := b.Reader.Get(b.Tree, key)
		return found, err
	}
}

// unlessReleased drops the error of a walk that was cut short for a good reason.
func unlessReleased(err error) error {
	if _, ok := errors.AsType[released](err); ok {
		return nil
	}
	return err
}

// checkBooks reads the newest books that are in blocks, and the ledger beside them.
func (c *check) checkBooks(ctx context.Context) error {
	fold := c.state.Fold
	w := &walk{c, ctx, "the books", func(b books.Books) (bool, error) {
		horizon, err := b.Horizon()
		return horizon <= fold.Number, err
	}}
	src := source{c, ctx}
	rows := books.Open(src, books.Tree{}).Reader.Seek(books.TreeAt(fold.Books), "")
	for more := true; more; {
		_, _, more = rows.Next()
	}
	_, ledgerErr := fold.ReadLedger(src)
	return unlessReleased(errors.Join(w.judge("", rows.Err()), w.judge("", ledgerErr)))
}

func (c *check) checkLive(ctx context.Context) error {
	w := &walk{c, ctx, "the live tree", func(b books.Books) (bool, error) { return keeps(b, c.state.Base) }}
	fold, err := chain.FoldAt(c.books(), c.state.Base)
	if err == nil && fold != nil && fold.Number == c.state.Base {
		err = w.fold(fold)
	} else if err == nil {
		err = w.judge("", damaged("the books do not have the fold of version %d", c.state.Base))
	}
	if _, ok := errors.AsType[released](err); ok {
		return api.Errorf(api.Code_EXPIRED, "", "version %d could not be pinned, and was collected during the check", c.state.Base)
	}
	return err
}

func keeps(b books.Books, version uint64) (bool, error) {
	err := b.CheckKept(version)
	if errors.Is(err, api.Code_EXPIRED) {
		return false, nil
	}
	return err == nil, err
}

func (w *walk) fold(f *chain.Fold) error {
	if f.Root.Changed > f.Number {
		return w.complain(nil, "it is stamped with version %d, in version %d", f.Root.Changed, f.Number)
	}
	return w.entry(nil, f.Root, f.Number)
}

func (c *check) checkHolds(ctx context.Context) error {
	err := each(c, books.Names, "", func(row books.Item[*books.Name]) error {
		same := func(b books.Books) (bool, error) {
			now, err := books.Names.Get(b, row.Key)
			return proto.Equal(now.Value, row.Value), err
		}
		return unlessReleased((&walk{c, ctx, "the name " + row.Key, same}).held(row.Value.GetVersion(), books.Names.Key(row.Key)))
	})
	if err != nil {
		return err
	}
	return each(c, books.Leases, "", func(row books.Item[*books.Lease]) error {
		if row.Value.GetPinned() == 0 {
			return nil
		}
		key := books.Leases.Key(row.Key)
		return unlessReleased((&walk{c, ctx, "the pin " + row.Key, hasRow(key)}).held(row.Value.GetPinned(), key))
	})
}

// held checks the version that the row with this key holds: its fold, and the commits since.
func (w *walk) held(version uint64, key string) error {
	b := w.books()
	indexed, err := hasRow(books.Holds.Key(books.HoldKey(version, key)))(b)
	fold, foldErr := chain.FoldAt(b, version)
	horizon, horizonErr := b.Horizon()
	switch err = errors.Join(err, foldErr, horizonErr); {
	case err != nil || version > w.state.Number: // it is newer than the check
		return err
	case !indexed || fold == nil:
		return w.judge("", damaged("the books do not hold version %d for it", version))
	}
	// A version near the head may get a newer fold, and then it no longer keeps this one.
	holds := w.holds
	w.holds = func(b books.Books) (bool, error) {
		if now, err := chain.FoldAt(b, version); err != nil || now != nil && now.Number > fold.Number {
			return false, err
		}
		return holds(b)
	}
	if err := w.fold(fold); err != nil || version > horizon { // those commits are history's to check
		return err
	}
	return w.commitsBetween(fold.Number, version)
}

func (c *check) checkTrash(ctx context.Context) error {
	return each(c, books.Trash, "", func(row books.Item[*books.Trashed]) error {
		w := &walk{c, ctx, "the trash, as " + row.Key, hasRow(books.Trash.Key(row.Key))}
		switch {
		case row.Entry == nil:
			return unlessReleased(w.judge(row.Value.GetPath(), damaged("it has no entry")))
		case books.Number(row.Key) > c.state.Base || !row.Entry.Folded():
			return nil // it is made of the live tree and the commits since
		}
		return unlessReleased(w.entry(trailOf(row.Value.GetPath()), row.Entry, c.state.Base))
	})
}

// checkHistory checks every version from the horizon on, which is to say their folds and commits.
func (c *check) checkHistory(ctx context.Context) error {
	horizon, err := c.books().Horizon()
	if err != nil {
		return err
	}
	err = each(c, books.Folds, books.Descending(c.state.Number), func(row books.Item[*books.Fold]) error {
		number := ^books.Number(row.Key)
		w := c.history(ctx, number, number)
		fold, err := chain.DecodeFold(row.Value)
		if err != nil {
			return unlessReleased(w.judge("", err))
		}
		if number < horizon {
			return nil
		}
		return unlessReleased(w.fold(fold))
	})
	if err != nil {
		return err
	}
	return c.commitsOfHistory(ctx, horizon)
}

// history returns a walk of a version that is needed until the horizon has passed another.
func (c *check) history(ctx context.Context, version, until uint64) *walk {
	return &walk{c, ctx, fmt.Sprint("version ", version), func(b books.Books) (bool, error) {
		horizon, err := b.Horizon()
		return horizon <= until, err
	}}
}
