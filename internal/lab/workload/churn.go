package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/load"
)

const (
	deskSlots  = 8  // A worker rewrites this many names.
	shelfDesks = 64 // This many workers' directories share a parent, which is what is listed.
	// Each of the namers names a version every second, and keeps its last churnNames.
	namers, churnNames = 10, 20
)

// churn is the job of overwriting and removing the same files all the time, while many named versions keep their past.
type churn struct {
	root   string
	key    uint64
	desks  []desk
	namers [namers]namer
}

// desk is the directory of one worker.
type desk struct {
	dir string

	mu    sync.Mutex
	slots [][]rewrite // For each name, these are its writes, oldest first. Only the last can be in doubt.
}

// rewrite is one write of a name. The first of each is a removal at version 0.
type rewrite struct {
	at   event
	body body // It is zero for a removal.
}

func newChurn(root string, key uint64, c Config) *churn {
	j := &churn{root: root + "/projects/P1/runs/run-1/samples/all/work/state", key: key, desks: make([]desk, c.Workers)}
	for i := range j.desks {
		d := &j.desks[i]
		d.dir = fmt.Sprintf("%s/desk-%d", j.shelf(i/shelfDesks), i)
		for range deskSlots {
			d.addSlot()
		}
	}
	return j
}

func (j *churn) shelf(n int) string { return fmt.Sprintf("%s/shelf-%d", j.root, n) }

func (j *churn) shelves() int { return (len(j.desks) + shelfDesks - 1) / shelfDesks }

func (d *desk) path(slot int) string {
	return string(append(appendNumbered([]byte(d.dir), "/checkpoint-", uint64(slot)), ".json"...))
}

func (d *desk) addSlot() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slots = append(d.slots, []rewrite{{}})
	return len(d.slots) - 1
}

// track records a write, which is in doubt from before it is sent. It forgets what no version from horizon on shows.
func (d *desk) track(slot int, b body, horizon uint64, write func() answer) answer {
	d.mu.Lock()
	d.slots[slot] = append(d.slots[slot], rewrite{inDoubt, b})
	d.mu.Unlock()
	a := write()
	d.mu.Lock()
	defer d.mu.Unlock()
	writes := d.slots[slot]
	writes[len(writes)-1].at = a.event()
	if a.event() == never {
		writes = writes[:len(writes)-1]
	}
	for len(writes) > 1 && uint64(writes[1].at) <= horizon {
		writes = writes[1:]
	}
	d.slots[slot] = writes
	return a
}

// check compares what a version has at a name, which is nil for nothing, with the writes of that name.
func (d *desk) check(c *checker, slot int, e *api.Entry, version uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	writes := d.slots[slot]
	shown, _ := slices.BinarySearchFunc(writes, event(version+1), func(w rewrite, at event) int {
		return cmp.Compare(w.at, at)
	})
	last := writes[len(writes)-1]
	switch {
	case shown == 0: // The answer took so long that its version has been forgotten here.
	case writes[shown-1].left(e):
	case last.at == inDoubt && shown == len(writes)-1 && last.left(e):
	default:
		c.wrong(d.path(slot), "lost: version %d has {%v}, not what %d wrote", version, e, writes[shown-1].at)
	}
}

// left reports whether an entry, or its absence, is what the write left.
func (w rewrite) left(e *api.Entry) bool {
	if removal := w.body == (body{}); removal || e == nil {
		return removal && e == nil
	}
	return e.GetSize() == w.body.size() && (w.at == inDoubt || e.GetAttached() == uint64(w.at))
}

func (j *churn) prepare(ctx context.Context, s session) error {
	return inBatches(ctx, uint64(len(j.desks)), batchSize, func(ctx context.Context, from, to uint64) error {
		var ops []*api.Op
		for i := from; i < to; i++ {
			ops = append(ops, mkdirAll(j.desks[i].dir))
		}
		_, err := s.load(ctx, ops)
		return err
	})
}

// churner is a worker of churn. Half its operations are lookups at any desk, chosen by Zipf.
// Of its writes to a name that is taken, two in three overwrite it and the rest remove it.
type churner struct {
	session
	job   *churn
	desk  *desk
	rng   *rand.Rand
	desks *rand.Zipf
	slots [deskSlots]int // A name whose write ends in doubt makes way for a new one.
	taken [deskSlots]bool
}

func (j *churn) worker(i int, s session) load.Worker {
	w := &churner{session: s, job: j, desk: &j.desks[i], rng: newRand(j.key, uint64(i))}
	w.desks = newZipf(w.rng, uint64(len(j.desks)))
	for i := range w.slots {
		w.slots[i] = i
	}
	return w
}

func (w *churner) Writes() bool { return w.rng.IntN(2) == 0 }

func (w *churner) Step(ctx context.Context, write bool) (load.Kind, load.Outcome) {
	if write {
		return load.Create, w.rewrite(ctx, w.rng.IntN(deskSlots)).ofWrite()
	}
	d, slot := &w.job.desks[w.desks.Uint64()], w.rng.IntN(deskSlots)
	e, a := w.stat(ctx, d.path(slot))
	if a.ok() || a.code == api.Code_NOT_FOUND {
		d.check(w.checker, slot, e, a.version)
	} else {
		w.expect(a, api.Code_OK)
	}
	return load.Read, a.ofRead()
}

