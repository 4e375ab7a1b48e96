package fsck_test

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// The check begins while the store still hides nearly everything.
func TestASoundTreeIsCheckedOnce(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/wide", 200)
		for i := range 40 {
			w.Do("cp /wide /wide/copy%d", i)
		}
		w.upload("/small", 1)
		w.upload("/large", 3)
		last := w.Do("name v; cp /wide /gone; rm -r /gone -force; mkdir -p %s", strings.Repeat("/d", 3000))
		r := w.check(&api.CheckRequest{Data: true})
		w.wantDamage(r)
		if r.GetVersion() < last || r.GetChunks() != 4 || r.GetBodies() < 201 || r.GetNodes() < 3000 || r.GetNodes() > 3300 || r.GetCommits() < last-1 || len(r.leaks) > 0 {
			t.Errorf("got {%v}, and leaks %v", r.CheckTotals, r.leaks)
		}
		if pin, _ := catalog.Leases.First(w.Log.Catalog(t.Context(), w.Latest()), ""); pin.Value != nil {
			t.Errorf("it left {%v}", pin.Value)
		}
	})
}

// electing is a replica whose register has no leader for a while.
type electing struct {
	fsck.Replica
	until time.Time
}

func (e electing) Latest(ctx context.Context) (*commitlog.State, error) {
	if time.Now().Before(e.until) {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "no quorum")
	}
	return e.Replica.Latest(ctx)
}

func TestACheckThatBeginsDuringAnElectionWaitsForIt(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/run", 3)
		w.wantDamage(w.check(nil, func(cfg *fsck.Config) { cfg.Replica = electing{cfg.Replica, time.Now().Add(5 * time.Second)} }))
	})
}

func TestDamageIsReportedByPath(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/lost", 1)
		Checkpoint()
		w.fill("/a/flipped", 3)
		w.fill("/a/sound", 3)
		absent, altered := w.upload("/absent", 3), w.upload("/altered", 1)
		Checkpoint()
		awaitStore()
		w.remove(w.layout.Pack(w.entry("/lost/000").Body.Pack))
		w.Flip(w.entry("/a/flipped").Children.Ref())
		w.Flip(w.entry("/a/sound/001").Body)
		w.remove(absent)
		FlipBit(t, w.Store, altered, 0)
		awaitStore()
		want := []string{
			"/a/flipped in the live tree: " + w.entry("/a/flipped").Children.Ref().String(),
			"/a/sound/001 in the live tree: block ...do not match their hash",
			"/absent in the live tree: " + absent + " is missing",
			"/lost/000 in the live tree: packs/...is missing",
		}
		w.wantDamage(w.check(nil), want...)
		w.wantDamage(w.check(&api.CheckRequest{Data: true}), slices.Insert(want, 3, "/altered in the live tree: ...do not match their hash")...)
	})
}

func TestDamageInWhatIsOnlyHeld(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		var bodies []*block.Ref
		var versions []uint64
		for _, dir := range []string{"/named", "/pinned", "/trashed", "/old"} {
			versions = append(versions, w.fill(dir, 1))
			Checkpoint()
			bodies = append(bodies, w.entry(dir+"/000").Body)
			if dir == "/trashed" {
				w.Do("rm -r /trashed -force")
			} else {
				w.Do("rm %s/000", dir)
			}
		}
		w.Do("name v at=%d", versions[0])
		w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Seconds: 3600, Pin: true, Version: versions[1]}}})
		head := w.Register.Root().Head
		awaitStore()
		for _, body := range bodies {
			w.Flip(body)
		}
		w.Lose(head.Pack())
		w.Flip(w.Latest().Checkpoint.ReplyCache)
		awaitStore()
		w.wantDamage(w.check(nil),
			" in the catalog: block", fmt.Sprintf(" in version %d: log/...is missing", head.Number),
			"/named/000 in the name v:", fmt.Sprintf("/old/000 in version %d:", versions[3]), "/pinned/000 in the pin", "/trashed/000 in the trash")
	})
}

