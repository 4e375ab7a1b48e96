//go:build linux

package workspace

// Once a FUSE server has read a request, not even SIGKILL ends the wait for its answer, and a process with such a
// thread cannot be reaped. So the machine's mounts are asked by a process of their own, the asker. Nobody waits for
// its end, it is outside the task's namespace, and it keeps none of the task's files open.

import (
	"encoding/gob"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/frontend/mount"
)

// AskFor is ample time for a mount to say what it shows, which it does from memory.
const AskFor = 5 * time.Second

// answer is what the asker has learnt of a mount.
type answer struct {
	Silent bool
	Ref    []byte // This is its mount.RefXattr. Another user's mount refuses, and a pinned one has none.
	Tree   string // This is its mount.TreeXattr.
}

// askerOutput is set in a supervisor, unless the machine has no Coppice mount.
var askerOutput *os.File

// startAsker leaves the asker's output for the next child of this process to inherit.
func startAsker(askFor time.Duration) error {
	output, input, err := os.Pipe()
	if err != nil {
		return err
	}
	defer output.Close()
	defer input.Close()
	_, err = os.StartProcess(self, os.Args[:1], &os.ProcAttr{
		Dir: "/", Env: append(os.Environ(), envAskFor+"="+askFor.String()), Files: []*os.File{nil, input, nil},
	})
	if err != nil {
		return err
	}
	inherited, err := unix.Dup(int(output.Fd()))
	if err != nil {
		return err
	}
	return os.Setenv(envAnswers, strconv.Itoa(inherited))
}

// askMounts is the asker's work.
func askMounts(askFor string) {
	closeInherited()
	type reply struct {
		dir string
		answer
	}
	dirs := ownMounts().coppiceDirs()
	replies := make(chan reply, len(dirs))
	answers := map[string]answer{}
	for _, dir := range dirs {
		answers[dir] = answer{Silent: true}
		go func() { replies <- reply{dir, ask(dir)} }()
	}
	limit, _ := time.ParseDuration(askFor)
	late := time.After(limit)
	for waiting := len(dirs); waiting > 0; waiting-- {
		select {
		case r := <-replies:
			answers[r.dir] = r.answer
		case <-late:
			waiting = 0
		}
	}
	_ = gob.NewEncoder(os.Stdout).Encode(answers) // The supervisor may have ended.
	_ = os.Stdout.Close()
}

func ask(dir string) answer {
	get := func(name string) (string, error) {
		return sized(func(room []byte) (int, error) { return unix.Getxattr(dir, name, room) })
	}
	ref, err := get(mount.RefXattr)
	if err != nil { // Only these errors say that the task can reach no live mount there. A dead one may be started again.
		noLiveMount := []error{unix.ENODATA, unix.ENOTSUP, unix.EACCES, unix.EPERM, unix.ENOENT, unix.ENOTDIR}
		return answer{Silent: !slices.Contains(noLiveMount, err)}
	}
	tree, _ := get(mount.TreeXattr)
	return answer{Ref: []byte(ref), Tree: tree}
}

// closeInherited closes the descriptors beyond the standard three that were meant for the command.
func closeInherited() {
	open, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		fd, _ := strconv.Atoi(entry.Name())
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0)
		if fd > unix.Stderr && err == nil && flags&unix.FD_CLOEXEC == 0 {
			_ = unix.Close(fd)
		}
	}
}

// readAnswers returns the asker's answers, by directory.
func readAnswers() (answers map[string]answer, err error) {
	if askerOutput == nil {
		return map[string]answer{}, nil
	}
	defer askerOutput.Close()
	err = gob.NewDecoder(askerOutput).Decode(&answers)
	return answers, err
}
