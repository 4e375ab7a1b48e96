//go:build linux

package workspace

// Once a writer is dead, nothing says which files it had open. So while the command runs, the supervisor keeps
// noting which files are closed. After a kill, all others are published as unfinished.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	closedName = "closed.json"
	noteEvery  = 100 * time.Millisecond
)

// closedFiles says which files nobody had open for writing at some moment. A file is known by its name and its change
// time, which is the same in the view and in the layer, and which a later write or rename sets. The zero value has no file.
type closedFiles struct {
	Before int64              // The files that last changed before this time were closed,
	Except map[int64][]uint32 // unless it was at one of these, and they have one of its names.
}

// anyName is for an open file that may have another name than the one by which it was opened.
const anyName = 0

func nameOf(path string) uint32 { return crc32.ChecksumIEEE([]byte(filepath.Base(path))) }

func (c closedFiles) has(path string, ctime int64) bool {
	open := c.Except[ctime]
	return ctime < c.Before && !slices.Contains(open, nameOf(path)) && !slices.Contains(open, anyName)
}

// except notes an open file. The path leads to it, and the kernel calls it by that name, if by any.
func (c closedFiles) except(path, called string) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &s)
	if err != nil || s.Mode&unix.S_IFMT != unix.S_IFREG {
		return
	}
	name := nameOf(called)
	if s.Nlink > 1 || called == "" || strings.HasSuffix(called, " (deleted)") {
		name = anyName
	}
	ctime := time.Unix(s.Ctime.Sec, int64(s.Ctime.Nsec)).UnixNano()
	if !slices.Contains(c.Except[ctime], name) {
		c.Except[ctime] = append(c.Except[ctime], name)
	}
}

// fileClock reads the clock from which files get their times.
func fileClock() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // Linux has it, and a time of 0 errs on the safe side.
	return now.Nano()
}

// findClosedFiles is given the processes that were running at a time.
func findClosedFiles(at int64, members []process) (closedFiles, error) {
	closed := closedFiles{Before: at, Except: map[int64][]uint32{}}
	for _, p := range members {
		open, openErr := p.openForWriting()
		mapped, mappedErr := p.mappedForWriting()
		if err := errors.Join(openErr, mappedErr); err != nil && !p.exiting {
			return closedFiles{}, err
		}
		for _, descriptor := range open {
			called, _ := os.Readlink(descriptor)
			closed.except(descriptor, called)
		}
		for _, path := range mapped {
			closed.except(path, path)
		}
	}
	return closed, nil
}

// noteClosedFiles runs until the family has ended, and works for at most a twentieth of the time. It keeps no note once the family is disturbed.
// Each note is held back for one turn, since a writer's files are closed before anybody hears of its death.
// If it fails, more files count as open.
func (t *task) noteClosedFiles(ctx context.Context, f *family, v *view) {
	file, err := os.OpenFile(filepath.Join(t.dir, closedName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return
	}
	defer file.Close()
	var c census
	// Most writers start with the command, so the first looks at them come sooner.
	for pause := noteEvery / 32; pause < noteEvery && retry.Sleep(ctx, pause); pause *= 2 {
		at := fileClock()
		members, self := c.descendants()
		f.writers.look(at, members, self, v)
	}
	var note []byte
	for pause := noteEvery; retry.Sleep(ctx, pause); {
		if f.isCalm() {
			_, _ = file.WriteAt(note, 0) // The end of a longer note may stay behind it.
		}
		began := time.Now()
		at := fileClock()
		members, self := c.descendants()
		f.writers.look(at, members, self, v)
		if closed, err := findClosedFiles(at, members); err == nil {
			note, _ = json.Marshal(closed)
		}
		t.held.tidy()
		t.watchRoom()
		pause = max(noteEvery, 20*time.Since(began))
	}
}

// closedFiles returns the last note.
func (w *work) closedFiles() closedFiles {
	var closed closedFiles
	note, _ := os.ReadFile(filepath.Join(w.dir, closedName))
	if json.NewDecoder(bytes.NewReader(note)).Decode(&closed) != nil {
		return closedFiles{}
	}
	return closed
}

// cutAll has every file that the task wrote count as unfinished.
func (w *work) cutAll() {
	w.Cut = true
	_ = os.Remove(filepath.Join(w.dir, closedName)) // There may be none.
}
