package workload

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
)

const listingsAtOnce = 64

// Audited says how much an audit covered.
type Audited struct {
	Files       uint64 `json:"files"`
	Directories uint64 `json:"directories"`
	Skimmed     uint64 `json:"skimmed"`   // files of a huge preload that were checked only through their totals
	Read        int    `json:"read"`      // files whose bytes were compared
	Unread      int    `json:"unread"`    // files that refer to objects, of which only the names were compared
	ReadHeld    int    `json:"read_held"` // files whose bytes were compared in the version held from the start
}

// part is a directory whose contents a workload can vouch for.
type part struct {
	// at is where it must be. With several paths, it is at just one; "" is nowhere.
	at []string
	// check lists it. If nil, it is to hold nothing but other parts.
	check func(ctx context.Context, a *audit, path string) (totals, answer)
}

// audit walks down from a workload's root to its parts, and has each checked.
type audit struct {
	session
	group   *errgroup.Group
	parts   map[string]*part
	above   map[string]bool // the ancestors of parts
	samples samples
	skimmed atomic.Uint64

	mu    sync.Mutex
	found map[*part]int
}

// Audit compares the workload's directory with all that was acknowledged: each
// file's name, size and version, each directory's totals, and a sample of bytes.
// What it finds amiss counts as wrong. An error means that it could not finish.
func (w *Workload) Audit(ctx context.Context, c Client) (Audited, error) {
	parts := append(w.job.parts(), w.probePart())
	if w.ballast != nil {
		parts = append(parts, w.ballast.parts()...)
	}
	a := newAudit(session{client: c, checker: &w.checker}, parts)
	tops := map[string]*api.Entry{}
	var all totals
	for _, dir := range w.tops() {
		ans := persist(ctx, func() (ans answer) {
			tops[dir], ans = a.stat(ctx, dir)
			return ans
		})
		if !ans.ok() {
			return Audited{}, fmt.Errorf("audit: %w", ans.err)
		}
		all.files += tops[dir].GetFiles()
		all.directories += tops[dir].GetDirectories()
	}
	group, running := errgroup.WithContext(ctx)
	a.group = group
	group.SetLimit(listingsAtOnce)
	for dir, e := range tops {
		group.Go(func() error { return a.descend(running, dir, e) })
	}
	if err := group.Wait(); err != nil {
		return Audited{}, fmt.Errorf("audit: %w", err)
	}
	for i := range parts {
		if p := &parts[i]; a.found[p] > 1 || a.found[p] == 0 && !slices.Contains(p.at, "") {
			a.wrong(p.at[0], "lost or duplicated: found in %d places", a.found[p])
		}
	}
	var references []sample
	if w.noArchive {
		references = a.samples.kept[referred]
		a.samples.kept[referred] = nil
	}
	if err := a.checkReferences(ctx, references); err != nil {
		return Audited{}, err
	}
	files := a.samples.all()
	audited := Audited{Files: all.files, Directories: all.directories, Skimmed: a.skimmed.Load(), Read: len(files)}
	audited.Unread = len(references)
	err := a.readAll(ctx, files, "")
	if l, ok := w.job.(analysed); ok && err == nil {
		audited.ReadHeld, err = l.releaseNames(ctx, a.session)
	}
	return audited, err
}

// tops returns where an audit starts. A share leaves out the directories that the others may still be changing.
func (w *Workload) tops() []string {
	l, isLab := w.job.(*lab)
	if !isLab || w.share.Count <= 1 {
		return []string{w.root}
	}
	tops := []string{l.inputs.root}
	for _, p := range l.projects {
		tops = append(tops, p.dir)
	}
	if w.ballast != nil {
		tops = append(tops, w.ballast.root)
	}
	return tops
}

func newAudit(s session, parts []part) *audit {
	a := &audit{session: s, parts: map[string]*part{}, above: map[string]bool{}, found: map[*part]int{}}
	for i := range parts {
		for _, at := range parts[i].at {
			a.parts[at] = &parts[i]
			for dir := path.Dir(at); len(dir) > 1; dir = path.Dir(dir) {
				a.above[dir] = true
			}
		}
	}
	return a
}

// spawn runs f beside its caller if there is room, and otherwise in its place.
func (a *audit) spawn(f func() error) error {
	if a.group.TryGo(f) {
		return nil
	}
	return f()
}

func (a *audit) descend(ctx context.Context, dir string, e *api.Entry) error {
	p := a.parts[dir]
	if e.GetKind() != api.Kind_DIRECTORY || p == nil && !a.above[dir] {
		a.wrong(dir, "listed, though it was never written, or was moved or deleted")
		return nil
	}
	a.mu.Lock()
	a.found[p]++
	a.mu.Unlock()
	var children []*api.Entry
	var counted totals
	ans := persist(ctx, func() (ans answer) {
		if p != nil && p.check != nil {
			counted, ans = p.check(ctx, a, dir)
		} else {
			children, counted, ans = a.children(ctx, dir)
		}
		return ans
	})
	if ans.failed() {
		return ans.err
	}
	if ans.ok() {
		a.checkTotals(dir, e, counted)
	}
	for _, child := range children {
		if err := a.spawn(func() error { return a.descend(ctx, dir+"/"+child.GetName(), child) }); err != nil {
			return err
		}
	}
	return nil
}

func (a *audit) children(ctx context.Context, dir string) (children []*api.Entry, counted totals, ans answer) {
	newest := a.newest.Load()
	version, err := a.client.List(ctx, dir, "", false, func(e *api.Entry) {
		children = append(children, e)
		counted.add(e)
	})
	ans = a.answered(dir, newest, version, err)
	a.expect(ans, api.Code_OK)
	return children, counted, ans
}

// skim checks a directory by its totals of files and bytes alone.
func (a *audit) skim(ctx context.Context, dir string, want totals) (totals, answer) {
	e, ans := a.stat(ctx, dir)
	a.expect(ans, api.Code_OK)
	if ans.ok() {
		a.skimmed.Add(want.files)
	}
	want.directories = e.GetDirectories()
	return want, ans
}
