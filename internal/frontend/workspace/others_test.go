//go:build linux

package workspace

// These tests are about the machine's other mounts. They run one at a time, before the rest.

import (
	"fmt"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client/admin"
	tokens "github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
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

func TestEachPathShowsWhatItShowedOutside(t *testing.T) {
	for name, j := range map[string]job{"root": {}, "user": {Unprivileged: true}} {
		t.Run(name, func(t *testing.T) {
			r := newRigAlone(t)
			r.put("/ref", "mouse")
			r.put("/liver/ref", "human")
			r.put("/liver/scratch/hidden", "0")
			r.put("/run/out/old", "0")
			lab, local, binds := r.mount("/"), t.TempDir(), t.TempDir()
			r.shell(binds, "mkdir data out; touch ref; echo local >"+local+"/f\n")
			for _, bind := range [][2]string{
				{lab + "/liver", binds + "/data"}, {lab + "/run/out", binds + "/out"},
				{lab + "/liver/ref", binds + "/ref"}, {local, lab + "/liver/scratch"},
			} {
				r.ok(unix.Mount(bind[0], bind[1], "", unix.MS_BIND, ""))
				defer unix.Unmount(bind[1], unix.MNT_DETACH)
			}
			const script = "set -e; cp %[1]s/data/ref a; cp %[1]s/ref b; cp %[2]s/liver/scratch/f c; echo 1 >%[1]s/out/new"
			task := r.start(fmt.Sprintf(script, binds, lab)+"; "+pause, j).paused()
			r.has("/run", "out/old=0")
			task.exits(0)
			r.has("/run", "a=human b=human c=local out/new=1 out/old=0")

			// The kernel forgets the name of a bound entry, once it finds that changed or moved.
			r.put("/liver/ref", "newer")
			r.move("/run/out", "/run/moved")
			r.shell(lab, "cat liver/ref; ls run/out\n")
			r.start(fmt.Sprintf("cp %[1]s/ref a && cp %[1]s/out/new b", binds), j).exits(0)
			r.has("/run", "a=newer b=1 c=local moved/new=1 moved/old=0")
		})
	}
}

func TestATaskCannotWriteThroughAMountOfWhatItMayNotRead(t *testing.T) {
	keys := tokens.NewKeys()
	keys.Plaintext = true
	r := newRigAlone(t, func(cfg *server.NodeConfig) { servertest.With(keys)(0, cfg) })
	r.put("/reference/index", "whole")
	dir := r.mount("/reference")
	grants := []*admin.Grant{{Path: "/run", Read: true, Write: true, Delete: true}}
	credential, err := admin.Of(r.client).CreateToken(t.Context(), "narrow", admin.TokenOptions{Grants: grants})
	r.ok(err)
	for _, j := range []job{{}, {Unprivileged: true}} {
		j.Token = credential.Bearer()
		r.start(fmt.Sprintf("cp %[1]s/index . && ! (echo part >%[1]s/index)", dir), j).exits(0)
		r.has("/", "reference/index=whole run/index=whole")
	}
}

func TestATaskWithinATaskIsRefused(t *testing.T) {
	r := newRigAlone(t)
	r.start(`if [ "$INNER" ]; then echo 1 >inner; else ! INNER=1 /proc/$PPID/exe; fi`, job{}).exits(0, "within another")
	r.has("/run", "")
}
