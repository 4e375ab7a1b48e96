//go:build linux

package workspace

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/filelock"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// State says how far a task has come.
type State string

// The states.
const (
	Running   State = "running"
	Killed    State = "killed" // Its record says that it is running, and no process holds it.
	Failed    State = "failed" // Its command has failed.
	Ready     State = "ready"  // Its command has succeeded.
	Published State = "published"
)

const (
	recordName   = "task.json"
	doomedPrefix = ".removed-task-"
)

// record is what a later process needs in order to publish a task's work. Paths are bytes, as they need not be UTF-8.
type record struct {
	Tree     string
	Identity string // It tells the tree from the restores of its backups. Work of an earlier release has none.
	Name     uint64
	ID       []byte // These three are the Ref of the directory that the task saw. They never change.
	Path     []byte
	Version  uint64
	Command  []string
	State    State
	Began    int64 // No file that the task has written has an earlier time, unless it has set that.
	// Unprivileged says that the layer was made in a user namespace, where all files seem to be the user's.
	Unprivileged bool
	Group        *uint32 // This is Command.Group.
	// UnsyncedIn names the boot whose page cache may hold some of the layer. It is empty once all is on the disk.
	UnsyncedIn string
	// Home is where the task's own directory was last found, and Target where that of the last attempt to publish was.
	// Either may be nil, for the place that the task saw.
	Home, Target *place
	// Untraced says that a commit was sent to a directory that was not found again, so that it may have landed.
	Untraced bool
	// Forgotten says that a commit may have landed in a directory that no longer has room to tell.
	Forgotten bool
	// SwappedAt is where a write was sent that replaces the task's directory, and so may give that another id.
	SwappedAt []byte
	// Drafted is the directory above that one, if the task may have a draft there.
	Drafted *place
	// RefusedParts says that the command could not read unfinished files.
	RefusedParts bool
	// Cut says that a writer may have been stopped halfway, so that all the files that the task wrote are unfinished.
	Cut bool
	// CutLogs are the paths of the files that single processes had open when they were killed. Those are not whole either.
	CutLogs [][]byte
	// Damaged says that the disk has failed a write while some of the layer was not yet on it.
	Damaged bool
}

// place is the Ref of a directory.
type place struct {
	ID, Path []byte
	Version  uint64
}

func (p *place) ref(ifNil *api.Ref) *api.Ref {
	if p == nil {
		return ifNil
	}
	return &api.Ref{Id: p.ID, Path: string(p.Path), Version: p.Version}
}

// work is a task's local directory, which one process holds at a time.
type work struct {
	record
	dir  string
	lock *os.File
	sent bool // The last commit may have landed.
	// wasFull says that the disk was found full while the command ran, or at its end.
	wasFull atomic.Bool
	// overlayTop is the top of the overlay, in the process that has mounted that.
	overlayTop *os.File
}

// choosesGroups reports whether the groups in the layer are not yet those that are to be published.
func (r record) choosesGroups() bool { return r.Unprivileged || r.Group != nil }

func (w *work) upper() string { return filepath.Join(w.dir, "files") }

func (w *work) ref() *api.Ref { return &api.Ref{Id: w.ID, Path: string(w.Path), Version: w.Version} }

// outlivedItsBoot reports whether the machine has stopped before all of the work was on its disk.
func (w *work) outlivedItsBoot() bool { return w.UnsyncedIn != "" && w.UnsyncedIn != bootID() }

func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without /proc no task can start.
	return strings.TrimSpace(string(id))
}

func lockWork(dir string) (*work, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := filelock.Take(lock); err != nil {
		_ = lock.Close()
		return nil, api.Errorf(api.Code_BUSY, dir, "its task, or a process that the task left, is running: %v", err)
	}
	return &work{dir: dir, lock: lock}, nil
}

func newWork(spool string, r record) (*work, error) {
	dir := filepath.Join(spool, fmt.Sprintf("task-%016x", r.Name))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The task's files must inherit neither an ACL nor a group from the spool.
	_ = unix.Removexattr(dir, localmode.DefaultACLXattr) // Mostly there is none.
	if err := errors.Join(os.Chmod(dir, 0o700), os.Mkdir(filepath.Join(dir, "files"), 0o700)); err != nil {
		return nil, err
	}
	w, err := lockWork(dir)
	if err != nil {
		return nil, err
	}
	w.record = r
	w.noteUnsent()
	if err := w.save(); err != nil {
		defer w.close()
		return nil, errors.Join(err, w.remove())
	}
	return w, nil
}

