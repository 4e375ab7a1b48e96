//go:build linux

package mount

// A new mount appears in the namespaces of the tasks that are running, whose supervisors then cover it. Whoever waits
// for the mount, as systemd does for an automount, must not be let in before that.

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// TaskWait is how long a new mount waits for the tasks that are running.
	TaskWait = 5 * time.Second
	// ViewSource begins the source of each mount that a task makes. A seal has just that.
	ViewSource = "coppice-run"
)

// TaskSource is the Config.Source of the pinned mounts of a tree's tasks.
func TaskSource(tree string) string { return fmt.Sprintf("%s:%x", ViewSource, tree) }

// awaitTasks returns once each task of the tree has its own view in the place of a new mount. It gives up on one that is
// stopped, or that keeps the mount sealed.
func (f *common) awaitTasks(ctx context.Context, device uint64) {
	ctx, cancel := context.WithTimeout(ctx, TaskWait)
	defer cancel()
	source := TaskSource(f.conn.Tree())
	seen := map[string]bool{viewOf("/proc/self"): true} // A task may mount the tree for itself.
	processes, _ := filepath.Glob("/proc/[0-9]*")       // The pattern is valid.
	for _, process := range processes {
		view := viewOf(process)
		if seen[view] {
			continue
		}
		seen[view] = true
		open, sealed := shownToTask(process, source, device)
		for (open || sealed) && retry.Sleep(ctx, 5*time.Millisecond) {
			open, sealed = shownToTask(process, source, device)
		}
		if open {
			f.Logger.Warn("a task has not covered this new mount, and may write through it", "process", process)
		}
	}
}

// shownToTask reports whether a process is of a task and has a mount with nothing on top of it, or with only a seal.
func shownToTask(process, source string, device uint64) (open, sealed bool) {
	text, _ := os.ReadFile(process + "/mountinfo") // It may have ended.
	if !bytes.Contains(text, []byte(source)) {
		return false, false
	}
	mounts := parseMounts(text)
	coverOf := func(m *mountinfo.Info) *mountinfo.Info {
		for _, above := range mounts {
			if above.Parent == m.ID && above.ID != m.ID && above.Mountpoint == m.Mountpoint {
				return above
			}
		}
		return nil
	}
	for _, m := range mounts {
		if unix.Mkdev(uint32(m.Major), uint32(m.Minor)) != device {
			continue
		}
		cover := coverOf(m)
		open = open || cover == nil
		sealed = sealed || cover != nil && cover.Source == ViewSource && cover.FSType == "fuse" && coverOf(cover) == nil
	}
	return open, sealed
}
