package gc

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/counts"
)

// manyChunks is how many dead chunks are worth deleting beside the rest of a collection, which mostly waits for the
// store to show its copies.
var manyChunks = parallelChunkDeletes * deleteBatch

// chunkDeletion is the deletes of a flush that has yet to end. The table lists no more dead chunks until it has.
type chunkDeletion struct {
	dead  []object
	ended chan error
}

// flush stores the table, and then deletes the chunks that it lists as dead.
func (c *collection) flush(ctx context.Context) error {
	if err := c.beginFlush(ctx); err != nil {
		return err
	}
	return c.endFlush()
}

// beginFlush is flush, but may leave deletes under way. Options.MaxUnsaved bounds how many there are.
func (c *collection) beginFlush(ctx context.Context) error {
	if err := c.endFlush(); err != nil {
		return err
	}
	if err := c.saveTable(ctx); err != nil {
		return err
	}
	d := &chunkDeletion{ended: make(chan error, 1)}
	err := c.table.Dead(c.table.Row.GetDeleted(), judgeBatch, func(chunks counts.References) error {
		d.dead = append(d.dead, c.chunkObjects(chunks)...)
		return nil
	})
	if err != nil {
		return err
	}
	if len(d.dead) > 0 {
		if err := c.awaitFollowers(ctx); err != nil {
			return err
		}
		c.cfg.AtPoint(ctx, BeforeChunkDelete)
	}
	c.deletion, c.flushed = d, c.cfg.Now()
	go func() { d.ended <- c.deleteChunks(ctx, d.dead) }()
	if len(d.dead) < manyChunks || c.cfg.Full() { // In a full bucket, the copies need the room.
		return c.endFlush()
	}
	return nil
}

// endFlush waits for the deletes that are under way, if any are, and takes their chunks off the lists.
func (c *collection) endFlush() error {
	d := c.deletion
	if d == nil {
		return nil
	}
	c.deletion = nil
	if err := <-d.ended; err != nil {
		return err
	}
	c.report.DeadChunks += c.countDeleted(d.dead)
	c.flushed = c.cfg.Now()
	if c.stores() {
		c.table.Row.Deleted = c.writeLease.version()
	}
	return c.table.ForgetDead()
}

func (c *collection) chunkObjects(chunks counts.References) []object {
	objects := make([]object, len(chunks))
	for i, chunk := range chunks {
		key := c.cfg.Log.BlockStore.Layout.Chunk(counts.LeaseOf(chunk.Pack), chunk.Hash)
		objects[i] = object{key, uint64(chunk.Length)}
	}
	return objects
}

// deleteChunks touches nothing of the collection that may change.
func (c *collection) deleteChunks(ctx context.Context, dead []object) error {
	g, deleting := errgroup.WithContext(ctx)
	g.SetLimit(parallelChunkDeletes)
	for batch := range slices.Chunk(dead, deleteBatch) {
		g.Go(func() error { return c.deleteBatch(deleting, c.chunkDeletes, batch) })
	}
	return g.Wait()
}
