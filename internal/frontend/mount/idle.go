//go:build linux

package mount

// A program may come back through an open file or its working directory with no lookup, after any time. The servers
// follow a move only while it is in the history, so the mount looks for such nodes a few times in each history.
// The kernel does not tell which directory is a working directory. /proc does, but may not show every process.
// So all the other directories are looked for too, at a pace that a busy mount can bear.

import (
	"context"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

const (
	looksPerHistory = 4
	// Nodes that are not known to be in use are renewed at most once in leastIdle.
	leastIdle = 10 * time.Minute
	// idlePause follows each, unless there are too many for that.
	idlePause = 100 * time.Millisecond
)

func (f *fileNames) tendInUse() { f.tendEach(f.timing.inUse, f.findInUse) }
func (f *fileNames) tendIdle()  { f.tendEach(leastIdle, f.findIdle) }

// tendEach has find renew what has not been seen for one period, within half of the next.
func (f *fileNames) tendEach(least time.Duration, find func(version uint64, within time.Duration)) {
	for {
		began, period := f.conn.Seen(), max(f.conn.History()/looksPerHistory, least)
		if !retry.Sleep(f.ctx, period) {
			return
		}
		find(began, period/2)
	}
}

// findInUse looks for the open nodes and working directories that have not been seen after a version.
func (f *fileNames) findInUse(version uint64, within time.Duration) {
	var device uint64
	f.table.locked(func() { device = f.table.device })
	working := workingDirectories(device)
	f.findUnseen(version, within, func(n *node) bool {
		return len(n.handles) > 0 || (n.kind == syscall.S_IFDIR && (working[n.id.inode()] || len(f.table.openDirs[n.id]) > 0))
	})
}

// findIdle is findInUse for all directories.
func (f *fileNames) findIdle(version uint64, within time.Duration) {
	f.findUnseen(version, within, func(n *node) bool { return n.kind == syscall.S_IFDIR })
}

// findUnseen calls matters under the table's mutex.
func (f *fileNames) findUnseen(version uint64, within time.Duration, matters func(*node) bool) {
	var unseen []*node
	f.table.locked(func() {
		for _, n := range f.table.nodes {
			if n.gone == nil && n.ref.Version <= version && matters(n) {
				unseen = append(unseen, n)
			}
		}
	})
	unleased := func(ctx context.Context, ref *api.Ref, _ string) (lease.Answer, error) { // No place is worth holding.
		return f.askServer(ctx, &api.Stat{Base: ref, Paths: []string{"/"}, Allowances: true, AsIs: true})
	}
	for _, n := range unseen {
		_, _ = f.lookBy(f.ctx, n, unleased) // If that fails, the next system call will say so.
		if !retry.Sleep(f.ctx, min(idlePause, within/time.Duration(len(unseen)))) {
			return
		}
	}
}

// workingDirectories returns the inode numbers of those that /proc shows on a device. It asks no file system.
func workingDirectories(device uint64) map[uint64]bool {
	if device == 0 {
		return nil
	}
	inodes := map[uint64]bool{}
	processes, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	for _, process := range processes {
		var dir unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, process+"/cwd", unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &dir)
		if err == nil && unix.Mkdev(dir.Dev_major, dir.Dev_minor) == device {
			inodes[dir.Ino] = true
		}
	}
	return inodes
}
