package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// losses are the packs that the store has lost, until an operator puts copies back.
type losses struct {
	mu      sync.Mutex
	lost    map[string]int // It counts the faults that have taken each key.
	putBack time.Time      // This is when the last was put back.
}

func (l *losses) lose(keys ...string) (putBack func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lost == nil {
		l.lost = map[string]int{}
	}
	for _, key := range keys {
		l.lost[key]++
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.putBack = time.Now()
		for _, key := range keys {
			l.lost[key]--
			if l.lost[key] == 0 {
				delete(l.lost, key)
			}
		}
	}
}

func (l *losses) has(key string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost[key] > 0
}

// since reports whether any pack has been missing at or after a time.
func (l *losses) since(t time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.lost) > 0 || !l.putBack.Before(t)
}

// losing is a store that does not find what is lost.
type losing struct {
	objstore.Store
	world *world
}

func (s losing) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	if err == nil && s.world.losses.has(key) {
		s.world.count("reads of a lost pack", 1)
		return nil, fmt.Errorf("%s: %w", key, objstore.ErrMissing)
	}
	return data, err
}

func (s losing) Head(ctx context.Context, key string) (objstore.Object, error) {
	object, err := s.Store.Head(ctx, key)
	if err == nil && s.world.losses.has(key) {
		return objstore.Object{}, fmt.Errorf("%s: %w", key, objstore.ErrMissing)
	}
	return object, err
}

// packs returns the keys of the packs of these kinds that the store truly holds.
func (w *world) packs(kinds ...block.Kind) (keys []string) {
	for key := range w.contents.Range {
		id, ok := block.ParsePackID(path.Base(key.(string)))
		if ok && slices.Contains(kinds, id.Kind) && w.store.Usage(key.(string)).Objects > 0 {
			keys = append(keys, key.(string))
		}
	}
	slices.Sort(keys)
	return keys
}

const spareSuffix = "-spare"

// withSpare returns the first key of each object that has been stored twice.
func (w *world) withSpare() (keys []string) {
	for key := range w.contents.Range {
		if first, ok := strings.CutSuffix(key.(string), spareSuffix); ok && w.store.Usage(key.(string)).Objects > 0 {
			keys = append(keys, first)
		}
	}
	return keys
}

// losePack takes about a third of the packs, since most are soon garbage. Their spares go with them.
func (w *world) losePack(ctx context.Context, d dice, _ *machine) {
	keys := slices.DeleteFunc(w.packs(block.Nodes, block.Bodies, block.Catalog), func(string) bool { return !d.chance(3) })
	w.logger.Info("lost", "packs", keys)
	for _, key := range slices.Clone(keys) {
		keys = append(keys, key+spareSuffix)
	}
	putBack := w.losses.lose(keys...)
	<-ctx.Done()
	putBack()
}

const archived = "/archive/run/file"

var archivedBytes = bytes.Repeat([]byte("GATTACA"), 500)

// loseArchive makes a directory that nothing else needs, and loses the packs that hold it.
func (w *world) loseArchive(ctx context.Context, c *client.Client) error {
	err := insist(ctx, func() error {
		_, err := c.Put(ctx, archived, archivedBytes, client.PutOptions{Parents: true, Replace: true})
		return err
	})
	if err != nil {
		return err
	}
	if err := w.awaitCheckpoint(ctx, c, "/archive-made"); err != nil {
		return err
	}
	keys := w.packs(block.Nodes, block.Bodies)
	// Those hold the root too, until it has been changed and written again.
	if err := w.awaitCheckpoint(ctx, c, "/archive-made"); err != nil {
		return err
	}
	w.logger.Info("lost", "packs", keys)
	for _, key := range slices.Clone(keys) {
		keys = append(keys, key+spareSuffix)
	}
	w.putArchiveBack = w.losses.lose(keys...)
	return nil
}

// awaitCheckpoint sets the time of a directory, and returns once a checkpoint holds that.
func (w *world) awaitCheckpoint(ctx context.Context, c *client.Client, dir string) error {
	var version uint64
	err := insist(ctx, func() (err error) {
		version, err = c.Put(ctx, dir, nil, client.PutOptions{Replace: true})
		return err
	})
	for err == nil {
		var status *api.ServerStatus
		status, _ = w.witness().running().server.Status(ctx, nil)
		if status.GetCheckpointed() >= version {
			return nil
		}
		retry.Sleep(ctx, 50*ms)
		err = ctx.Err()
	}
	return fmt.Errorf("waiting for a checkpoint: %w", err)
}

// liveWithoutArchive demands that lost packs fail only what needs them: neither a start nor a checkpoint.
// Nor does the loss of the first copy of every commit, and of every pack that has a spare.
func (w *world) liveWithoutArchive(ctx context.Context) error {
	for _, m := range w.machines {
		m.crash()
	}
	defer w.losses.lose(w.withSpare()...)()
	w.bootAll()
	if err := w.callRoll(ctx); err != nil {
		return err
	}
	c, err := w.connect(ctx, w.witness().address)
	if err != nil {
		return err
	}
	defer c.Close()
	read := func(ctx context.Context) error {
		data, _, err := c.ReadFile(ctx, archived)
		if err == nil && !bytes.Equal(data, archivedBytes) {
			return errors.New("the archived file has other bytes")
		}
		return err
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	// The collector may have copied the blocks before they were lost.
	if err := read(brief); err != nil && !passing(err) {
		return err
	}
	if err := w.awaitCheckpoint(ctx, c, "/archive-made"); err != nil {
		return err
	}
	w.putArchiveBack()
	return insist(ctx, func() error { return read(ctx) })
}
