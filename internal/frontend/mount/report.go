//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable"
)

const (
	// reportEvery is how often the servers are reminded of saves that failed.
	reportEvery = 15 * time.Second
	// While maxUnkept files wait for room in the spool, no more are opened for writing. Each may hold two pages beyond the budget.
	maxUnkept = 1024
)

// unkept is a failed save that the spool has refused, as when its disk is full. Its Writer has the only copy of the bytes.
// It is under its node's mu.
type unkept struct {
	node     *node
	writer   *client.Writer
	path     string
	metadata client.Metadata
	closed   bool // The file has been closed, so the Writer is no longer the node's.
}

func (f *fileSystem) unkeptCount() (count int) {
	for range f.unkept.Range {
		count++
	}
	return count
}

// roomToWrite refuses another file to be written, if too many wait for room in the spool.
func (f *fileSystem) roomToWrite() error {
	if f.unkeptCount() >= cmp.Or(f.maxUnkept, maxUnkept) {
		return syscall.ENOSPC
	}
	return nil
}

// keepWaiting offers each waiting file to the spool again.
func (f *fileSystem) keepWaiting() {
	for _, value := range f.unkept.Range {
		u := value.(*unkept)
		if !u.node.mu.TryLock() {
			continue // It may be waiting through an outage, which must not hold the others up.
		}
		over := f.keepAgain(u)
		if over {
			f.unkept.CompareAndDelete(u.writer, u)
		}
		if over && u.node.unkept == u {
			u.node.unkept = nil
		}
		u.node.mu.Unlock()
		if over && u.closed {
			u.writer.Close()
		}
	}
}

// keepAgain reports whether u's wait is over. It also is if its file has been written or saved since.
func (f *fileSystem) keepAgain(u *unkept) bool {
	if !u.closed && (u.node.unkept != u || !u.node.failed) {
		return true
	}
	kept, err := u.writer.Keep(f.keptDir(), u.path, u.metadata)
	if err == nil {
		f.Logger.Error("a file that could not be saved is kept now; coppice resave tries again", "path", u.path, "kept", kept)
	}
	return err == nil
}

func (f *fileSystem) keptDir() string { return cmp.Or(f.kept, filepath.Join(f.Spool, "kept")) }

// makeKeptDir returns a directory for failed saves that is this user's own. Users may share a spool, but
// another's directory would either refuse the bytes, or let that user remove and forge them.
func makeKeptDir(spool string) (string, error) {
	var s unix.Stat_t
	if err := unix.Stat(spool, &s); err != nil {
		return "", fmt.Errorf("stat %s: %w", spool, err)
	}
	if int(s.Uid) == os.Geteuid() && s.Mode&0o022 == 0 {
		return filepath.Join(spool, "kept"), nil // Nobody else can make it, so it is made when it is needed.
	}
	for _, name := range []string{"kept", fmt.Sprint("kept-", os.Geteuid())} {
		dir := filepath.Join(spool, name)
		if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) {
			_ = durable.MkdirAll(dir, 0o700) // Another user may be quicker.
		}
		if err := unix.Lstat(dir, &s); err != nil {
			return "", fmt.Errorf("cannot make %s: %w", dir, err)
		}
		if int(s.Uid) == os.Geteuid() {
			return dir, nil
		}
	}
	return "", fmt.Errorf("the directories for failed saves in %s belong to another user: choose another spool", spool)
}

// reportFailedSaves keeps the servers told of all that the spool holds of failed saves, an earlier mount's too.
func (f *fileSystem) reportFailedSaves() {
	ticker := time.NewTicker(reportEvery)
	defer ticker.Stop()
	told := false // The servers may have a report that is not empty.
	for {
		f.keepWaiting()
		report, err := client.FailedSaves(f.keptDir())
		if err == nil && (told || report.Count > 0) {
			err = f.Client.ReportFailedSaves(f.ctx, report)
			told = err != nil || report.Count > 0
		}
		select {
		case <-f.ctx.Done():
			return
		case <-ticker.C:
		case <-f.keptMore:
		}
	}
}

// keepAtLast follows the unmount. It returns once the spool has every failed save, however long that takes, and tells the servers of them.
func (f *fileSystem) keepAtLast() {
	for {
		f.keepWaiting()
		report, err := client.FailedSaves(f.keptDir())
		if err == nil && report.Count > 0 {
			_ = f.Client.ReportFailedSaves(context.WithoutCancel(f.ctx), report) // The next mount with this spool tries again.
		}
		waiting := f.unkeptCount()
		if waiting == 0 {
			return
		}
		f.Logger.Error("the mount ends once the spool has room for its failed saves; if it is killed, their unsaved bytes are lost", "files", waiting, "dir", f.keptDir())
		select {
		case <-time.After(reportEvery):
		case <-f.keptMore:
		}
	}
}
