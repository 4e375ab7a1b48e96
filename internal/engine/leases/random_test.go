package leases_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random test")
	seeds     = flag.Uint64("seeds", 10, "how many seeds to run")
)

// sighting is an answer that a mount gave from memory while a version was the newest.
type sighting struct {
	version  uint64
	path, id string // There is no id if the name was absent.
	mode     uint32
	changed  uint64 // It is 0 unless the answer was from a subtree.
}

type dice struct{ *rand.Rand }

func (d dice) upTo(most time.Duration) time.Duration { return time.Duration(d.Int64N(int64(most))) }

// path favours some names.
func (d dice) path() (path string) {
	for range 1 + d.IntN(3) {
		path += "/" + string("aaabbx"[d.IntN(6)])
	}
	return path
}

func (d dice) op() *api.Op {
	switch d.IntN(10) {
	case 8, 9:
		return op(fmt.Sprintf("put %s -replace", d.path()))
	case 0, 1:
		return op(fmt.Sprintf("mv %s %s -replace", d.path(), d.path()))
	case 2:
		return op(fmt.Sprintf("cp %s %s -replace -force", d.path(), d.path()))
	case 3:
		return op(fmt.Sprintf("rm %s -r -force", d.path()))
	case 4:
		return chmod(d.path(), d.Uint32N(0o1000))
	}
	return op(fmt.Sprintf("mkdir %s -p", d.path()))
}

// Mounts look paths up while directories change, lines are cut or slow, and committers take over.
func TestNoAnswerFromMemoryIsStale(t *testing.T) {
	still := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := commit.Options{Quiet: 50 * time.Millisecond << (seed % 3)}
			simulateWith(t, fakestore.Hostile(), options, func(w *world) { still += w.check(w.play(seed)) })
		})
	}
	if still == 0 && *seeds >= 10 { // One seed by itself may have none.
		t.Error("no answer came from a subtree")
	}
}

func (w *world) play(seed uint64) (sightings *sync.Map) {
	sightings = new(sync.Map)
	var actors sync.WaitGroup
	var stream uint64
	repeat := func(pause time.Duration, act func(dice)) {
		stream++
		d := dice{rand.New(rand.NewPCG(seed, stream))}
		actors.Go(func() {
			for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(d.upTo(pause)) {
				act(d)
			}
		})
	}
	for i := range 4 {
		m := w.mount(lease.Options{Times: time.Duration(i%2) * time.Second})
		repeat(40*time.Millisecond, func(d dice) { m.observe(d.path(), sightings) })
		repeat(3*time.Second, func(d dice) {
			m.WorksIn(d.path())
			from := d.path()
			_ = m.change(fmt.Sprintf("mv %s %s", from, d.path()), &api.Ref{Path: from})
		})
		repeat(20*time.Second, func(d dice) {
			m.cut.Store(d.IntN(2) == 0)
			m.delay.Store(int64(d.upTo(3 * time.Second >> d.IntN(8))))
			time.Sleep(d.upTo(7 * time.Second))
			m.cut.Store(false)
			m.delay.Store(int64(d.upTo(20 * time.Millisecond)))
		})
	}
	for range 2 {
		repeat(time.Second, func(d dice) { w.send(committest.WriteOf([]*api.Op{d.op(), d.op()}[d.IntN(2):]...)) })
	}
	repeat(20*time.Second, func(dice) { w.failOver() })
	if seed%2 == 0 { // Some then come while mounts ask for their places again.
		repeat(5*time.Second, func(d dice) {
			w.failOver()
			time.Sleep(d.upTo(time.Second >> d.IntN(8)))
			w.failOver()
		})
	}
	actors.Wait()
	return sightings
}

func (m *mount) observe(path string, sightings *sync.Map) {
	newest := func() uint64 { return m.world.cluster.Register.Root().Head.Number }
	dir := m.world.root
	for name := range strings.SplitSeq(path[1:], "/") {
		version := newest()
		answer, err := m.Lookup(m.world.Context(), dir, name)
		if entry := answer.Found.GetEntry(); answer.Leased && version == newest() {
			s := sighting{version: version, path: answer.Found.GetPath(), id: string(entry.GetId()), mode: entry.GetMode()}
			if answer.Still {
				s.changed = max(entry.GetChanged(), 1)
			}
			sightings.Store(s, nil)
		}
		if err != nil || answer.Found.GetError() != nil {
			return
		}
		dir = refTo(answer)
	}
}

// check returns how many of the sightings were from subtrees.
func (w *world) check(sightings *sync.Map) int {
	node, count, still := w.committer(), 0, 0
	node.Latest()
	for key := range sightings.Range {
		s := key.(sighting)
		count++
		v, err := node.Replica.ResolveFor(w.Context(), conn.At(s.version), "/")
		if err != nil {
			w.Fatal(err)
		}
		found, err := node.Reader().Identify(v.Root, s.path)
		if s.changed != 0 {
			still++
		}
		if s.id == "" && errors.Is(err, api.Code_NOT_FOUND) {
			continue
		}
		same := err == nil && string(found.ID[:]) == s.id && uint32(found.Mode) == s.mode
		if !same || (s.changed != 0 && s.changed != found.Changed) {
			w.Fatalf("at version %d a mount found %x with mode %o at %s; the tree has %x (%v)",
				s.version, s.id, s.mode, s.path, found.ID, err)
		}
	}
	if still == count {
		w.Error("no answer came from a place")
	}
	w.Logf("%d different answers from memory, %d of them from subtrees", count, still)
	return still
}
