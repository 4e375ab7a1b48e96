//go:build linux

package mount

// Linux looks a name up again each time that it is used, and takes almost any failure of that for "the name is gone"
// (fuse_dentry_revalidate). It then unmounts, in every mount namespace, all that is mounted on the name or beneath it.
// So one timeout would remove the read-only bind that protects a lab's raw data.
//
// Every kernel exempts ENOMEM, so that stands in for the true error where something would be unmounted, and only there.
// To answer with the old node instead would be a stale answer.

import (
	"bytes"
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
	if at == "" || !f.submounts.within(device, at) {
		return status
	}
	f.Logger.Warn("a lookup gives ENOMEM, since after any other error Linux would unmount what is mounted there",
		"path", filepath.Join(f.dir, at), "error", err)
	return fuse.Status(syscall.ENOMEM)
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
	paths    []string
}

// within reports whether anything is mounted at a path in the mount that has some device number, or beneath that path.
func (s *submounts) within(device uint64, dir string) bool {
	asked := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.searched.After(asked) {
		s.searched = time.Now()
		s.paths = findSubmounts(device)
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