func (w *churner) rewrite(ctx context.Context, i int) answer {
	path, removes := w.desk.path(w.slots[i]), w.taken[i] && w.rng.IntN(3) == 0
	var b body
	var op *api.Op
	if removes {
		op = &api.Op{Op: &api.Op_Remove{Remove: &api.Remove{Path: path}}}
	} else {
		b = newBody(w.rng.Uint64() | 1)
		if b.kind == uploaded {
			b.kind = inline
		}
		op = b.put(path)
		op.GetPut().Replace = w.taken[i]
	}
	a := w.desk.track(w.slots[i], b, w.job.horizon(), func() answer { return w.write(ctx, path, op) })
	w.expect(a, api.Code_OK)
	if a.ok() {
		w.taken[i] = !removes
	} else if a.event() == inDoubt {
		w.slots[i], w.taken[i] = w.desk.addSlot(), false
	}
	return a
}

// listShelf lists the desks of one shelf, and checks every name of theirs.
func (j *churn) listShelf(ctx context.Context, s session, n int, at string) (totals, answer) {
	root, listed := j.shelf(n), map[string]*api.Entry{}
	counted, a := s.walk(ctx, root, at, func(e *api.Entry, _ int) { listed[root+"/"+e.GetName()] = e })
	if !a.ok() {
		return counted, a
	}
	for i := n * shelfDesks; i < min((n+1)*shelfDesks, len(j.desks)); i++ {
		d := &j.desks[i]
		delete(listed, d.dir)
		d.mu.Lock()
		slots := len(d.slots)
		d.mu.Unlock()
		for slot := range slots {
			d.check(s.checker, slot, listed[d.path(slot)], a.version)
			delete(listed, d.path(slot))
		}
	}
	for path := range listed {
		s.wrong(path, "listed, but never written")
	}
	return counted, a
}

func (j *churn) parts() []part {
	parts := make([]part, j.shelves())
	for n := range parts {
		parts[n] = part{at: []string{j.shelf(n)}, check: func(ctx context.Context, a *audit, _ string) (totals, answer) {
			for i := n * shelfDesks; i < min((n+1)*shelfDesks, len(j.desks)); i++ {
				j.desks[i].offer(&a.samples)
			}
			return j.listShelf(ctx, a.session, n, "")
		}}
	}
	return parts
}

// offer is for when the desk's worker has ended.
func (d *desk) offer(s *samples) {
	for slot, writes := range d.slots {
		if last := writes[len(writes)-1]; last.at != inDoubt && last.body != (body{}) {
			s.offer(d.path(slot), last.body)
		}
	}
}

// namer is an analyst of churn.
type namer struct {
	names  []namedVersion
	oldest atomic.Uint64 // It will list no version before this one.
}

// horizon is the oldest version that may still be listed.
func (j *churn) horizon() uint64 {
	oldest := j.namers[0].oldest.Load()
	for i := range j.namers {
		oldest = min(oldest, j.namers[i].oldest.Load())
	}
	return oldest
}

func (j *churn) analysts(dial func() session, note func(Action)) []Analyst {
	analysts := make([]Analyst, namers)
	for i := range analysts {
		n, s, rng := &j.namers[i], dial(), newRand(^j.key, uint64(i))
		timed := func(name string, outcome func(answer) load.Outcome, do func() answer) answer {
			start := time.Now()
			a := do()
			note(Action{Name: name, Took: time.Since(start), Outcome: outcome(a)})
			s.expect(a, api.Code_OK)
			return a
		}
		analysts[i] = func(ctx context.Context) {
			name := fmt.Sprintf("state-%016x", rng.Uint64())
			a := timed("name", answer.ofWrite, func() answer { return s.write(ctx, name, nameVersion(name)) })
			if a.ok() {
				n.names = append(n.names, namedVersion{name: name, version: a.version})
				n.oldest.Store(n.names[0].version)
				at := n.names[rng.IntN(len(n.names))].name
				timed("list", answer.ofRead, func() answer {
					_, a := j.listShelf(ctx, s, rng.IntN(j.shelves()), at)
					return a
				})
			}
			if len(n.names) > churnNames {
				timed("release", answer.ofWrite, func() answer { return n.releaseOldest(ctx, s) })
			}
		}
	}
	return analysts
}

func (n *namer) releaseOldest(ctx context.Context, s session) answer {
	name := n.names[0].name
	n.names = n.names[1:]
	return s.write(ctx, name, releaseVersion(name))
}

func (j *churn) releaseNames(ctx context.Context, s session) (int, error) {
	var releasing sync.WaitGroup
	for i := range j.namers {
		releasing.Go(func() {
			for n := &j.namers[i]; len(n.names) > 0; {
				s.expect(n.releaseOldest(ctx, s), api.Code_OK)
			}
		})
	}
	releasing.Wait()
	return 0, nil
}
