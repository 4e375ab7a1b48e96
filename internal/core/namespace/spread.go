package namespace

import (
	"errors"
	"slices"

	"github.com/coppicefs/coppice/internal/base/parallel"
	"github.com/coppicefs/coppice/internal/core/block"
)

// MaxWorkers is the most Editors that Spread hands out at once.
const MaxWorkers = 16

// Spread does as many jobs as it can on several cores, and returns the others,
// for the caller to do in order. The tree ends up as if all had been done in order.
//
// That holds because the jobs are sorted by Scope.Compare. Jobs under different
// names commute but for the totals above them, and a job that could disturb a
// directory comes after all the jobs within it. Quotas do not commute, so a
// directory is divided only if it has room for growth, a bound on what all the
// jobs together may add.
//
// Do is given an Editor that reads from src and may be used for anything but a
// Copy. If it returns false, that job and the rest of its branch are left undone.
func (e *Editor) Spread(scopes []Scope, growth Totals, src block.Source, do func(e *Editor, job int) bool) (left []int) {
	defer func(own block.Source) { e.nodes.Source = own }(e.nodes.Source)
	e.nodes.Source = src

	d := e.divide(scopes, growth)
	done, outcomes := make([]bool, len(scopes)), make([]outcome, len(d.small))
	subs := make([]*Editor, min(MaxWorkers, len(d.small), len(scopes)/e.workerJobs()+1))
	for i := range subs {
		subs[i] = &Editor{meter: e.part(len(subs)), nodes: e.nodes, root: e.root, version: e.version, timeMs: e.timeMs, top: new(Entry), parent: e}
		subs[i].worker, subs[i].BeforeFormat6 = i, e.BeforeFormat6
		subs[i].nodes.Copying = subs[i].chargeCopy
	}
	// The largest go first, so that the workers end together.
	slices.SortStableFunc(d.small, func(a, b branch) int { return (b.end - b.first) - (a.end - a.first) })
	parallel.Each(len(d.small), len(subs), func(worker, i int) {
		outcomes[i] = subs[worker].workOn(&d.small[i], func(job int) bool {
			done[job] = do(subs[worker], job)
			return done[job]
		})
	})
	for _, sub := range subs {
		e.join(sub.meter)
		for natural, uses := range sub.uses {
			e.setUses(natural, uses)
		}
	}
	for i, o := range outcomes {
		if o.changed {
			e.account(d.small[i].dirs, o.growth)
		}
		if o.modified {
			e.modify(d.small[i].dir())
		}
		for path := range o.vacated {
			e.vacate(path)
		}
	}
	for _, fork := range slices.Backward(d.forks) {
		e.nodes.Join(fork)
	}
	for job, finished := range done {
		if !finished {
			left = append(left, job)
		}
	}
	return left
}

// Worker tells apart the Editors that Spread hands out. It is below MaxWorkers.
func (e *Editor) Worker() int { return e.worker }

// outcome is what the jobs of a branch have done to its directory.
type outcome struct {
	growth            Totals
	changed, modified bool
	vacated           map[string]bool
}

// workOn does the jobs of b. Other branches may be in the same directory, so it works on a stand-in for that.
func (e *Editor) workOn(b *branch, do func(job int) bool) outcome {
	dir := b.dir()
	e.skip, e.above, e.seed = b.skip, b.dirs, ID{}
	*e.top = Entry{
		Size: dir.Size, Files: dir.Files, Dirs: dir.Dirs, Open: dir.Open, Mtime: -1,
		Mode: dir.Mode, Extra: dir.Extra, Children: *b.part,
	}
	for _, above := range b.dirs {
		if above.Attached == e.version {
			e.top.Attached = e.version
		}
	}
	e.vacated = nil
	for job, more := b.first, true; job < b.end && more; job++ {
		more = do(job)
		*b.part = e.top.Children // at once: a guard looks its path up from the root
	}
	return outcome{e.top.Totals().minus(dir.Totals()), e.top.Changed != 0, e.top.Mtime != -1, e.vacated}
}

// Prepare brings the nodes on these paths into memory, and makes them ours to change.
// It reorders the paths, and returns those on which src, which must not wait, lacked a block.
//
// It is for edits that must be done in order, such as moves between distant
// directories. Most of their cost is in getting there: a cache miss, a copy and
// perhaps a decode at each level. That changes no meaning, so it can be spread.
func (e *Editor) Prepare(paths []string, src block.Source) (cold []string) {
	slices.SortFunc(paths, func(a, b string) int { return ScopeOf(a).Compare(ScopeOf(b)) })
	scopes, lacking := make([]Scope, len(paths)), make([]bool, len(paths))
	for i, path := range paths {
		scopes[i] = ScopeOf(path)
	}
	approach := func(e *Editor, i int) bool {
		_, err := e.approach(paths[i], 0)
		lacking[i] = err != nil && !Absent(err) && !errors.Is(err, ErrTooCostly)
		return true
	}
	defer func(own block.Source) { e.nodes.Source = own }(e.nodes.Source)
	e.nodes.Source = src
	for _, i := range e.Spread(scopes, Totals{}, src, approach) {
		approach(e, i)
	}
	for i, path := range paths {
		if lacking[i] {
			cold = append(cold, path)
		}
	}
	return cold
}
