package leases_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/announce"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// These tests are of package announce, which rests on read leases.

// shortestTerm is that of package announce. Nothing else makes a write of these tests take so long.
const shortestTerm = 100 * time.Millisecond

// vouch does for an answer what a server would.
func (m *mount) vouch(ctx context.Context, node *committest.Node, s *commitlog.State, settled uint64, stats *api.Stats) {
	view, err := announce.ViewOf(node.Log.Catalog(ctx, s), s.Number)
	if settled == 0 || err != nil {
		return
	}
	stats.Expired = view.Expired
	top := stats.GetFound()[0]
	for _, beneath := range []string{"", "/a", "/b", "/c", "/b/c"} {
		path := top.GetPath() + beneath
		found, err := node.Reader().Identify(s.Root, path)
		if err != nil || !found.IsDir() || found.PathBorn > settled || !view.Clears(path) {
			continue
		}
		top.Vouched = top.GetVouched() || beneath == ""
		stats.Directories = append(stats.Directories, &api.Found{Path: path, Entry: found.Describe(""), Vouched: true})
	}
}

// inCrowd runs a test with one mount, which counts as a crowd, once all directories have settled.
func inCrowd(t *testing.T, test func(*world, *mount)) {
	simulateWith(t, fakestore.Faults{}, commit.Options{Crowd: 1}, func(w *world) {
		m := w.mount(lease.Options{})
		committest.Pass(5 * time.Second)
		test(w, m)
	})
}

// expectReads checks how many requests a walk makes.
func (m *mount) expectReads(want int64, path string) lease.Answer {
	m.world.Helper()
	before := m.stats.Load()
	answer, err := m.walk(path)
	if got := m.stats.Load() - before; got != want || err != nil {
		m.world.Errorf("a walk to %s made %d reads, and not %d (%v)", path, got, want, err)
	}
	return answer
}

func (w *world) expectAtOnce(ops ...*api.Op) {
	w.Helper()
	w.expectWait(0, shortestTerm-time.Millisecond, ops...)
}

func (w *world) expectAnnounced(ops ...*api.Op) {
	w.Helper()
	w.expectWait(shortestTerm, 2*shortestTerm, ops...)
}

