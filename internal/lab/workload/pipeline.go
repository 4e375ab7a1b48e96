package workload

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// pipeline is a worker of the lab. Of its writes, about 83% create a file,
// 14% publish one by rename, and 3% make a task directory.
type pipeline struct {
	session
	lab              *lab
	newestTask       *atomic.Pointer[task]
	source           rand.PCG // held by value, as a worker that wakes finds nothing of its own in the cache
	rng              rand.Rand
	projects, inputs *rand.Zipf
	task             *task // nil between tasks
	founder          bool  // It has yet to make the directory of its task's run, through a Frontend.
	mount            Mount // This is its frontend, if that is a mount.
	head             Mount // The last step has made a directory through this one, unless it is nil.
}

func (w *pipeline) Writes() bool { return w.rng.Float64() < w.lab.writeShare }

func (w *pipeline) Step(ctx context.Context, write bool) (load.Kind, load.Outcome) {
	w.head = nil
	if !write {
		return load.Read, w.lookUp(ctx).ofRead()
	}
	if w.task == nil || w.task.run.over.Load() {
		return load.Mkdir, w.startTask(ctx).ofWrite()
	}
	t := w.task
	if t.made.get() == never {
		return load.Mkdir, w.makeDirectory(ctx).ofWrite()
	}
	i := int(t.done.Load())
	if t.files[i].created.get() == never {
		return load.Create, w.createFile(ctx, t, i).ofWrite()
	}
	return load.Rename, w.publish(ctx, t, i).ofWrite()
}

func (w *pipeline) startTask(ctx context.Context) answer {
	w.leaveTask()
	t, founder := w.lab.projects[w.projects.Uint64()].assign()
	w.task = t
	if w.frontend != nil {
		w.founder = founder
		if w.mount != nil {
			t.fillThrough(w.mount)
		}
		return w.makeDirectory(ctx)
	}
	p := t.run.place.Load()
	ops := []*api.Op{mkdirAll(p.path + t.dir)}
	if !founder {
		// Unguarded, this would make the run anew if an analyst had just taken it away.
		guard := &api.Guard{Path: p.path, Seen: w.newest.Load()}
		ops = []*api.Op{{Op: &api.Op_Guard{Guard: guard}}, ops[0]}
	}
	a := w.change(p, &t.made, func() answer { return w.write(ctx, p.path+t.dir, ops...) })
	if founder {
		t.run.found(a.event())
	}
	if !a.ok() {
		w.leaveTask()
	}
	return a
}

func (w *pipeline) createFile(ctx context.Context, t *task, i int) answer {
	p := t.run.place.Load()
	path := t.path(p.path, i, t.drafted(i))
	if t.filler != nil {
		t.begun[i] = time.Now()
	}
	a := w.change(p, &t.files[i].created, func() answer { return w.create(ctx, path, t.body(i)) })
	if a.ok() {
		if w.mount != nil {
			t.run.lastMount.Store(&w.mount)
		}
		raise(&w.lab.largestRun, t.run.files.Add(1))
		if !t.drafted(i) {
			w.finishFile(t)
		}
	}
	return a
}

func (w *pipeline) publish(ctx context.Context, t *task, i int) answer {
	p := t.run.place.Load()
	draft := t.path(p.path, i, true)
	a := w.change(p, &t.files[i].published, func() answer { return w.rename(ctx, draft, draft[:len(draft)-len(draftSuffix)]) })
	if a.ok() {
		w.finishFile(t)
	}
	return a
}

// change makes and checks a write to the task in hand. One that had no effect
// is made again at the next step; any other failure ends the task.
func (w *pipeline) change(p *place, rec *record, write func() answer) answer {
	a := rec.track(write)
	w.checkWrite(p, a)
	if a.ok() {
		w.changed(w.task.run, a)
	} else if a.event() != never {
		w.leaveTask()
	}
	return a
}

func (w *pipeline) leaveTask() {
	if w.task != nil {
		w.task.run.workers.Add(-1)
		w.task = nil
	}
}

func (w *pipeline) finishFile(t *task) {
	if int(t.done.Add(1)) == len(t.files) {
		w.leaveTask()
	}
	w.newestTask.Store(t)
}

// lookUp makes one read: half are of inputs, three in ten of another worker's
// newest file, and the rest of names that are not there.
func (w *pipeline) lookUp(ctx context.Context) answer {
	n := w.rng.IntN(10)
	if n < 3 {
		if t := w.lab.newest[w.rng.IntN(len(w.lab.newest))].Load(); t != nil {
			return w.lookUpNewest(ctx, t)
		}
	} else if n < 5 && w.task != nil {
		return w.lookUpAbsent(ctx, w.task)
	}
	// Popular inputs are scattered over the tree, and not side by side.
	const prime = 2654435761
	return w.lab.inputs.lookUp(ctx, w.session, w.inputs.Uint64()*prime%w.lab.inputs.files)
}

// lookUpNewest reads the bytes back one time in four, unless they are the archive's.
func (w *pipeline) lookUpNewest(ctx context.Context, t *task) (a answer) {
	i, p := int(t.done.Load())-1, t.run.place.Load()
	path, b := t.path(p.path, i, false), t.body(i)
	if b.kind != referred && w.rng.IntN(4) == 0 {
		a = w.readFile(ctx, path, "", b)
	} else {
		a = w.statFile(ctx, path, b, t.attached(i, false))
	}
	w.checkRead(p, a)
	return a
}

// lookUpAbsent looks for the draft that was just renamed, or else for the file to be published next.
func (w *pipeline) lookUpAbsent(ctx context.Context, t *task) answer {
	i, draft := int(t.done.Load()), false
	if i > 0 && t.drafted(i-1) {
		i, draft = i-1, true
	}
	_, a := w.stat(ctx, t.path(t.run.place.Load().path, i, draft))
	w.expect(a, api.Code_NOT_FOUND)
	return a
}
