//go:build linux

package twins

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery/recoverytest"
)

// absences are the ways in which a mount comes late to a new committer. Each returns what ends it.
var absences = []func(*world, *site) (end func()){
	func(w *world, s *site) func() {
		w.note("%s is stopped", s.name)
		w.check(s.mount.Process.Signal(unix.SIGSTOP))
		return func() { _ = s.mount.Process.Signal(unix.SIGCONT) }
	},
	func(w *world, s *site) func() {
		w.note("%s is cut off", s.name)
		s.mount.send("cut")
		w.hear(s.mount)
		return func() { s.mount.send("heal") }
	},
}

// changeDuringFailovers changes what one mount holds while that is absent, and the committer changes once or twice.
// The mount comes back while the change waits for it, so it asks to keep a place that it must not keep.
func (w *world) changeDuringFailovers() {
	here, elsewhere := w.sites[0], w.sites[1]
	for round, change := range []func(dir string) call{
		func(dir string) call { return call{Op: "rename", Path: dir + "/sub", To: dir + "/new"} },
		func(dir string) call { return call{Op: "chmod", Path: dir + "/sub", Flags: 0o700} },
		func(dir string) call { return call{Op: "symlink", Path: dir + "/new", To: "sub"} },
	} {
		dir := fmt.Sprint("/kept", len(w.story))
		w.do(here, call{Op: "mkdir", Path: dir})
		w.do(here, call{Op: "mkdir", Path: dir + "/sub"})
		w.repeat(here, 40, dir+"/sub", dir+"/new")
		end := absences[(round+w.IntN(2))%len(absences)](w, here)
		for range 1 + round%2 {
			w.note("the committer is killed")
			committer := w.cluster.Committer()
			w.cluster.Kill(committer)
			w.cluster.Restart(committer)
		}
		w.cluster.Committer()
		back := make(chan struct{})
		time.AfterFunc(300*time.Millisecond, func() {
			defer close(back)
			end()
		})
		w.do(elsewhere, change(dir))
		<-back
		for _, name := range []string{"/sub", "/new"} {
			w.do(here, call{Op: "reach", Path: dir + name})
			w.do(here, call{Op: "stat", Path: dir + name})
		}
	}
}

// undoWhatIsHeld has a recovery take back a directory that a mount holds, under a lease that the tree still lists.
func (w *world) undoWhatIsHeld() {
	s, stays := w.sites[0], fmt.Sprint("/stays", len(w.story))
	hold := func(dir string) {
		w.do(s, call{Op: "mkdir", Path: dir})
		w.reachLeased(s, "watch", dir)
		w.resultOf(s.program)
		w.repeat(s, 10, dir)
	}
	hold(stays)
	recoverytest.Undo(w.t, w.cluster, func() { hold("/undone") })
	w.note("a recovery has undone /undone")
	w.check(unix.Rmdir(w.local + "/undone"))
	w.survey(nil)
	// A real recovery outlasts any term. Here this move waits until the mount has heard from the new servers.
	w.do(w.sites[1], call{Op: "rename", Path: stays, To: stays + "-moved"})
	w.do(s, call{Op: "reach", Path: "/undone"})
}

func TestWhatAMountKeepsFromAnEarlierCommitterIsTrue(t *testing.T) {
	for _, seed := range []uint64{allowOtherSeed, kernelNamesSeed} {
		t.Run(fmt.Sprint("failovers ", seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, (*world).changeDuringFailovers)
		})
		t.Run(fmt.Sprint("recovery ", seed), func(t *testing.T) {
			t.Parallel()
			playOn(t, fakestore.Calm(), seed, (*world).undoWhatIsHeld)
		})
	}
}