func TestDamageInTheTrashsOwnTree(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/d", 200)
		Checkpoint()
		last := w.entry("/d/199").Body
		for i := range 200 {
			w.Do("rm /d/%03d -trash", i)
		}
		Checkpoint()
		root, err := w.Reader().Root(btree.At[*namespace.Entry](w.Latest().Checkpoint.Trash.Runs[0].Root))
		w.must(err)
		awaitStore()
		w.Flip(root.Children[1].Ref())
		w.Flip(last)
		awaitStore()
		w.wantDamage(w.check(nil), " in the trash: block", "/d/199 in the trash")
	})
}

func TestDamageInANamesOwnTree(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/d", 1)
		named := w.Do("name v")
		w.Do("rm /d/000")
		ctx, stop := context.WithCancel(t.Context())
		go w.collector().Run(ctx)
		Pass(2 * time.Minute)
		stop()
		awaitStore()
		w.wantDamage(w.check(nil))
		v, err := w.Log.Open(t.Context(), w.Latest(), named, nil, "/")
		w.must(err)
		found, err := w.Reader().Lookup(v.Root, "/d/000")
		w.must(err)
		w.Flip(found.Body)
		awaitStore()
		w.wantDamage(w.check(nil), "/d/000 in the name v:")
	})
}

// A name between two checkpoints keeps the commits that lead to it, long after history has let go of them.
func TestTheCommitsOfANameBehindTheHorizon(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.Do("put /f; name v")
		head := w.Register.Root().Head
		w.Do("rm /f")
		awaitStore()
		w.collect()
		awaitStore()
		if r := w.check(nil); len(r.damage)+len(r.leaks) > 0 {
			t.Errorf("got %v and %v", r.damage, r.leaks)
		}
		w.Lose(head.Pack())
		awaitStore()
		w.wantDamage(w.check(nil), " in the name v: log/...is missing")
	})
}

// Such damage has the right hashes: it takes a bug to make it.
func TestACheckBeforeTheUpgradeTakesACommitThatOnlyTheRegisterHas(t *testing.T) {
	simulate(t, func(_ *testing.T, w *world) {
		w.Do("put /f")
		head := w.Register.Root().Head
		carried, err := w.Log.Commit(w.t.Context(), head)
		w.must(err)
		awaitStore()
		w.Lose(head.Pack())
		awaitStore()
		w.wantDamage(w.check(nil, func(cfg *fsck.Config) {
			cfg.ReadOnly = true
			cfg.AwaitStored = func(context.Context, *commitlog.State) error { return errors.New("nobody is going to store it") }
			cfg.Carried = func(_ context.Context, id commitlog.ID) (*commitlog.Commit, error) {
				return map[uint64]*commitlog.Commit{head.Number: carried}[id.Number], nil
			}
		}))
	})
}

func TestATreeThatContradictsItself(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/dir", 2)
		w.upload("/upload", 1)
		Checkpoint()
		w.fill("/dropped", 1)
		Checkpoint()
		count, size := *w.entry("/dir"), *w.entry("/dir/000")
		count.Files, size.Size = count.Files+1, size.Size-1
		for path, forged := range map[string]*namespace.Entry{"/count": &count, "/size": &size} {
			op := &api.Op{Op: &api.Op_Copy{Copy: &api.Copy{From: "/", To: path, At: &api.At{Which: &api.At_Number{Number: 1}}}}}
			w.SendRequest(&commit.Request{Write: WriteOf(op), Externals: []*commit.ExternalSubtree{{Entry: forged.Append(nil)}}}).Outcome()
		}
		_, err := w.commit(t.Context(), &commit.Amendment{Change: commit.RowsOf(
			catalog.Packs.Delete(w.entry("/dropped/000").Body.Pack.String()))})
		w.must(err)
		r := w.check(nil)
		r.damage = slices.DeleteFunc(r.damage, func(d string) bool { return !strings.Contains(d, "live tree") })
		w.wantDamage(r, "/count in the live tree: its totals", "/dropped/000 in the live tree: ...does not keep its pack",
			"/size in the live tree: its size")
	})
}

