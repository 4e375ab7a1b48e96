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

// reportEvery is how often the servers are reminded of saves that failed.
const reportEvery = 15 * time.Second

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
	report, err := client.FailedSaves(f.keptDir())
	if err == nil && report.Count > 0 {
		_ = f.Client.ReportFailedSaves(context.WithoutCancel(f.ctx), report) // The next mount with this spool tries again.
	}
}
