package backup

// A backup's lists only spare a restore the walk of its tree. If one is lost, the walk finds the same objects.

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// eachNeeded is eachItem for a restore, which outlasts the loss of a list. It may name an object twice.
func (c *Copier) eachNeeded(ctx context.Context, m *Manifest, prefix string, use func(item)) error {
	err := m.eachItem(ctx, c.from, prefix, use)
	if !errors.Is(err, api.Code_CORRUPT) {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	store := withAsides{c.from, m}
	log, state, err := m.load(ctx, store)
	if err != nil {
		return err
	}
	walk := &finder{store: c.from, prefix: prefix, use: use}
	_, err = fsck.Inventory(ctx, store, log, state, walk, func(d *api.Damage) {
		if d.GetSpared() {
			return
		}
		if err := c.Lost(api.Errorf(api.Code_CORRUPT, "", "%s", d.GetDetail())); err != nil {
			cancel(err)
		}
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// withAsides is the place of a backup, in which a pack that was set aside is found under its own key.
type withAsides finished

func (s withAsides) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	return finished(s).Get(ctx, key, r)
}

func (s withAsides) Head(ctx context.Context, key string) (objstore.Object, error) {
	object, err := s.Store.Head(ctx, key)
	if errors.Is(err, objstore.ErrMissing) {
		return s.Store.Head(ctx, s.manifest.keyOf(item{Key: key, Aside: true}))
	}
	return object, err
}

// finder is an fsck.Taker that lacks everything, and passes on the objects under a prefix, one at a time.
type finder struct {
	store  objstore.Store
	prefix string

	mu  sync.Mutex
	use func(item)
}

func (f *finder) Visit(ctx context.Context, object fsck.Object) error {
	if !strings.HasPrefix(object.Key, f.prefix) {
		return nil
	}
	it := item{Key: object.Key, Size: object.Size}
	if object.Flawed && !object.Missing {
		_, underOwnKey, err := head(ctx, f.store, it.Key)
		if err != nil {
			return err
		}
		if !underOwnKey {
			it = item{Key: it.Key, Size: object.Found, Aside: true}
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.use(it)
	return nil
}

func (*finder) HasBlock(*block.Ref) (bool, error)             { return false, nil }
func (*finder) HasChunk(fsck.Object) (bool, error)            { return false, nil }
func (*finder) Roots(counts.References)                       {}
func (*finder) Packs(context.Context) ([]string, bool, error) { return nil, true, nil }
