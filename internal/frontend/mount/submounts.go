//go:build linux

package mount

// Linux looks a name up again each time that it is used, and takes almost any failure of that for "the name is gone"
// (fuse_dentry_revalidate). It then unmounts, in every mount namespace, all that is mounted on the name or beneath it.
// So one timeout would remove the read-only bind that protects a lab's raw data.
//
// Every kernel exempts ENOMEM, so that stands in for the true error where something would be unmounted, and only there.
// To answer with the old node instead would be a stale answer.
//
// Linux does the same if the name has another node than before, as a file has that another client has changed. So a
// file on which something is mounted keeps its node.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/kernel"
)

// spareSubmounts returns the answer to a LOOKUP that has failed with err, for which status is the usual answer.
func (f *fileNames) spareSubmounts(dir *node, name string, err error, status fuse.Status) fuse.Status {
	gone := isGone(err) || errors.Is(err, api.Code_NOT_FOUND) || errors.Is(err, api.Code_NOT_DIRECTORY)
	exempt := status == fuse.EINTR && !kernel.Running().Before(6, 6)
	if gone || exempt {
		return status
	}
	var at string
	var device uint64
	f.table.locked(func() { at, device = f.table.kernelPath(f.table.child(dir, name)), f.table.device })
	if at == "" || !f.submounts.within(device, at, 0) {
		return status
	}
	f.Logger.Warn("a lookup gives ENOMEM, since after any other error Linux would unmount what is mounted there",
		"path", filepath.Join(f.dir, at), "error", err)
	return fuse.Status(syscall.ENOMEM)
}

// searchShare bounds the time that lookups of changed files spend in searches: it is one part in so many.
// A bind that is younger than the last search is missed meanwhile.
const searchShare = 50

var errMountPoint = fmt.Errorf("it has changed, its old bytes are open, and something is mounted on it: %w", syscall.ENOMEM)

// isReplacedBy reports whether a lookup that has found s would give another node for the same file.
func (n *node) isReplacedBy(s sight, a attrs) bool { return n.isFileOf(s, a) && !n.answersFor(s, a) }

// keepMountPoint returns nil unless a lookup that has found s would unmount something from a file. It then returns the
// file's node, which has moved on to s.
func (f *fileNames) keepMountPoint(ctx context.Context, dir *node, name string, s sight, a attrs) (n *node, _ error) {
	var at string
	var device uint64
	f.table.locked(func() {
		if n = f.table.child(dir, name); n != nil && n.isReplacedBy(s, a) {
			at, device = f.table.kernelPath(n), f.table.device
		}
	})
	if device == 0 || at == "/" || !f.submounts.within(device, at, searchShare) {
		return nil, nil
	}
	err := f.writers.renewInPlace(ctx, n, s)
	if errors.Is(err, errOldInode) {
		f.Logger.Warn("a lookup gives ENOMEM", "path", filepath.Join(f.dir, at), "error", errMountPoint)
		return nil, errMountPoint
	}
	return n, err
}

// kernelPath returns the path in the mount by which the kernel knows a node, or "" if n is nil. If that cannot be told,
// it returns "/". It runs under the table's mutex.
func (t *table) kernelPath(n *node) string {
	if n == nil {
		return ""
	}
	at := ""
	for range len(t.nodes) {
		at = "/" + n.name.name + at
		if n.parent == fuse.FUSE_ROOT_ID {
			return at
		}
		n = t.nodes[n.parent]
		if n == nil {
			break
		}
	}
	return "/"
}

// submounts finds the paths in a mount on which something else is mounted. Lookups that fail together share one search.
type submounts struct {
	mu       sync.Mutex
	searched time.Time // The last search began then.
	took     time.Duration
	paths    []string
}

// within reports whether anything is mounted at a path in the mount that has some device number, or beneath that path.
// The last search serves for pause times as long as it took.
func (s *submounts) within(device uint64, dir string, pause time.Duration) bool {
	asked := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.searched.Add(pause * s.took).After(asked) {
		s.searched = time.Now()
		s.paths = findSubmounts(device)
		s.took = time.Since(s.searched)
	}
	for _, at := range s.paths {
		if api.Within(at, dir) {
			return true
		}
	}
	return false
}

// findSubmounts reads the table of mounts of each process that /proc shows, since a container has a table of its own.
func findSubmounts(device uint64) (paths []string) {
	processes, _ := filepath.Glob("/proc/[0-9]*") // The pattern is valid.
	seen := map[string]bool{}
	for _, process := range processes {
		view := viewOf(process)
		if seen[view] {
			continue
		}
		text, err := os.ReadFile(process + "/mountinfo")
		if err != nil {
			continue // The process has ended, or is hidden.
		}
		seen[view] = true
		paths = append(paths, submountsIn(text, device)...)
	}
	return paths
}

// viewOf is the same for processes that are known to have the same table of mounts.
func viewOf(process string) string {
	namespace, err := os.Readlink(process + "/ns/mnt")
	if err != nil {
		return process
	}
	root, err := os.Readlink(process + "/root")
	if err != nil {
		return process
	}
	return namespace + root
}

// submountsIn goes through one table. That may show the mount in several places, and in each only a part of it.
func submountsIn(text []byte, device uint64) (paths []string) {
	if !bytes.Contains(text, fmt.Appendf(nil, " %d:%d ", unix.Major(device), unix.Minor(device))) {
		return nil
	}
	mounts := parseMounts(text)
	places := map[int]*mountinfo.Info{}
	for _, m := range mounts {
		if unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device {
			places[m.ID] = m
		}
	}
	for _, m := range mounts {
		if place := places[m.Parent]; place != nil {
			paths = append(paths, path.Join(place.Root, strings.TrimPrefix(m.Mountpoint, place.Mountpoint)))
		}
	}
	return paths
}
