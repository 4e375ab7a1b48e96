package fsck

import (
	"context"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// checkCounts reports wrong reference counts as damage. Their audit needs every node, so it is left out if there is other damage.
func (c *check) checkCounts(ctx context.Context) error {
	if c.Counts == nil || c.damaged.Load() > c.spared.Load() {
		return nil
	}
	checked, err := c.Counts(ctx)
	c.countsChecked.Store(checked)
	if !checked || err == nil {
		return err
	}
	always := func(catalog.Catalog) (bool, error) { return true, nil }
	return (&walk{c, ctx, "the reference counts", always}).judge("", err)
}

// findLeaks lists the bucket for packs and commits that the catalog neither keeps nor awaits.
// The catalog knows nothing of chunks: only a collection can tell which are dead.
// Listings lag, so some of them may have been deleted already.
func (c *check) findLeaks(ctx context.Context) error {
	for _, prefix := range []string{c.Layout.LogPrefix(), c.Layout.PackPrefix()} {
		for object, err := range c.lister.List(ctx, prefix, "") {
			if err != nil {
				return err
			}
			wanted, err := c.wanted(c.Replica.Current(), object.Key)
			if err != nil {
				return err
			}
			if !wanted {
				c.leaked.Add(1)
				c.leakedBytes.Add(uint64(object.Size))
				c.send(&api.CheckReport{Report: &api.CheckReport_Leak{Leak: &api.Leak{Key: object.Key, Size: uint64(object.Size)}}})
			}
		}
	}
	return nil
}

// wanted reports whether s keeps an object, or is too old to say.
func (c *check) wanted(s *commitlog.State, key string) (bool, error) {
	b := catalog.Open(c.Catalog, s.Catalog)
	if strings.HasPrefix(key, c.Layout.StopMarkerPrefix()) {
		return true, nil
	}
	if epoch, ok := c.Layout.ParseEpochRecord(key); ok {
		passed, err := commitlog.EpochPassed(b, epoch)
		return !passed, err
	}
	if id, ok := segment.Parse(c.Layout, key); ok {
		for i := range id.Count {
			if id.Commit(i).Number > s.Number {
				return true, nil
			}
			if replayed, err := Replayed(b, id.Commit(i)); replayed || err != nil {
				return replayed, err
			}
		}
		return false, nil
	}
	switch id, ok := c.Layout.ParsePack(key); {
	case !ok || id.Number > s.Number || id.Kind == block.Counts:
		return ok, nil
	case id.Number > s.Checkpoint.Number:
		return true, nil // a checkpoint on its way
	default:
		return hasEither(b, catalog.Packs.Key(id.String()), catalog.Leases.Key(block.WriteLease{Number: id.Number, Nonce: id.Nonce}.String()))
	}
}

func hasEither(b catalog.Catalog, key, other string) (bool, error) {
	if found, err := hasRow(key)(b); found || err != nil {
		return found, err
	}
	return hasRow(other)(b)
}

// Replayed reports whether opening some kept version takes this commit.
func Replayed(b catalog.Catalog, commit block.PackID) (bool, error) {
	horizon, err := b.Horizon()
	if err != nil {
		return false, err
	}
	if commit.Number <= horizon {
		if held, err := inHeldTail(b, commit.Number); err != nil || !held {
			return false, err
		}
	}
	id, err := commitlog.IDAt(b, commit.Number)
	if api.CodeOf(err) == api.Code_EXPIRED {
		return false, nil
	}
	return id.Pack() == commit, err
}

// inHeldTail reports whether a commit lies between a held version that has no tree of its own and that version's checkpoint.
func inHeldTail(b catalog.Catalog, commit uint64) (bool, error) {
	for hold, err := range catalog.Holds.Scan(b, catalog.Ascending(commit)) {
		if err != nil {
			return false, err
		}
		version := catalog.Number(hold.Key)
		written, err := catalog.NamedTrees.Has(b, catalog.Ascending(version))
		if err != nil {
			return false, err
		}
		if !written {
			checkpoint, err := commitlog.CheckpointAt(b, version)
			return checkpoint != nil && checkpoint.Number < commit, err
		}
	}
	return false, nil
}
