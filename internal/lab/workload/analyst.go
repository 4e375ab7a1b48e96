package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	namesKept     = 10 // each for as many seconds
	cloneKept     = 3 * time.Second
	deletesAtOnce = 128
)

// analyst has one duty, which it does once a second.
type analyst struct {
	session
	lab      *lab
	rng      *rand.Rand
	projects *rand.Zipf
	note     func(Action)
}

// namedVersion remembers where one run was in a named version.
type namedVersion struct {
	name    string
	version uint64
	run     *run
	path    string
	asked   event
}

func (l *lab) analysts(dial func() session, note func(Action)) []Analyst {
	duties := []func(*analyst, context.Context){
		(*analyst).moveRun, (*analyst).listLive, (*analyst).cloneRun,
		(*analyst).rotateNames, (*analyst).deleteBusy, (*analyst).deleteExpired,
	}
	if len(l.mounts) > 0 {
		duties = append(duties, (*analyst).moveRunOnMount)
	}
	var analysts []Analyst
	next := func() *analyst {
		rng := newRand(^l.key, uint64(len(analysts)))
		return &analyst{session: dial(), lab: l, rng: rng, projects: newZipf(rng, projects), note: note}
	}
	for _, duty := range duties {
		a := next()
		analysts = append(analysts, func(ctx context.Context) { duty(a, ctx) })
	}
	if l.hasHistorians {
		for range historians {
			analysts = append(analysts, next().historian())
		}
	}
	if l.searched != nil {
		var box atomic.Uint64
		for range finders {
			analysts = append(analysts, next().finder(l.searched, &box))
		}
	}
	return analysts
}

func (l *lab) releaseNames(ctx context.Context, s session) (int, error) {
	for a := (analyst{session: s, lab: l, note: func(Action) {}}); len(l.names) > 0; {
		a.releaseOldest(ctx)
	}
	if l.held == nil {
		return 0, nil
	}
	return l.held.readBack(ctx, s)
}

func busy(r *run) bool { return r.project.open == r }

func anyRun(*run) bool { return true }

// claim takes a wanted run from the project numbered first, or from the next that has one.
func (a *analyst) claim(first uint64, wanted func(*run) bool) *run {
	for i := range uint64(projects) {
		if r := a.lab.projects[(first+i)%projects].claim(a.rng, wanted); r != nil {
			return r
		}
	}
	return nil
}

// withRun does f to a run of a project chosen by Zipf. Half the time it is the
// busy one. If there is a big run, it gets one turn in bigOdds.
func (a *analyst) withRun(bigOdds int, allowed func(*run) bool, f func(*run)) {
	wanted := func(r *run) bool { return r.source != a.lab.bigRun }
	if a.lab.bigRun != nil && a.rng.IntN(bigOdds) == 0 {
		wanted = func(r *run) bool { return r == a.lab.bigRun }
	} else if a.rng.IntN(2) == 0 {
		wanted = busy
	}
	if r := a.claim(a.projects.Uint64(), func(r *run) bool { return wanted(r) && allowed(r) }); r != nil {
		defer r.release()
		f(r)
	}
}

// act makes one timed write.
func (a *analyst) act(ctx context.Context, name string, r *run, op *api.Op) answer {
	start := time.Now()
	ans := a.write(ctx, r.place.Load().path, op)
	a.note(Action{Name: name, Files: int64(r.files.Load()), Took: time.Since(start), Outcome: ans.ofWrite()})
	return ans
}

func (a *analyst) list(ctx context.Context, r *run, path, at string, asked event) answer {
	start := time.Now()
	counted, ans := a.listRun(ctx, r, path, at, asked, nil)
	a.note(Action{Name: "list", Files: int64(counted.files), Took: time.Since(start), Outcome: ans.ofRead()})
	return ans
}

func (a *analyst) listLive(ctx context.Context) {
	a.withRun(30, anyRun, func(r *run) { a.list(ctx, r, r.place.Load().path, "", moment()) })
}

// newPath makes an unused path in any project.
func (a *analyst) newPath(prefix string) string {
	p := a.lab.projects[a.rng.IntN(projects)]
	p.mu.Lock()
	defer p.mu.Unlock()
	path, _ := p.newPath(prefix)
	return path
}

func (a *analyst) moveRun(ctx context.Context) {
	a.moveBy(ctx, func(r *run, from, to string) answer { return a.act(ctx, "move", r, move(from, to)) })
}

