package commitlog

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var catalogRows = flag.Uint64("rows", 30_000, "how many rows the large catalog has")

// agingCatalog is a catalog that is checkpointed again and again, each time by a server with nothing cached.
type agingCatalog struct {
	t     *testing.T
	store objstore.Store
	last  *Checkpoint
	packs []Pack            // These have not been freed yet.
	rows  map[uint64]uint64 // This is what the catalog should hold.
}

func (a *agingCatalog) coldLog() Log {
	return Log{BlockStore: blockstore.New(a.t.Context(), blockstore.Config{Layout: "tree", Store: a.store, Bulk: a.store, CacheBytes: 1})}
}

// step sets these rows, or deletes those whose value is 0, writes a checkpoint, and frees the packs that it does not need.
// It returns the bytes that the checkpoint wrote and the requests with which it read.
func (a *agingCatalog) step(changes map[uint64]uint64, others ...catalog.Change) (written, reads uint64) {
	ctx := a.t.Context()
	d := NewDraft(a.coldLog().BlockStore.Source(ctx), a.last.state())
	d.state.Number++
	for key, value := range changes {
		change := catalog.Settings.Set(catalog.Ascending(key), &catalog.Setting{Value: value})
		change.Delete = value == 0
		a.rows[key] = value
		if err := d.apply(change); err != nil {
			a.t.Fatal(err)
		}
	}
	if err := d.apply(others...); err != nil {
		a.t.Fatal(err)
	}
	l := a.coldLog()
	p := l.NewPacker(ctx, block.WriteLease{Number: d.state.Number})
	cp, err := p.CheckpointState(ctx, d.Freeze(), new(ReplySnapshot))
	if err != nil || p.Wait() != nil {
		a.t.Fatal(err)
	}
	a.last = cp
	for _, pack := range cp.Packs {
		written += pack.Size
	}
	for a.packs = append(a.packs, cp.Packs...); a.packs[0].ID.Number < cp.CatalogSince; a.packs = a.packs[1:] {
		if err := a.store.Delete(ctx, l.BlockStore.Layout.Copies(a.packs[0].ID)...); err != nil {
			a.t.Fatal(err)
		}
	}
	return written, l.BlockStore.BlockReads.Load()
}

func (a *agingCatalog) check() {
	found := 0
	src := a.coldLog().BlockStore.Scan(a.t.Context(), time.Minute)
	for row, err := range catalog.Settings.Scan(catalog.Open(src, catalog.TreeAt(a.last.Catalog)), "") {
		if err != nil || row.Value.GetValue() != a.rows[catalog.Number(row.Key)] {
			a.t.Fatalf("row %s is %v: %v", row.Key, row.Value, err)
		}
		found++
	}
	for _, value := range a.rows {
		if value != 0 {
			found--
		}
	}
	if found != 0 {
		a.t.Errorf("the catalog has %d rows too many", found)
	}
}

func TestAPassThatIsAskedForBeginsAfreshAndIsMadeOnce(t *testing.T) {
	a := &agingCatalog{t: t, store: objstore.NewMemory(), last: genesis(), rows: map[uint64]uint64{}}
	random, all := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	for n := range uint64(30_000) {
		all[n] = random.Uint64() | 1
	}
	whole, _ := a.step(all)
	a.step(nil) // An ordinary pass is now under way.

	before := a.last.Number + 1
	a.step(nil, catalog.Settings.Set(catalog.RenewBeforeKey, &catalog.Setting{Value: before}))
	if a.last.CatalogSince < before {
		t.Errorf("the catalog needs the packs from %d on, and was asked to leave those before %d", a.last.CatalogSince, before)
	}
	if written, _ := a.step(nil); written > whole/4 {
		t.Errorf("the next checkpoint wrote %d bytes of %d", written, whole)
	}
	a.step(nil, catalog.Settings.Delete(catalog.RenewBeforeKey))
	a.check()
}

// A checkpoint once wrote the whole catalog now and then, and a large one outlasted its timeout every time.
func TestALargeCatalogIsRenewedALittleAtATime(t *testing.T) {
	a := &agingCatalog{t: t, store: objstore.NewMemory(), last: genesis(), rows: map[uint64]uint64{}}
	random, all := rand.New(rand.NewPCG(1, 2)), map[uint64]uint64{}
	for n := range *catalogRows {
		all[n] = random.Uint64() | 1
	}
	whole, _ := a.step(all)

	var mostWritten, mostReads, mostKept uint64
	steps := 0
	for passes := 0; passes < 3; steps++ {
		// Rows come and go on both sides of the pass, and a run of deletes makes leaves merge and disappear.
		changes, run := map[uint64]uint64{}, random.Uint64N(*catalogRows)
		for i := range uint64(60) {
			changes[run+i] = 0
		}
		for range 5 {
			changes[random.Uint64N(2**catalogRows)] = random.Uint64() | 1
		}
		since := a.last.CatalogSince
		written, reads := a.step(changes)
		if a.last.CatalogSince > since {
			passes++
			a.check()
		}
		var kept uint64
		for _, pack := range a.packs {
			kept += pack.Size
		}
		mostWritten, mostReads, mostKept = max(mostWritten, written), max(mostReads, reads), max(mostKept, kept)
		if kept > 10*whole {
			t.Fatalf("after %d checkpoints, %d bytes are kept for a catalog of %d", steps, kept, whole)
		}
	}
	t.Logf("a catalog of %d bytes, %d checkpoints: at most %d bytes written, %d requests, and %d bytes kept", whole, steps, mostWritten, mostReads, mostKept)
	if mostWritten > 256<<10 || mostReads > 50 {
		t.Error("a checkpoint did too much")
	}
}
