//go:build linux

package workspace

// These tests are about the machine's other mounts. They run one at a time, before the rest.

import (
	"fmt"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/frontend/fusedev"
)

// hung reads each request for an attribute, and heeds no interrupt.
type hung struct {
	fuse.RawFileSystem
	until <-chan struct{}
}

func (h hung) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	<-h.until
	return 0, fuse.ENOTSUP
}

func TestAHungMountIsSealedAndHoldsNoTask(t *testing.T) {
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRigAlone(t)
			dir := t.TempDir()
			fs := hung{fuse.NewDefaultRawFileSystem(), t.Context().Done()}
			_, err := fusedev.Mount(dir, fs, &fuse.MountOptions{FsName: "coppice", Name: "coppice"}, nil)
			r.ok(err)
			defer unix.Unmount(dir, unix.MNT_DETACH)
			j.AskFor = 300 * time.Millisecond
			r.start("echo 1 >f; ! LC_ALL=C mkdir "+dir+"/d", j).exits(0, "does not say", "not connected")
			r.has("/run", "f=1")
		})
	}
}

func TestAMountWithoutServersHoldsNoTask(t *testing.T) {
	r, other := newRigAlone(t), newRigAlone(t)
	other.mount("/run")
	other.cluster.Kill(0)
	r.start("echo 1 >f", job{AskFor: time.Hour}).exits(0)
	r.has("/run", "f=1")
}

func TestAMountEndsWhileATaskRuns(t *testing.T) {
	r, other := newRigAlone(t), newRigAlone(t)
	other.put("/input", "1")
	ours, ourServer := r.mountBy("/run")
	theirs, theirServer := other.mountBy("/")
	r.move("/run", "/moved")
	script := fmt.Sprintf("cp %s/input f; %s; echo 2 >%s/g", theirs, pause, ours)
	task := r.start(script, job{Command: Command{Path: "/moved"}}).paused()
	theirServer.exits(0)
	ourServer.exits(0)
	task.exits(0)
	r.has("/moved", "f=1 g=2")
}
