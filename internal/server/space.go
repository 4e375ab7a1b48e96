package server

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Deleting takes commits, and collecting takes checkpoints, so a bucket with no room at all could never be emptied.
// The committer therefore keeps a reserve in it: objects of noise, which nobody reads.
//
//	normal ── a PUT finds the bucket full ──▶ delete the reserve, commit the "full" setting ──▶ full
//	   ▲                                                                                         │
//	   └── commit the setting's removal ◀── the reserve and a quarter more could be stored ◀─────┘
//
// Invariants:
//   - A server refuses growth before it deletes the reserve, so that writers do not take the room.
//   - The setting tells the other servers, and the next committer.
//   - Nothing depends on a piece being there. One that a late DELETE removes is found missing, and stored again.

// DefaultBucketReserve has room for the checkpoint of a long tail.
const DefaultBucketReserve = 1 << 30

const (
	reservePiece = 1 << 20
	spaceEvery   = time.Second
	spaceTimeout = time.Minute // This bounds each request.
	// uploadFullMemory is how long the status repeats a client's word that the bucket is full. Nothing else rests on that word.
	uploadFullMemory = 5 * time.Minute
	// The pause between attempts to store the reserve again doubles from the one to the other.
	firstRefillPause, maxRefillPause = 2 * time.Second, 5 * time.Minute
)

var errBucketFull = api.Errorf(api.Code_OVER_QUOTA, "", "the bucket is full: see 'coppice status'")

// spaceKeeper is one server's part in keeping and releasing the reserve.
type spaceKeeper struct {
	*Server
	*core
	once   objstore.Store // It does not repeat a PUT that finds the bucket full.
	pieces int

	next        int       // This is the piece to look at next.
	released    time.Time // This is when the last release began.
	unannounced bool      // The reserve has been released, and the setting may not have been committed.
	refillAt    time.Time
	refillPause time.Duration
}

// keepSpace runs until ctx ends.
func (s *Server) keepSpace(ctx context.Context, t *core, once objstore.Store) {
	k := &spaceKeeper{Server: s, core: t, once: once, pieces: int(s.cfg.BucketReserve / reservePiece)}
	for retry.Sleep(ctx, spaceEvery) {
		if err := k.step(ctx); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Debug("tending the bucket's reserve", "error", err)
		}
	}
}

func (k *spaceKeeper) step(ctx context.Context) error {
	if err := k.makeRoom(ctx); err != nil {
		return err
	}
	announced, err := k.announced(ctx)
	if err != nil {
		return err
	}
	if k.unannounced && !announced {
		return k.announce(ctx, catalog.Settings.Set(catalog.BucketFullKey, &catalog.Setting{Value: 1}))
	}
	k.unannounced = false
	k.setFull(announced)
	switch {
	case !k.committer.Accepting():
		return nil
	case announced:
		return k.refill(ctx)
	}
	k.refillPause = 0
	return k.topUp(ctx)
}

// makeRoom gives up the cushion, or else the reserve, if a PUT has found the bucket full.
func (k *spaceKeeper) makeRoom(ctx context.Context) error {
	found := k.meter.Stats().LastFull
	if !found.After(k.released) {
		return nil
	}
	if k.cushion.giveUp(ctx, found) {
		k.released = time.Now()
		return nil
	}
	if !k.full.Load() {
		k.cfg.Logger.Error("the bucket is full: releasing its reserve, and taking only deletes")
	}
	k.setFull(true)
	k.unannounced = true
	return k.release(ctx)
}

func (k *spaceKeeper) setFull(full bool) {
	k.full.Store(full)
	k.committer.SetFull(full)
}

// announced reports whether the catalog says that the bucket is full.
func (k *spaceKeeper) announced(ctx context.Context) (bool, error) {
	state := k.replica.Current()
	if state == nil {
		return false, errStarting
	}
	ctx, cancel := context.WithTimeout(ctx, 5*spaceEvery)
	defer cancel()
	return catalog.Settings.Has(k.log.Catalog(ctx, state), catalog.BucketFullKey)
}

// announce does not insist for long, because its commit may be waiting for another release.
func (k *spaceKeeper) announce(ctx context.Context, change catalog.Change) error {
	ctx, cancel := context.WithTimeout(ctx, 2*spaceEvery)
	defer cancel()
	_, err := k.commit(ctx, "the server", &commit.Amendment{Change: commit.RowsOf(change)})
	return err
}

// withMargin returns how many pieces must fit before a full bucket counts as having room.
func (k *spaceKeeper) withMargin() int { return k.pieces + k.pieces/4 + 1 }

func (k *spaceKeeper) release(ctx context.Context) error {
	began := time.Now()
	if err := k.deleteFrom(ctx, 0); err != nil {
		return err
	}
	k.released = began
	return nil
}

func (k *spaceKeeper) deleteFrom(ctx context.Context, first int) error {
	return k.deleteNoise(ctx, reserveKey, first, k.withMargin())
}

// deleteNoise deletes the objects that have the numbers from first up to end.
func (t *core) deleteNoise(ctx context.Context, key func(int) string, first, end int) error {
	var keys []string
	for i := first; i < end; i++ {
		keys = append(keys, key(i))
	}
	ctx, cancel := context.WithTimeout(ctx, spaceTimeout)
	defer cancel()
	return t.log.BlockStore.Bulk.Delete(ctx, keys...)
}

// topUp looks at one piece, and stores it if it is missing.
func (k *spaceKeeper) topUp(ctx context.Context) error {
	if k.pieces == 0 {
		return nil
	}
	piece := k.next
	k.next = (k.next + 1) % k.pieces
	return keepNoise(ctx, k.once, reserveKey(piece))
}

// keepNoise stores a piece if it is missing.
func keepNoise(ctx context.Context, store objstore.Store, key string) error {
	look, cancel := context.WithTimeout(ctx, spaceEvery)
	defer cancel()
	_, err := store.Head(look, key)
	if !errors.Is(err, objstore.ErrMissing) {
		return err
	}
	return putNoise(ctx, store, key, reservePiece)
}

// refill finds out, if it is time to, whether a full bucket has room again. The only way to know is to fill that room.
func (k *spaceKeeper) refill(ctx context.Context) error {
	if time.Now().Before(k.refillAt) {
		return nil
	}
	defer func() {
		k.refillPause = min(max(2*k.refillPause, firstRefillPause), maxRefillPause)
		k.refillAt = time.Now().Add(k.refillPause)
	}()
	for piece := range k.withMargin() {
		if err := putNoise(ctx, k.once, reserveKey(piece), reservePiece); err != nil {
			return errors.Join(err, k.release(ctx))
		}
	}
	if err := k.deleteFrom(ctx, k.pieces); err != nil {
		return err
	}
	k.cfg.Logger.Info("the bucket has room again")
	return k.announce(ctx, catalog.Settings.Delete(catalog.BucketFullKey))
}

// putNoise stores an object whose bytes follow from its key, and cannot be compressed.
func putNoise(ctx context.Context, store objstore.Store, key string, size int) error {
	var seed [32]byte
	copy(seed[:], key)
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(noise) // It never fails.
	ctx, cancel := context.WithTimeout(ctx, spaceTimeout)
	defer cancel()
	return store.Put(ctx, key, noise)
}

const reservePrefix = "reserve/"

func reserveKey(piece int) string { return fmt.Sprintf("%s%06d", reservePrefix, piece) }
