package backup

// All backups in one place share one copy of each object. If that rots it spoils them all, and only a restore would
// show it. So each object has a moment in a cycle, which follows from its key. The first backup after that moment
// reads it again, however often backups are taken.

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	dayMs = 24 * 60 * 60 * 1000
	// A cycle lasts rereadDays, or as much longer as keeps its reads within rereadDaily bytes a day.
	rereadDays  = 30
	rereadDaily = 256 << 30
)

// due reports whether the moment of an object has come between two backups.
func due(key string, last, m *Manifest) bool {
	cycle := max(rereadDays, m.Bytes/rereadDaily) * dayMs
	wait := (xxhash.Sum64String(key)%cycle + cycle - uint64(last.TimeMs)%cycle) % cycle
	return int64(wait) < m.TimeMs-last.TimeMs
}

// reread checks the objects of m that are due, and replaces those that have rotted. If collection has been released,
// the tree may no longer have one.
func (c *Copier) reread(ctx context.Context, m *Manifest, released bool) error {
	last, err := Open(ctx, c.to, "")
	if errors.Is(err, api.Code_NOT_FOUND) || errors.Is(err, api.Code_CORRUPT) {
		return nil
	}
	if err != nil {
		return err
	}
	err = m.eachItemAtOnce(ctx, c.to, func(ctx context.Context, it item) error {
		if it.Aside || !due(it.Key, last, m) {
			return nil
		}
		c.Reread.Add(1)
		if err := c.checkCopy(ctx, m.Tree, it); !errors.Is(err, api.Code_CORRUPT) {
			return err
		}
		c.Rotten.Add(1)
		return c.copy(ctx, c.from, m.Tree, it, it.Key)
	})
	if released && errors.Is(err, api.Code_CORRUPT) {
		return ErrReleasedTooSoon
	}
	return err
}

// checkCopy reads an object from the place of the backups, and judges it as a restore would.
func (c *Copier) checkCopy(ctx context.Context, tree block.Layout, it item) error {
	trial := &Copier{from: c.to, to: discarding{c.to}, memory: c.memory}
	trial.onPack = trial.checkSum
	return trial.copy(ctx, c.to, tree, it, it.Key)
}

// discarding is a store whose Put does nothing.
type discarding struct{ objstore.Store }

func (discarding) Put(context.Context, string, []byte) error { return nil }
