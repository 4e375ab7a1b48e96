package server

// A quota bounds what a token has in the tree, but the history and the trash keep all that it has stored of late.
// That can be many times as much, and is no fault while the bucket has room. A store does not say how much room it has.
//
// So servers count what each family of tokens stores (stored.go). For what one stores beyond its quota, they put an
// eighth as much noise into the bucket: the cushion. That is room which the family cannot take.
//
//	kept ── the bucket is found full ──▶ delete the cushion, and refuse the families that are beyond their quotas ──▶ tight
//	  ▲                                                                                                                 │
//	  └───────────────────────────── the cushion and a quarter more could be stored again ◀─────────────────────────────┘
//
// Invariants:
//   - Nobody is refused until a PUT of a server's own has found the bucket full.
//   - Whoever finds the bucket full gives the cushion up, also while it is being stored again.
//   - The row counts a piece before that is stored. As with the reserve, nothing depends on a piece being there.
//
// A fixed bound on a token's history would refuse sound jobs in a bucket that has no limit: see journal/cushion.md.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	cushionShare = 8  // The cushion has one byte for so many beyond a quota,
	cushionBound = 16 // and is at most so many times the reserve, or the default one if that is larger.
	cushionPuts  = 8  // So many pieces are stored at once.
	// chunkPieces is more than a usual chunk. A bucket with less room counts as full.
	chunkPieces = 16
	// givingUpTakes is how long after the cushion was given up a PUT may still have found the bucket full.
	givingUpTakes = 3 * time.Second
	// restPerTry is how many times as long as a failed attempt to store the cushion the next one waits, at least.
	restPerTry = 10
)

func cushionKey(piece int) string { return fmt.Sprintf("%scushion-%06d", reservePrefix, piece) }

func withCushionMargin(row *catalog.Cushion) int {
	return int(row.GetPieces()+row.GetPieces()/4) + chunkPieces
}

// cushion is one server's part in keeping and giving up the cushion.
type cushion struct {
	server *Server
	tree   *core
	once   objstore.Store // It does not repeat a PUT that finds the bucket full.

	checking sync.Mutex // One client's word is checked at a time.

	// These belong to keep.
	next        int // This is the piece to look at next.
	refillAt    time.Time
	refillPause time.Duration
}

// row returns the cushion's row in the newest version here. Its value is nil if there is no cushion.
func (c *cushion) row(ctx context.Context) (catalog.Item[*catalog.Cushion], error) {
	state := c.tree.replica.Current()
	if state == nil {
		return catalog.Item[*catalog.Cushion]{}, errStarting
	}
	ctx, cancel := context.WithTimeout(ctx, 5*spaceEvery)
	defer cancel()
	return catalog.Cushions.Get(c.tree.log.Catalog(ctx, state), "")
}

// replaceRow commits a change if a row is still as expected, and waits until this server shows the outcome.
func (t *core) replaceRow(ctx context.Context, expect, change catalog.Change) error {
	ctx, cancel := context.WithTimeout(ctx, spaceTimeout)
	defer cancel()
	version, err := t.commit(ctx, "the server", &commit.Amendment{Expect: commit.RowsOf(expect), Change: commit.RowsOf(change)})
	_, behind := t.replica.AtLeast(ctx, version)
	return errors.Join(err, behind)
}

// amend commits an edit of the row, unless that changes nothing. A cushion of no pieces has no row.
func (c *cushion) amend(ctx context.Context, edit func(*catalog.Cushion)) error {
	for {
		old, err := c.row(ctx)
		if err != nil {
			return err
		}
		row := new(catalog.Cushion)
		proto.Merge(row, old.Value)
		edit(row)
		change := catalog.Cushions.Set("", row)
		if row.GetPieces() == 0 {
			row, change = nil, catalog.Cushions.Delete("")
		}
		if proto.Equal(row, old.Value) {
			return nil
		}
		err = c.tree.replaceRow(ctx, catalog.Cushions.AsIs("", old), change)
		if !errors.Is(err, api.Code_CONFLICT) {
			return err
		}
	}
}

// piecesFor returns the size of the cushion for a family that is so many bytes beyond its quota.
// An upload that was signed before the refusal lands in the cushion's room, so there is some more for that.
func (c *cushion) piecesFor(excess uint64) uint32 {
	bound := cushionBound * uint64(max(c.server.cfg.BucketReserve, DefaultBucketReserve))
	underWay := min(excess, chunkPieces*reservePiece)
	return uint32(min(excess/cushionShare+underWay+reservePiece-1, bound) / reservePiece)
}

// grow sees to it that the cushion has at least so many pieces.
func (c *cushion) grow(ctx context.Context, want uint32) error {
	var had uint32
	var tight bool
	err := c.amend(ctx, func(row *catalog.Cushion) {
		had, tight = row.GetPieces(), row.GetTight()
		row.Pieces = max(had, want)
	})
	if err != nil || tight {
		return err
	}
	return c.store(ctx, int(had), int(want))
}

// store stores the pieces from first up to end.
func (c *cushion) store(ctx context.Context, first, end int) error {
	g, failed := errgroup.WithContext(ctx)
	g.SetLimit(cushionPuts)
	for piece := first; piece < end && failed.Err() == nil; piece++ {
		// A PUT that was cancelled might land after its piece has been deleted.
		g.Go(func() error { return putNoise(ctx, c.once, cushionKey(piece), reservePiece) })
	}
	return g.Wait()
}

