package fsck

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

func damaged(format string, args ...any) error {
	return api.Errorf(api.Code_CORRUPT, "", format, args...)
}

func isLost(err error) bool { return stored.VerdictOf(err) == stored.Lost }

// blockError is a lost or damaged object that was met in reading a block from its place.
type blockError struct {
	ref *block.Ref
	at  place
	error
}

func (e blockError) Unwrap() error { return e.error }

// insist repeats a read of one copy that was stored before a time, until package stored has its verdict.
func (c *check) insist(ctx context.Context, key string, storedBy time.Time, read func(context.Context) error) error {
	reader := stored.Reader{Delay: c.timeout, Since: storedBy}
	return reader.Judge(ctx, []string{key}, func(ctx context.Context, _ string) error { return read(ctx) })
}

func (c *check) get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := c.Store.Get(ctx, key, r)
	c.read.Add(uint64(len(data)))
	retry.Sleep(ctx, c.pace.ReserveN(time.Now(), min(len(data), block.PackSize)).Delay())
	return data, err
}

// place is where the catalog says that a block is.
type place struct {
	pack      block.PackID
	offset    uint32
	size      uint64 // of the pack
	compacted bool
}

func locate(b catalog.Catalog, ref *block.Ref) (place, error) {
	pack, offset, err := b.Locate(ref)
	if errors.Is(err, api.Code_EXPIRED) {
		err = ref.Corrupt("compaction has left it behind")
	}
	if err != nil {
		return place{}, err
	}
	row, err := catalog.Packs.Get(b, pack.String())
	if err == nil && row.Value == nil {
		err = ref.Corrupt("the catalog does not keep its pack")
	}
	return place{pack, offset, row.Value.GetSize(), row.Value.GetOldest() != 0}, err
}

// block reads a block from the store, and follows it if it is moved meanwhile.
func (c *check) block(ctx context.Context, ref *block.Ref) (data string, err error) {
	at, err := locate(c.catalog(), ref)
	if err != nil {
		return "", err
	}
	defer func() {
		if err == nil {
			c.served(at.pack)
		}
	}()
	if ref.Pack.Kind == block.Catalog {
		return c.catalogBlock(ctx, ref, at)
	}
	for was := (place{}); at != was && err == nil; {
		was = at
		data, at, err = c.blockAt(ctx, ref, was)
	}
	return data, err
}

// blockAt reads a block from each copy of a pack, and returns where it is now, which is elsewhere if it has moved.
// If it can return the block, it reports any damage itself.
func (c *check) blockAt(ctx context.Context, ref *block.Ref, was place) (data string, now place, err error) {
	now = was
	w := &walk{c, ctx, packsHolder, hasRow(catalog.Packs.Key(was.pack.String()))}
	err = w.eachCopy(was.pack, func(key string) error {
		if now != was {
			return nil
		}
		found, err := c.blockIn(ctx, key, ref, &now)
		if err != nil {
			c.unserved(key)
		}
		data = cmp.Or(data, found)
		return err
	})
	return data, now, unlessReleased(err)
}

// blockIn reads a block from one object. If the block has moved, it only updates at.
func (c *check) blockIn(ctx context.Context, key string, ref *block.Ref, at *place) (data string, err error) {
	if data, err := ref.Open(c.paged(ctx, key, *at, ref.Length), ref.Offset); err == nil {
		return data, nil
	}
	err = c.insist(ctx, key, c.storedBy(*at), func(ctx context.Context) error {
		bytes, err := c.get(ctx, key, objstore.Range{Offset: int64(at.offset), Length: int64(ref.Length)})
		if err == nil {
			data, err = ref.Open(bytes, ref.Offset)
		} else if errors.Is(err, objstore.ErrMissing) {
			err = c.relocate(ctx, ref, at)
		}
		return err
	})
	if stored.Blamed(err) != "" {
		return "", blockError{ref, *at, err}
	}
	return data, err
}

