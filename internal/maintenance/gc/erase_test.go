package gc

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// holders counts the objects of the bucket that have some bytes.
func (w *world) holders(secret []byte) (n int) {
	for object, err := range w.store.List(w.ctx, "", "") {
		w.must(err)
		data, err := w.store.Get(w.ctx, object.Key, objstore.Range{})
		w.must(err)
		if bytes.Contains(data, secret) {
			n++
		}
	}
	return n
}

func TestDiscardedBytesLeaveTheBucket(t *testing.T) {
	routine := func(w *world) { w.collect(Request{Routine: true}) }
	for _, c := range []struct {
		name     string
		size     int
		maxSpans int
		named    bool
		collect  func(*world)
	}{
		{"a body goes with the next collection", 2000, maxSpans, false, routine},
		{"a body goes from a copy that keeps its room", 2000, 1, false, routine},
		{"earlier states of its directory go with an audit", 20, maxSpans, false, func(w *world) { w.collect(Request{Audit: true}) }},
		{"that audit comes by itself in an idle tree", 20, maxSpans, false, func(w *world) {
			for range 4 {
				routine(w)
				time.Sleep(time.Duration(auditHistories) * history)
			}
		}},
		{"what a name has kept goes with an audit after its release", 2000, maxSpans, true, func(w *world) {
			routine(w)
			w.do(release("kept"))
			w.age()
			w.collect(Request{Audit: true})
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			set(t, &maxSpans, c.maxSpans)
			inWorld(t, func(w *world) {
				secret := w.noise(c.size)
				w.fill(30, "/a", "/cohort", "/z")
				w.do(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: "/cohort/15x", Content: &api.Put_Data{Data: secret}}}})
				for round := range 3 { // Each of these packs of nodes has the directory, and stays nearly all alive.
					w.fill(1, "/cohort")
					w.fill(300, fmt.Sprint("/other/", round))
					w.age()
				}
				if c.named {
					w.do(name("kept", 0))
				}
				w.collect(Request{})
				w.destroy("/cohort/15x")
				w.age()
				if w.holders(secret) == 0 {
					t.Fatal("the search does not find the bytes")
				}
				c.collect(w)
				w.age()
				if n := w.holders(secret); n != 0 {
					t.Errorf("%d objects still have the bytes", n)
				}
				w.readsBack(w.snapshot())

				w.age()
				w.collect(Request{})
				w.age()
				if again := w.collect(Request{Routine: true}); again.GetCompactedPacks() != 0 {
					t.Errorf("%d packs are copied once more", again.GetCompactedPacks())
				}
			})
		})
	}
}

func putBytes(path string, data []byte) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Replace: true, Content: &api.Put_Data{Data: data}}}}
}

func discard(id string) *api.Op {
	return &api.Op{Op: &api.Op_EmptyTrash{EmptyTrash: &api.EmptyTrash{Id: id}}}
}

func TestAnOldItemOfTheTrashIsErasedByTheNextCollection(t *testing.T) {
	inWorld(t, func(w *world) {
		secret := w.noise(2000)
		w.do(mkdir("/cohort"), putBytes("/cohort/15x", secret))
		w.fill(300, "/cohort")
		w.age()
		id := catalog.ChangeKey(w.do(remove("/cohort/15x")), 0)
		w.age()
		w.collect(Request{})
		w.do(discard(id))
		w.collect(Request{})
		w.age()
		if n := w.holders(secret); n != 0 {
			t.Errorf("%d objects still have the bytes", n)
		}
	})
}

// audit returns what an audit says may keep discarded bytes, and demands that it fails if that is anything.
func (w *world) audit() string {
	w.t.Helper()
	var last *api.Collection
	err := w.gc.CollectFor(w.ctx, Request{Audit: true, Progress: func(c *api.Collection) { last = c }})
	keptBy := strings.Join(last.GetKeptBy(), "\n")
	if last.GetStep() != "done" || (keptBy != "") != errors.Is(err, api.Code_CONFLICT) {
		w.t.Fatalf("the audit gave %v, at the step %q, and named %q", err, last.GetStep(), keptBy)
	}
	return keptBy
}

