package gc

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/maintenance/packs"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	// showTimeout is how long a collection waits for the store to show a pack before it is abandoned.
	showTimeout    = 2 * time.Minute
	catalogTimeout = 20 * time.Second
	showPause      = 250 * time.Millisecond
)

func (c *collection) storedReader() stored.Reader {
	store := c.cfg.Log.BlockStore.Bulk
	if c.writeLease == nil {
		store = unleased{store, c}
	}
	return stored.Reader{Store: store, Delay: showTimeout}
}

var errOvertaken = errors.New("a collection has deleted what was being read")

// unleased is the store of whoever reads with no write lease: an idle sweep, a dry run, or a check of the counts.
// Nothing ends those when a collection overtakes them. So before they wait for a pack, they ask whether it has gone.
type unleased struct {
	objstore.Store
	reader *collection
}

func (s unleased) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	id, isPack := s.reader.cfg.Log.BlockStore.Layout.ParsePack(key)
	if errors.Is(err, objstore.ErrMissing) && isPack && s.reader.goneSinceSnapshot(ctx, id) {
		return nil, fmt.Errorf("%w: %w", api.Errorf(api.Code_UNAVAILABLE, "", "%s is gone", key), errOvertaken)
	}
	return data, err
}

// goneSinceSnapshot reports whether the newest catalog has let go of a pack that the snapshot keeps.
func (c *collection) goneSinceSnapshot(ctx context.Context, id block.PackID) bool {
	if gone, err := c.catalog.Gone(id); gone || err != nil {
		return false
	}
	now := &collection{Collector: c.Collector}
	if err := now.look(ctx); err != nil {
		return false
	}
	gone, err := now.catalog.Gone(id)
	return gone && err == nil
}

// unlessLost keeps a lost object from being taken for a damaged one, which callers would read again.
func unlessLost(err error) error {
	if stored.VerdictOf(err) != stored.Lost {
		return err
	}
	return fmt.Errorf("%w: %w", api.Errorf(api.Code_UNAVAILABLE, "", "the store does not show %s", stored.Blamed(err)), block.ErrMissing)
}

// awaitPack returns once the store shows each copy of a pack that has just been stored.
func (c *collection) awaitPack(ctx context.Context, id block.PackID) error {
	for _, key := range c.cfg.Log.BlockStore.Layout.Copies(id) {
		if _, err := c.storedReader().Size(ctx, key); err != nil {
			return unlessLost(err)
		}
	}
	return nil
}

// pace waits until the rate allows so many bytes.
func (c *collection) pace(ctx context.Context, bytes int) error {
	for ; bytes > 0; bytes -= c.bytes.Burst() {
		if err := c.bytes.WaitN(ctx, min(bytes, c.bytes.Burst())); err != nil {
			return err
		}
	}
	return nil
}

// get reads from the store, past the block store's cache. Nothing has checked the bytes.
func (c *collection) get(ctx context.Context, id block.PackID, r objstore.Range) ([]byte, error) {
	return c.read(ctx, stored.Object{Keys: c.cfg.Log.BlockStore.Layout.Copies(id), Range: r})
}

func (c *collection) read(ctx context.Context, o stored.Object) ([]byte, error) {
	data, err := c.storedReader().Read(ctx, o)
	if err != nil {
		return nil, unlessLost(err)
	}
	return data, c.pace(ctx, len(data))
}

// recent returns a pack that this server still has in memory, or nil.
func (c *collection) recent(id block.PackID) []byte {
	return c.cfg.Log.BlockStore.Offer(blockstore.Want{Pack: id})
}

// fetchPack reads what is left of a pack. Memory comes only first, since a peer may have left a damaged copy there.
func (c *collection) fetchPack(ctx context.Context, id block.PackID, try int) (*packs.Source, error) {
	if data := c.recent(id); data != nil && try == 0 {
		return &packs.Source{Data: data}, c.pace(ctx, len(data)) // The rate bounds decoding too.
	}
	if try%2 == 1 {
		home, _, err := c.catalog.Home(id)
		if err != nil {
			return nil, err
		}
		c.cfg.Log.BlockStore.Suspect(home, nil)
	}
	return packs.Fetch(ctx, c.read, c.cfg.Log.BlockStore.Layout, c.catalog, id, try)
}

func (c *collection) newNodeReader() *packs.NodeReader { return &packs.NodeReader{Fetch: c.fetchPack} }
