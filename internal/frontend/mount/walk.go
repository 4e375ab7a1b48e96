//go:build linux

package mount

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// The kernel looks a path up one element at a time, and never says where the path ends. Nor may it
// remember a directory: it would then answer open(dir, O_PATH) alone, long after the directory had moved.
//
// So the first lookup of a system call reads the call's path from the calling thread (caller.go), and asks
// a server for all its elements in one linearizable read. The lookups that follow are answered from that.
//
//	stat("/mnt/a/b/f")   LOOKUP a   one request: /, /a, /a/b, /a/b/f
//	                     LOOKUP b   from the walk
//	                     LOOKUP f   from the walk, which then ends
//
// Invariants:
//   - An answer serves only the system call during which it was asked for. No clock is involved.
//     At each step the thread must have the same registers and the same path as at the first.
//   - A walk only goes down, and takes each step once. The same call, made again, starts above it and begins another.
//   - The path is only a guess at what comes next. A lookup that differs from it, as after a symlink, asks a server.
//   - A wrong guess may run on past the end of the call, but never has a step with which the same call, made again, could begin.
//     So it ends before a name that the path has had already, unless the path starts at the top of the mount.
//   - A walk never brings back a name that this mount has taken away since it began.

const (
	// maxWalks bounds the walks that are kept. One that is dropped early costs its thread another request.
	maxWalks = 512
	// maxSteps is how many elements one request asks for. With their directory, a server answers so many without queueing them.
	maxSteps = 15
)

// walk is the rest of one system call's path.
type walk struct {
	caller
	call  systemCall
	began time.Time
	at    *node // The kernel has come this far.
	// described means that the kernel has had at's attributes from this walk.
	described bool
	steps     []step
	last      step // This led to at.
}

// step is the answer to one lookup.
type step struct {
	name string
	sighting
	err  error
	file *client.File // It is a small file that the call is about to read.
}

// walkTable has each thread's walk, between its requests.
type walkTable struct {
	enabled bool

	mu       sync.Mutex
	byThread map[uint32]*walk
}

// take returns the thread's walk, or nil. Its caller must keep or drop it.
func (t *walkTable) take(thread uint32) *walk {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.byThread[thread]
	delete(t.byThread, thread)
	return w
}

func (t *walkTable) keep(w *walk) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byThread[uint32(w.thread)].drop()
	t.byThread[uint32(w.thread)] = w
	for thread, other := range t.byThread {
		if len(t.byThread) <= maxWalks {
			break
		}
		other.drop()
		delete(t.byThread, thread)
	}
}

func (t *walkTable) dropAll() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, w := range t.byThread {
		w.drop()
	}
	clear(t.byThread)
}

func (w *walk) drop() {
	if w != nil {
		w.close()
	}
}

// continuesAt reports whether the thread is still in the walk's system call, and has come to n.
func (w *walk) continuesAt(n *node) bool { return w != nil && w.at == n && w.systemCall() == w.call }

// walkTo is lookup, for a thread that is walking a path.
func (f *fileSystem) walkTo(ctx context.Context, thread uint32, dir *node, name string) (*node, error) {
	w := f.walks.take(thread)
	expected := w != nil && len(w.steps) > 0 && w.steps[0].name == name && !f.nodes.shrunkSince(dir, w.began)
	if !expected || !w.continuesAt(dir) {
		w.drop()
		var err error
		w, err = f.beginWalk(ctx, thread, dir, name)
		if err != nil {
			return nil, err
		}
	}
	if w == nil {
		return f.lookup(ctx, dir, name)
	}
	w.last = w.steps[0]
	w.steps = w.steps[1:]
	if w.last.err != nil {
		w.drop()
		return nil, w.last.err
	}
	n, err := f.recordLookup(ctx, dir, name, w.last.sighting)
	// If n took the name after the walk was read, the steps that are left are those of another directory.
	if err != nil || !w.last.saved.isDir() && w.last.file == nil || f.nodes.stateOf(n).attached > w.last.seen {
		w.drop()
		return n, err
	}
	w.at = n
	w.described = false
	f.walks.keep(w)
	return n, nil
}

