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
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/durable"
)

const (
	// reportEvery is how often the servers are reminded of saves that failed.
	reportEvery = 15 * time.Second
	// maxUnkept bounds the closed files that wait for room in the spool. Each may hold two pages beyond the budget.
	maxUnkept = 1024
)

// unkept is a failed save that the spool has refused, as when its disk is full. Its Writer has the only copy of the bytes.
type unkept struct {
	writer   *client.Writer
	path     string
	metadata client.Metadata
}

// keepLater takes over the Writer of a file that has been closed, unless too many wait already.
func (f *fileSystem) keepLater(u *unkept) bool {
	select {
	case f.unkept <- u:
		return true
	default:
		f.Logger.Error("the unsaved bytes of a file are lost: too many wait for room in the spool", "path", u.path)
		return false
	}
}

// keepWaiting offers each waiting file to the spool again. If it is the last time, what is refused is lost.
func (f *fileSystem) keepWaiting(last bool) {
	for key := range f.stillRead.Range {
		n := key.(*node)
		n.mu.Lock()
		if !n.failed || n.unkept == nil || f.keepAgain(n.unkept, last) {
			n.unkept = nil
			f.stillRead.Delete(n)
		}
		n.mu.Unlock()
	}
	for range len(f.unkept) {
		if u := <-f.unkept; f.keepAgain(u, last) || !f.keepLater(u) {
			u.writer.Close()
		}
	}
}

// keepAgain reports whether u's wait is over.
func (f *fileSystem) keepAgain(u *unkept, last bool) bool {
	kept, err := u.writer.Keep(f.keptDir(), u.path, u.metadata)
	if err == nil {
		f.Logger.Error("a file that could not be saved is kept now; coppice resave tries again", "path", u.path, "kept", kept)
	} else if last {
		f.Logger.Error("the unsaved bytes of a file are lost: the spool still refuses them", "path", u.path, "error", err)
	}
	return err == nil || last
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
		f.keepWaiting(false)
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

// reportAtLast tells of what was kept as the mount ended.
func (f *fileSystem) reportAtLast() {
	f.keepWaiting(true)
	report, err := client.FailedSaves(f.keptDir())
	if err == nil && report.Count > 0 {
		_ = f.Client.ReportFailedSaves(context.WithoutCancel(f.ctx), report) // The next mount with this spool tries again.
	}
}
