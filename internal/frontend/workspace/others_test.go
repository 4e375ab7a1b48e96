//go:build linux

package workspace

// These tests are about the machine's other mounts. They run one at a time, before the rest.

import (
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client/admin"
	tokens "github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/frontend/fusedev"
	"github.com/coppicefs/coppice/internal/frontend/mount"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/lab/ports"
	"github.com/coppicefs/coppice/internal/lab/relay"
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
			r.start("echo 1 >f", j).exits(0, "does not say")
			r.start("echo 2 >f; ! LC_ALL=C mkdir "+dir+"/d", j).exits(7, "not connected", "has tried to use the mount on "+dir)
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

func TestATaskCannotUseAMountOfWhatItMayNotRead(t *testing.T) {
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
		r.start(fmt.Sprintf("! cp %[1]s/index . && ! (echo part >%[1]s/index)", dir), j).exits(7, "may not read")
		r.start("! cat ../reference/index && echo 1 >f", j).exits(0) // That denial is a true answer.
		r.has("/", "reference/index=whole run/f=1")
	}
}

func TestATaskWhoseTokenHasFailedAReadIsNotPublished(t *testing.T) {
	keys := tokens.NewKeys()
	keys.Plaintext = true
	r := newRig(t, func(cfg *server.NodeConfig) { servertest.With(keys)(0, cfg) })
	r.put("/run/in/a", "1")
	grants := []*admin.Grant{{Path: "/run", Read: true, Write: true, Delete: true}}
	credential, err := admin.Of(r.client).CreateToken(t.Context(), "brief", admin.TokenOptions{Grants: grants})
	r.ok(err)
	const script = pause + `; until LC_ALL=C ls "in/$n" 2>&1 | grep -q denied; do n=$((n + 1)); sleep 0.1; done`
	task := r.start(script, job{Token: credential.Bearer()}).paused()
	_, err = admin.Of(r.client).RevokeToken(t.Context(), "brief")
	r.ok(err)
	task.exits(7, "may have missed")
}

// sharedDir returns a directory whose new mounts appear in tasks, as they do under systemd.
func (r *rig) sharedDir() string {
	dir := r.TempDir()
	r.ok(unix.Mount(dir, dir, "", unix.MS_BIND, ""))
	r.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH) })
	r.ok(unix.Mount("", dir, "", unix.MS_SHARED, ""))
	return dir
}

// mountOn returns the process that serves a new mount of the whole tree.
func (r *rig) mountOn(dir string) *running {
	p := r.start("", job{Mount: dir, Command: Command{Path: "/"}}).paused()
	r.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH); p.kill() })
	return p
}

func TestNoLaterMountIsWrittenAroundTheCommit(t *testing.T) {
	for name, c := range map[string]struct {
		job
		dead, contained bool
	}{
		"a new one":              {},
		"in a user's task":       {job: job{Unprivileged: true}},
		"in a container":         {contained: true},
		"a dead one":             {dead: true},
		"a dead one, for a user": {job: job{Unprivileged: true}, dead: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigAlone(t)
			r.put("/run/out", "former")
			lab := r.sharedDir() + "/lab"
			r.ok(os.Mkdir(lab, 0o755))
			if c.dead {
				r.mountOn(lab).kill()
			}
			script := pause + "; echo part >" + lab + "/run/out; exit 3"
			if c.contained {
				script = "unshare -m --propagation slave sh -c '" + script + "'"
			}
			task := r.start(script, c.job).paused()
			r.mountOn(lab)
			task.exits(3)
			r.has("/run", "out=former")
		})
	}
}

func TestNoLaterMountIsWrittenWhileTheSupervisorIsStopped(t *testing.T) {
	known.Bug(t)
	r := newRigAlone(t)
	r.put("/run/out", "former")
	lab := r.sharedDir() + "/lab"
	r.ok(os.Mkdir(lab, 0o755))
	task := r.start("cd /; kill -STOP $PPID; "+pause+"; echo part >"+lab+"/run/out; kill -CONT $PPID; exit 3", job{}).paused()
	r.mountOn(lab)
	task.exits(3)
	r.has("/run", "out=former")
}

func TestLaterMountsShowTheViewOrAnotherTree(t *testing.T) {
	r, other := newRigAlone(t), newRigAlone(t)
	other.put("/input", "1")
	dir := r.sharedDir()
	r.shell(dir, "mkdir ours theirs\n")
	const settled = `until [ "$(grep -c "%[1]s/ours/run overlay" /proc/mounts)$(grep -c "%[1]s/theirs " /proc/mounts)" = 11 ]; do sleep 0.01; done; `
	task := r.start(fmt.Sprintf(pause+"; "+settled+"cp %[1]s/theirs/input %[1]s/ours/run/copy", dir), job{}).paused()
	other.mountOn(dir + "/theirs")
	r.mountOn(dir + "/ours")
	task.exits(0)
	r.has("/run", "copy=1")
}

// farServer returns an address at which the server answers late.
func (r *rig) farServer() string {
	var reserved ports.Set
	r.Cleanup(reserved.Release)
	address, err := reserved.Any()
	r.ok(err)
	listening := make(chan error, 2)
	far, near := netip.MustParseAddrPort(address), netip.MustParseAddrPort(r.cluster.Addresses[0])
	go func() {
		listening <- relay.Serve(r.Context(), far, near, 100*time.Millisecond, func() { listening <- nil })
	}()
	r.ok(<-listening)
	return address
}

// The supervisor asks the servers what such a mount shows, and it is sealed until they have answered.
func TestALaterMountOfADirectoryIsReadyOnlyOnceATaskMayUseIt(t *testing.T) {
	r := newRigAlone(t)
	r.put("/data/input", "1")
	dir := r.sharedDir() + "/data"
	r.ok(os.Mkdir(dir, 0o755))
	task := r.start(pause+"; cp "+dir+"/input copy", job{Servers: []string{r.farServer()}}).paused()
	began := time.Now()
	p := r.start("", job{Mount: dir, Command: Command{Path: "/data"}}).paused()
	r.Cleanup(func() { unix.Unmount(dir, unix.MNT_DETACH); p.kill() })
	if time.Since(began) >= mount.TaskWait {
		r.Skip("the machine is so busy that the mount may have given up on the task")
	}
	task.exits(0)
	r.has("/run", "copy=1")
}

func TestATaskWithinATaskIsRefused(t *testing.T) {
	r := newRigAlone(t)
	r.start(`if [ "$INNER" ]; then echo 1 >inner; else ! INNER=1 /proc/$PPID/exe; fi`, job{}).exits(0, "within another")
	r.has("/run", "")
}