func TestAnAuditNamesWhatKeepsDiscardedBytes(t *testing.T) {
	const day = 24 * 60 * 60
	type remedy func()
	for _, c := range []struct {
		name, named string
		keep        func(w *world, secret []byte) remedy
	}{
		{"a pin", "the pin of version", func(w *world, _ []byte) remedy {
			pin := w.lease(&api.TakeLease{Seconds: day, Pin: true})
			return func() { w.do(dropLease(pin)) }
		}},
		{"a pin of a version whose name has gone", "the pin of version", func(w *world, _ []byte) remedy {
			version := w.do(name("kept", 0))
			pin := w.lease(&api.TakeLease{Seconds: day, Pin: true, Version: version})
			w.age()
			w.must(w.gc.writeNames(w.ctx))
			w.do(release("kept"))
			return func() { w.do(dropLease(pin)) }
		}},
		{"an upload", "the upload with lease", func(w *world, secret []byte) remedy {
			lease := w.lease(&api.TakeLease{Seconds: day})
			w.must(w.store.Put(w.ctx, w.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(lease), block.Sum(secret)), secret))
			return func() { w.do(dropLease(lease)) }
		}},
		{"a full bucket", "too full", func(w *world, _ []byte) remedy {
			w.gc.cfg.Full = func() bool { return true }
			return func() { w.gc.cfg.Full = func() bool { return false } }
		}},
		{"a damaged neighbour", "it is damaged", func(w *world, _ []byte) remedy {
			found, err := namespace.NewReader(w.log.BlockStore.Source(w.ctx)).Lookup(w.latest().Checkpoint.Root, "/cohort/7")
			w.must(err)
			flip := func() {
				committest.FlipBit(w.t, w.store, w.log.BlockStore.Layout.Pack(found.Body.Pack), int(found.Body.Offset+found.Body.Length-1))
			}
			flip()
			w.gc.cfg.Log = w.newLog(catalogOnly{w})
			return flip
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				secret := w.noise(2000)
				w.do(mkdir("/cohort"), putBytes("/cohort/15x", secret))
				w.fill(300, "/cohort")
				w.age()
				w.collect(Request{})
				letGo := c.keep(w, secret)
				w.age()
				if keptBy := w.audit(); keptBy != "" {
					t.Errorf("nothing has been discarded, and the audit names %s", keptBy)
				}
				w.destroy("/cohort/15x")
				if keptBy := w.audit(); !strings.Contains(keptBy, "the history") {
					t.Errorf("within the history, the audit names %q", keptBy)
				}
				w.age()
				keptBy := w.audit()
				w.age()
				if n := w.holders(secret); n == 0 || !strings.Contains(keptBy, c.named) {
					t.Errorf("%d objects have the bytes, and the audit names %q", n, keptBy)
				}

				letGo()
				w.lease(&api.TakeLease{Seconds: day, Pin: true}) // These two have come after the discard.
				w.lease(&api.TakeLease{Seconds: day})
				w.age()
				w.fill(1, "/later")
				w.age()
				keptBy = w.audit()
				w.age()
				if n := w.holders(secret); n != 0 || keptBy != "" {
					t.Errorf("%d objects still have the bytes, and the audit names %q", n, keptBy)
				}
			})
		})
	}
}

var erasureSeed = flag.Uint64("erasure-seed", 1, "the first seed of the random test of erasure")

// Files of every size get random pasts, and are then erased. An audit that names nothing must have left nothing.
func TestAnAuditThatNamesNothingHasErasedEverything(t *testing.T) {
	for seed := *erasureSeed; seed < *erasureSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { inWorldWith(t, options{seed, checkpointEvery}, eraseAtRandom) })
	}
}

func eraseAtRandom(w *world) {
	const path, day = "/cohort/15x", 24 * 60 * 60
	var secrets [][]byte
	var leases []*api.Lease
	write := func() {
		secret := w.noise([]int{20, 64, 65, 2000, 5000}[w.rand.IntN(5)])
		secrets = append(secrets, secret)
		if len(secret) < 5000 {
			w.do(putBytes(path, secret))
			return
		}
		lease, hash := w.lease(&api.TakeLease{Seconds: day}), block.Sum(secret)
		w.must(w.store.Put(w.ctx, w.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(lease), hash), secret))
		upload := &api.Upload{WriteLease: lease, Chunks: []*api.Chunk{{Sha256: hash[:], Size: uint64(len(secret))}}}
		w.do(&api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Replace: true, Content: &api.Put_Upload{Upload: upload}}}})
	}
	meanwhile := []func(){
		w.age,
		func() { time.Sleep(checkpointEvery) },
		func() { w.fill(1+w.rand.IntN(200), "/cohort") },
		func() { w.fill(300, fmt.Sprint("/other/", w.rand.IntN(3))) },
		func() { w.collect(Request{Routine: true}) },
		func() { w.collect(Request{Recount: w.rand.IntN(3) == 0}) },
		func() { leases = append(leases, w.lease(&api.TakeLease{Seconds: day, Pin: true})) },
		func() { // This upload is never committed.
			lease, secret := w.lease(&api.TakeLease{Seconds: day}), w.noise(5000)
			leases, secrets = append(leases, lease), append(secrets, secret)
			w.must(w.store.Put(w.ctx, w.log.BlockStore.Layout.Chunk(namespace.WriteLeaseOf(lease), block.Sum(secret)), secret))
		},
		func() {
			if len(leases) > 0 {
				w.do(dropLease(leases[0]))
				leases = leases[1:]
			}
		},
	}
	past := append(slices.Clone(meanwhile), write, write,
		func() { w.must(w.untrash(catalog.ChangeKey(w.do(remove(path)), 0), "")) },
		func() { w.must(w.restore(w.do(mkdir("/now")), path, path)()) },
	)
	some := func(n int, actions []func()) {
		for range w.rand.IntN(n) {
			actions[w.rand.IntN(len(actions))]()
		}
	}
	w.fill(30, "/cohort")
	write()
	some(16, past)
	w.do(remove(path))
	some(4, meanwhile)
	for item, err := range w.trashed() {
		w.must(err)
		w.do(discard(item.ID.String()))
	}
	for round := 0; ; round++ {
		some(4, meanwhile[:6])
		keptBy := w.audit()
		if keptBy == "" {
			break
		}
		if round == 4 {
			w.t.Fatalf("all that it named has gone, and the audit names %s", keptBy)
		}
		for lease, err := range catalog.Leases.Scan(w.log.Catalog(w.ctx, w.latest()), "") {
			w.must(err)
			if id, _ := block.ParseWriteLease(lease.Key); strings.Contains(keptBy, lease.Key) {
				w.do(dropLease(&api.Lease{Version: id.Number, Nonce: id.Nonce}))
			}
		}
		w.age()
	}
	w.age()
	for _, secret := range secrets {
		if n := w.holders(secret); n != 0 {
			w.t.Errorf("%d objects still have a content of %d bytes", n, len(secret))
		}
	}
	w.readsBack(w.snapshot())
}

