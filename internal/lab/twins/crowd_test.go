//go:build linux

package twins

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// crowded makes three mounts count as a crowd, so that servers vouch for directories.
func crowded(term time.Duration) servertest.Option {
	return func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.Crowd, cfg.Commit.VouchFor, cfg.Commit.Young = 1, term, time.Millisecond
	}
}

// longTerm outlasts several steps on a busy machine.
const longTerm = 1600 * time.Millisecond

func TestACrowdAgreesWithALocalDirectory(t *testing.T) {
	for i := range max(1, *seeds*2/3) {
		seed := *firstSeed + 3 + i // By default one lets all users in, and one keeps names.
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playOn(t, fakestore.Hostile(), seed, (*world).wanderUnderFaults, crowded(200*time.Millisecond))
		})
	}
}

func TestNoColdWalkIsStale(t *testing.T) {
	for _, seed := range []uint64{0, allowOtherSeed} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playOn(t, fakestore.Hostile(), seed, (*world).changeAfterColdWalks, crowded(longTerm))
		})
	}
}

// changeAfterColdWalks changes directories that a mount has been told of, and has never looked up.
func (w *world) changeAfterColdWalks() {
	here, elsewhere := w.sites[0], w.sites[1]
	rename := func(top string) call { return call{Op: "rename", Path: top + "/in", To: top + "/out"} }
	rounds := []func(top string){
		func(top string) { w.do(elsewhere, rename(top)) },
		func(top string) { // The mount is told again while the move waits.
			elsewhere.program.begin(rename(top))
			time.Sleep(longTerm * 3 / 4)
			w.do(w.sites[2], call{Op: "reach", Path: top})
			w.compare(elsewhere, rename(top))
			w.do(w.sites[2], call{Op: "reach", Path: top + "/in"})
		},
		func(top string) {
			w.check(here.mount.Process.Signal(unix.SIGSTOP))
			w.do(elsewhere, rename(top))
			w.check(here.mount.Process.Signal(unix.SIGCONT))
		},
		func(top string) {
			for range 2 {
				committer := w.cluster.Committer()
				w.cluster.Kill(committer)
				w.cluster.Restart(committer)
			}
			w.do(here, call{Op: "reach", Path: top})
			w.do(elsewhere, rename(top))
		},
		func(top string) { w.do(elsewhere, call{Op: "chmod", Path: top + "/in", Flags: 0o700}) },
	}
	prefix := fmt.Sprint("/cold", len(w.story), "-")
	for i := range rounds {
		w.do(elsewhere, call{Op: "mkdir", Path: fmt.Sprint(prefix, i)})
		w.do(elsewhere, call{Op: "mkdir", Path: fmt.Sprint(prefix, i, "/in")})
	}
	w.awaitVouching()
	for i, round := range rounds {
		top := fmt.Sprint(prefix, i)
		w.do(here, call{Op: "reach", Path: top})
		round(top)
		w.do(here, call{Op: "stat", Path: top + "/in"})
	}
}

// awaitVouching returns once the mounts can be expected to know that all which is there now has settled.
func (w *world) awaitVouching() {
	info, err := w.sdk.Stat(w.t.Context(), "/")
	w.check(err)
	probe := w.cluster.Client().Internal().Conn
	defer func() { _, _ = probe.Poll(w.t.Context(), &api.Poll{End: true}) }()
	for deadline, seen := time.Now().Add(stuck), uint64(0); time.Now().Before(deadline); {
		notice, err := probe.Poll(w.t.Context(), &api.Poll{Seen: seen})
		w.check(err)
		if seen = notice.GetSerial(); notice.GetSettled() >= info.Version {
			time.Sleep(1200 * time.Millisecond) // Each has a notice a second.
			return
		}
	}
	w.check(errors.New("nothing has settled"))
}
