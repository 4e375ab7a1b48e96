//go:build linux

package mount

import (
	"context"
	"path/filepath"
	"time"

	"github.com/coppicefs/coppice/client"
)

// reportEvery is how often the servers are reminded of saves that failed.
const reportEvery = 15 * time.Second

func (f *fileSystem) keptDir() string { return filepath.Join(f.Spool, "kept") }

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
