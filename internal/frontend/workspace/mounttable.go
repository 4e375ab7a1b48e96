//go:build linux

package workspace

// A new mount namespace has a copy of each of the machine's mounts, and a file system lasts while any copy does.
// Where mounts are shared, as under systemd, the kernel takes a copy away with its original. Elsewhere the supervisor
// does, or else a mount's process would outlive its unmount for as long as any task ran.

import (
	"bytes"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const ownTable = "/proc/self/mountinfo"

// mounted is a line of a table of mounts.
type mounted struct {
	parent  int
	device  uint64
	dir     string
	root    string // It shows this part of its file system.
	source  string
	overlay bool
	coppice bool
	ofTask  bool // It is part of a task's view.
	slave   bool // The kernel repeats here the unmounts of what is mounted on the original.
}

// mountTable has its mounts by id.
type mountTable map[int]mounted

func readMounts(from io.Reader) (mountTable, error) {
	all, err := mountinfo.GetMountsFromReader(from, nil)
	table := mountTable{}
	for _, m := range all {
		table[m.ID] = mounted{
			parent: m.Parent, device: unix.Mkdev(uint32(m.Major), uint32(m.Minor)), dir: m.Mountpoint, source: m.Source,
			root: m.Root, coppice: m.FSType == "fuse.coppice", overlay: m.FSType == "overlay",
			ofTask: strings.HasPrefix(m.Source, viewSource), slave: strings.Contains(m.Optional, "master:"),
		}
	}
	return table, err
}

// ownMounts returns an empty table if it cannot be read. Isolate has then refused to start the task.
func ownMounts() mountTable {
	table, _ := readOwnMounts()
	return table
}

func readOwnMounts() (mountTable, error) {
	text, err := os.ReadFile(ownTable)
	if err != nil {
		return nil, err
	}
	return readMounts(bytes.NewReader(text))
}

// coppiceDirs returns the directories that have a Coppice mount, in order.
func (t mountTable) coppiceDirs() (dirs []string) {
	for _, m := range t {
		if m.coppice {
			dirs = append(dirs, m.dir)
		}
	}
	slices.Sort(dirs)
	return slices.Compact(dirs)
}

// has reports whether any mount is such a one.
func (t mountTable) has(such func(mounted) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(t)), such)
}

// copyInside returns copies of the mounts on the entries of the one that a directory shows, with those on theirs.
func (t mountTable) copyInside(dir string) (map[string]*os.File, error) {
	if !t.has(func(m mounted) bool { return strings.HasPrefix(m.dir, dir+"/") }) {
		return nil, nil // A mount refuses even a statx to a user who has changed her group.
	}
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &s); err != nil {
		return nil, &os.PathError{Op: "statx", Path: dir, Err: err}
	}
	copies := map[string]*os.File{}
	for _, m := range t {
		if uint64(m.parent) != s.Mnt_id {
			continue
		}
		hides := func(other mounted) bool { return other.parent == m.parent && strings.HasPrefix(m.dir, other.dir+"/") }
		if t.has(hides) {
			continue
		}
		const flags = unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC | unix.AT_RECURSIVE | unix.AT_NO_AUTOMOUNT
		fd, err := unix.OpenTree(unix.AT_FDCWD, m.dir, flags)
		if err != nil {
			return nil, &os.PathError{Op: "open_tree", Path: m.dir, Err: err}
		}
		copies[m.dir] = os.NewFile(uintptr(fd), m.dir)
	}
	return copies, nil
}

// release unmounts a copy, unless the kernel will do that in time, or another mount covers it.
// It fails quietly: the copy may be in use, and a user namespace may not unmount what it has inherited.
func (t mountTable) release(m mounted, flags int) {
	if t[m.parent].slave || t.inCoppice(m.dir) {
		return
	}
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, m.dir, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, 0, &s)
	if err == nil && unix.Mkdev(s.Dev_major, s.Dev_minor) == m.device {
		_ = unix.Unmount(m.dir, flags|unix.UMOUNT_NOFOLLOW)
	}
}

// inCoppice reports whether the path to a mount leads through a Coppice mount, which might not answer.
func (t mountTable) inCoppice(dir string) bool {
	for _, above := range t {
		if above.coppice && strings.HasPrefix(dir, above.dir+"/") {
			return true
		}
	}
	return false
}

// followUnmounts releases each inherited mount once the machine's table has lost its file system, and the task
// does not use it. It runs until the process ends.
func followUnmounts(inherited mountTable, machine *os.File) {
	const againMs = 1000
	change := []unix.PollFd{{Fd: int32(machine.Fd()), Events: unix.POLLPRI}}
	for {
		table, err := readMounts(io.NewSectionReader(machine, 0, math.MaxInt64))
		if err != nil {
			return
		}
		present := map[uint64]bool{}
		for _, m := range table {
			present[m.device] = true
		}
		own := ownMounts()
		for id, m := range own {
			if !m.ofTask && inherited[id].device == m.device && !present[m.device] {
				own.release(m, 0)
			}
		}
		_, _ = unix.Poll(change, againMs)
	}
}