func (a *analyst) moveBy(ctx context.Context, send func(r *run, from, to string) answer) {
	a.withRun(3, (*run).mayLeave, func(r *run) {
		from, to := r.place.Load(), a.newPath("moved")
		witnesses := a.witnesses(ctx, r)
		ans := a.leave(from, func() answer { return send(r, from.path, to) })
		a.expect(ans, api.Code_OK)
		if ans.ok() {
			r.place.Store(newPlace(to))
			a.checkGone(ctx, from, witnesses)
		} else if ans.event() == inDoubt {
			r.doubt(to)
		}
	})
}

func (a *analyst) cloneRun(ctx context.Context) {
	a.withRun(3, anyRun, func(r *run) {
		to := a.newPath("clone")
		asked := moment()
		ans := a.act(ctx, "clone", r, &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: r.place.Load().path, To: to}}})
		a.expect(ans, api.Code_OK)
		if ans.event() != never {
			r.addClone(to, asked, ans.event())
		}
	})
}

// rotateNames names a version, and releases the oldest name. A name is of the whole tree, and has the writers of
// every share asked, so only the first share gives any.
func (a *analyst) rotateNames(ctx context.Context) {
	if a.lab.config.Share.Index > 0 {
		return
	}
	a.withRun(30, anyRun, func(r *run) {
		name := fmt.Sprintf("review-%016x", a.rng.Uint64())
		asked := moment()
		ans := a.act(ctx, "name", r, nameVersion(name))
		a.expect(ans, api.Code_OK)
		if ans.ok() {
			a.lab.names = append(a.lab.names, namedVersion{name, ans.version, r, r.place.Load().path, asked})
		}
	})
	if len(a.lab.names) > namesKept {
		a.releaseOldest(ctx)
	}
}

// releaseOldest first lists a run in that version. It may since have been moved or deleted.
func (a *analyst) releaseOldest(ctx context.Context) {
	n := a.lab.names[0]
	a.lab.names = a.lab.names[1:]
	a.listAsItWas(ctx, n)
	a.expect(a.act(ctx, "release", n.run, releaseVersion(n.name)), api.Code_OK)
}

func (a *analyst) listAsItWas(ctx context.Context, n namedVersion) {
	if ans := a.list(ctx, n.run, n.path, n.name, n.asked); ans.ok() && ans.version != n.version {
		a.wrong(n.path, "%s was given to version %d, but lists version %d", n.name, n.version, ans.version)
	}
}

// deleteBusy goes for a run that workers are in. The guard should stop it. One
// time in four it is forced, on any project alike, so that large runs get to finish.
func (a *analyst) deleteBusy(ctx context.Context) {
	project, force := a.projects.Uint64(), a.rng.IntN(4) == 0
	if force {
		project = a.rng.Uint64N(projects)
	}
	if r := a.claim(project, func(r *run) bool { return busy(r) && r.mayLeave() }); r != nil {
		a.delete(ctx, r, force, a.witnesses(ctx, r))
	}
}

func (a *analyst) deleteExpired(ctx context.Context) {
	now := time.Now()
	var deleting sync.WaitGroup
	var expired []*run
	for len(expired) < deletesAtOnce {
		r := a.claim(a.rng.Uint64N(projects), func(r *run) bool { return !r.expires.IsZero() && r.expires.Before(now) && r.mayLeave() })
		if r == nil {
			break
		}
		expired = append(expired, r)
	}
	for _, r := range expired {
		force := a.rng.IntN(2) == 0
		deleting.Go(func() { a.delete(ctx, r, force, nil) })
	}
	deleting.Wait()
}

// delete removes a claimed run. Unless forced, it looks first and deletes only what it saw.
func (a *analyst) delete(ctx context.Context, r *run, force bool, witnesses []Mount) {
	defer r.release()
	p := r.place.Load()
	name, remove := "force", &api.Remove{Path: p.path, Recursive: true, Force: force}
	if !force {
		start := time.Now()
		_, look := a.stat(ctx, p.path)
		a.note(Action{Name: "look", Files: int64(r.files.Load()), Took: time.Since(start), Outcome: look.ofRead()})
		if a.expect(look, api.Code_OK); !look.ok() {
			return
		}
		name, remove.Seen = "delete", look.version
	}
	ans := a.leave(p, func() answer { return a.act(ctx, name, r, &api.Op{Op: &api.Op_Remove{Remove: remove}}) })
	switch {
	case ans.ok():
		r.sealed.Store(remove.Seen)
		a.checkSeal(r)
		r.forget()
		a.checkGone(ctx, p, witnesses)
	case ans.event() == inDoubt:
		r.doubt("")
	case ans.code == api.Code_BUSY && !force && r.project.via == ViaMount: // A worker has a file open in it.
	case ans.code != api.Code_CONFLICT || force || !r.mayHaveChanged(remove.Seen, ans.version):
		a.expect(ans, api.Code_OK)
	}
}
