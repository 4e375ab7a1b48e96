package gc

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

var expirySeed = flag.Uint64("expiry-seed", 1, "the first seed of the random test of expiry")

// lifetimes are the rules of these tests. The inner one is the longer, so the outer one must leave its directory alone.
var lifetimes = map[string]time.Duration{"/s": 20 * time.Second, "/s/a/b": 50 * time.Second}

func (w *world) setRule(path string, after time.Duration) {
	w.must(w.gc.SetRule(w.ctx, &api.ExpiryRule{Path: path, AfterMs: after.Milliseconds()}))
}

// ages is the model: when each path was last changed or put in its place, going by the log alone.
type ages struct {
	*world
	touchedMs map[string]int64
	through   uint64
	expired   int
}

func (a *ages) follow() {
	s := a.latest()
	commits, err := a.log.Between(a.ctx, s, a.through, s.Number)
	a.must(err)
	a.through = s.Number
	for _, c := range commits {
		for _, change := range c.Changes {
			if change.Who == "the collector" {
				a.judge(change, c.TimeMs)
			}
			a.apply(change, c.TimeMs)
		}
	}
}

func (a *ages) apply(c namespace.Change, nowMs int64) {
	before := maps.Clone(a.touchedMs)
	maps.DeleteFunc(a.touchedMs, func(path string, _ int64) bool {
		return c.Type != namespace.Update && api.Within(path, c.Path) || c.Type == namespace.Move && api.Within(path, c.From)
	})
	for path := range before {
		if c.From != "" && api.Within(path, c.From) {
			a.touchedMs[c.Path+path[len(c.From):]] = nowMs
		}
	}
	for _, path := range c.Paths() {
		if c.Type != namespace.Remove {
			a.touchedMs[path] = nowMs
		}
	}
}

func (a *ages) judge(c namespace.Change, nowMs int64) {
	a.expired++
	if c.Type != namespace.Remove || !c.Trash {
		a.t.Fatalf("expiry did not send %s to the trash", c.Path)
	}
	for path, touchedMs := range a.touchedMs {
		rule := "/s"
		if api.Within(path, "/s/a/b") {
			rule = "/s/a/b"
		}
		age := time.Duration(nowMs-touchedMs) * time.Millisecond
		if api.Within(path, c.Path) && (age < lifetimes[rule] || !strings.HasPrefix(path, rule+"/")) {
			a.t.Fatalf("expiry took %s with %s, at the age of %v", path, c.Path, age)
		}
	}
}

func (w *world) randomChange() []*api.Op {
	pick := func(choices ...string) string { return choices[w.rand.IntN(len(choices))] }
	dir := func() string { return pick("/s", "/s", "/keep") + pick("/a", "/b", "/c") + pick("", "/a", "/b") }
	from, to, file := dir(), dir(), pick("/x", "/y", "/z")
	put := w.put(to + file)
	put.GetPut().Replace = true
	tail := []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: []byte("more")}}}
	longAgo := &api.Metadata{MtimeNs: new(int64(1))}
	choices := [][]*api.Op{
		{mkdir(to), put},
		{mkdir(to), put, {Op: &api.Op_Update{Update: &api.Update{Path: to + file, Metadata: longAgo}}}},
		{{Op: &api.Op_Patch{Patch: &api.Patch{Path: to + file, Edits: tail}}}},
		{{Op: &api.Op_Move{Move: &api.Move{From: from + file, To: to + file, Replace: true}}}},
		{{Op: &api.Op_Move{Move: &api.Move{From: from, To: to}}}},
		{{Op: &api.Op_Copy{Copy: &api.Copy{From: from, To: to}}}},
	}
	return choices[w.rand.IntN(len(choices))]
}

func TestExpiryRacesWithWritersAndTakesNothingYoung(t *testing.T) {
	for seed := *expirySeed; seed < *expirySeed+8; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorldWith(t, options{seed, checkpointEvery}, func(w *world) {
				model := &ages{world: w, touchedMs: map[string]int64{}, through: w.latest().Number}
				w.do(mkdir("/s/a/b"))
				for _, path := range slices.Sorted(maps.Keys(lifetimes)) {
					w.setRule(path, lifetimes[path])
				}
				for range 100 {
					pass := w.stopExpiring() // Writers get in between its look and its removals.
					for range w.rand.IntN(5) {
						_, _ = w.try(w.randomChange()...)
					}
					w.must(pass.wake())
					model.follow()
					time.Sleep(time.Duration(1000+w.rand.IntN(6000)) * time.Millisecond)
				}
				for range 12 { // Each level of emptied directories takes a lifetime of its own.
					w.must(w.gc.applyRules(w.ctx))
					time.Sleep(time.Minute)
				}
				model.follow()
				for path := range model.touchedMs {
					if api.Within(path, "/s") && !api.Within("/s/a/b", path) {
						w.t.Errorf("%s has not expired", path)
					}
				}
				if model.expired < 10 {
					w.t.Errorf("only %d items expired", model.expired)
				}
			})
		})
	}
}

