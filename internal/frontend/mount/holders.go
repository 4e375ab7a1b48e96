//go:build linux

package mount

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// Linux does not say which close of a file is the last, so the mount tries to prove it from /proc.
//
// A descriptor leaves its process before the flush is sent. Copies of it can be only in:
//   - the process that opened the file, by dup;
//   - a process that was born since, by fork;
//   - any process, or a socket on the way to one, if the opener or a closer has had a Unix socket to send it through;
//   - a process that has written to the file, however it came by it;
//   - a shared mapping in any of them, if the file was opened to be read too;
//   - a loop device, or an io_uring of a process that has used the file.
//
// If none has the file, the close is the last. If anything cannot be seen, or not in time, the answer is maybeOpen.
// What nothing gives a sign of is left to the timer in marks.go.

// openness is what a search has found out. The greater of two findings stands.
type openness int

const (
	closed openness = iota
	maybeOpen
	stillOpen  // Another close will follow.
	redirected // It is still open as a standard stream, as after a shell's ">".
)

const (
	lastStandardStream = 2
	maxUsers           = 8
)

// users has the last few threads that have written to a file or closed it, the latest last.
type users []uint32

func (u *users) add(thread uint32) {
	others := slices.DeleteFunc(*u, func(t uint32) bool { return t == thread })
	*u = append(slices.Delete(others, 0, max(len(others)+1-maxUsers, 0)), thread)
}

// census has the inode numbers of the directories in /proc, in order. Unlike a process id, such a number is not used again.
type census []uint64

// takeCensus returns nil if /proc cannot be read, or numbers processes in another way than the kernel's requests do.
func takeCensus() (c census) {
	self, _ := os.Readlink("/proc/self")
	if self != strconv.Itoa(os.Getpid()) {
		return nil
	}
	if eachProcess(func(_ uint32, inode uint64) { c = append(c, inode) }) != nil {
		return nil
	}
	slices.Sort(c)
	return c
}

// eachProcess lists /proc by itself, since package os does not give the inode numbers of a listing.
func eachProcess(visit func(pid uint32, inode uint64)) error {
	const lengthAt, nameAt = 16, 19 // These are offsets in a linux_dirent64.
	dir, err := unix.Open("/proc", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(dir)
	buffer := make([]byte, 8<<10)
	for {
		size, err := unix.Getdents(dir, buffer)
		if err != nil || size == 0 {
			return err
		}
		for rest := buffer[:size]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[lengthAt:]):] {
			name, _, _ := bytes.Cut(rest[nameAt:], []byte{0})
			if pid := parsePid(string(name)); pid != 0 {
				visit(pid, binary.NativeEndian.Uint64(rest))
			}
		}
	}
}

