package commitlog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

type replayOptions struct {
	pastDamage bool          // A change that needs a damaged or missing block is skipped, and does not fail the replay.
	counts     *ReplayCounts // It may be nil.
}

// ReplayCounts tell how well a server's replay of the log uses its cores.
type ReplayCounts struct {
	Changes atomic.Uint64
	Serial  atomic.Uint64 // So many of those were replayed one by one, though their commit was large.
	Micros  atomic.Uint64 // This is the time that the replay took.
}

// largeCommit is the number of changes from which it matters how many cores replay a commit.
const largeCommit = 512

func (r *ReplayCounts) add(c *Commit, serial int, took time.Duration) {
	if r == nil {
		return
	}
	r.Changes.Add(uint64(len(c.Changes)))
	r.Micros.Add(uint64(took.Microseconds()))
	// The changes of one transaction come in its sender's order, which may allow nothing better.
	if len(c.Changes) >= largeCommit && len(c.Changes) <= 2*len(c.Outcomes) {
		r.Serial.Add(uint64(serial))
	}
}

// Advance returns s after the commits that follow it.
func (l Log) Advance(ctx context.Context, s *State, commits []*Commit) (*State, error) {
	return l.advance(ctx, l.BlockStore.Urgent(ctx), s, commits, replayOptions{})
}

// AdvancePastDamage is Advance, but skips the changes that need a damaged or missing block. See Version.Damage.
func (l Log) AdvancePastDamage(ctx context.Context, s *State, commits []*Commit) (*State, error) {
	return l.advance(ctx, l.BlockStore.Urgent(ctx), s, commits, replayOptions{pastDamage: true})
}

// advance replays commits on s. If that meets an unreadable block it starts again, and this time takes care to need none that it can do without.
func (l Log) advance(ctx context.Context, src block.Source, s *State, commits []*Commit, options replayOptions) (*State, error) {
	impatient := l.BlockStore.Impatient(ctx, src)
	if options.pastDamage {
		src = impatient
	}
	d := NewDraft(src, s)
	d.counts = options.counts
	next, err := l.replay(ctx, d, src, commits)
	if !block.Unreadable(err) {
		return next, err
	}
	retry.Progressed(ctx)
	d = NewDraft(src, s)
	d.replayOptions = options
	d.Tree.KeepEmptied()
	next, err = l.replay(ctx, d, src, commits)
	if err != nil {
		return nil, err
	}
	kept := []*namespace.Entry{next.Root}
	for item := range trash.NewReader(nil).Recent(next.Trash) {
		kept = append(kept, item.Entry)
	}
	namespace.Sweep(kept)
	if next.Damage != nil {
		next.Missing = withPacksOf(next.Missing, impatient.Missing())
	}
	return next, nil
}

// replay applies commits to a new draft, which reads through src.
func (l Log) replay(ctx context.Context, d *Draft, src block.Source, commits []*Commit) (*State, error) {
	l.warmCatalog(d, rowsOf(&d.state, commits))
	var once sync.Once
	d.quick, d.fetch = l.BlockStore.Passing(), func(cold []string) {
		// Where some blocks are missing, more will be: get them for all the commits at once.
		once.Do(func() { cold = append(cold, originsOf(commits)...) })
		warm(d.Tree, d.quick, src, cold)
	}
	var onceForSpots sync.Once
	d.fetchSpots = func(cold []namespace.Spots) {
		onceForSpots.Do(func() {
			for _, c := range commits[1:] {
				cold = append(cold, spotsOf(c.Changes)...)
			}
		})
		Touch(src, d.Tree.Freeze(), cold)
	}
	for sources := retakeSourcesOf(commits); len(commits) > 0; commits = commits[1:] {
		c, err := sources.next(d, src, commits[0])
		if err != nil {
			return nil, err
		}
		if err := d.Replay(c); err != nil {
			return nil, err
		}
		retry.Progressed(ctx)
	}
	return d.Freeze(), nil
}

// Replay applies the next commit. If it fails, the draft is spoilt.
func (d *Draft) Replay(c *Commit) error {
	head := d.state.Head
	if c.Parent.Number != d.state.Number || head.Hash != (block.Hash{}) && c.Parent != head {
		return api.Errorf(api.Code_CORRUPT, "", "commit %d does not follow from version %d", c.Number, d.state.Number)
	}
	if err := d.Begin(c); err != nil {
		return err
	}
	displaced := make([]*namespace.Entry, len(c.Changes))
	began := time.Now()
	serial, err := d.replayRuns(c, displaced)
	if err != nil {
		return fmt.Errorf("replaying commit %d: %w", c.Number, err)
	}
	d.counts.add(c, serial, time.Since(began))
	for i, entry := range displaced {
		d.addToTrash(i, entry)
	}
	for _, removal := range c.Untrashed {
		d.trash.Remove(&d.state.Trash, removal)
	}
	d.End()
	return d.apply(c.Rows...)
}

func spotsOf(changes []namespace.Change) (spots []namespace.Spots) {
	for i := range changes {
		if len(changes[i].Edits) > 0 {
			spots = append(spots, changes[i].Spots())
		}
	}
	return spots
}