// stopExpiring has another server look at the tree, and stop before it acts on that.
func (w *world) stopExpiring() *sleeper {
	s := &sleeper{result: make(chan error, 1)}
	s.closeAt(string(BeforeRules))
	g := w.newCollector(&s.gate)
	go func() { s.result <- g.applyRules(w.ctx) }()
	<-s.reached
	return s
}

func TestARuleThatChangesStopsAPassThatIsUnderWay(t *testing.T) {
	for label, change := range map[string]func(*world){
		"cleared":    func(w *world) { w.setRule("/s", 0) },
		"lengthened": func(w *world) { w.setRule("/s", time.Hour) },
		"overruled":  func(w *world) { w.setRule("/s/a", time.Hour) },
	} {
		t.Run(label, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.fill(3, "/s/a")
				w.setRule("/s", time.Minute)
				time.Sleep(2 * time.Minute)
				before, pass := w.snapshot(), w.stopExpiring()
				change(w)
				w.must(pass.wake())
				if !maps.Equal(w.snapshot().contents, before.contents) {
					w.t.Error("something expired by the former rule")
				}
			})
		})
	}
}

// expires makes a pass of the rules every minute for some time, and reports whether a directory has gone by then.
func (w *world) expires(dir string, within time.Duration) bool {
	for range within / time.Minute {
		time.Sleep(time.Minute)
		w.must(w.stopExpiring().wake())
	}
	_, stays := w.snapshot().contents[dir+"/"]
	return !stays
}

func TestAgesCountFromWhenAPathCameUnderItsRule(t *testing.T) {
	const short, long = 10 * time.Minute, time.Hour
	for label, after := range map[string]time.Duration{"shortened": short, "cleared": 0} {
		t.Run(label, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.do(mkdir("/s/a/keep/d"))
				w.setRule("/s", short)
				w.setRule("/s/a/keep", long)
				w.expires("/s", short)
				w.do(mkdir("/s/other"))
				w.expires("/s", short/2)
				w.setRule("/s/a/keep", after)
				if w.expires("/s/a/keep/d", short-2*time.Minute) {
					w.t.Error("it went before its new time")
				}
				if !w.expires("/s/other", 0) {
					w.t.Error("the change has delayed the rule above")
				}
				if !w.expires("/s/a/keep/d", short) {
					w.t.Error("it has outlasted its new time")
				}
				b, err := w.newCollector(new(gate)).rulesAsOfNow(w.ctx)
				w.must(err)
				if rows := len(b.rules); after == 0 && rows != 1 {
					w.t.Errorf("one rule is left, in %d rows", rows)
				}
			})
		})
	}
}

func TestAPathThatIsTooLongStopsNoRule(t *testing.T) {
	inWorld(t, func(w *world) {
		step := "/" + strings.Repeat("n", api.MaxName)
		deep := strings.Repeat(step, api.MaxPath/len(step)-2)
		w.do(mkdir("/s/a" + deep + step))
		w.do(&api.Op{Op: &api.Op_Move{Move: &api.Move{From: "/s/a", To: "/s" + step}}})
		w.setRule("/s", 3*time.Minute)
		w.expires("/s", 2*time.Minute)
		w.do(mkdir("/s" + step + deep + "/young"))
		if !w.expires("/s"+step, 5*time.Minute) {
			w.t.Error("it has outlasted its time")
		}
	})
}

func TestExpirySparesAnUploadWhileItsLeaseLasts(t *testing.T) {
	for _, home := range []string{"/s", "/s/project", "/s/lab/project"} {
		t.Run(home, func(t *testing.T) {
			t.Parallel()
			checkUploadIsSpared(t, home, 0)
		})
	}
	t.Run("behind many entries", func(t *testing.T) {
		t.Parallel()
		checkUploadIsSpared(t, "/s/lab/z/project", 12_000)
	})
	t.Run("beyond the search", func(t *testing.T) { // It changes a bound, so it runs alone.
		defer func(usual int) { maxSearched = usual }(maxSearched)
		maxSearched = 1
		checkUploadIsSpared(t, "/s/lab/deep/down/project", 0)
	})
}