// walkDescribes reports whether the attributes of dir have been read during the thread's system call.
//
// With AllowOther, the kernel asks for those of each directory before it looks in it. The first such request begins the walk.
// One at the end of a walk may be the first of the next call, so it gets no answer from here.
func (f *fileSystem) walkDescribes(ctx context.Context, thread uint32, dir *node) (bool, error) {
	w := f.walks.take(thread)
	expected := w != nil && !w.described && (len(w.steps) > 0) == f.AllowOther
	if !expected || !w.continuesAt(dir) {
		w.drop()
		if !f.AllowOther {
			return false, nil
		}
		var err error
		w, err = f.beginWalk(ctx, thread, dir, "")
		if w == nil {
			return false, err
		}
	}
	w.described = true
	if len(w.steps) == 0 {
		w.drop()
	} else {
		f.walks.keep(w)
	}
	return true, nil
}

// takeFetched gives n, whose mu is held, the bytes that the thread's walk has brought, if they are n's.
func (f *fileSystem) takeFetched(thread uint32, n *node) {
	w := f.walks.take(thread)
	defer w.drop()
	if w == nil || w.at != n || w.last.file == nil || n.stored != nil {
		return
	}
	if at := f.nodes.stateOf(n); at.changed == w.last.changed && at.sameContent(w.last.sighting) {
		n.stored = &storedFile{File: w.last.file}
	}
}

// beginWalk reads the thread's path from dir on, beginning with name unless that is empty.
// It returns nil if the path cannot be had that way. Only a failure that any other request would share is an error.
func (f *fileSystem) beginWalk(ctx context.Context, thread uint32, dir *node, name string) (*walk, error) {
	if !f.walks.enabled {
		return nil, nil
	}
	c, err := openCaller(thread)
	if err != nil {
		return nil, nil //nolint:nilerr // The thread is another user's, or of another namespace.
	}
	w := &walk{caller: c, call: c.systemCall(), began: time.Now(), at: dir}
	w.steps, err = f.fetchSteps(ctx, dir, f.namesFrom(w.call.path, name), w.call.reads)
	if len(w.steps) > 0 {
		return w, nil
	}
	w.drop()
	if api.CodeOf(err).Transient() {
		return nil, err
	}
	return nil, nil
}

// namesFrom guesses which names the kernel will look up, from first on. If that is empty, they are all those beneath the mount.
func (f *fileSystem) namesFrom(path, first string) (names []string) {
	path, fromTop := strings.CutPrefix(path, f.dir+"/")
	if first == "" && strings.HasPrefix(path, "/") {
		return nil
	}
	elements := strings.Split(path, "/")
	start := 0
	if first != "" {
		start = slices.Index(elements, first)
	}
	if start < 0 {
		return nil
	}
	for i, name := range elements[start:] {
		if name == "" || name == "." {
			continue
		}
		repeated := !fromTop && slices.Contains(elements[:start+i], name)
		if name == ".." || repeated || len(name) > api.MaxName || len(names) == maxSteps {
			break
		}
		names = append(names, name)
	}
	return names
}

// fetchSteps is statChild for a chain of names. It returns none if dir is no longer where it was.
func (f *fileSystem) fetchSteps(ctx context.Context, dir *node, names []string, reads bool) ([]step, error) {
	at := f.nodes.stateOf(dir)
	if len(names) == 0 || at.gone != nil {
		return nil, nil
	}
	paths := []string{at.path}
	for i, name := range names {
		paths = append(paths, api.Join(paths[i], name))
	}
	view := f.view.WithAllowances()
	if reads {
		view = view.WithLastBody()
	}
	infos, err := view.StatAll(ctx, paths)
	if err != nil || !at.holds(infos[0]) {
		return nil, err
	}
	s := f.sighting(at.path, infos[0])
	f.nodes.locked(func() { dir.confirm(s) })
	steps := make([]step, len(names))
	for i, info := range infos[1:] {
		steps[i] = step{name: names[i], file: info.File}
		steps[i].sighting, steps[i].err = f.sightingOrAbsence(paths[i+1], info)
	}
	return steps, nil
}