// fileID is how the kernel tells a file from all others.
type fileID struct {
	device, ino uint64
	timeout     time.Duration // It bounds each look at a process.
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

// search is a look for whoever has a file open for writing.
type search struct {
	fileID
	names    []string // These are the kernel's names for the file.
	older    census   // These processes were there before the file was opened.
	openers  []uint32 // These have opened it for writing, written to it, or closed it. A 0 is one that /proc does not show.
	users    users
	mappable bool
	// sendable is set once a process is found to have a socket through which it could have sent the file.
	// All the searches for one file share it, since the copy outlives the socket.
	sendable *atomic.Bool
	step     func() // It is called before each process is looked at.
}

// run looks twice, since a descriptor can move to where the first pass has been: by dup or fork, and then
// close. It cannot move again until the mount has answered that close, which the caller must watch for.
func (s search) run() openness {
	if s.older == nil || s.device == 0 || slices.Contains(s.openers, 0) {
		return maybeOpen
	}
	// A look may wait for a lock that a process holds while it waits for this mount.
	return retry.UnlessStuck(s.timeout, maybeOpen, func(step func()) openness {
		s.step = step
		for _, thread := range s.users {
			if pid := processOf(thread); pid != 0 && !slices.Contains(s.openers, pid) {
				s.openers = append(s.openers, pid)
			}
		}
		if found := s.pass(); found != closed {
			return found
		}
		return s.pass()
	})
}

func (s *search) pass() (found openness) {
	for _, pid := range s.openers {
		found = max(found, s.inProcess(pid, true))
	}
	if found >= stillOpen {
		return found
	}
	var younger, older []uint32
	err := eachProcess(func(pid uint32, inode uint64) {
		_, old := slices.BinarySearch(s.older, inode)
		switch {
		case slices.Contains(s.openers, pid):
		case old:
			older = append(older, pid)
		default:
			younger = append(younger, pid)
		}
	})
	if err != nil {
		return maybeOpen
	}
	if s.sendable.Load() {
		younger = append(younger, older...)
	}
	for _, pid := range younger {
		found = max(found, s.inProcess(pid, false))
		if found >= stillOpen {
			return found
		}
	}
	if slices.ContainsFunc(s.names, backsLoopDevice) {
		return maybeOpen
	}
	return found
}

func (s *search) inProcess(pid uint32, opener bool) openness {
	s.step()
	p, alive := findProcess(pid)
	if !alive {
		return closed
	}
	held, err := p.descriptors(s.fileID, s.step)
	if err != nil {
		return maybeOpen
	}
	if opener && slices.ContainsFunc(held, descriptor.maySend) {
		s.sendable.Store(true)
	}
	found := closed
	for _, d := range held {
		switch {
		case d.inFlight && (opener || s.sendable.Load()):
			found = max(found, maybeOpen)
		case !d.writes():
		case d.number <= lastStandardStream:
			return redirected
		case !opener && d.flags&syscall.O_CLOEXEC != 0:
			found = max(found, maybeOpen) // A child has a copy of every descriptor until it runs its own program.
		default:
			return stillOpen
		}
	}
	if opener && p.hasRing() || s.mappable && p.mayMap(s.fileID) {
		return max(found, maybeOpen)
	}
	return found
}

// backsLoopDevice goes by the last name alone, since the path may be that of another mount namespace.
func backsLoopDevice(name string) bool {
	devices, _ := filepath.Glob("/sys/block/loop*/loop/backing_file")
	return slices.ContainsFunc(devices, func(device string) bool {
		text, _ := os.ReadFile(device) // It may have been detached.
		return bytes.HasSuffix(text, []byte("/"+name+"\n")) || bytes.HasSuffix(text, []byte("/"+name+" (deleted)\n"))
	})
}

// stake is what a process that takes away a file's name has to do with the file.
type stake int

const (
	noStake     stake = iota
	writerStake       // It has the file open for writing, or cannot be seen.
	tempStake         // It has the file open both for writing and for reading.
)

func (id fileID) stakeOf(thread uint32) stake {
	return retry.UnlessStuck(id.timeout, writerStake, func(step func()) stake {
		p, alive := findProcess(thread)
		if !alive {
			return writerStake
		}
		held, err := p.descriptors(id, step)
		switch {
		case err != nil:
			return writerStake
		case !slices.ContainsFunc(held, descriptor.writes):
			return noStake
		case slices.ContainsFunc(held, descriptor.reads):
			return tempStake
		}
		return writerStake
	})
}

// process is one that can still write.
type process struct {
	dir string
	// starting means that it is in exec. Its mappings are gone, and the links to its files cannot be followed until it has closed some.
	starting bool
}

// findProcess passes over a process that has no memory: it is ending, or is the kernel's own.
func findProcess(pid uint32) (p process, alive bool) {
	p.dir = fmt.Sprint("/proc/", pid)
	status := procFields(p.dir + "/status")
	if status["VmSize"] == "" && parsePid(status["Threads"]) > 1 {
		threads, _ := os.ReadDir(p.dir + "/task") // Its first thread has ended, and the others may live.
		for i := 0; i < len(threads) && status["VmSize"] == ""; i++ {
			p.dir = "/proc/" + threads[i].Name()
			status = procFields(p.dir + "/status")
		}
	}
	p.starting = status["VmExe"] == "0 kB"
	return p, status["VmSize"] != ""
}

// descriptor is one that refers to the file, or to a Unix socket.
type descriptor struct {
	number   uint32
	flags    uint32
	socket   bool
	inFlight bool // The socket may hold descriptors that have not been received yet.
}

func (d descriptor) reads() bool  { return !d.socket && mayRead(d.flags) }
func (d descriptor) writes() bool { return !d.socket && mayWrite(d.flags) }

func (d descriptor) maySend() bool { return d.socket && d.number > lastStandardStream }

// errOldKernel is for a process in exec, whose descriptors only Linux 5.14 and later can tell apart.
var errOldKernel = errors.New("the kernel does not say what a descriptor refers to")

// descriptors calls step for each one that it looks at, since a process may have so many that it would seem stuck.
func (p process) descriptors(id fileID, step func()) (found []descriptor, err error) {
	dir, err := os.Open(p.dir + "/fd")
	if err != nil {
		return nil, p.unlessEnded(err)
	}
	defer dir.Close()
	names, err := dir.Readdirnames(-1)
	if err != nil {
		return nil, p.unlessEnded(err)
	}
	for _, name := range names {
		step()
		var file, socket bool
		if !p.starting {
			file, socket, err = id.concerns(dir, name)
			if err != nil {
				return nil, p.unlessEnded(err)
			}
			if !file && !socket {
				continue
			}
		}
		info := procFields(p.dir + "/fdinfo/" + name)
		flags, err := strconv.ParseUint(info["flags"], 8, 32)
		if err != nil {
			continue // It has been closed since.
		}
		if p.starting && info["ino"] == "" {
			return nil, errOldKernel
		}
		// Linux before 5.6 does not count what a socket holds.
		queued, counted := info["scm_fds"]
		socket = counted || socket && info["ino"] == ""
		doomed := p.starting && flags&syscall.O_CLOEXEC != 0
		if ino := info["ino"]; socket || !doomed && (ino == "" || ino == strconv.FormatUint(id.ino, 10)) {
			found = append(found, descriptor{number: parsePid(name), flags: uint32(flags), socket: socket, inFlight: socket && queued != "0"})
		}
	}
	return found, nil
}

// concerns reports whether a link in a process's directory of descriptors leads to the file, or to a Unix socket.
func (id fileID) concerns(dir *os.File, name string) (file, socket bool, err error) {
	var s unix.Statx_t
	err = unix.Statx(int(dir.Fd()), name, unix.AT_STATX_DONT_SYNC, 0, &s)
	if errors.Is(err, fs.ErrPermission) {
		return false, false, err
	}
	if err != nil {
		return false, false, nil // It has been closed, or is on a file system that has failed.
	}
	if s.Mode&unix.S_IFMT == unix.S_IFSOCK {
		protocol := make([]byte, 32)
		_, _ = unix.Getxattr(dir.Name()+"/"+name, "system.sockprotoname", protocol) // It may have been closed.
		return false, bytes.HasPrefix(protocol, []byte("UNIX")), nil
	}
	return s.Ino == id.ino && unix.Mkdev(s.Dev_major, s.Dev_minor) == id.device, false, nil
}

// unlessEnded returns the failure of a look at p, or nil if p has ended since.
func (p process) unlessEnded(err error) error {
	if procFields(p.dir + "/status")["VmSize"] == "" {
		return nil
	}
	return err
}

// hasRing reports whether p has an io_uring. That keeps a file that was registered with it, or that it is still writing to.
func (p process) hasRing() bool {
	if p.starting {
		return false
	}
	links, _ := os.ReadDir(p.dir + "/fd") // The caller has just read it.
	return slices.ContainsFunc(links, func(link fs.DirEntry) bool {
		target, _ := os.Readlink(p.dir + "/fd/" + link.Name())
		return target == "anon_inode:[io_uring]"
	})
}

// mayMap reports whether p has a shared mapping of the file, or its mappings cannot be seen.
func (p process) mayMap(id fileID) bool {
	if p.starting {
		return false
	}
	mappings, err := os.ReadFile(p.dir + "/maps")
	if err != nil {
		return p.unlessEnded(err) != nil
	}
	file := id.inMaps()
	for line := range strings.Lines(string(mappings)) {
		if strings.Contains(line, file) && strings.HasSuffix(strings.Fields(line)[1], "s") {
			return true
		}
	}
	return false
}

// inMaps returns what a line of /proc/PID/maps has if it is of the file.
func (id fileID) inMaps() string {
	return fmt.Sprintf(" %02x:%02x %d ", unix.Major(id.device), unix.Minor(id.device), id.ino)
}

// processOf returns the process that a thread is part of, or 0.
func processOf(thread uint32) uint32 {
	return parsePid(procFields(fmt.Sprintf("/proc/%d/status", thread))["Tgid"])
}

// parsePid returns 0, which no process has, if it fails.
func parsePid(text string) uint32 {
	pid, _ := strconv.ParseUint(text, 10, 32)
	return uint32(pid)
}

// procFields reads a file of names and values. It returns none if that fails.
func procFields(path string) map[string]string {
	text, _ := os.ReadFile(path)
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}
