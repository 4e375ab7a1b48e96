package commit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// checkpointWeight is how much work since the last checkpoint starts the next before its time. It
	// bounds what a server holds in memory, and replays when it starts.
	checkpointWeight = 384 << 20
	// changeWeight is about what a change costs in memory, beyond its bytes.
	changeWeight = 256
	// checkpointTimeout is how long a checkpoint or a reload may wait for the store.
	checkpointTimeout = 2 * time.Minute
)

// checkpoints is the state of an epoch's cycle: checkpoint, announce, reload, and wait for the next to be due.
type checkpoints struct {
	stored   chan *commitlog.Checkpoint
	reloaded chan *commitlog.State
	busy     bool
	weight   int         // of the commits that no checkpoint has begun on
	due      *time.Timer // started by the first of them
	deadline time.Time
}

func (cp *checkpoints) count(c *commitlog.Commit) {
	if !c.Idle() {
		cp.weight += c.Size + changeWeight*(len(c.Changes)+len(c.Outcomes))
	}
}

// inherit counts the commits that earlier epochs did not write out, and the time that
// those have waited. Otherwise a run of short epochs would never write a checkpoint.
func (cp *checkpoints) inherit(tail []*commitlog.Commit, nowMs int64, every time.Duration) {
	for _, c := range tail {
		if cp.count(c); cp.weight > 0 && cp.due == nil {
			waited := time.Duration(nowMs-c.TimeMs) * time.Millisecond
			cp.dueIn(max(every-waited, time.Millisecond))
		}
	}
}

func (cp *checkpoints) dueIn(d time.Duration) {
	cp.deadline = time.Now().Add(d) // first, or the timer could fire too early, and for the only time
	cp.due = time.NewTimer(d)
}

// behind reports whether requests must wait for checkpoints to catch up.
func (cp *checkpoints) behind() bool { return cp.busy && cp.weight > 2*checkpointWeight }

// tendCheckpoints starts the next step of the cycle, if one is due. If time is all that
// it waits for, it returns a channel for the loop to wait on.
func (seq *sequencer) tendCheckpoints(ctx context.Context) <-chan time.Time {
	cp, head := &seq.checkpoints, seq.head.Load()
	if cp.weight > 0 && cp.due == nil {
		cp.dueIn(seq.cfg.CheckpointEvery)
	}
	switch {
	case cp.busy:
	case head.Base < head.Checkpoint.Number:
		cp.busy = true
		seq.reload(ctx, nil)
	case cp.weight == 0:
	case cp.weight < checkpointWeight && time.Now().Before(cp.deadline):
		return cp.due.C
	default:
		cp.busy, cp.weight, cp.due = true, 0, nil
		replyCache := seq.replyCache.Snapshot(head.TimeMs - seq.cfg.Memory.Milliseconds())
		seq.background(ctx, func(ctx context.Context) error { return seq.checkpoint(ctx, head, replyCache) })
	}
	return nil
}

// background runs a step beside the loop. If it fails, so does the epoch.
func (seq *sequencer) background(ctx context.Context, step func(context.Context) error) {
	seq.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
		defer cancel()
		if err := step(ctx); err != nil {
			seq.end(fmt.Errorf("writing a checkpoint: %w", err))
		}
	})
}

// checkpoint writes s out, which may not be published yet. It is announced only once s
// is: otherwise a recovery could build on it across a commit that was never stored.
func (seq *sequencer) checkpoint(ctx context.Context, s *commitlog.State, replyCache []byte) error {
	packer := seq.cfg.Log.NewPacker(ctx, block.WriteLease{Number: s.Number, Nonce: seq.epoch.Nonce})
	checkpoint, err := packer.CheckpointState(ctx, s, replyCache)
	if putErr := packer.Wait(); err != nil || putErr != nil {
		return errors.Join(err, putErr)
	}
	if _, err := seq.cfg.Replica.AtLeast(ctx, s.Number); err != nil {
		return err
	}
	seq.Checkpoints.Add(1)
	seq.cfg.AtPoint(ctx, BeforeAnnounce)
	seq.checkpoints.stored <- checkpoint
	return nil
}

func (seq *sequencer) reload(ctx context.Context, from *commitlog.State) {
	seq.background(ctx, func(ctx context.Context) error {
		s, err := seq.cfg.Log.Reload(ctx, from, seq.head.Load)
		if err == nil {
			seq.checkpoints.reloaded <- s
		}
		return err
	})
}

// adopt makes a reloaded state the head, once it has had the last few commits.
// The loop must not wait for a block, so if those need one the reload goes on beside it.
func (seq *sequencer) adopt(ctx context.Context, reloaded *commitlog.State) {
	s, err := seq.cfg.Log.CatchUpAtOnce(reloaded, seq.head.Load())
	if err != nil {
		seq.reload(ctx, reloaded)
		return
	}
	seq.checkpoints.busy = false
	seq.setHead(s)
}