func TestAnAuditNamesTheCatalogIfAnEarlierReleasePutBytesThere(t *testing.T) {
	for name, before := range map[string]func(*world){
		"its row is there": (*world).age,
		"that release has deleted its row": func(w *world) {
			w.age()
			w.collect(Request{})
			row, err := catalog.Schedules.Get(w.log.Catalog(w.ctx, w.latest()), "")
			w.must(err)
			row.Value.BytesUntil = 0
			w.amend(catalog.Schedules.Set("", row.Value))
		},
		"a collection was cut short after it": func(w *world) {
			w.age()
			stopped := w.stopAt(BeforeFinish)
			w.collect(Request{})
			if stopped.wake() == nil {
				w.t.Fatal("the collection that was overtaken has ended well")
			}
		},
	} {
		t.Run(name, func(t *testing.T) { eraseFromTheCatalog(t, before) })
	}
}

func eraseFromTheCatalog(t *testing.T, before func(*world)) {
	inWorld(t, func(w *world) {
		secret := w.noise(40)
		_, upload := w.upload("/key", time.Minute)
		tail := &api.Patch{Path: "/key", Edits: []*api.Edit{{Append: true, Content: &api.Edit_Data{Data: secret}}}}
		w.do(upload, &api.Op{Op: &api.Op_Patch{Patch: tail}})
		id := catalog.ChangeKey(w.do(remove("/key")), 0)
		w.must(w.untrash(id, "")) // Unlike a server of this release, it leaves the bytes in the entry.
		w.age()
		w.destroy("/key")
		before(w)
		for round := 0; ; round++ {
			keptBy := w.audit()
			if keptBy == "" {
				break
			}
			if round == 10 {
				t.Fatalf("the audit still names %s", keptBy)
			}
			w.age()
		}
		w.age()
		if n := w.holders(secret); n != 0 {
			t.Errorf("the audit names nothing, and %d objects have the bytes", n)
		}
	})
}

// Checkpoints rewrite the catalog only as fast as it changes, unless an audit hurries them.
func TestTheAuditOfAQuietTreePassesAfterAnUpgrade(t *testing.T) {
	inWorld(t, func(w *world) {
		w.do(w.put("/key"))
		w.destroy("/key")
		for batch := range 30 {
			var rows []catalog.Change
			for i := range 1000 {
				key := catalog.RestoreKey(1<<40, fmt.Sprint(batch, "/", i))
				rows = append(rows, catalog.Restores.Set(key, &catalog.Restore{Version: 1 << 40, Path: key}))
			}
			w.amend(rows...)
		}
		w.age()
		w.collect(Request{})
		row, err := catalog.Schedules.Get(w.log.Catalog(w.ctx, w.latest()), "")
		w.must(err)
		row.Value.BytesUntil = 0
		w.amend(catalog.Schedules.Set("", row.Value))
		for round := 0; w.audit() != ""; round++ {
			if round == 10 {
				w.t.Fatalf("the audit still names %s", w.audit())
			}
			w.age()
		}
	})
}

func TestTheRowsOfRestoresExpireWithTheTrash(t *testing.T) {
	inWorld(t, func(w *world) {
		rows := func() (n int) {
			for _, err := range catalog.Restores.Scan(w.log.Catalog(w.ctx, w.latest()), "") {
				w.must(err)
				n++
			}
			return n
		}
		for _, path := range []string{"/a", "/b", "/c"} {
			w.do(w.put(path))
			w.must(w.untrash(catalog.ChangeKey(w.do(remove(path)), 0), ""))
		}
		w.do(w.put("/later"), remove("/later"))
		w.collect(Request{})
		if n := rows(); n != 3 {
			t.Fatalf("%d rows are left of 3 new ones", n)
		}
		time.Sleep(trashLifetime)
		w.age()
		w.collect(Request{})
		if n := rows(); n != 0 {
			t.Errorf("%d rows are left", n)
		}
	})
}
