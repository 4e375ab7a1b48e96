//go:build linux

package mount

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux takes a descriptor from its process before it sends the flush. So whoever still has a file
// open for writing then is certain to cause another flush. Only a few likely processes are looked
// at, since a machine may have a million descriptors. When in doubt, the answer is that nobody has.
const (
	maxUsers       = 8
	maxChildren    = 16
	maxDescriptors = 256
)

var standardStreams = []string{"1", "2", "0"}

// processes has the threads that have opened or written a file, the latest last.
type processes []uint32

func (p *processes) add(thread uint32) {
	others := slices.DeleteFunc(*p, func(t uint32) bool { return t == thread })
	*p = append(slices.Delete(others, 0, max(len(others)+1-maxUsers, 0)), thread)
}

// fileID is how the kernel tells a file from all others.
type fileID struct {
	device, ino uint64
	timeout     time.Duration // It bounds each look for the file.
}

func (f *fileSystem) idOf(n *node) fileID { return fileID{f.device.Load(), n.ino, f.timing.look} }

// deviceOf sends a mount no request. It returns 0 if it fails.
func deviceOf(path string) uint64 {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &s) != nil {
		return 0
	}
	return unix.Mkdev(s.Dev_major, s.Dev_minor)
}

// redirected reports whether a process that is closing the file, or its parent, still has it as its standard input,
// output or error. A shell does this for every ">": it opens the file, duplicates the descriptor and closes the original.
func (id fileID) redirected(closer uint32) bool {
	return id.promptly(func() bool { return id.heldBy(closer, standardStreams) || id.heldBy(parentOf(closer), standardStreams) })
}

// handedDown reports whether a child of the closer has the file as a standard stream.
func (id fileID) handedDown(closer uint32) bool {
	return id.promptly(func() bool { return id.heldByChild(closer) })
}

// stillOpen reports whether the closer, its parent, a child of its, or a user of the file still has that open for writing.
func (id fileID) stillOpen(closer uint32, users processes) bool {
	users = slices.Clone(users)
	users.add(closer)
	return id.promptly(func() bool {
		holds := func(pid uint32) bool { return id.heldBy(pid, descriptorsOf(pid)) }
		return slices.ContainsFunc(users, holds) || holds(parentOf(closer)) || id.heldByChild(closer)
	})
}

func (id fileID) promptly(look func() bool) bool {
	answer := make(chan bool, 1)
	go func() { answer <- look() }()
	select {
	case yes := <-answer:
		return yes
	case <-time.After(id.timeout):
		return false
	}
}

// heldByChild looks only at standard streams, since a child that is about to exec has a copy of every descriptor.
func (id fileID) heldByChild(thread uint32) bool {
	return slices.ContainsFunc(likelyChildren(thread), func(pid uint32) bool { return id.heldBy(pid, standardStreams) })
}

// likelyChildren returns the latest children of a thread. Where the kernel does not list those, it returns the latest processes.
func likelyChildren(thread uint32) (pids []uint32) {
	list, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", thread, thread))
	if err != nil {
		load, _ := os.ReadFile("/proc/loadavg")
		latest := parsePid(string(load[bytes.LastIndexByte(load, ' ')+1:]))
		for i := range min(latest, maxChildren) {
			pids = append(pids, latest-i)
		}
		return pids
	}
	for _, child := range strings.Fields(string(list)) {
		pids = append(pids, parsePid(child))
	}
	return pids[max(len(pids)-maxChildren, 0):]
}

// parsePid returns 0, which no process has, if it fails.
func parsePid(text string) uint32 {
	pid, _ := strconv.ParseUint(strings.TrimSpace(text), 10, 32)
	return uint32(pid)
}

func descriptorsOf(pid uint32) []string {
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fdinfo", pid))
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(maxDescriptors)
	return names
}

func parentOf(pid uint32) uint32 {
	return parsePid(procFields(fmt.Sprintf("/proc/%d/status", pid))["PPid"])
}

// heldBy reports whether one of some descriptors of a process has the file open for writing.
func (id fileID) heldBy(pid uint32, descriptors []string) bool {
	return slices.ContainsFunc(descriptors, func(fd string) bool {
		info := procFields(fmt.Sprintf("/proc/%d/fdinfo/%s", pid, fd))
		flags, err := strconv.ParseUint(info["flags"], 8, 64)
		return err == nil && flags&syscall.O_ACCMODE != syscall.O_RDONLY && info["ino"] == strconv.FormatUint(id.ino, 10) &&
			deviceOf(fmt.Sprintf("/proc/%d/fd/%s", pid, fd)) == id.device
	})
}

// procFields reads a file of names and values. It returns none if that fails.
func procFields(path string) map[string]string {
	text, _ := os.ReadFile(path)
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), ":\t")
		fields[name] = value
	}
	return fields
}
