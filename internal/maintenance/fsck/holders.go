package fsck

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// scanPage is how many rows are taken from one state of the catalog.
const scanPage = 256

// scan is Table.Scan, for a reader so slow that the catalog which it began with may be collected.
func scan[M proto.Message](c *check, table catalog.Table[M], from string) iter.Seq2[catalog.Item[M], error] {
	return func(yield func(catalog.Item[M], error) bool) {
		for {
			var page []catalog.Item[M]
			for row, err := range table.Scan(c.catalog(), from) {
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
func each[M proto.Message](c *check, table catalog.Table[M], from string, inspect func(catalog.Item[M]) error) error {
	t := c.tasks()
	for row, err := range scan(c, table, from) {
		if t.fail(err) != nil || !t.start(func() error { return inspect(row) }) {
			break
		}
	}
	return t.wait()
}

// hasRow makes the test of a holder that is one row.
func hasRow(key string) func(catalog.Catalog) (bool, error) {
	return func(b catalog.Catalog) (bool, error) {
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

// checkCatalog reads the newest catalog that is in blocks, and the reply cache beside them.
func (c *check) checkCatalog(ctx context.Context) error {
	checkpoint := c.state.Checkpoint
	w := &walk{c, ctx, CatalogHolder, func(b catalog.Catalog) (bool, error) {
		horizon, err := b.Horizon()
		return horizon <= checkpoint.Number, err
	}}
	src := source{c, ctx}
	unread := c.readCatalog(catalog.Open(src, catalog.TreeAt(checkpoint.Catalog)))
	for _, failure := range append(checkpoint.CheckReplyCache(src), unread) {
		if err := w.judge("", failure); err != nil {
			return unlessReleased(err)
		}
	}
	return nil
}

// readCatalog reads the nodes of a catalog that the taker lacks, those of one level side by side, up to a level that fails.
func (c *check) readCatalog(b catalog.Catalog) error {
	if b.Tree.Empty() {
		return nil
	}
	for level := []catalog.Tree{b.Tree}; len(level) > 0; {
		children := make([][]catalog.Tree, len(level))
		g, failed := errgroup.WithContext(context.Background())
		g.SetLimit(parallel)
		for i, tree := range level {
			g.Go(func() error {
				if has, err := c.taker.HasBlock(tree.Ref()); has || err != nil || failed.Err() != nil {
					return err
				}
				n, err := b.Reader.Root(tree)
				children[i] = n.Children
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return err
		}
		level = slices.Concat(children...)
	}
	return nil
}

func (c *check) checkLive(ctx context.Context) error {
	w := &walk{c, ctx, "the live tree", func(b catalog.Catalog) (bool, error) { return keeps(b, c.state.Base) }}
	checkpoint, err := commitlog.CheckpointAt(c.catalog(), c.state.Base)
	if err == nil && checkpoint != nil && checkpoint.Number == c.state.Base {
		err = cmp.Or(w.checkpoint(checkpoint), c.catchUp(func(err error) error { return err }))
	} else if err == nil {
		err = w.judge("", damaged("the catalog does not have the checkpoint of version %d", c.state.Base))
	}
	if _, ok := errors.AsType[released](err); ok {
		return api.Errorf(api.Code_EXPIRED, "", "version %d could not be pinned, and was collected during the check", c.state.Base)
	}
	return err
}

func keeps(b catalog.Catalog, version uint64) (bool, error) {
	err := b.CheckKept(version)
	if errors.Is(err, api.Code_EXPIRED) {
		return false, nil
	}
	return err == nil, err
}

func (w *walk) checkpoint(f *commitlog.Checkpoint) error {
	if f.Root.Changed > f.Number {
		return w.complain(nil, "it is stamped with version %d, in version %d", f.Root.Changed, f.Number)
	}
	return w.root(nil, f.Root, f.Number)
}

func (c *check) checkHolds(ctx context.Context) error {
	err := each(c, catalog.Names, "", func(row catalog.Item[*catalog.Name]) error {
		same := func(b catalog.Catalog) (bool, error) {
			now, err := catalog.Names.Get(b, row.Key)
			return proto.Equal(now.Value, row.Value), err
		}
		return unlessReleased((&walk{c, ctx, "the name " + row.Key, same}).held(row.Value.GetVersion(), catalog.Names.Key(row.Key)))
	})
	if err != nil {
		return err
	}
	return each(c, catalog.Leases, "", func(row catalog.Item[*catalog.Lease]) error {
		if row.Value.GetPinned() == 0 {
			return nil
		}
		key := catalog.Leases.Key(row.Key)
		return unlessReleased((&walk{c, ctx, "the pin " + row.Key, hasRow(key)}).held(row.Value.GetPinned(), key))
	})
}

// held checks the version that the row with this key holds: its own tree, or else its checkpoint and the commits since.
func (w *walk) held(version uint64, key string) error {
	b := w.catalog()
	indexed, err := hasRow(catalog.Holds.Key(catalog.HoldKey(version, key)))(b)
	checkpoint, checkpointErr := commitlog.CheckpointAt(b, version)
	horizon, horizonErr := b.Horizon()
	own, ownErr := catalog.NamedTrees.Get(b, catalog.Ascending(version))
	switch err = errors.Join(err, checkpointErr, horizonErr, ownErr); {
	case err != nil || version > w.state.Number: // it is newer than the check
		return err
	case indexed && own.Value != nil:
		return w.namedTree(own)
	case !indexed || checkpoint == nil:
		return w.judge("", damaged("the catalog does not hold version %d for it", version))
	}
	// A version may get a tree of its own or, near the head, a newer checkpoint. Then it no longer keeps this one.
	holds := w.holds
	w.holds = func(b catalog.Catalog) (bool, error) {
		if written, err := catalog.NamedTrees.Has(b, catalog.Ascending(version)); err != nil || written {
			return false, err
		}
		if now, err := commitlog.CheckpointAt(b, version); err != nil || now != nil && now.Number > checkpoint.Number {
			return false, err
		}
		return holds(b)
	}
	if err := w.checkpoint(checkpoint); err != nil || version > horizon { // those commits are history's to check
		return err
	}
	return w.commitsBetween(checkpoint.Number, version)
}

func (w *walk) namedTree(row catalog.Item[*catalog.NamedTree]) error {
	v, err := commitlog.DecodeNamedTree(row)
	if err != nil {
		return w.judge("", err)
	}
	if v.Root.Changed > v.Number {
		return w.complain(nil, "it is stamped with version %d, in version %d", v.Root.Changed, v.Number)
	}
	holds := w.holds
	w.holds = func(b catalog.Catalog) (bool, error) { // The tree may be trimmed meanwhile.
		if now, err := catalog.NamedTrees.Get(b, row.Key); err != nil || !proto.Equal(now.Value, row.Value) {
			return false, err
		}
		return holds(b)
	}
	return w.root(nil, v.Root, row.Value.GetWritten())
}

// checkHistory checks every version from the horizon on, which is to say their checkpoints and commits.
func (c *check) checkHistory(ctx context.Context) error {
	if err := c.checkCheckpoints(ctx); err != nil {
		return err
	}
	return c.checkCommits(ctx)
}

func (c *check) checkCheckpoints(ctx context.Context) error {
	horizon, err := c.catalog().Horizon()
	if err != nil {
		return err
	}
	return each(c, catalog.Checkpoints, catalog.Descending(c.state.Number), func(row catalog.Item[*catalog.Checkpoint]) error {
		number := ^catalog.Number(row.Key)
		w := c.history(ctx, number, number)
		checkpoint, err := commitlog.DecodeCheckpoint(row.Value)
		if err != nil {
			return unlessReleased(w.judge("", err))
		}
		if number < horizon {
			return nil
		}
		return unlessReleased(w.checkpoint(checkpoint))
	})
}

// history returns a walk of a version that is needed until the horizon has passed another.
func (c *check) history(ctx context.Context, version, until uint64) *walk {
	return &walk{c, ctx, fmt.Sprint("version ", version), func(b catalog.Catalog) (bool, error) {
		horizon, err := b.Horizon()
		return horizon <= until, err
	}}
}