func readRecord(dir string) (r record, err error) {
	text, err := os.ReadFile(filepath.Join(dir, recordName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	if json.Unmarshal(text, &r) != nil || r.Name == 0 || len(r.ID) != api.IDSize {
		return r, api.Errorf(api.Code_NOT_FOUND, dir, "it is not the work of a task")
	}
	return r, nil
}

func openWork(dir string) (*work, error) {
	w, err := lockWork(dir)
	if err != nil {
		return nil, err
	}
	w.record, err = readRecord(dir)
	if err != nil {
		w.close()
		return nil, err
	}
	w.Cut = w.Cut || w.State == Running || w.State == Failed // If it seems to be running, its process has been killed.
	_, err = os.Stat(filepath.Join(w.dir, unsentName))
	w.sent = err != nil || w.outlivedItsBoot()
	return w, nil
}

// close leaves the lock to any process of the command that is still running.
func (w *work) close() {
	_ = w.overlayTop.Close() // It may be nil.
	_ = w.lock.Close()
}

// shareLock has the command inherit the lock, so that work is not published while a stray process writes to it.
func (w *work) shareLock() error {
	const outOfTheWay = 100 // Scripts choose lower numbers for their own descriptors.
	_, err := unix.FcntlInt(w.lock.Fd(), unix.F_DUPFD, outOfTheWay)
	return os.NewSyscallError("fcntl", err)
}

// save replaces the record. That is made durable only if the layer is, since most tasks never need either again.
func (w *work) save() error {
	name := filepath.Join(w.dir, recordName)
	text, err := json.Marshal(w.record)
	if err != nil {
		return err
	}
	if err := os.WriteFile(name+".new", text, 0o600); err != nil {
		return err
	}
	if w.UnsyncedIn != "" {
		return os.Rename(name+".new", name)
	}
	if err := syncPath(name + ".new"); err != nil {
		return err
	}
	return errors.Join(os.Rename(name+".new", name), durable.SyncDir(w.dir), durable.SyncDir(filepath.Dir(w.dir)))
}

// remove first renames the work, so that it is whole or gone whenever the process is killed.
func (w *work) remove() error {
	spool := filepath.Dir(w.dir)
	doomed := filepath.Join(spool, fmt.Sprintf("%s%016x", doomedPrefix, w.Name))
	if err := os.Rename(w.dir, doomed); err != nil {
		return err
	}
	defer sweep(spool)
	return os.RemoveAll(doomed)
}

// sweep finishes the removals of processes that were killed. What it cannot remove is left to a later task.
func sweep(spool string) {
	entries, _ := os.ReadDir(spool)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), doomedPrefix) {
			continue
		}
		if w, err := lockWork(filepath.Join(spool, entry.Name())); err == nil {
			_ = os.RemoveAll(w.dir)
			w.close()
		}
	}
}

// KeptError says that a task's work is still on the local disk.
type KeptError struct {
	Work  string // This is for Publish and Drop.
	Files string // This directory has the files that the task wrote.
	Cut   bool   // They can be published only as unfinished.
	// Untraced says that it may have been published in a directory that can no longer be found.
	Untraced bool
	// Forgotten says that it may have been published, and that its directory can no longer tell.
	Forgotten bool
	Cause     error
}

func (e *KeptError) Error() string { return fmt.Sprintf("%v\nthe work is kept in %s", e.Cause, e.Work) }
func (e *KeptError) Unwrap() error { return e.Cause }

// Summary describes a task's work.
type Summary struct {
	Work    string
	Path    string
	State   State
	Command []string
}

// List returns the work in a spool that this user may read.
func List(spool string) ([]Summary, error) {
	entries, err := os.ReadDir(spool)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var all []Summary
	for _, entry := range entries {
		dir := filepath.Join(spool, entry.Name())
		r, err := readRecord(dir)
		if err != nil || strings.HasPrefix(entry.Name(), doomedPrefix) {
			continue
		}
		if r.State == Running {
			if w, err := lockWork(dir); err == nil {
				r.State, w.record = Killed, r
				w.hideStubs()
				w.close()
			}
		}
		all = append(all, Summary{Work: dir, Path: string(r.Path), State: r.State, Command: r.Command})
	}
	return all, nil
}