func TestLeaksAreWhatTheCollectorSweeps(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/dir", 2)
		w.upload("/upload", 1)
		writeLease := block.WriteLease{Number: w.DoOps(&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: 1, Seconds: 3600}}}), Nonce: 1}
		orphans := []string{
			w.layout.Pack(block.PackID{Number: 2, Nonce: 9, Kind: block.Commit}),
			w.layout.Pack(block.PackID{Number: 2, Nonce: 9, Kind: block.Nodes}),
		}
		awaited := []string{w.layout.Chunk(writeLease, block.Hash{}), w.layout.Pack(writeLease.Pack(block.Nodes)), w.layout.Pack(block.PackID{Number: 999, Kind: block.Nodes})}
		for _, key := range slices.Concat(orphans, awaited) {
			w.must(w.Store.Put(t.Context(), key, []byte("12345")))
		}
		awaitStore()
		r := w.check(nil)
		if slices.Sort(r.leaks); !slices.Equal(r.leaks, orphans) || r.GetLeakedBytes() != 10 {
			t.Errorf("got leaks %v, want %v", r.leaks, orphans)
		}
		awaitStore() // The sweep can find the commits of that check's pin only once they are listed.
		w.collect()
		awaitStore()
		if r = w.check(nil); len(r.leaks)+len(r.damage) > 0 {
			t.Errorf("after a collection: %v, %v", r.leaks, r.damage)
		}
	})
}

// heldStore holds every read of one key until the gate opens.
type heldStore struct {
	objstore.Store
	key           string
	reached, gate chan struct{}
	once          *sync.Once
}

func (s heldStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if key == s.key {
		s.once.Do(func() { close(s.reached) })
		<-s.gate
	}
	return s.Store.Get(context.WithoutCancel(ctx), key, r)
}

// meanwhile makes a check that stops at its first read of a pack, while something else happens.
func (w *world) meanwhile(pack block.PackID, do func()) result {
	s := heldStore{w.Store, w.layout.Pack(pack), make(chan struct{}), make(chan struct{}), new(sync.Once)}
	w.Store = s
	defer func() { w.Store = s.Store }()
	go func() {
		<-s.reached
		do()
		w.collect()
		w.collect()
		awaitStore()
		if _, err := s.Head(w.t.Context(), s.key); !errors.Is(err, objstore.ErrMissing) {
			w.t.Errorf("the collector left %s: %v", s.key, err)
		}
		close(s.gate)
	}()
	return w.check(nil)
}

func TestAPackIsCompactedUnderTheCheck(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/dead", 100)
		w.fill("/live", 5)
		Checkpoint()
		w.Do("rm -r /dead -force")
		// The pin keeps what the check began with, though the live tree drops it.
		r := w.meanwhile(w.entry("/live/000").Body.Pack, func() { w.Do("rm -r /live -force") })
		if w.wantDamage(r); r.GetBodies() < 5 {
			t.Errorf("got {%v}", r.CheckTotals)
		}
	})
}

func TestANameIsReleasedUnderTheCheck(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		version := w.fill("/named", 5)
		Checkpoint()
		pack := w.entry("/named/000").Body.Pack
		w.Do("name v at=%d; rm -r /named -force", version)
		w.wantDamage(w.meanwhile(pack, func() { w.Do("release v") }))
	})
}

func TestChurnAndCollectionRaiseNoFalseAlarm(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.Kill()
		w.Node = w.Lead("b", commit.Options{CheckpointEvery: 500 * time.Millisecond})
		ctx, stop := context.WithCancel(t.Context())
		collector := w.collector()
		var wg sync.WaitGroup
		wg.Go(func() { collector.Run(ctx) })
		wg.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				w.fill(fmt.Sprint("/runs/", i), 10)
				w.upload(fmt.Sprint("/upload", i%3), 1+i%2)
				if w.Do("name v%d", i); i >= 5 && i%8 != 0 {
					w.Do("release v%d; rm -r /runs/%d -force", i-5, i-5)
				}
			}
		})
		for range 6 {
			w.wantDamage(w.check(&api.CheckRequest{Data: true}))
		}
		stop()
		if wg.Wait(); collector.Collections.Load() == 0 {
			t.Error("nothing was collected")
		}
	})
}

