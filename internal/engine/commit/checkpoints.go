package commit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// reloadTimeout is how long a reload may go without progress.
	reloadTimeout = 2 * time.Minute
	// fedTimeout is how long a checkpoint waits to reach another member.
	fedTimeout = 2 * time.Second
)

// checkpoints is the state of an epoch's cycle: checkpoint, announce, reload, and wait for the next to be due.
type checkpoints struct {
	stored   chan *commitlog.Checkpoint
	reloaded chan *commitlog.State
	busy     bool
	writing  time.Time // This is when the first commit of the checkpoint being written was made, or zero.
	damage   string    // This is the Damage that was logged last.
	ration   ration
	// placeholdersAt is the number of the empty commit whose checkpoint is to have placeholders, until that has begun.
	placeholdersAt uint64

	// These describe the commits that no checkpoint has begun on. One that changes nothing does not count.
	first   time.Time   // This is when the first was made, or zero if there is none.
	due     *time.Timer // It fires when the first has waited long enough.
	changes int
}

// count notes a commit that was made at a time.
func (cp *checkpoints) count(c *commitlog.Commit, made time.Time) {
	cp.changes += len(c.Changes)
	if cp.first.IsZero() && !c.Idle() {
		cp.first = made
	}
}

// inheritTail counts the commits that earlier epochs did not write out, and the time that
// those have waited. Otherwise a run of short epochs would never write a checkpoint.
func (seq *sequencer) inheritTail(head *commitlog.State) {
	now, nowMs := time.Now(), seq.clock.Ms(seq.cfg.Now())
	for _, c := range head.Since(head.Checkpoint.Number) {
		waited := time.Duration(max(nowMs-c.TimeMs, 0)) * time.Millisecond
		if c.Epoch.StartsEra() || c.Epoch.Era() != head.Head.Epoch.Era() { // Its date is from before a recovery or a restore.
			waited = min(waited, seq.cfg.longestCheckpointWait())
		}
		seq.checkpoints.count(c, now.Add(-waited))
	}
}

// tendCheckpoints starts the next step of the cycle, if one is due. If time is all that
// it waits for, it returns a channel for the loop to wait on.
func (seq *sequencer) tendCheckpoints(ctx context.Context) <-chan time.Time {
	cp, head := &seq.checkpoints, seq.head.Load()
	seq.health.setOldest(cmp.Or(cp.writing, cp.first))
	left := seq.cfg.CheckpointEvery - time.Since(cp.first)
	if seq.cfg.rationsCheckpoints() {
		left = max(left, cp.ration.wait(cp.changes))
	}
	filling := seq.cfg.tailFill(head) >= checkpointAt // Commits that change nothing fill the tail too.
	switch {
	case cp.busy:
	case head.NeedsReload() && head.Number != cp.placeholdersAt:
		if head.Damage != nil && head.Base == head.Checkpoint.Number {
			seq.reportDamage(head.Damage)
			seq.giveWayOnce(ctx)
		}
		cp.busy = true
		seq.reload(ctx, nil)
	case cp.first.IsZero() && !filling:
		seq.health.reset()
	case left > 0 && !filling:
		if cp.due == nil {
			cp.due = time.NewTimer(left)
		}
		return cp.due.C
	default:
		*cp = checkpoints{
			stored: cp.stored, reloaded: cp.reloaded, busy: true, writing: cp.first, ration: cp.ration.after(cp.changes),
		}
		seq.remembering.Wait()
		nowMs := head.TimeMs
		if seq.cfg.ExtraAge != nil {
			nowMs += seq.cfg.ExtraAge().Milliseconds()
		}
		replies := seq.replyCache.Snapshot(nowMs, seq.recentOutage(head))
		seq.background(ctx, func() error { return seq.checkpoint(ctx, head, replies) })
	}
	return nil
}

// errDamagedTail names no path, since any token may ask for the status.
var errDamagedTail = errors.New(`the tail changes a missing or damaged block: see the committer's log, and "A damaged block" in docs/operate/troubleshooting.md`)

// reportDamage tells an operator why no checkpoint is being made.
func (seq *sequencer) reportDamage(damage error) {
	seq.checkpointFailed(errDamagedTail)
	if damage.Error() != seq.checkpoints.damage {
		seq.checkpoints.damage = damage.Error()
		seq.cfg.Logger.Warn("checkpoints wait for a damaged block", "error", damage)
	}
}

