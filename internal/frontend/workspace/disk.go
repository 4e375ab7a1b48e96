//go:build linux

package workspace

// The overlay is volatile, so no call of the command hears that the disk has failed to store a page. Linux then drops
// the page sooner or later, and the file reads as zeros. So the task asks for itself, before it trusts what it has read.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/durable"
)

// ErrDamaged says that the files of a task may not have the bytes that its command wrote.
var ErrDamaged = errors.New("the disk of the spool has failed a write, so the task's files may be damaged")

// leastRoom is what a disk must have free in order not to count as full. File systems refuse a write before their last block.
const leastRoom = 1 << 20

var errFull = errors.New("the disk of the spool has been full, so the task's files may be cut off")

// noteIfFull asks for some room, as a writer would. Only that one hears of a full disk or quota, and a script may miss it.
func (w *work) noteIfFull() {
	fd, err := unix.Open(w.dir, unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
	if err == nil {
		err = unix.Fallocate(fd, 0, 0, leastRoom)
		_ = unix.Close(fd)
	}
	if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
		w.wasFull.Store(true)
	}
}

// watchRoom is noteIfFull for each look. It writes nothing while the disk seems to have room.
func (w *work) watchRoom() {
	var disk unix.Statfs_t
	if unix.Statfs(w.dir, &disk) == nil && disk.Bavail*uint64(disk.Bsize) < leastRoom {
		w.noteIfFull()
	}
}

func (w *work) noteDamage() {
	w.Damaged, w.Cut = true, true
}

// checkDisk fails if the spool's file system has failed to write any page since the overlay was mounted.
// On a volatile overlay, that is all that fsync does: see the kernel's Documentation/filesystems/overlayfs.rst.
// A syncfs would tell nothing, since the overlay is read-only by now.
func (w *work) checkDisk() error {
	if w.overlayTop == nil {
		return nil
	}
	if err := unix.Fsync(int(w.overlayTop.Fd())); err != nil {
		w.noteDamage()
		return fmt.Errorf("%w: %v", ErrDamaged, err)
	}
	return nil
}

// settle is for work that a killed process has left in the page cache. Once it is on the disk, no page can be lost.
// The whole file system is asked, since a file forgets its error when it leaves the cache.
func (w *work) settle() {
	if w.UnsyncedIn != bootID() {
		return
	}
	if err := unix.Syncfs(int(w.lock.Fd())); err != nil {
		w.noteDamage()
	}
	w.syncLayer()
}

// syncLayer puts the layer on the disk, and notes in the record how that has gone.
func (w *work) syncLayer() {
	var damaged atomic.Bool
	var syncing errgroup.Group
	syncing.SetLimit(64)
	err := fs.WalkDir(layerFS{}, w.upper(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) {
			syncing.Go(func() error {
				err := syncPath(path)
				if errors.Is(err, ErrDamaged) {
					damaged.Store(true)
				}
				return err
			})
		}
		return err
	})
	err = errors.Join(err, syncing.Wait(), w.checkDisk())
	if damaged.Load() {
		w.noteDamage()
	}
	if err == nil && w.UnsyncedIn == bootID() {
		w.UnsyncedIn = ""
	}
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := durable.Sync(file); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