// catalogBlock reads a block of the catalog, which never moves, from both halves of each copy of its pack.
// If it can return the block, it reports any damage itself.
func (c *check) catalogBlock(ctx context.Context, ref *block.Ref, at place) (data string, err error) {
	w := &walk{c, ctx, CatalogHolder, hasRow(catalog.Packs.Key(ref.Pack.String()))}
	err = w.eachCopy(ref.Pack, func(key string) error {
		found, err := c.blockIn(ctx, key, ref, &at)
		if failure, failed := errors.AsType[blockError](err); failed {
			found, err = w.secondHalf(key, failure)
		} else if err == nil {
			err = w.checkSecondHalf(key, ref, at)
		}
		if found == "" {
			c.unserved(key)
		}
		data = cmp.Or(data, found)
		return err
	})
	return data, unlessReleased(err)
}

// checkSecondHalf reports damage to a block in the second half of an object whose first half has it, at this place.
func (w *walk) checkSecondHalf(key string, ref *block.Ref, at place) error {
	at.offset += uint32((at.size - uint64(len(block.PackHeader))) / 2)
	_, err := w.blockIn(w.ctx, key, ref, &at)
	if isLost(err) || !errors.Is(err, api.Code_CORRUPT) {
		return err // An object that has gone since has no good half.
	}
	return w.judge("", sparedError{err})
}

// secondHalf returns a damaged block from the second half of the same object, if it is good there. It then reports the damage itself.
func (w *walk) secondHalf(key string, failure blockError) (data string, err error) {
	err = w.insist(w.ctx, key, w.start, func(ctx context.Context) error {
		pack, err := w.get(ctx, key, objstore.Range{})
		if err != nil {
			return err
		}
		data, err = failure.ref.OpenSpare(pack)
		return err
	})
	if errors.Is(err, api.Code_CORRUPT) {
		return "", failure
	}
	if err != nil {
		return "", err
	}
	return data, w.judge("", sparedError{failure})
}

// relocate asks the newest catalog about a block that is not at its place. It returns nil if it has moved.
func (c *check) relocate(ctx context.Context, ref *block.Ref, at *place) error {
	limited, cancel := context.WithTimeout(ctx, max(c.timeout, DefaultTimeout))
	defer cancel()
	b, err := c.latestCatalog(limited)
	if err != nil {
		return err
	}
	now, err := locate(b, ref)
	if err != nil || now == *at || ref.Pack.Kind == block.Catalog { // That never moves, but has a place in each half.
		return cmp.Or(err, objstore.ErrMissing)
	}
	*at = now
	return nil
}

// storedBy returns a time when a pack had been stored. Compaction or a checkpoint may have written it during the check.
func (c *check) storedBy(at place) time.Time {
	if !at.compacted && at.pack.Number <= c.state.Checkpoint.Number {
		return c.start
	}
	known, _ := c.missed.SetIfAbsent(at.pack, time.Now())
	return known
}

// source is a block.Source on the store alone.
type source struct {
	*check
	ctx context.Context
}

func (s source) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	data, err := s.block(s.ctx, ref)
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

func (source) Prefetch([]*block.Ref, block.Decoder) {}

// Source returns the blocks of the newest state as a check finds them: in the store alone, and missing only after timeoutMs,
// which is 0 for the default. It blames a block, in the sense of block.Ref.Blamed, only if the store has lost or damaged it.
func Source(ctx context.Context, cfg Config, timeoutMs uint32) block.Source {
	c := newCheck(cfg, &api.CheckRequest{TimeoutMs: timeoutMs}, func(*api.CheckReport) {})
	c.state = cfg.Replica.Current()
	c.start = time.Now()
	return blamingSource{source{c, ctx}}
}

type blamingSource struct{ source }

func (s blamingSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	data, err := s.block(s.ctx, ref)
	if _, lost := errors.AsType[blockError](err); lost {
		return nil, ref.Corrupt(api.AsError(err).GetDetail())
	}
	if ref.Blamed(err) { // The catalog has let go of it.
		return nil, catalog.Collected(ref)
	}
	if err != nil {
		return nil, err
	}
	return ref.Parse(data, decode)
}

// BlockOf returns the block that a finding blames, or nil.
func BlockOf(d *api.Damage) *block.Ref {
	ref, in := new(block.Ref), codec.NewReader(string(d.GetBlock()))
	ref.Decode(in)
	if in.Close() != nil {
		return nil
	}
	return ref
}