// vast makes a directory that is large enough to be a landmark, out of clones, with one body and one upload of its own.
func (w *world) vast(dir string) (chunk string) {
	w.fill(dir, 1)
	chunk = w.upload(dir+"/large", 1)
	for i := range 16 {
		w.Do("cp %s %s/copy%d", dir, dir, i)
	}
	Checkpoint()
	return chunk
}

func TestAResumedCheckReadsOnlyWhatIsLeft(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		chunk := w.vast("/done")
		awaitStore()
		w.collect()
		first := w.check(nil)
		w.wantDamage(first)

		w.Do("mv /done /moved")
		w.fill("/left", 1)
		Checkpoint()
		awaitStore()
		w.Flip(w.entry("/left/000").Body)
		FlipBit(t, w.Store, chunk, 0)
		awaitStore()
		left := "/left/000 in the live tree: ..."
		resumed := w.check(&api.CheckRequest{Passed: first.landmarks})
		if w.wantDamage(resumed, left); resumed.GetChunks() != 0 {
			t.Errorf("it went beneath a landmark: {%v}", resumed.CheckTotals)
		}
		// Those landmarks did not read the chunks, so they count for nothing here.
		w.wantDamage(w.check(&api.CheckRequest{Passed: first.landmarks, Data: true}), left, "/moved/...do not match their hash")
	})
}

func TestNoLandmarkHidesDamage(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		chunk := w.vast("/vast")
		awaitStore()
		w.remove(chunk)
		awaitStore()
		first := w.check(nil)
		w.wantDamage(first, "/vast/...is missing")
		w.wantDamage(w.check(&api.CheckRequest{Passed: first.landmarks}), "/vast/...is missing")
	})
}

// Whoever waits for a mutex stops a bubble's clock, so with one around the reports this never ends.
func TestASlowReaderOfReportsStopsNothingElse(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.fill("/d", 3)
		w.reading = 5 * time.Second // progress comes due meanwhile
		w.wantDamage(w.check(&api.CheckRequest{}))
	})
}

func TestAWalkGoesDeeperThanAnyPathCanReach(t *testing.T) {
	simulate(t, func(t *testing.T, w *world) {
		w.Do("mkdir -p /chain%s", strings.Repeat("/d", 2099))
		for depth := 2100; depth < 30_000; depth *= 2 {
			w.Do("cp /chain /half; mv /half /chain%s", strings.Repeat("/d", depth))
		}
		// The chain is now 33,600 deep. It is hung beneath two more, each of half that depth, and gets a file near its end.
		w.Do("cp /chain%s /half", strings.Repeat("/d", 16_800))
		w.Do("put /bottom %s", strings.Repeat("ACGT", 100))
		Checkpoint()
		bottom, err := w.Reader().Lookup(w.Latest().Checkpoint.Root, "/bottom")
		w.must(err)
		body := bottom.Body
		w.Do("mv /bottom /chain%s/bottom", strings.Repeat("/d", 32_000))
		w.Do("cp /half /top; mv /chain /top%s; mv /top /chain", strings.Repeat("/d", 16_800))
		w.Do("mv /chain /half%s; mv /half /chain", strings.Repeat("/d", 16_800))
		Checkpoint()
		defer debug.SetMaxStack(debug.SetMaxStack(16 << 20)) // A recursion all the way down would take several times that.
		w.wantDamage(w.check(nil))

		awaitStore()
		w.Flip(body)
		awaitStore()
		w.wantDamage(w.check(nil), "/chain/d/d...")
	})
}
