package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

const (
	projects     = 64
	smallestRun  = 100
	finishedRuns = 40 // at the start, so that analysts have work until workers finish their first
)

// lab is the main job: pipeline workers fill runs while analysts rearrange them.
type lab struct {
	config     Config
	root       string
	key        uint64
	writeShare float64
	inputs     *inputSet
	projects   [projects]*project
	newest     []atomic.Pointer[task] // for each worker, the task that holds its newest file
	bigRun     *run
	held       *held
	names      []namedVersion // oldest first; one analyst has them to itself
	largestRun atomic.Uint64

	mounts        []Mount // There are none unless the workers use those.
	hasHistorians bool
	searched      *inputSet // If it is set, finders go through it.
}

func newLab(root string, key uint64, c Config, writeShare float64) *lab {
	c.LargeRun = cmp.Or(c.LargeRun, 100_000)
	l := &lab{config: c, root: root, key: c.Share.key(key), writeShare: writeShare}
	l.newest = make([]atomic.Pointer[task], c.Workers)
	l.inputs = &inputSet{root: root + "/inputs", key: derive(key, 1), files: cmp.Or(c.Entries, 1_000_000), share: c.Share}
	for i := range l.projects {
		key := derive(derive(key, 2), uint64(i))
		l.projects[i] = &project{
			dir:     c.Share.own(fmt.Sprintf("%s/projects/P%04X-%d/runs", root, key>>48, i)),
			key:     c.Share.key(key),
			via:     c.Via,
			runSize: max(c.LargeRun/(i+1), smallestRun),
		}
	}
	return l
}

func (l *lab) prepare(ctx context.Context, s session) error {
	var ops []*api.Op
	for _, p := range l.projects {
		ops = append(ops, mkdirAll(p.dir))
	}
	if _, err := s.load(ctx, ops); err != nil {
		return err
	}
	if err := l.inputs.fill(ctx, s); err != nil {
		return err
	}
	if err := s.awaitFiles(ctx, l.inputs.root, l.inputs.files); err != nil {
		return err
	}
	finished := make([]*run, finishedRuns)
	for i := range finished {
		finished[i] = l.projects[i].addRun("run", max(l.config.LargeRun/(i+1)/(i+1), smallestRun))
	}
	runs := finished
	if l.config.BigRun > 0 {
		l.bigRun = l.projects[0].addRun("big", l.config.BigRun)
		runs = append(runs, l.bigRun)
	}
	err := fillRuns(ctx, s, runs)
	if err == nil && l.config.HoldVersion {
		l.held, err = hold(ctx, s, l.config.Share.own(l.root), finished)
	}
	for i, r := range finished {
		r.expires = time.Now().Add(time.Duration(finishedRuns-i) * time.Second)
	}
	return err
}

// fillRuns writes whole runs, as if workers had.
func fillRuns(ctx context.Context, s session, runs []*run) error {
	var tasks []*task
	for _, r := range runs {
		for r.founded = true; r.room > 0; {
			t := r.addTask()
			t.preloaded = true
			t.via = ViaSDK
			r.workers.Add(-1)
			r.files.Add(uint64(len(t.files)))
			tasks = append(tasks, t)
		}
	}
	const perBatch = batchSize / ((minTaskFiles + maxTaskFiles) / 2)
	return inBatches(ctx, uint64(len(tasks)), perBatch, func(ctx context.Context, from, to uint64) error {
		return fillTasks(ctx, s, tasks[from:to])
	})
}

func fillTasks(ctx context.Context, s session, tasks []*task) error {
	var ops []*api.Op
	for _, t := range tasks {
		root := t.run.place.Load().path
		ops = append(ops, mkdirAll(root+t.dir))
		for i := range t.files {
			ops = append(ops, t.body(i).put(t.path(root, i, false)))
		}
	}
	written, err := s.load(ctx, ops)
	for _, t := range tasks {
		t.made.set(written)
		for i := range t.files {
			t.files[i].created.set(written)
		}
	}
	return err
}

func (l *lab) worker(i int, s session) load.Worker {
	w := &pipeline{session: s, lab: l, newestTask: &l.newest[i]}
	w.mount, _ = s.frontend.(Mount)
	w.source.Seed(l.key, derive(l.key, uint64(i)))
	w.rng = *rand.New(&w.source)
	w.projects, w.inputs = newZipf(&w.rng, projects), newZipf(&w.rng, l.inputs.files)
	return w
}

func (l *lab) parts() []part {
	parts := l.inputs.parts()
	for _, p := range l.projects {
		parts = append(parts, part{at: []string{p.dir}})
		for _, r := range p.runs {
			parts = append(parts, r.part())
		}
	}
	return parts
}

func (r *run) part() part {
	at := []string{r.place.Load().path}
	if r.maybeAt != nil {
		at = r.maybeAt
	} else if !r.founded {
		at = append(at, "")
	}
	return part{at: at, check: func(ctx context.Context, a *audit, path string) (totals, answer) {
		if r.source == nil {
			return a.walk(ctx, path, "", func(*api.Entry, int) {})
		}
		return a.listRun(ctx, r, path, "", moment(), a.samples.add)
	}}
}
