//go:build linux

package mount

import (
	"errors"
	"io"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// errNameless says that a file has been removed, or that another has been moved over it.
var errNameless = errors.New("the file has no name any more")

// locateToLock is locate, but for a file that was rewritten from elsewhere: then n comes to stand
// for the new entry, as the file's locks do. It runs under n's mu.
func (f *fileSystem) locateToLock(n *node) (sighting, error) {
	s, err := f.locate(n)
	at := f.nodes.stateOf(n)
	switch {
	case err == errUnlinked || err == errRemoved:
		return s, errNameless
	case err != errOverwritten:
		return s, err
	}
	// The node's path is the one at which it was overwritten, unless its directory has moved since.
	if at.parent != nil {
		dir, err := f.locate(at.parent)
		if err != nil {
			return s, err
		}
		at.path = api.Join(dir.path, at.name)
	}
	info, err := f.view.Stat(f.ctx, at.path)
	if err != nil && !client.Absent(err) {
		return s, err
	}
	if info.GetKind() != api.Kind_FILE || info.GetMovedS() != 0 {
		return s, errNameless
	}
	s = f.sighting(at.path, info)
	f.nodes.locked(func() { n.state.gone = nil })
	f.catchUp(n, s)
	return s, nil
}

// refresh makes n, and what the kernel has of it, show the newest version of its file.
// Crowded says that the file has other owners on this mount.
//
// The kernel is told to forget the file's pages and size, and asks again at the next read. But
// Linux drops the answer if another notification comes while it is on its way, and the read then
// ends at the old size. So if anybody else may cause one, the kernel is given the size beforehand.
// The only way to do that is to give it the last byte.
func (f *fileSystem) refresh(n *node, crowded bool) error {
	n.mu.Lock()
	s, err := f.locateToLock(n)
	if err != nil {
		n.mu.Unlock()
		if err == errNameless {
			return nil // The lock is on the old file, as it would be on a local disk.
		}
		return err
	}
	f.catchUp(n, s)
	if n.writer != nil {
		n.writer.Accept()
	}
	at := f.nodes.stateOf(n)
	stale := at.shared && n.refreshed < at.changed
	crowded = crowded || n.handles > 1
	n.mu.Unlock()
	if !stale {
		return nil
	}

	if size := int64(at.attrs().size); crowded && size > 0 {
		last := make([]byte, 1)
		count, err := f.read(n, last, size-1)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		f.kernel.InodeNotifyStoreCache(n.id, size-1, last[:count])
	}
	f.kernel.InodeNotify(n.id, 0, 0)
	n.mu.Lock()
	defer n.mu.Unlock()
	n.refreshed = max(n.refreshed, at.changed)
	return nil
}
