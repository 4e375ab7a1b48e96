//go:build linux

package mount

import (
	"errors"
	"iter"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// listed is one entry of a listing. Only those that come from the tree have a sighting.
type listed struct {
	fuse.DirEntry
	sighting sighting
}

// listing is an open directory: a stream from one version, of which it holds
// only what the kernel may ask for again.
type listing struct {
	mu     sync.Mutex
	all    iter.Seq2[listed, error]
	next   func() (listed, error, bool)
	stop   func()
	began  time.Time // The version was the newest at this time or later.
	offset uint64    // of window[0]
	window []listed
	err    error
}

// OpenDir costs no request: many directories are opened and never read.
func (f *fileSystem) OpenDir(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = in.Unique
	f.listings.Store(out.Fh, &listing{stop: func() {}})
	return fuse.OK
}

// ReadDir reads from the version that was the newest when it was last asked for offset 0.
func (f *fileSystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.readDir(in, func(_ *listing, e listed) bool { return out.AddDirEntry(e.DirEntry) })
}

// ReadDirPlus is ReadDir with a lookup of each entry, which the kernel may keep until the listing is as old as Cache.
func (f *fileSystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	dir := f.nodes.get(in.NodeId)
	return f.readDir(in, func(l *listing, e listed) bool {
		entry := out.AddDirLookupEntry(e.DirEntry)
		if entry == nil {
			return false
		}
		left := f.Cache - time.Since(l.began)
		if e.sighting.seen == 0 || left <= 0 || f.nodes.shrunkSince(dir, l.began) {
			return true
		}
		if n := f.nodes.adoptUnrivalled(dir, e.Name, e.sighting); n != nil {
			f.answerEntry(n, nil, entry)
			f.allowCaching(n, entry, left)
		}
		return true
	})
}

// readDir gives entries to add, until that reports that there is no room.
func (f *fileSystem) readDir(in *fuse.ReadIn, add func(*listing, listed) bool) fuse.Status {
	found, _ := f.listings.Load(in.Fh)
	l := found.(*listing)
	l.mu.Lock()
	defer l.mu.Unlock()
	if in.Offset == 0 || l.all == nil {
		began := time.Now()
		all, err := f.list(f.nodes.get(in.NodeId))
		if err != nil {
			return f.status(err)
		}
		l.all = all
		l.began = began
		l.rewind()
	}
	l.seek(in.Offset)
	i := 0
	for l.extendTo(i) && add(l, l.window[i]) {
		i++
	}
	if i > 0 {
		return fuse.OK
	}
	return f.status(l.err)
}

// ReleaseDir ends the stream, and lets its version go.
func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	if l, ok := f.listings.LoadAndDelete(in.Fh); ok {
		l.(*listing).stop()
	}
}

// FsyncDir has nothing to do: changes to a directory commit as they are made.
func (f *fileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// list returns dir as it is now, with the files that this mount is still creating in it.
func (f *fileSystem) list(dir *node) (iter.Seq2[listed, error], error) {
	pending := f.nodes.pendingIn(dir) // first, or one that is saved just now would be missed
	s, err := f.locate(dir)
	if err != nil {
		return nil, err
	}
	head := []fuse.DirEntry{{Name: ".", Mode: syscall.S_IFDIR, Ino: dir.ino}, {Name: "..", Mode: syscall.S_IFDIR, Ino: dir.ino}}
	if parent := f.nodes.stateOf(dir).parent; parent != nil {
		head[1].Ino = parent.ino
	}
	for name, n := range pending {
		head = append(head, fuse.DirEntry{Name: name, Mode: syscall.S_IFREG, Ino: n.ino})
	}
	return func(yield func(listed, error) bool) {
		for _, e := range head {
			if !yield(listed{DirEntry: e}, nil) {
				return
			}
		}
		for info, err := range f.entriesAt(s.place) {
			if pending[info.GetName()] == nil && !yield(f.dirEntry(dir, s, info), err) {
				return
			}
		}
	}, nil
}

// entriesAt lists a directory. Of one that the token may not read, it lists the entries that lead to the token's own paths.
func (f *fileSystem) entriesAt(dir place) iter.Seq2[client.Info, error] {
	return func(yield func(client.Info, error) bool) {
		var denial error
		started := false
		for info, err := range f.Client.At(dir.seen).List(f.ctx, dir.path, client.ListOptions{}) {
			if !started && errors.Is(err, client.ErrDenied) {
				denial = err
				break
			}
			started = true
			if !yield(info, err) {
				return
			}
		}
		if denial == nil {
			return
		}
		infos, err := f.waysDown(dir, denial)
		if err != nil {
			yield(client.Info{}, err)
			return
		}
		for _, info := range infos {
			if !client.Absent(info.Err) && !yield(info, info.Err) {
				return
			}
		}
	}
}

// waysDown looks up the names in dir that the token's grants go through. If there are none, it returns the denial.
func (f *fileSystem) waysDown(dir place, denial error) ([]client.Info, error) {
	token, err := f.Client.Whoami(f.ctx)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, grant := range token.GetGrants() {
		rest, beneath := strings.CutPrefix(grant.GetPath(), strings.TrimSuffix(dir.path, "/")+"/")
		if beneath && rest != "" {
			name, _, _ := strings.Cut(rest, "/")
			paths = append(paths, api.Join(dir.path, name))
		}
	}
	if len(paths) == 0 {
		return nil, denial
	}
	slices.Sort(paths)
	return f.Client.At(dir.seen).StatAll(f.ctx, slices.Compact(paths))
}

func (f *fileSystem) dirEntry(dir *node, at sighting, info client.Info) listed {
	s := f.sighting(api.Join(at.path, info.GetName()), info)
	s.above = at.above
	e := listed{fuse.DirEntry{Name: info.GetName(), Mode: s.saved.kind()}, s}
	if n := f.nodes.child(dir, e.Name); n != nil && f.nodes.stateOf(n).attached == info.GetAttached() {
		e.Ino = n.ino
	} else {
		e.Ino = inodeNumber(s.path, s.since())
	}
	return e
}

func (l *listing) rewind() {
	l.stop()
	l.next, l.stop = iter.Pull2(l.all)
	l.offset, l.window, l.err = 0, nil, nil
}

// seek drops what lies before offset.
func (l *listing) seek(offset uint64) {
	if offset < l.offset {
		l.rewind()
	}
	for ; l.offset < offset && l.extendTo(0); l.offset++ {
		l.window = l.window[1:]
	}
}

// reach reports whether there is an i-th entry in the window, which it extends by one if need be.
func (l *listing) extendTo(i int) bool {
	if i == len(l.window) && l.err == nil {
		e, err, ok := l.next()
		if l.err = err; ok && err == nil {
			l.window = append(l.window, e)
		}
	}
	return i < len(l.window)
}
