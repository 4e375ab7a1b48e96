package fsck

import (
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// offlineRate is the bytes a second that a check may read when it has no clients to disturb.
const offlineRate = 1 << 30

// CheckOffline checks a state that no server is changing, and whose objects the store has had
// time to show. It takes no longer than limit, which its parts share, and returns those that it has not finished.
// If one of them had the time, but met an object that the store does not answer for, the error is ErrUnanswered.
//
// A bucket that was copied while in use lacks what was written or moved during the
// copy. So besides what Check does, this looks for every pack, and it starts with the newest commits.
func CheckOffline(
	ctx context.Context, store objstore.Store, log commitlog.Log, s *commitlog.State, limit time.Duration, found func(*api.Damage),
) (unfinished []string, err error) {
	c := newOfflineCheck(ctx, store, log, s, time.Second, found)
	parts := []struct {
		name string
		run  func(context.Context) error
	}{
		{"packs", c.checkPacks}, {"catalog", c.checkCatalog}, {"commits", c.checkCommits}, {"live tree", c.checkLive},
		{"names and pins", c.checkHolds}, {"trash", c.checkTrash}, {"older checkpoints", c.checkCheckpoints},
	}
	var unanswered error
	for i, part := range parts {
		// A part may take two shares of what is left, since most need far less than one.
		left := limit - time.Since(c.start)
		share, cancel := context.WithTimeout(ctx, 2*left/time.Duration(len(parts)-i+1))
		err := c.run(share, part.run)
		late := share.Err() != nil
		cancel()
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil && late:
			unfinished = append(unfinished, part.name)
		case errors.Is(err, objstore.ErrUnanswered):
			unfinished = append(unfinished, part.name)
			unanswered = err
		case err != nil:
			found(&api.Damage{Holder: "the " + part.name, Detail: "the check cannot go on: " + err.Error()})
		}
	}
	if len(unfinished) == 0 {
		c.reportSilent()
	}
	return unfinished, unanswered
}

// checkPacks looks for each pack that the catalog keeps, without reading it.
func (c *check) checkPacks(ctx context.Context) error {
	return c.eachPack(ctx, func(w *walk, id block.PackID, size uint64) error {
		return w.judge("", w.eachCopy(id, func(key string) error {
			return c.insist(ctx, key, c.start, func(ctx context.Context) error {
				object, err := c.Store.Head(ctx, key)
				if err == nil && uint64(object.Size) != size {
					return damaged("%s has %d bytes, not %d", key, object.Size, size)
				}
				return err
			})
		}))
	})
}

// packInspector is given the id and the size of a pack.
type packInspector func(w *walk, id block.PackID, size uint64) error

// eachPack inspects each pack that the catalog keeps.
func (c *check) eachPack(ctx context.Context, inspect packInspector) error {
	return each(c, catalog.Packs, "", func(row catalog.Item[*catalog.Pack]) error { return c.pack(ctx, row, inspect) })
}

// somePacks inspects the packs that have these keys in the catalog.
func (c *check) somePacks(ctx context.Context, keys []string, inspect packInspector) error {
	t := c.tasks()
	for _, key := range keys {
		t.start(func() error {
			row, err := catalog.Packs.Get(c.catalog(), key)
			if err != nil {
				return err
			}
			return c.pack(ctx, row, inspect)
		})
	}
	return t.wait()
}

func (c *check) pack(ctx context.Context, row catalog.Item[*catalog.Pack], inspect packInspector) error {
	w := &walk{c, ctx, packsHolder, hasRow(catalog.Packs.Key(row.Key))}
	id, ok := block.ParsePackID(row.Key)
	if !ok {
		return w.judge("", damaged("%q does not name a pack", row.Key))
	}
	return inspect(w, id, row.Value.GetSize())
}

func (c *check) sizeOf(ctx context.Context, key string) (size uint64, err error) {
	err = c.insist(ctx, key, c.start, func(ctx context.Context) error {
		object, err := c.Store.Head(ctx, key)
		size = uint64(object.Size)
		return err
	})
	return size, err
}

// unchanging is a Replica that stays at one state.
type unchanging struct{ state *commitlog.State }

func (u unchanging) Current() *commitlog.State { return u.state }

func (u unchanging) Latest(context.Context) (*commitlog.State, error) { return u.state, nil }
