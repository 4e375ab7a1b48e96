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
	"slices"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// TaskSource is the Config.Source of the pinned mounts of a tree's tasks.
func TaskSource(tree string) string { return fmt.Sprintf("coppice-run:%x", tree) }

// awaitTasks returns once no task of the tree can reach a new mount. It gives up on one that is stopped.
func (f *common) awaitTasks(ctx context.Context, device uint64) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	seen := map[string]bool{viewOf("/proc/self"): true} // A task may mount the tree for itself.
	processes, _ := filepath.Glob("/proc/[0-9]*")       // The pattern is valid.
	for _, process := range processes {
		view := viewOf(process)
		if seen[view] {
			continue
		}
		seen[view] = true
		for isOpenToTask(process, TaskSource(f.conn.Tree()), device) {
			if !retry.Sleep(ctx, 5*time.Millisecond) {
				f.Logger.Warn("a task has not covered this new mount, and may write through it", "process", process)
				return
			}
		}
	}
}

// isOpenToTask reports whether a process is of a task, and has a mount with nothing on top of it.
func isOpenToTask(process, source string, device uint64) bool {
	text, _ := os.ReadFile(process + "/mountinfo") // It may have ended.
	if !bytes.Contains(text, []byte(source)) {
		return false
	}
	mounts := parseMounts(text)
	return slices.ContainsFunc(mounts, func(m *mountinfo.Info) bool {
		covers := func(above *mountinfo.Info) bool { return above.Parent == m.ID && above.Mountpoint == m.Mountpoint }
		return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) == device && !slices.ContainsFunc(mounts, covers)
	})
}
