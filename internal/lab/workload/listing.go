package workload

import (
	"context"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// totals is what lies beneath a directory.
type totals struct{ files, directories, bytes uint64 }

func totalsOf(e *api.Entry) totals { return totals{e.GetFiles(), e.GetDirectories(), e.GetSize()} }

// add counts a child, and what the child says lies beneath it.
func (t *totals) add(e *api.Entry) {
	t.bytes += e.GetSize()
	if e.GetKind() != api.Kind_DIRECTORY {
		t.files++
		return
	}
	t.files += e.GetFiles()
	t.directories += e.GetDirectories() + 1
}

func (c *checker) checkTotals(path string, e *api.Entry, counted totals) {
	if totalsOf(e) != counted {
		c.wrong(path, "its totals are %+v, but it holds %+v", totalsOf(e), counted)
	}
}

// walk checks what must hold of any recursive listing: each name comes once, in
// order, after its directory, and each directory's totals are those of its contents.
type walk struct {
	*checker
	root string
	open []level // open[0] is the root
}

type level struct {
	entry   *api.Entry
	last    string
	counted totals
}

// visit returns the depth of an entry below the root, or 0 if it is out of place.
func (w *walk) visit(e *api.Entry) int {
	name := e.GetName()
	depth := strings.Count(name, "/") + 1
	w.closeTo(depth)
	parent := &w.open[len(w.open)-1]
	if len(w.open) != depth || name[:max(strings.LastIndexByte(name, '/'), 0)] != parent.entry.GetName() {
		w.wrong(w.root+"/"+name, "listed outside its directory")
		return 0
	}
	if name <= parent.last {
		w.wrong(w.root+"/"+name, "duplicated or out of order: listed after %s", parent.last)
		return 0
	}
	parent.last = name
	parent.counted.add(e)
	if e.GetKind() == api.Kind_DIRECTORY {
		w.open = append(w.open, level{entry: e})
	}
	return depth
}

func (w *walk) closeTo(depth int) {
	for len(w.open) > depth {
		l := w.open[len(w.open)-1]
		w.checkTotals(w.root+"/"+l.entry.GetName(), l.entry, l.counted)
		w.open = w.open[:len(w.open)-1]
	}
}

// walk lists all beneath a path, at a named version or linearizably, and returns the totals.
func (s session) walk(ctx context.Context, path, at string, each func(e *api.Entry, depth int)) (totals, answer) {
	floor := s.floor(at)
	w := walk{checker: s.checker, root: path, open: make([]level, 1, 16)}
	version, err := s.client.List(ctx, path, at, true, func(e *api.Entry) {
		if depth := w.visit(e); depth > 0 {
			each(e, depth)
		}
	})
	if err == nil {
		w.closeTo(1)
	}
	a := s.answered(path, floor, version, err)
	s.expect(a, api.Code_OK)
	return w.open[0].counted, a
}

// shown is what a listing showed of one task, with a bit for each file.
type shown struct {
	task           bool
	drafts, finals uint64
}

// runListing compares a listing of a run with the writes to it.
type runListing struct {
	*checker
	run    *run
	root   string
	asked  event
	sample func(sample) // may be nil
	tasks  []*task
	shown  map[*task]*shown
	task   *task // whose files come next
}

// listRun lists a run that is at root, and checks that it holds exactly what it should.
// The listing, or the name of its version, was asked for at the moment given.
func (s session) listRun(ctx context.Context, r *run, root, at string, asked event, keep func(sample)) (totals, answer) {
	if r.cloned != 0 {
		asked = r.cloneAsked
	}
	l := runListing{checker: s.checker, run: r, root: root, asked: asked, sample: keep, shown: map[*task]*shown{}}
	counted, a := s.walk(ctx, root, at, l.visit)
	if !a.ok() {
		return counted, a
	}
	v := view{all: a.version, some: a.version, asked: asked}
	if r.cloned != 0 {
		v = view{all: r.cloned - 1, some: r.cloned, asked: asked}
	}
	for _, t := range r.snapshot() {
		l.compare(t, v)
	}
	return counted, a
}

func (l *runListing) visit(e *api.Entry, depth int) {
	var known bool
	switch dir := e.GetKind() == api.Kind_DIRECTORY; {
	case dir && depth < taskDepth:
		_, madeAlone := l.run.source.ancestors.Load("/" + e.GetName())
		known = madeAlone || e.GetDirectories() > 0 // The latter leads to a task, whose whole path is checked.
	case dir && depth == taskDepth:
		known = l.visitTask(e)
	case depth == taskDepth+1 && l.task != nil:
		known = l.visitFile(e)
	}
	if !known {
		l.wrong(l.root+"/"+e.GetName(), "listed, but never written")
	}
}

func (l *runListing) visitTask(e *api.Entry) bool {
	l.task = nil
	n, ok := number(e.GetName())
	if n >= uint64(len(l.tasks)) {
		l.tasks = l.run.snapshot()
	}
	if !ok || n >= uint64(len(l.tasks)) || l.tasks[n].dir[1:] != e.GetName() {
		return false
	}
	l.task = l.tasks[n]
	l.shown[l.task] = &shown{task: true}
	return true
}

func (l *runListing) visitFile(e *api.Entry) bool {
	t, draft := l.task, strings.HasSuffix(e.GetName(), draftSuffix)
	n, ok := number(e.GetName())
	if !ok || n >= uint64(len(t.files)) || draft && !t.drafted(int(n)) {
		return false
	}
	i := int(n)
	path := t.path(l.root, i, draft)
	if path[len(l.root)+1:] != e.GetName() {
		return false
	}
	if draft {
		l.shown[t].drafts |= 1 << i
	} else {
		l.shown[t].finals |= 1 << i
	}
	open := !(view{asked: l.asked}).mustShow(t.files[i].created.get())
	if open && t.via == ViaMount && e.GetUnfinished() && e.GetSize() <= t.body(i).size() {
		return true // A mount shows a file from its create on.
	}
	if t.files[i].created.get() == removedOpen {
		l.wrong(path, "listed as whole, though it was removed before its close")
	}
	l.checkFile(path, e, t.body(i), t.attached(i, draft))
	if l.sample == nil {
		return true
	}
	// This is the audit, so every mount has ended.
	if e.GetUnfinished() && !l.run.mayStayUnfinished(t, i) {
		l.wrong(path, "unfinished, though it was closed and its mount did not fail")
	}
	l.sample(sample{path: path, body: t.body(i), unfinished: e.GetUnfinished()})
	return true
}

func (l *runListing) compare(t *task, v view) {
	var s shown
	if found := l.shown[t]; found != nil {
		s = *found
	}
	if made := t.made.get(); !v.allows(made, s.task) {
		l.mismatch(l.root+t.dir, v, made, s.task)
	}
	for i := range t.files {
		draft, final := s.drafts>>i&1 != 0, s.finals>>i&1 != 0
		switch created, published := t.files[i].created.get(), t.files[i].published.get(); {
		case draft && final:
			l.wrong(t.path(l.root, i, false), "duplicated: it is there under its draft name too")
		case !v.allows(created, draft || final):
			l.mismatch(t.path(l.root, i, t.drafted(i)), v, created, draft || final)
		case t.drafted(i) && !v.allows(published, final):
			l.mismatch(t.path(l.root, i, false), v, published, final)
		}
	}
}

func (l *runListing) mismatch(path string, v view, e event, listed bool) {
	switch {
	case !listed:
		l.wrong(path, "lost: acknowledged at version %d, but not listed at %d", e, v.some)
	case e == never:
		l.wrong(path, "listed at version %d, though no write of it took effect", v.some)
	default:
		l.wrong(path, "listed at version %d, though it was written at %d", v.some, e)
	}
}