// giveWayOnce offers the lead to another server, which may have replayed the tail before the block was damaged, and so can make a checkpoint.
func (seq *sequencer) giveWayOnce(ctx context.Context) {
	if seq.gaveWay || seq.cfg.Resign == nil {
		return
	}
	seq.gaveWay = true
	seq.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = seq.cfg.Resign(ctx) // If nobody else can lead, this server goes on.
	})
}

// background runs a step beside the loop. If it fails, so does the epoch.
func (seq *sequencer) background(ctx context.Context, step func() error) {
	seq.tasks.Go(func() {
		err := step()
		if err == nil || ctx.Err() != nil {
			return
		}
		seq.checkpointFailed(err)
		seq.end(fmt.Errorf("writing a checkpoint: %w", err))
	})
}

// checkpoint writes s out, which may not be published yet. It is announced only once s
// is: otherwise a recovery could build on it across a commit that was never stored.
//
// It has no timeout. It waits for the store only to take its packs, and a fresh start would have to store those too.
func (seq *sequencer) checkpoint(ctx context.Context, s *commitlog.State, replies *commitlog.ReplySnapshot) error {
	began := time.Now()
	packer := seq.cfg.Log.NewPacker(ctx, block.WriteLease{Number: s.Number, Nonce: seq.epoch.Nonce})
	packer.PutFailed = seq.checkpointFailed
	var rows []catalog.Change
	if kept := s.Number - 1; s.Damage != nil {
		seq.cfg.Logger.Warn("checkpoints go on without the writes that need a damaged block", "kept_by", commitlog.SkippedName(kept))
		packer.Placeholders = s.Placeholders(kept)
		rows = commitlog.KeepSkipped(kept, s.TimeMs)
	}
	checkpoint, err := packer.CheckpointState(ctx, s, replies)
	if err == nil {
		seq.awaitFed(ctx, checkpoint)
	}
	if putErr := packer.Wait(); err != nil || putErr != nil {
		return errors.Join(err, putErr)
	}
	checkpoint.Rows = rows
	if _, err := seq.cfg.Replica.AtLeast(ctx, s.Number); err != nil {
		return err
	}
	if !planted.On(planted.AnnounceUnstored) {
		if err := seq.backlog.await(ctx, s.Number); err != nil {
			return err
		}
	}
	if err := seq.AwaitCopies(ctx, s.Number); err != nil {
		return err
	}
	seq.CheckpointMicros.Add(uint64(time.Since(began).Microseconds()))
	seq.Checkpoints.Add(1)
	seq.cfg.AtPoint(ctx, BeforeAnnounce)
	seq.checkpoints.stored <- checkpoint
	return nil
}

// awaitFed gives the index of a checkpoint's reply cache time to reach another member. Once the checkpoint is announced,
// nobody can take over without that, and the store may hide it. A tail that already slows commits does not wait.
func (seq *sequencer) awaitFed(ctx context.Context, checkpoint *commitlog.Checkpoint) {
	if seq.cfg.AwaitFed == nil || seq.cfg.tailFill(seq.head.Load()) >= slowAt {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, fedTimeout)
	defer cancel()
	seq.cfg.AwaitFed(ctx, checkpoint.ReplyCache)
}

func (seq *sequencer) reload(ctx context.Context, from *commitlog.State) {
	seq.background(ctx, func() error {
		ctx, cancel := retry.WhileProgressing(ctx, reloadTimeout)
		defer cancel()
		s, err := seq.cfg.Log.Reload(ctx, from, seq.head.Load)
		if err == nil {
			seq.checkpoints.reloaded <- s
		}
		return err
	})
}

// adopt makes a reloaded state the head, once it has had the last few commits.
// The loop must not wait for a block, so if those need one the reload goes on beside it.
// It reports whether a damaged block has been waited for long enough, so that the next commit must be an empty one.
func (seq *sequencer) adopt(ctx context.Context, reloaded *commitlog.State) bool {
	s, err := seq.cfg.Log.CatchUpAtOnce(reloaded, seq.head.Load())
	if err != nil {
		seq.reload(ctx, reloaded)
		return false
	}
	seq.checkpoints.busy = false
	seq.setHead(s)
	if s.Damage == nil || s.Base != s.Checkpoint.Number || seq.cfg.tailFill(s) < placeholdersAt {
		return false
	}
	seq.checkpoints.placeholdersAt = s.Number + 1
	return true
}
