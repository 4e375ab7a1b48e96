package commit

// This file joins the committer to package announce. A write that would displace a guarded directory is set aside
// until its announcement has been waited out. Only then are places recalled, so their holders keep them meanwhile.

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/engine/announce"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

// areaDirectories bounds the directories in an area that is announced for the sake of one.
const areaDirectories = 512

// startAnnouncing gives an epoch, which has its table of read leases, its board.
func (seq *sequencer) startAnnouncing(ctx context.Context, head *commitlog.State, rows catalog.Catalog) {
	seq.board = announce.New(announce.Config{
		Crowd: seq.cfg.Crowd, Young: seq.cfg.Young, Term: seq.cfg.VouchFor,
		Mounts: seq.leases.Holders, Checked: seq.leases.AfterBatch,
		Published: func() uint64 { return max(seq.published.Load(), seq.root.Head.Number) },
		Expiry:    &seq.expiry,
		Commit: func(ctx context.Context, row catalog.Change) (uint64, error) {
			return seq.commitOwnRows(ctx, []catalog.Change{row})
		},
	}, head.Number, rows)
	seq.announcements.Store(seq.board)
	seq.tasks.Go(func() { seq.board.Run(ctx) })
}

// recordExpired has the commit say which terms its writes take to be over. A mount whose clock has stood still learns
// of that from its next lookup.
func (b *batch) recordExpired() error {
	b.expired = b.sequencer.expiry.Version()
	if b.expired == 0 || b.sequencer.board.Guarded() == 0 {
		return nil
	}
	row, err := catalog.Settings.Get(b.draft.Catalog(), catalog.VouchesExpiredKey)
	if err == nil && row.Value.GetValue() < b.expired { // If its block cannot be read, no server vouches.
		return b.draft.Set(catalog.Settings.Set(catalog.VouchesExpiredKey, &catalog.Setting{Value: b.expired}))
	}
	return nil
}

// guardedIn yields each guarded directory that p would displace, with the step that does. It can run beside others.
func (b *batch) guardedIn(e *namespace.Editor, p *pending) iter.Seq2[*plan.Step, string] {
	return func(yield func(*plan.Step, string) bool) {
		guarded := b.sequencer.board.Guarded()
		if guarded == 0 || p.refusal != nil {
			return
		}
		for i := range p.plan.Steps {
			step := &p.plan.Steps[i]
			for place := range step.Places() {
				if !changesLookups(step, place) || len(place.Path) > announce.MaxPath {
					continue
				}
				found, err := e.Identify(place.Path)
				free := namespace.Absent(err) || err == nil && (!found.IsDir() || found.PathBorn > guarded)
				if !free && !yield(step, place.Path) {
					return
				}
			}
		}
	}
}

// displacesGuarded reports whether p has to be applied by itself, since it may need an announcement.
func (b *batch) displacesGuarded(e *namespace.Editor, p *pending) bool {
	for range b.guardedIn(e, p) {
		return true
	}
	return false
}

// unannounced returns the directories that keep p from being applied now. One stands for the next in its area.
func (b *batch) unannounced(p *pending) (needs []announce.Need) {
	for step, dir := range b.guardedIn(b.draft.Tree, p) {
		if len(needs) > 0 && api.Within(dir, needs[len(needs)-1].Area) {
			continue
		}
		need := announce.Need{Path: dir, Area: dir, Series: comesInSeries(step)}
		if b.sequencer.board.Allows(need, b.expired) {
			continue
		}
		if need.Series {
			need.Area = areaAround(b.draft.Tree, dir)
		}
		needs = append(needs, need)
	}
	return needs
}

// comesInSeries reports whether a step is of the kind that programs make for each directory of a tree.
func comesInSeries(step *plan.Step) bool {
	return step.Op.GetUpdate() != nil || step.Op.GetRemove() != nil && !step.Op.GetRemove().GetRecursive()
}

// areaAround returns the highest small directory above dir, but for "/". If there is none, it returns dir.
func areaAround(e *namespace.Editor, dir string) string {
	r, above := e.View()
	end := 0
	for name := range strings.SplitSeq(dir[1:], "/") {
		next, found, err := r.Get(above.Children, name)
		if err != nil || !found {
			break
		}
		above, end = next, end+1+len(name)
		if above.Dirs <= areaDirectories {
			return dir[:end]
		}
	}
	return dir
}

// setAsideToAnnounce reports whether p needs an announcement, and has been taken care of. A write that would be refused
// is refused at once, so that it costs neither it nor the mounts a wait.
func (b *batch) setAsideToAnnounce(p *pending) bool {
	needs := b.unannounced(p)
	if len(needs) == 0 {
		return false
	}
	if b.mustWait(p) {
		b.wait(p)
		return true
	}
	before, undo := costOf(b.draft), b.draft.Mark()
	_, err := apply(b.draft, b.commit, &p.write)
	undo()
	b.spending.charge(p, costOf(b.draft).since(before))
	if err != nil {
		b.recordRefusal(p, err)
		return true
	}
	b.sequencer.parkToAnnounce(b.ctx, p, needs)
	return true
}

// parkToAnnounce lets a first announcement close, since the write may go on to wait for a dead mount's places, and
// servers can vouch meanwhile. It is made again in time for the end of that wait. Any later one is held until the
// outcome, so that the write cannot starve.
func (seq *sequencer) parkToAnnounce(ctx context.Context, p *pending, needs []announce.Need) {
	seq.Announced.Add(1)
	seq.parkUntil(ctx, p, func() *api.Error {
		undecided, decided := context.WithCancel(ctx)
		done := p.done
		p.done = func(outcome *api.Outcome) {
			decided()
			if done != nil {
				done(outcome)
			}
		}
		began := time.Now()
		release := seq.board.Announce(undecided, needs)
		if p.announced {
			context.AfterFunc(undecided, release)
			return nil
		}
		p.announced = true
		release()
		pause := leases.Term - 2*time.Since(began)
		seq.tasks.Go(func() {
			if retry.Sleep(undecided, pause) {
				context.AfterFunc(undecided, seq.board.Announce(undecided, needs))
			}
		})
		return nil
	})
}