var vouchingCases = map[string]func(*world, *mount){
	"a cold path takes one read, for one term": func(_ *world, m *mount) {
		m.expectReads(1, "/a/b/c")
		m.expectReads(0, "/a/b/c")
		time.Sleep(shortestTerm)
		m.expectReads(1, "/a/b/c")
	},
	"whatever displaces a directory waits": func(w *world, _ *mount) {
		for _, each := range []*api.Op{
			op("mv /a/b/c /c"), op("cp /c /x -replace -force"), op("rm /a -r -force"), chmod("/c", 0o700),
		} {
			w.expectAnnounced(each)
			committest.Pass(time.Second)
		}
	},
	"a file, a new directory and a refusal do not": func(w *world, _ *mount) {
		w.expectAtOnce(op("mv /f /a/f"))
		w.expectAtOnce(op("mkdir /a/new"))
		w.expectAtOnce(op("mv /a/new /a/newer"))
		start := time.Now()
		if w.send(committest.WriteOf(op("rm /a"))).GetError() == nil || time.Since(start) >= shortestTerm {
			w.Errorf("the removal of a full directory was not refused at once")
		}
	},
	"an old directory in a new one is not vouched for": func(w *world, m *mount) {
		w.expectAtOnce(op("mkdir /new"))
		w.expectAnnounced(op("mv /a /new/a"))
		m.expectReads(4, "/new/a/b/c")
		w.expectAtOnce(op("mv /new /newer"))
	},
	"a moved directory is vouched for at once": func(w *world, m *mount) {
		w.expectAnnounced(op("mv /a /moved"))
		m.expectReads(1, "/moved/b/c")
	},
	"a series waits once, and then vouching resumes": func(w *world, m *mount) {
		w.expectAnnounced(op("rm /a/b/c"))
		committest.Pass(2 * time.Second)
		w.expectAtOnce(chmod("/a/b", 0o700))
		committest.Pass(6 * time.Second)
		m.expectReads(1, "/a/b")
	},
	"moves of siblings wait twice": func(w *world, _ *mount) {
		for i := range 5 {
			w.expectAtOnce(op(fmt.Sprint("mkdir /a/", i)))
		}
		committest.Pass(3 * time.Second)
		for i := range 5 {
			move := op(fmt.Sprintf("mv /a/%d /x/%d", i, i))
			if i < 2 {
				w.expectAnnounced(move)
			} else {
				w.expectAtOnce(move)
			}
		}
	},
	"a dead mount holds up no move": func(w *world, m *mount) {
		m.expectReads(1, "/a/b/c")
		m.cut.Store(true)
		w.expectAnnounced(op("mv /a /moved"))
	},
	"the term follows the time that lookups take": func(w *world, m *mount) {
		m.delay.Store(int64(shortestTerm))
		for range 30 {
			_, _ = m.walk("/f")
		}
		m.expectReads(1, "/a/b/c")
		w.expectWait(4*shortestTerm, 20*shortestTerm, op("mv /x /y"))
		m.delay.Store(int64(time.Millisecond))
		committest.Pass(10 * time.Second)
		w.expectAnnounced(op("mv /y /x"))
	},
	"one slow mount among many lengthens no term": func(w *world, m *mount) {
		for range 10 {
			w.mount(lease.Options{})
		}
		m.delay.Store(int64(shortestTerm))
		for range 30 {
			_, _ = m.walk("/f")
		}
		w.expectAnnounced(op("mv /x /y"))
	},
	"a mode at the top leaves the rest vouched for": func(w *world, m *mount) {
		w.expectAnnounced(chmod("/x", 0o700))
		m.expectReads(1, "/a/b/c")
	},
	"vouching goes on through two failovers": func(w *world, m *mount) {
		for range 2 {
			w.failOver()
			committest.Pass(100 * time.Millisecond)
		}
		m.expectReads(1, "/a/b/c")
		w.expectAnnounced(op("mv /a /moved"))
	},
	"a move gets through epochs that are shorter than the term": func(w *world, m *mount) {
		moved := make(chan *api.Outcome)
		go func() { moved <- w.send(committest.WriteOf(op("mv /a /moved"))) }()
		for range 20 {
			select {
			case <-moved:
				return
			case <-time.After(shortestTerm * 3 / 4):
				w.failOver()
			}
		}
		w.Errorf("it was applied only when they ended: %v", <-moved)
	},
	"nothing waits once the crowd has gone": func(w *world, m *mount) {
		m.Close()
		committest.Pass(5 * time.Second)
		w.expectAtOnce(op("mv /a /moved"))
		w.failOver()
		committest.Pass(time.Second)
		w.expectAtOnce(op("mv /x /y"))
	},
	"an idle crowd makes no commits": func(w *world, _ *mount) {
		before := w.committer().Latest().Number
		committest.Pass(time.Minute)
		if after := w.committer().Latest().Number; after > before+1 { // That one announces a checkpoint.
			w.Errorf("the version went from %d to %d", before, after)
		}
	},
	"a clock that has stood still is found out before a write": func(w *world, m *mount) {
		m.expectReads(1, "/a/b/c")
		m.stopped.Store(new(time.Now()))
		w.expectAnnounced(op("mv /a /moved"))
		stale := m.expectReads(0, "/a/b/c")
		if err := m.Confirm(w.Context(), refTo(stale)); !errors.Is(err, api.Code_LAPSED) {
			w.Errorf("it was confirmed: %v", err)
		}
		if answer, _ := m.walk("/a"); answer.Found.GetError() == nil {
			w.Error("it is still found")
		}
	},
	"the modes of a deep chain are announced as one area": func(w *world, _ *mount) {
		var modes []*api.Op
		deep := "/x"
		for range 400 {
			deep += "/d"
			modes = append(modes, chmod(deep, 0o700))
		}
		w.expectAtOnce(op("mkdir " + deep + " -p"))
		committest.Pass(3 * time.Second)
		slices.Reverse(modes)
		w.expectAnnounced(modes...)
		node := w.committer()
		row, err := catalog.Announced.Get(node.Log.Catalog(w.Context(), node.Latest()), "")
		if paths := row.Value.GetPaths(); !slices.Equal(paths, []string{"/x"}) {
			w.Errorf("%q are announced (%v)", paths, err)
		}
	},
	"a transaction of many directories is announced within the row's bound": func(w *world, _ *mount) {
		var makes, moves []*api.Op
		for i := range 600 {
			makes, moves = append(makes, op(fmt.Sprint("mkdir /a/", i))), append(moves, op(fmt.Sprintf("mv /a/%d /x/%d", i, i)))
		}
		w.expectAtOnce(makes...)
		committest.Pass(3 * time.Second)
		w.expectAnnounced(moves...)
	},
}

func TestVouching(t *testing.T) {
	for name, test := range vouchingCases {
		t.Run(name, func(t *testing.T) { inCrowd(t, test) })
	}
}

func TestNoServerVouchesWithoutACrowd(t *testing.T) {
	simulate(t, fakestore.Faults{}, func(w *world) {
		m := w.mount(lease.Options{})
		committest.Pass(5 * time.Second)
		m.expectReads(3, "/a/b/c")
		w.expectAtOnce(op("mv /a /moved"))
	})
}

// This is TestNoAnswerFromMemoryIsStale, in a crowd.
func TestNothingThatIsVouchedForIsStale(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options := commit.Options{Crowd: 1 + int(seed%4), Young: time.Millisecond << (seed % 3 * 5)}
			faults := []fakestore.Faults{fakestore.Hostile(), {}}[seed%2]
			simulateWith(t, faults, options, func(w *world) { w.check(w.play(seed)) })
		})
	}
}

func TestAMoveWaitsOutItsTermWhileADeadMountsPlaceIsRecalled(t *testing.T) {
	const term = 8 * shortestTerm
	simulateWith(t, fakestore.Faults{}, commit.Options{Crowd: 1, VouchFor: term}, func(w *world) {
		dead, walker := w.holder("/a/b"), w.mount(lease.Options{})
		committest.Pass(5 * time.Second)
		dead.cut.Store(true)
		w.failOver() // The new committer waits a whole term for it.
		var meanwhile sync.WaitGroup
		defer meanwhile.Wait()
		meanwhile.Go(func() {
			time.Sleep(leases.Term * 2 / 3)
			walker.expectReads(1, "/a/b/c")
		})
		w.expectWait(leases.Term, leases.Term+term/2, op("mv /a /moved"))
	})
}
