//go:build linux && planted

package twins

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// traps has, for each bug, steps of the random test that are sure to meet it.
var traps = map[planted.Bug]func(*world){
	planted.SkipRecall:   (*world).stallFirst,
	planted.LeaseForEver: (*world).stallFirst,
	planted.KernelNames:  (*world).stallFirst,
	planted.SkipAsking:   (*world).closeWhilePaused,
	planted.SkipSubtrees: func(w *world) { w.makeAbsentName(w.sites[0], w.sites[1]) },

	planted.SkipKernelWait: func(w *world) { w.moveBusyDirectory(w.sites[0], w.sites[1]) },
	planted.LateTimeouts:   (*world).stallFirst,

	planted.KeepOverGaps: severalTimes((*world).undoWhatIsHeld),
	planted.KeepRefused:  severalTimes((*world).changeDuringFailovers),

	planted.SkipAnnouncing: severalTimes((*world).changeAfterColdWalks),
	planted.SkipTerm:       severalTimes((*world).changeAfterColdWalks),
	planted.VouchAnnounced: severalTimes((*world).changeAfterColdWalks),
	planted.VouchForEver:   severalTimes((*world).changeAfterColdWalks),
}

func optionsFor(bug planted.Bug) []servertest.Option {
	switch bug {
	case planted.SkipAnnouncing, planted.SkipTerm, planted.VouchAnnounced, planted.VouchForEver:
		return []servertest.Option{crowded(longTerm)}
	}
	return nil
}

// severalTimes is for a trap in which a mount must come back neither too soon nor too late.
func severalTimes(trap func(*world)) func(*world) {
	return func(w *world) {
		for range 5 {
			trap(w)
		}
	}
}

func seedFor(bug planted.Bug) uint64 {
	if bug == planted.SkipKernelWait || bug == planted.LateTimeouts {
		return kernelNamesSeed
	}
	if bug == planted.KeepRefused {
		return allowOtherSeed
	}
	return 0
}

// storeFor spares a recovery the wait for listings that lag.
func storeFor(bug planted.Bug) fakestore.Faults {
	if bug == planted.KeepOverGaps {
		return fakestore.Calm()
	}
	return fakestore.Hostile()
}

func (w *world) stallFirst() {
	w.timeToErr = 5 * time.Second
	w.stall(w.sites[0])
}

// closeWhilePaused ends a file's last holder, which needs no answer from its mount, and reads it from outside.
func (w *world) closeWhilePaused() {
	s := w.sites[0]
	h := w.openAs(s, "/file", unix.O_RDWR|unix.O_CREAT)
	w.do(s, call{Op: "map", Slot: h.slot, New: h.slot, Flags: unix.PROT_READ})
	w.do(s, call{Op: "close", Slot: h.slot})
	w.holders = nil
	process := s.mount.Process
	w.check(process.Signal(unix.SIGSTOP))
	w.check(unix.Waitid(unix.P_PID, process.Pid, nil, unix.WSTOPPED, nil))
	w.do(s, call{Op: "unmap", Slot: h.slot})
	time.AfterFunc(2500*time.Millisecond, func() { _ = process.Signal(unix.SIGCONT) }) // Its lease lasts longer.
	w.inspectBy("read", h.file)
}

func TestEachPlantedBugIsCaught(t *testing.T) {
	for bug, trap := range traps {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			if planted.On(bug) {
				playOn(t, storeFor(bug), seedFor(bug), trap, optionsFor(bug)...)
				return
			}
			run := exec.CommandContext(t.Context(), os.Args[0], "-test.run", fmt.Sprintf("^%s$", t.Name()))
			run.Env = append(os.Environ(), "COPPICE_PLANTED="+string(bug))
			output, _ := run.CombinedOutput()
			_, verdict, caught := strings.Cut(string(output), wrongAnswer)
			if !caught {
				t.Fatalf("it was not caught:\n%s", output)
			}
			t.Log(strings.SplitN(verdict, "\n", 2)[0])
		})
	}
}
