package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/load"
)

const (
	// A witness walks to a run so many times, which is enough for a mount to remember the way.
	witnessWalks = 4
	// witnessPause comes after each walk, so that what the mount then asks for in the background can arrive.
	witnessPause = 20 * time.Millisecond
	// tries bounds the search for a mount that is up.
	tries = 8
)

// Mount is a Frontend that may be killed or frozen. One that is killed answers UNKNOWN to all that it had begun.
type Mount interface {
	Frontend
	// DownSince reports whether it has been dead or frozen at any time from then on.
	DownSince(time.Time) bool
	// DownBetween is DownSince for a time that has ended. Only the audit asks.
	DownBetween(from, to time.Time) bool
	// DiedSince reports whether it has been killed at any time from then on.
	DiedSince(time.Time) bool
}

// UseMounts tells a workload that runs via mounts of them all. Call it before Analysts, and before any worker starts.
func (w *Workload) UseMounts(all []Mount) {
	if l, ok := w.job.(*lab); ok {
		l.mounts = all
	}
}

// mountFrom returns the mount of some number, or the next that is up. It returns nil if it finds none.
func (l *lab) mountFrom(n uint64) Mount {
	for i := range uint64(min(tries, len(l.mounts))) {
		if m := l.mounts[(n+i)%uint64(len(l.mounts))]; !m.DownSince(time.Now()) {
			return m
		}
	}
	return nil
}

// maker returns the frontend that makes the directory of the task in hand. For every other task that is the mount of
// its run's head process, as under Nextflow or Snakemake.
func (w *pipeline) maker() Frontend {
	if w.task.key>>8%2 == 0 {
		return w.frontend
	}
	w.head = w.lab.mountFrom(w.task.run.key)
	if w.head == nil {
		return w.frontend
	}
	return w.head
}

// Excused reports whether a mount that the last step needed has been down since that was due.
func (w *pipeline) Excused(due time.Time) bool {
	return w.mount != nil && w.mount.DownSince(due) || w.head != nil && w.head.DownSince(due)
}

// fillThrough notes the mount that is to write a task's files.
func (t *task) fillThrough(m Mount) { t.filler, t.begun = m, make([]time.Time, len(t.files)) }

// mayStayUnfinished reports whether P38 lets the closed file i of a task be unfinished in r, once every mount has ended.
// A close returns before its mount has finished the file. So it stays unfinished if the mount dies then,
// and so does a copy that is made while the mount is out of reach. Either has all its bytes.
func (r *run) mayStayUnfinished(t *task, i int) bool {
	switch {
	case t.filler == nil:
		return false
	case r.cloned != 0:
		return t.filler.DownBetween(t.begun[i], r.cloneAnswered)
	}
	return t.filler.DiedSince(t.begun[i])
}

// witnesses returns mounts that know the way to a run: one that has just been led there, and the last to write there.
func (a *analyst) witnesses(ctx context.Context, r *run) (found []Mount) {
	if m := a.lab.mountFrom(rand.Uint64()); m != nil {
		p, s := r.place.Load(), session{frontend: m, checker: a.checker}
		for range witnessWalks {
			_, ans := s.stat(ctx, p.path)
			a.checkRead(p, ans)
			retry.Sleep(ctx, witnessPause)
		}
		found = append(found, m)
	}
	if m := r.lastMount.Load(); m != nil {
		found = append(found, *m)
	}
	return found
}

// checkGone is for a directory that has just left its place. Workers never go back there, so without this a mount
// could go on showing it, and only look faster. These lookups are part of no figure.
func (a *analyst) checkGone(ctx context.Context, p *place, witnesses []Mount) {
	for _, m := range witnesses {
		if m.DownSince(time.Now()) {
			continue // The analyst would wait for it.
		}
		_, ans := session{frontend: m, checker: a.checker}.stat(ctx, p.path)
		if ans.ok() {
			a.wrong(p.path, "stale: a mount shows this directory, after it was moved or deleted")
			continue
		}
		a.expect(ans, api.Code_NOT_FOUND)
	}
}

// moveRunOnMount is moveRun by a system call.
func (a *analyst) moveRunOnMount(ctx context.Context) {
	a.moveBy(ctx, func(r *run, from, to string) answer {
		m := a.lab.mountFrom(a.rng.Uint64())
		if m == nil {
			return unversionedAnswer(from, 0, api.Errorf(api.Code_UNAVAILABLE, from, "no mount is up"))
		}
		start := time.Now()
		ans := session{frontend: m, checker: a.checker}.rename(ctx, from, to)
		if !m.DownSince(start) {
			a.note(Action{Name: "mount-move", Files: int64(r.files.Load()), Took: time.Since(start), Outcome: ans.ofWrite()})
		}
		if !ans.ok() {
			return ans
		}
		return a.versionOfMove(ctx, from, to)
	})
}

// versionOfMove asks when a directory came to a path, since a mount does not tell.
func (a *analyst) versionOfMove(ctx context.Context, from, to string) answer {
	entry, ans := a.stat(ctx, to)
	a.expect(ans, api.Code_OK)
	if !ans.ok() {
		return unversionedAnswer(from, 0, api.Errorf(api.Code_UNKNOWN, to, "%v", ans.err))
	}
	return answer{path: from, version: entry.GetAttached()}
}

var _ load.Excusable = (*pipeline)(nil)
