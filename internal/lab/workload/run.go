package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// retention is how long analysts leave a run after it has handed out its last
// task. It is what makes the live tree level off.
const retention = 30 * time.Second

// project hands out the tasks of its one open run, and keeps track of its
// runs until they are deleted, wherever they are moved.
type project struct {
	dir     string
	key     uint64
	runSize int
	via     Via

	mu    sync.Mutex
	open  *run
	runs  []*run
	names uint64
}

// run is a directory of tasks.
type run struct {
	project       *project
	key           uint64
	cloned        uint64    // the version that made a clone; 0 for any other run
	cloneAsked    event     // This is the moment at which a clone was asked for.
	cloneAnswered time.Time // It had been made by then.
	source        *run      // whose tasks are in it: itself, unless it is a clone

	place     atomic.Pointer[place]
	files     atomic.Uint64
	lastWrite atomic.Uint64
	sealed    atomic.Uint64         // the version that its guarded delete had seen
	over      atomic.Bool           // deleted, or in doubt: workers leave it
	workers   atomic.Int64          // This many have a task in it.
	lastMount atomic.Pointer[Mount] // This one has made its newest file.
	// ancestors has the directories above tasks that a mount was asked to make, and whether each is known to exist.
	ancestors sync.Map

	// Under the project's lock.
	tasks    []*task
	room     int       // for more files
	founded  bool      // the directory is known to have been made
	founders int       // writes that may yet make it, which keep analysts away
	claimed  bool      // by an analyst
	expires  time.Time // zero while it is open, or if it is kept for good
	maybeAt  []string  // after an analyst's unknown outcome; "" stands for nowhere
}

// newPath makes a path in the project that was never used before.
func (p *project) newPath(prefix string) (path string, key uint64) {
	p.names++
	key = derive(p.key, p.names)
	return fmt.Sprintf("%s/%s-%06x-%d", p.dir, prefix, key>>40, p.names), key
}

// addRun needs the lock.
func (p *project) addRun(prefix string, size int) *run {
	path, key := p.newPath(prefix)
	r := &run{project: p, key: key, room: size}
	r.source = r
	r.place.Store(newPlace(path))
	p.runs = append(p.runs, r)
	return r
}

// addTask needs the project's lock.
func (r *run) addTask() *task {
	t := newTask(r, len(r.tasks))
	r.tasks = append(r.tasks, t)
	r.workers.Add(1)
	r.room -= len(t.files)
	return t
}

// assign hands out a task. A founder has to make the run's directory too, and then call found.
func (p *project) assign() (t *task, founder bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.open == nil || p.open.over.Load() {
		p.open = p.addRun("run", p.runSize+int(derive(^p.key, p.names)%uint64(p.runSize/4+1)))
	}
	r := p.open
	t = r.addTask()
	if r.room <= 0 {
		p.open, r.expires = nil, time.Now().Add(retention)
	}
	if !r.founded {
		r.founders++
	}
	return t, !r.founded
}

func (r *run) found(e event) {
	r.project.mu.Lock()
	defer r.project.mu.Unlock()
	if e != inDoubt {
		r.founders--
		r.founded = r.founded || e != never
	}
}

// snapshot returns the tasks handed out so far.
func (r *run) snapshot() []*task {
	r.project.mu.Lock()
	defer r.project.mu.Unlock()
	return r.source.tasks
}

// claim gives an analyst one of the wanted runs to itself, or nil. Workers carry on in it.
func (p *project) claim(rng *rand.Rand, wanted func(*run) bool) *run {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := rng.IntN(max(len(p.runs), 1))
	for i := range p.runs {
		r := p.runs[(first+i)%len(p.runs)]
		if r.founded && r.founders == 0 && !r.claimed && !r.over.Load() && wanted(r) {
			r.claimed = true
			return r
		}
	}
	return nil
}

// mayLeave reports whether an analyst may move or delete r. A put through S3 makes any directory that it lacks,
// so workers that use S3 would make their run anew. It needs the project's lock.
func (r *run) mayLeave() bool {
	return r.project.via != ViaS3 || r.project.open != r && r.workers.Load() == 0
}

func (r *run) release() {
	r.project.mu.Lock()
	defer r.project.mu.Unlock()
	r.claimed = false
}

// forget drops a deleted run, so that the audit objects to any trace of it.
func (r *run) forget() {
	r.over.Store(true)
	p := r.project
	p.mu.Lock()
	defer p.mu.Unlock()
	p.runs = slices.DeleteFunc(p.runs, func(other *run) bool { return other == r })
}

// doubt gives up on a run that is either where it was, or at the other path.
func (r *run) doubt(other string) {
	r.over.Store(true)
	r.project.mu.Lock()
	defer r.project.mu.Unlock()
	r.maybeAt = []string{r.place.Load().path, other}
}

// changed notes a worker's write, which a guarded delete must not have swallowed.
func (c *checker) changed(r *run, a answer) {
	raise(&r.lastWrite, a.version)
	c.checkSeal(r)
}

// checkSeal is called by both sides of the race, since either may hear last.
func (c *checker) checkSeal(r *run) {
	if seen, last := r.sealed.Load(), r.lastWrite.Load(); seen != 0 && last > seen {
		c.wrong(r.place.Load().path, "swallowed: a delete that had seen version %d took a write of version %d", seen, last)
	}
}

// mayHaveChanged reports whether any write to the run can lie in (after, through].
func (r *run) mayHaveChanged(after, through uint64) bool {
	within := func(rec *record) bool {
		e := rec.get()
		return e == inDoubt || after < uint64(e) && uint64(e) <= through
	}
	if r.cloned != 0 {
		return false
	}
	for _, t := range r.snapshot() {
		if t.via != ViaSDK || within(&t.made) { // The versions of a Frontend's writes are not known.
			return true
		}
		for i := range t.files {
			if within(&t.files[i].created) || within(&t.files[i].published) {
				return true
			}
		}
	}
	return false
}

// addClone notes a copy of r. One whose making is in doubt has no source, as nobody knows its version.
func (r *run) addClone(path string, asked, made event) {
	clone := &run{project: r.project, founded: true, expires: time.Now().Add(cloneKept)}
	clone.place.Store(newPlace(path))
	clone.files.Store(r.files.Load())
	if made == inDoubt {
		clone.doubt("")
	} else {
		clone.source, clone.cloned = r.source, cmp.Or(r.cloned, uint64(made))
		clone.cloneAsked = cmp.Or(r.cloneAsked, asked)
		clone.cloneAnswered = cmp.Or(r.cloneAnswered, time.Now())
	}
	r.project.mu.Lock()
	defer r.project.mu.Unlock()
	r.project.runs = append(r.project.runs, clone)
}
