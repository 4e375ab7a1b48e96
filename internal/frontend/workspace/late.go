//go:build linux

package workspace

// Where mounts are shared, as under systemd, one that is made while a task runs appears in it, as an automount must.
// A live mount of the task's tree would let the command write around its commit. So the supervisor seals each new
// Coppice mount at once, and then asks what it shows. The mount's own process waits for that: see mount/tasks.go.

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

// passOnMounts has the containers of a task inherit new mounts through its own namespace, and so with their seals.
// They would otherwise hear straight from the machine's.
func passOnMounts() error {
	if !ownMounts().has(func(m mounted) bool { return m.slave }) {
		return nil
	}
	return os.NewSyscallError("mount", unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""))
}

// coverLateMounts runs until ctx ends. Known are the mounts that the view has dealt with.
func (t *task) coverLateMounts(ctx context.Context, v *view, known mountTable) {
	const pauseMs = 1000
	changes, err := unix.Open(ownTable, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		v.seals.fail(err)
		return
	}
	defer unix.Close(changes)
	for ctx.Err() == nil {
		table, err := readOwnMounts()
		if err == nil {
			for id, m := range table {
				if m.coppice && m.slave && !m.ofTask && known[id] != m && !table.isCovered(id) {
					t.coverLate(ctx, v, m.dir)
				}
			}
			known = table
		}
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(changes), Events: unix.POLLPRI}}, pauseMs)
	}
}

// isCovered reports whether a part of a task's view is on top of a mount, as it is of one that has been started again,
// or a seal is on the way there.
func (t mountTable) isCovered(id int) bool {
	return t.has(func(m mounted) bool {
		isSeal := m.source == viewSource && !m.overlay
		return m.ofTask && m.parent == id && m.dir == t[id].dir || isSeal && strings.HasPrefix(t[id].dir, m.dir+"/")
	})
}

// coverLate seals a mount. In the background it then shows the view there, or the mount itself if that is another tree's.
func (t *task) coverLate(ctx context.Context, v *view, dir string) {
	top, openErr := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err := v.seals.add(dir, "which was made after the task had begun"); err != nil {
		v.seals.fail(err)
	}
	if openErr != nil {
		return
	}
	go func() {
		var a answer
		_ = fusedev.Aside(func() error {
			a = ask("/proc/thread-self/fd/" + strconv.Itoa(top))
			return nil
		})
		_ = unix.Close(top)
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		path, err := t.placeOf(asking, a)
		switch { // After any failure the seal stays.
		case err != nil:
		case path == "":
			_ = unix.Unmount(dir, unix.MNT_DETACH)
		default:
			_ = fusedev.Aside(func() error { return unix.Mount(filepath.Join(v.tree, path), dir, "", unix.MS_BIND|unix.MS_REC, "") })
		}
	}()
}