func checkUploadIsSpared(t *testing.T, home string, others int) {
	bubble(t, options{1, checkpointEvery}, func(w *world) {
		var siblings []*api.Op
		for i := range others {
			siblings = append(siblings, mkdir(fmt.Sprint("/s/lab/", i)))
		}
		for batch := range slices.Chunk(siblings, 1000) {
			w.do(batch...)
		}
		lease := w.lease(&api.TakeLease{Seconds: uint32(api.MaxLease.Seconds())})
		part := fmt.Sprintf("%s/.s3-upload-0.%d-%016x/00001", home, lease.Version, lease.Nonce)
		w.do(mkdir(part))
		w.setRule("/s", time.Minute)
		if w.expires(part, 5*time.Minute) {
			w.t.Error("a part went while its upload could be completed")
		}
		w.do(&api.Op{Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: lease}}})
		if !w.expires(part, time.Minute) {
			w.t.Error("a part has outlasted its upload")
		}
	})
}

// Neither a lock nor a task changes the stamps of the file that it uses.
func TestExpirySparesWhatIsInUse(t *testing.T) {
	taskIn := func(dir string) func(*api.Lease) *api.Op {
		return func(lease *api.Lease) *api.Op {
			return &api.Op{Op: &api.Op_Task{Task: &api.Task{Path: dir, Name: 1, Lease: lease}}}
		}
	}
	lock := func(*api.Lease) *api.Op {
		return &api.Op{Op: &api.Op_Lock{Lock: &api.Lock{Claim: 1, Path: "/p/s/a/used", Ranges: []*api.LockRange{{}}}}}
	}
	for label, use := range map[string]func(*api.Lease) *api.Op{
		"lock": lock, "task": taskIn("/p/s/a"), "task at the rule": taskIn("/p/s"), "task above it": taskIn("/p"),
	} {
		t.Run(label, func(t *testing.T) {
			inWorld(t, func(w *world) {
				want := func(when, path string, there bool) {
					b, err := (&collection{Collector: w.gc}).readRules(w.ctx)
					w.must(err)
					if _, err := b.tree.Lookup(b.state.Root, path); namespace.Absent(err) == there {
						w.t.Errorf("%s, %s should be there: %t", when, path, there)
					}
				}
				w.do(mkdir("/p/s/a"), w.put("/p/s/a/used"), w.put("/p/s/a/idle"))
				w.setRule("/p/s", time.Minute)
				time.Sleep(2 * time.Minute)
				pass := w.stopExpiring()
				take := &api.TakeClaimLease{Nonce: 1, Seconds: 30}
				lease := &api.Lease{Nonce: 1, Version: w.do(&api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: take}})}
				_, err := w.submit(w.ctx, &commit.Request{Write: &api.Write{Fence: &api.Fence{Lease: lease}}}, use(lease))
				w.must(err)
				w.must(pass.wake())
				want("after a pass that had begun", "/p/s/a/used", true)
				time.Sleep(5 * time.Second)
				w.must(w.gc.applyRules(w.ctx))
				want("after the next", "/p/s/a/used", true)
				want("after the next", "/p/s/a/idle", label != "lock")
				time.Sleep(2 * time.Minute)
				for range 2 {
					w.must(w.gc.applyRules(w.ctx))
					time.Sleep(2 * time.Minute)
				}
				want("once its user has died", "/p/s/a/used", false)
			})
		})
	}
}

func TestClearedRulesLeaveRoomForOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.do(mkdir("/s"))
		b, err := w.gc.rulesAsOfNow(w.ctx)
		w.must(err)
		for afterMs, want := range map[int64]api.Code{clearedMs: api.Code_OK, 1000: api.Code_OVER_QUOTA} {
			b.rules = slices.Repeat([]rule{{Key: "/other", Value: &catalog.ExpiryRule{AfterMs: afterMs}}}, maxRules)
			if _, err := b.rowFor(&api.ExpiryRule{Path: "/s", AfterMs: 1000}); api.CodeOf(err) != want {
				t.Errorf("beside rules of %d ms: %v", afterMs, err)
			}
		}
	})
}
