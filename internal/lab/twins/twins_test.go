//go:build linux

package twins

import (
	"flag"
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 3, "how many seeds to run")
)

func TestThreeMountsAgreeWithALocalDirectory(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			play(t, seed, (*world).wanderUnderFaults)
		})
	}
}

func (w *world) wanderUnderFaults() {
	const stretch = 120
	w.do(w.sites[0], call{Op: "mkdir", Path: "/a"})
	w.openAs(w.sites[0], "/a/b", unix.O_RDWR|unix.O_CREAT)
	faults := []func(*site){w.stall, w.crash, w.failOver}
	for _, i := range w.Perm(len(faults)) {
		w.wander(stretch)
		faults[i](pick(w, w.sites...))
	}
	w.wander(stretch)

	for len(w.holders) > 0 {
		w.release(w.holders[0])
	}
	w.settle()
	for _, e := range w.present {
		e.unsaved = nil
		for _, s := range w.sites {
			w.do(s, call{Op: "stat", Path: e.path})
			w.do(s, call{Op: "list", Path: e.path})
			if h := w.openAs(s, e.path, unix.O_RDONLY); h != nil {
				w.do(s, call{Op: "read", Slot: h.slot})
			}
		}
	}
}

// With this seed, one mount empties a file and writes it with gaps, another appends, and the first removes it and writes on.
func TestAFileThatTwoMountsWroteIsClosedWithoutAnErrorByTheOneThatRemovedIt(t *testing.T) {
	play(t, 920055, (*world).wanderUnderFaults)
}

func TestAMappingBesideADescriptorThatWasOpenedAfterAMoveElsewhere(t *testing.T) {
	play(t, 0, func(w *world) {
		here, elsewhere := w.sites[0], w.sites[1]
		before := w.openAs(here, "/old", unix.O_RDWR|unix.O_CREAT)
		w.do(here, call{Op: "write", Slot: before.slot, Size: 10, Fill: 1})
		w.do(here, call{Op: "map", Slot: before.slot, New: before.slot, Flags: unix.PROT_WRITE})
		w.do(elsewhere, call{Op: "rename", Path: "/old", To: "/new"})
		after := w.openAs(here, "/new", unix.O_RDWR)
		w.do(here, call{Op: "store", Slot: before.slot, Size: 10, Fill: 2})
		w.do(here, call{Op: "read", Slot: after.slot})
	})
}

// stories are cases that random runs have led to.
var stories = map[string]func(w *world, here, elsewhere *site){
	"a lock lets a mapping reach what was written by a former name": func(w *world, here, elsewhere *site) {
		before := w.openAs(here, "/old", unix.O_RDWR|unix.O_CREAT)
		w.do(elsewhere, call{Op: "rename", Path: "/old", To: "/new"})
		after := w.openAs(here, "/new", unix.O_RDWR)
		w.do(here, call{Op: "write", Slot: before.slot, Size: 50_000, Fill: 1})
		w.do(here, call{Op: "flock", Slot: after.slot, Flags: unix.LOCK_EX})
		w.do(here, call{Op: "map", Slot: after.slot, New: after.slot, Flags: unix.PROT_READ})
		w.do(here, call{Op: "load", Slot: after.slot, Size: 50_000})
	},
	"a name that was long absent is seen as soon as it is made": (*world).makeAbsentName,
	"a busy directory is gone as soon as it is moved":           (*world).moveBusyDirectory,
	"two mounts write different parts of a new file": func(w *world, here, elsewhere *site) {
		first, second := w.openAs(here, "/file", unix.O_RDWR|unix.O_CREAT), w.openAs(elsewhere, "/file", unix.O_RDWR)
		w.do(elsewhere, call{Op: "write", Slot: second.slot, Offset: 100, Size: 100, Fill: 2})
		w.release(second)
		w.do(here, call{Op: "write", Slot: first.slot, Size: 100, Fill: 1})
		w.release(first)
		w.inspectBy("read", first.file)
	},
}

func (w *world) makeAbsentName(here, elsewhere *site) {
	w.do(here, call{Op: "mkdir", Path: "/quiet"})
	w.repeat(here, 100, "/quiet/new")
	w.do(elsewhere, call{Op: "mkdir", Path: "/quiet/new"})
	w.do(here, call{Op: "reach", Path: "/quiet/new"})
}

func (w *world) moveBusyDirectory(here, elsewhere *site) {
	w.do(here, call{Op: "mkdir", Path: "/busy0"})
	for i, mover := range []*site{elsewhere, elsewhere, here} {
		from, to := fmt.Sprint("/busy", i), fmt.Sprint("/busy", i+1)
		w.repeat(here, 30, from)
		w.do(mover, call{Op: "rename", Path: from, To: to})
		w.do(here, call{Op: "reach", Path: from})
	}
	w.do(elsewhere, call{Op: "rename", Path: "/busy3", To: "/idle"})
	w.do(here, call{Op: "reach", Path: "/busy3"})
}

func TestStories(t *testing.T) {
	for name, story := range stories {
		for _, seed := range []uint64{0, kernelNamesSeed} {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				play(t, seed, func(w *world) { story(w, w.sites[0], w.sites[1]) })
			})
		}
	}
}