// delete deletes the pieces from first up to end.
func (c *cushion) delete(ctx context.Context, first, end int) error {
	return c.tree.deleteNoise(ctx, cushionKey, first, end)
}

// giveUp is for a server that found the bucket full at some time. It reports whether the cushion has made room since.
func (c *cushion) giveUp(ctx context.Context, found time.Time) bool {
	row, err := c.row(ctx)
	if err != nil || row.Value == nil {
		return false
	}
	if at := row.Value.GetGivenUpMs(); at != 0 {
		return c.server.clock.Now().Sub(time.UnixMilli(at)).Abs() < time.Since(found)+givingUpTakes
	}
	if !row.Value.GetTight() {
		c.server.cfg.Logger.Error("the bucket is full: giving up its cushion, and refusing the tokens that have stored more than their quotas")
	}
	// The commit may need the room, and until it lands those tokens take that.
	var g errgroup.Group
	g.Go(func() error { return c.delete(ctx, 0, withCushionMargin(row.Value)) })
	g.Go(func() error {
		ctx, cancel := context.WithTimeout(ctx, givingUpTakes)
		defer cancel()
		return c.amend(ctx, func(row *catalog.Cushion) { row.Tight, row.GivenUpMs = true, c.server.clock.Now().UnixMilli() })
	})
	return g.Wait() == nil
}

// checkRoom is for a client's word that a chunk of some size did not fit. If that is so, it gives the cushion up.
func (c *cushion) checkRoom(ctx context.Context, size uint64) {
	c.checking.Lock()
	defer c.checking.Unlock()
	row, err := c.row(ctx)
	if err != nil || ctx.Err() != nil || row.Value == nil || row.Value.GetGivenUpMs() != 0 {
		return
	}
	ctx = context.WithoutCancel(ctx)
	pieces := int(min(size/reservePiece+1, chunkPieces))
	trialKey := func(pieces int) string { return fmt.Sprint(reservePrefix, "trial-", pieces) }
	if errors.Is(putNoise(ctx, c.once, trialKey(pieces), pieces*reservePiece), objstore.ErrFull) {
		c.giveUp(ctx, time.Now())
		return
	}
	_ = c.tree.deleteNoise(ctx, trialKey, pieces, pieces+1) // The next trial of that size takes its place.
}

// keep tends the cushion while this server is the committer, until ctx ends.
func (c *cushion) keep(ctx context.Context) {
	for retry.Sleep(ctx, spaceEvery) {
		if !c.tree.committer.Accepting() || c.server.full.Load() {
			continue
		}
		if err := c.step(ctx); err != nil && ctx.Err() == nil {
			c.server.cfg.Logger.Debug("tending the bucket's cushion", "error", err)
		}
	}
}

func (c *cushion) step(ctx context.Context) error {
	item, err := c.row(ctx)
	if err != nil {
		return err
	}
	row := item.Value
	if !row.GetTight() {
		c.refillPause = 0
	}
	if row == nil {
		return nil
	}
	excess, err := c.greatestExcess(ctx)
	if err != nil {
		return err
	}
	switch want := c.piecesFor(excess); {
	case want < row.GetPieces()-row.GetPieces()/4:
		return c.shrink(ctx, row, want)
	case want > row.GetPieces():
		return c.grow(ctx, want)
	case row.GetTight():
		return c.refill(ctx, row)
	}
	c.next = (c.next + 1) % max(1, int(row.GetPieces()))
	return keepNoise(ctx, c.once, cushionKey(c.next))
}

// shrink follows the counts down. If a family has grown meanwhile, the next step makes up for that.
func (c *cushion) shrink(ctx context.Context, row *catalog.Cushion, want uint32) error {
	if err := c.delete(ctx, int(want), withCushionMargin(row)); err != nil {
		return err
	}
	c.refillAt = time.Time{}
	return c.amend(ctx, func(row *catalog.Cushion) { row.Pieces = want })
}

// refill finds out, if it is time to, whether a tight bucket has room again.
func (c *cushion) refill(ctx context.Context, row *catalog.Cushion) error {
	began := time.Now()
	if began.Before(c.refillAt) {
		return nil
	}
	defer func() {
		c.refillPause = min(max(2*c.refillPause, firstRefillPause), maxRefillPause)
		c.refillAt = time.Now().Add(max(c.refillPause, restPerTry*time.Since(began)))
	}()
	if c.refillPause == 0 { // It has only just been found full.
		return nil
	}
	if err := c.amend(ctx, func(row *catalog.Cushion) { row.GivenUpMs = 0 }); err != nil {
		return err
	}
	if err := c.store(ctx, 0, withCushionMargin(row)); err != nil {
		c.giveUp(ctx, time.Now())
		return errors.Join(err, c.delete(ctx, 0, withCushionMargin(row))) // Another may have given up only the first pieces.
	}
	if err := c.delete(ctx, int(row.GetPieces()), withCushionMargin(row)); err != nil {
		return err
	}
	var givenUp bool
	err := c.amend(ctx, func(row *catalog.Cushion) {
		givenUp = row.GetGivenUpMs() != 0
		row.Tight = givenUp
	})
	if givenUp {
		return c.delete(ctx, 0, int(row.GetPieces()))
	}
	return err
}
