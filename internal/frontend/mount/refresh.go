//go:build linux

package mount

import (
	"errors"
	"io"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

// refresh makes n, and what the kernel has of it, show the newest version of its file.
// Crowded says that the file has other owners on this mount. For locker, see supersede.
//
// The kernel is told to forget the file's pages and size, and asks again at the next read. But
// Linux drops the answer if another notification comes while it is on its way, and the read then
// ends at the old size. So owners take turns, and only the first after a change notifies. If anybody else
// may cause a notification, the kernel is also given the size beforehand. The only way to do that is to
// give it the last byte, which must not be one that a mapping may have changed.
func (f *fileSystem) refresh(n *node, locker uint32, crowded bool) error {
	n.refreshing.Lock()
	defer n.refreshing.Unlock()
	n.mu.Lock()
	before := f.nodes.stateOf(n)
	err := f.showNewest(n, locker)
	at := f.nodes.stateOf(n)
	stale := at.shared && n.refreshed < at.changed
	crowded = crowded || n.handles > 1
	n.mu.Unlock()
	if err == errNameless {
		return nil // The lock is on the old file, as it would be on a local disk.
	}
	if err != nil || !stale {
		return err
	}

	size := at.attrs().size
	unmapped := at.writers == 0 || size > before.attrs().size
	if crowded && size > 0 && unmapped {
		last := make([]byte, 1)
		count, err := f.read(n, last, int64(size-1))
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		f.kernel.InodeNotifyStoreCache(n.id, int64(size-1), last[:count])
	}
	f.kernel.InodeNotify(n.id, 0, 0)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.refreshed = max(n.refreshed, at.changed)
	return nil
}

// showNewest has n catch up. If its file was rewritten from elsewhere, n comes to stand for its heir. It runs under n's mu.
func (f *fileSystem) showNewest(n *node, locker uint32) error {
	s, err := f.locateFile(n)
	if err != nil {
		return err
	}
	at := f.nodes.stateOf(n)
	if at.gone != nil && !f.admitsOpeners(s.saved, n) {
		return syscall.EACCES
	}
	if at.gone == errRemoved && at.unsaved != nil {
		return errRemoved // Its writes belong in the trash, and not in the file that has been restored.
	}
	if err := f.supersede(n, s, locker); err != nil {
		return err
	}
	if at.gone != nil {
		f.inherit(n, s)
	}
	f.catchUp(n, s)
	f.nodes.locked(func() { n.tailing.diverged = false })
	if n.writer != nil {
		n.writer.Accept()
	}
	if n.readers > 0 && f.nodes.stateOf(n).unsaved == nil {
		_ = f.openStored(n) // That pins the version. If it fails, the next read tries again.
	}
	return nil
}

// inherit brings n back to the tree, as the entry that s shows. It keeps its directory only if that entry still has its name there.
func (f *fileSystem) inherit(n *node, s sighting) {
	at := f.nodes.stateOf(n)
	f.leaveReplaced(n)
	stayed := false
	if at.parent != nil {
		dir, err := f.locate(at.parent)
		stayed = err == nil && api.Join(dir.path, at.name) == s.path
	}
	f.nodes.locked(func() {
		n.state.gone = nil
		n.state.buried = false
		n.state.place = s.place
		if !stayed {
			n.state.parent = nil
		}
	})
}

// overshoots are reads beyond the end of one version of a file, which have been refused. They are under the table's lock.
type overshoots struct {
	changed uint64
	ranges  [][2]uint64
}

// overshoots reports whether the kernel is reading ahead beyond the end of a file that has shrunk, and so must get an error.
//
// No notification makes a file shorter. Before a splice the kernel does not ask for attributes, and learns the size from a read that comes back short, unless another
// answer has changed the size since it asked, as that to a read further on does. It then fills the gap with zeros.
// An error in reading ahead reaches nobody. If a program does want those pages, the kernel asks again, and is answered.
func (t *table) overshoots(n *node, in *fuse.ReadIn) bool {
	const maxRanges = 256
	if in.ReadFlags&fuse.READ_LOCKOWNER != 0 {
		return false // It bypasses the cache.
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !n.state.shared || in.Offset < n.state.attrs().size {
		return false
	}
	o := &n.overshoots
	if o.changed != n.state.changed || len(o.ranges) == maxRanges {
		*o = overshoots{changed: n.state.changed}
	}
	if slices.ContainsFunc(o.ranges, func(r [2]uint64) bool { return r[0] <= in.Offset && in.Offset < r[1] }) {
		return false
	}
	o.ranges = append(o.ranges, [2]uint64{in.Offset, in.Offset + uint64(in.Size)})
	return true
}
