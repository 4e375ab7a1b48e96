//go:build linux

package workspace

// This file reads /proc, as proc(5) describes it.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// process is what /proc says of a process, which may have ended since.
type process struct {
	pid, parent, session int
	name                 string
	busy                 bool // It is running, or waits for a disk.
	exiting              bool // It is past its last instruction, and may be a zombie.
	status               int  // If it is exiting, wait will give this.
}

func (p process) file(name string) string { return "/proc/" + strconv.Itoa(p.pid) + "/" + name }

func readProcess(pid string) (process, bool) {
	stat, _ := os.ReadFile("/proc/" + pid + "/stat")
	return parseProcess(string(stat))
}

// parseProcess does not find a process that is being reaped, to which Linux gives the parent 0 and the session -1.
func parseProcess(stat string) (process, bool) {
	const exitingFlags = 0x404 // These are Linux's PF_EXITING and PF_SIGNALED.
	pid, rest, _ := strings.Cut(stat, " (")
	end := strings.LastIndexByte(rest, ')')
	fields := append([]string{"", pid, ""}, strings.Fields(rest[end+1:])...) // They are numbered as in the manual.
	if end < 0 || len(fields) <= 52 || fields[6] == "-1" {
		return process{}, false
	}
	number := func(field int) int {
		n, _ := strconv.Atoi(fields[field])
		return n
	}
	return process{
		pid: number(1), name: rest[:end], parent: number(4), session: number(6),
		exiting: number(9)&exitingFlags != 0, status: number(52), busy: fields[3] == "R" || fields[3] == "D",
	}, true
}

// signalSet returns one of the sets of signals in p's status, in which the lowest bit is signal 1.
func (p process) signalSet(name string) uint64 {
	status, _ := os.ReadFile(p.file("status"))
	_, rest, _ := strings.Cut(string(status), "\n"+name+":\t")
	digits, _, _ := strings.Cut(rest, "\n")
	bits, _ := strconv.ParseUint(digits, 16, 64)
	return bits
}

// isDying reports whether p is gone or exiting, or has been sent a signal that it has neither blocked nor handled.
func (p process) isDying() bool {
	pending := p.signalSet("ShdPnd") &^ p.signalSet("SigBlk") &^ p.signalSet("SigCgt") &^ (1 << (unix.SIGCHLD - 1))
	now, found := readProcess(strconv.Itoa(p.pid)) // It may have taken its signal just now.
	return pending != 0 || now.exiting || !found
}

// link returns where one of p's symlinks leads, or "".
func (p process) link(name string) string {
	target, _ := os.Readlink(p.file(name))
	return target
}

// unlessEnded drops the error of asking about a process, or a descriptor, that is no more.
func unlessEnded(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		return nil
	}
	return err
}

// deletedMark ends the path of a file that has lost that name.
const deletedMark = " (deleted)"

// mappedForWriting returns the paths of the files that p can change through its memory.
func (p process) mappedForWriting() (paths []string, err error) {
	maps, err := os.ReadFile(p.file("maps"))
	for line := range strings.Lines(string(maps)) {
		_, rights, _ := strings.Cut(line, " ")
		_, path, isFile := strings.Cut(strings.TrimSuffix(line, "\n"), " /")
		if isFile && rights[1] == 'w' && rights[3] == 's' {
			paths = append(paths, "/"+strings.ReplaceAll(path, `\012`, "\n"))
		}
	}
	return paths, unlessEnded(err)
}

// openForWriting returns paths that lead to the files that p has open for writing. The highest descriptor comes first:
// programs move theirs down, as a shell does after "echo >&2", and a reader that went upwards could miss both.
func (p process) openForWriting() (paths []string, err error) {
	dir, err := os.Open(p.file("fd"))
	if err != nil {
		return nil, unlessEnded(err)
	}
	defer dir.Close()
	descriptors, err := dir.ReadDir(-1) // Linux lists them by number.
	for _, fd := range slices.Backward(descriptors) {
		if link, err := fd.Info(); err == nil && link.Mode()&unix.S_IWUSR != 0 {
			paths = append(paths, p.file("fd/"+fd.Name()))
		}
	}
	return paths, unlessEnded(err)
}

// oomKills returns how many processes the OOM killer has ended on this machine.
func oomKills() string {
	counts, _ := os.ReadFile("/proc/vmstat")
	_, rest, _ := strings.Cut(string(counts), "\noom_kill ")
	count, _, _ := strings.Cut(rest, "\n")
	return count
}

// listProcesses returns the inode of each process's directory, by pid. A later process with that pid has another inode.
func listProcesses() map[int]uint64 {
	const sizeAt, nameAt = 16, 19 // These are offsets in the records of getdents64(2), which start with the inode.
	dir, err := os.Open("/proc")
	if err != nil { // Without /proc no task starts.
		return nil
	}
	defer dir.Close()
	inodes, room := map[int]uint64{}, make([]byte, 32<<10)
	for {
		n, _ := unix.Getdents(int(dir.Fd()), room)
		if n <= 0 {
			return inodes
		}
		for rest := room[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[sizeAt:]):] {
			if pid, err := strconv.Atoi(unix.ByteSliceToString(rest[nameAt:])); err == nil {
				inodes[pid] = binary.NativeEndian.Uint64(rest)
			}
		}
	}
}

// census finds the descendants of this process.
type census struct {
	// strangers has the inodes of those that were none at the last count, by pid. They need not be read again.
	strangers map[int]uint64
}

func (c *census) descendants() (found []process, self process) {
	self, _ = readProcess("self")
	inodes, strangers, read := listProcesses(), map[int]uint64{0: 0}, map[int]process{}
	for pid, inode := range inodes {
		if known, was := c.strangers[pid]; was && known == inode {
			strangers[pid] = inode
		} else if p, ok := readProcess(strconv.Itoa(pid)); ok {
			read[pid] = p
		}
	}
	children := map[int][]process{}
	for pid, p := range read {
		if _, isKnown := read[p.parent]; !isKnown && strangers[p.parent] == 0 { // Its parent may have ended just now.
			again, _ := readProcess(strconv.Itoa(pid))
			p = cmp.Or(again, p)
		}
		if pid != self.pid {
			children[p.parent] = append(children[p.parent], p)
		}
	}
	takeBeneath := func(pid int) []process {
		all := []process{{pid: pid}}
		for i := 0; i < len(all); i++ {
			all = append(all, children[all[i].pid]...)
			delete(children, all[i].pid)
		}
		return all[1:]
	}
	found = takeBeneath(self.pid)
	for parent := range children {
		if _, isStranger := strangers[parent]; isStranger {
			for _, p := range takeBeneath(parent) {
				strangers[p.pid] = inodes[p.pid]
			}
		}
	}
	c.strangers = strangers
	return found, self
}
