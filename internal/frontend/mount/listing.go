//go:build linux

package mount

import (
	"iter"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// listing is an open directory: a stream from one version, of which it holds
// only what the kernel may ask for again.
type listing struct {
	mu     sync.Mutex
	all    iter.Seq2[fuse.DirEntry, error]
	next   func() (fuse.DirEntry, error, bool)
	stop   func()
	offset uint64 // of window[0]
	window []fuse.DirEntry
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
	found, _ := f.listings.Load(in.Fh)
	l := found.(*listing)
	l.mu.Lock()
	defer l.mu.Unlock()
	if in.Offset == 0 || l.all == nil {
		all, err := f.list(f.nodes.get(in.NodeId))
		if err != nil {
			return f.status(err)
		}
		l.all = all
		l.rewind()
	}
	l.seek(in.Offset)
	i := 0
	for l.extendTo(i) && out.AddDirEntry(l.window[i]) {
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
func (f *fileSystem) list(dir *node) (iter.Seq2[fuse.DirEntry, error], error) {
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
	return func(yield func(fuse.DirEntry, error) bool) {
		for _, e := range head {
			if !yield(e, nil) {
				return
			}
		}
		for info, err := range f.Client.At(s.seen).List(f.ctx, s.path, client.ListOptions{}) {
			if pending[info.GetName()] == nil && !yield(f.dirEntry(dir, s.path, info), err) {
				return
			}
		}
	}, nil
}

func (f *fileSystem) dirEntry(dir *node, path string, info client.Info) fuse.DirEntry {
	e := fuse.DirEntry{Name: info.GetName(), Mode: attrsOf(info.Entry, f.owner).kind()}
	if n := f.nodes.child(dir, e.Name); n != nil && f.nodes.stateOf(n).attached == info.GetAttached() {
		e.Ino = n.ino
	} else {
		e.Ino = inodeNumber(api.Join(path, e.Name), info.GetAttached())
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
