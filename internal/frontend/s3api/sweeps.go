package s3api

// This file keeps the committer's record of a client's delete, by which every endpoint sees that.

import (
	"context"
	"log/slog"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// readNoteTimeout bounds what the record may add to a read, which must go on while nobody can commit.
const readNoteTimeout = 2 * time.Second

func (c *call) askForSweep(ctx context.Context) (*api.FoundSweep, error) {
	request := &api.FindSweepRequest{Slot: c.caller().Slot()}
	return conn.Unary(ctx, c.client.Internal().Conn, api.NewTreeClient, api.TreeClient.FindSweep, request)
}

func (c *call) commitNote(ctx context.Context, note *api.NoteSweep) error {
	_, err := c.client.Internal().Conn.Apply(ctx, note.Op())
	return err
}

// findSweep returns the caller's record. All the keys of a batch go by one answer.
func (c *call) findSweep(ctx context.Context) (*api.FoundSweep, error) {
	c.shared.once.Do(func() {
		c.shared.found, c.shared.err = c.askForSweep(ctx)
		if !c.shared.found.GetUnsure() {
			return
		}
		c.shared.err = c.commitNote(ctx, &api.NoteSweep{Slot: c.caller().Slot()})
		if c.shared.err == nil {
			c.shared.found, c.shared.err = c.askForSweep(ctx)
		}
	})
	return c.shared.found, c.shared.err
}

// shareRead lets the caller delete through any endpoint an arrival that it has read. A failure costs only a refusal.
func (c *call) shareRead(ctx context.Context, steps []sweep.Step) {
	if !sweep.HasMoved(steps) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readNoteTimeout)
	defer cancel()
	note := c.deletes.NoteOfRead(c.caller(), steps, func() *api.FoundSweep {
		found, _ := c.askForSweep(ctx)
		return found
	})
	if note == nil {
		return
	}
	if err := c.commitNote(ctx, note); err != nil {
		slog.Warn("other endpoints will not know that an arrival has been read", "error", err)
	}
}
