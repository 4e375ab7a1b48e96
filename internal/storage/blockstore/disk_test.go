package blockstore

import (
	"context"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/diskcache"
)

// disk is a diskcache.Disk in memory, with faults.
type disk struct {
	size          int64
	refuses, rots bool
	hangs         context.Context // If it is set, reads wait for its end.

	mu    sync.Mutex
	packs map[block.PackID][]byte
}

const (
	ample = 1 << 40
	// scant leaves room for a pack or two beside the GiB that must stay free.
	scant = 1<<30 + 3*block.PackSize
)

func (k *disk) List() map[block.PackID]int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	sizes := map[block.PackID]int64{}
	for id, pack := range k.packs {
		sizes[id] = int64(len(pack))
	}
	return sizes
}

func (k *disk) Read(id block.PackID, offset, length int64) ([]byte, error) {
	if k.hangs != nil {
		<-k.hangs.Done()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.packs[id] == nil {
		return nil, fs.ErrNotExist
	}
	data := slices.Clone(k.packs[id][offset:][:length])
	if k.rots {
		data[length-1]++
	}
	return data, nil
}

func (k *disk) Write(id block.PackID, pack []byte) error {
	if k.refuses {
		return syscall.EIO
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.packs == nil {
		k.packs = map[block.PackID][]byte{}
	}
	k.packs[id] = pack
	return nil
}

func (k *disk) Remove(id block.PackID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.packs, id)
}

func (k *disk) Free() int64 {
	free := k.size
	for _, size := range k.List() {
		free -= size
	}
	return free
}

// withDisk returns a block store like d, with nothing in memory and this disk.
func withDisk(t *testing.T, d *Store, k *disk, limit int64) *Store {
	cfg := d.Config
	cfg.Disk = diskcache.New(k, limit)
	d = New(t.Context(), cfg)
	go d.FillDisk(t.Context())
	synctest.Wait()
	return d
}

// settledReads is reads, but lets the copies end after each.
func settledReads(t *testing.T, d *Store, refs []*block.Ref) (n int) {
	for _, ref := range refs {
		n += int(reads(t, d, d.Source(t.Context()), ref))
		synctest.Wait()
	}
	return n
}

// The tests' tree fills 6 packs with 16 blocks each.
const packs, blocks, blockSize = 6, 96, block.PackSize / 16

func TestADiskCostsOnlyTime(t *testing.T) {
	for name, c := range map[string]struct {
		disk                  func(context.Context) *disk
		limit                 int64
		leastHeld, mostHeld   int
		leastReads, mostReads int // These are from the store, after a restart.
	}{
		"sound":   {disk: func(context.Context) *disk { return &disk{size: ample} }, leastHeld: packs, mostHeld: packs},
		"limited": {func(context.Context) *disk { return &disk{size: ample} }, 2 * block.PackSize, 1, 2, 1, blocks},
		"small":   {func(context.Context) *disk { return &disk{size: scant} }, 0, 1, 2, 1, blocks},
		"full":    {func(context.Context) *disk { return &disk{} }, 0, 0, 0, blocks, blocks},
		"broken":  {func(context.Context) *disk { return &disk{size: ample, refuses: true} }, 0, 0, 0, blocks, blocks},
		"rotten":  {func(context.Context) *disk { return &disk{size: ample, rots: true} }, 0, 0, packs, blocks, blocks},
		"hung":    {func(ctx context.Context) *disk { return &disk{size: ample, hangs: ctx} }, 0, packs, packs, blocks, blocks},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, refs := stocked(t, 1, blocks, blockSize)
				k := c.disk(t.Context())
				settledReads(t, withDisk(t, d, k, c.limit), refs)
				if n := settledReads(t, withDisk(t, d, k, c.limit), refs); n < c.leastReads || n > c.mostReads {
					t.Errorf("%d blocks came from the store", n)
				}
				if n := len(k.List()); n < c.leastHeld || n > c.mostHeld {
					t.Errorf("the disk has %d packs", n)
				}
			})
		})
	}
}

func TestAnEmptiedDiskFillsAgainAndServesScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, blocks, blockSize)
		k := &disk{size: ample}
		d = withDisk(t, d, k, 0)
		for range 2 {
			for id := range k.List() {
				k.Remove(id)
			}
			if n := settledReads(t, d, refs); n != 2*packs {
				t.Errorf("%d blocks came from the store, want two of each pack", n)
			}
		}
		scan, before := d.Scan(t.Context(), time.Minute), d.BlockReads.Load()
		scan.Prefetch(refs[:20], plain)
		reads(t, d, scan, refs[:20]...)
		if n := d.BlockReads.Load() - before; n != 0 {
			t.Errorf("a scan asked the store %d times", n)
		}
	})
}

func TestTheDiskFollowsTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, blocks, blockSize)
		k := &disk{size: ample}
		d = withDisk(t, d, k, 0)
		var rows catalog.Tree
		wantAfter := func(want int, changes ...catalog.Change) {
			t.Helper()
			e := btree.NewEditor(catalog.Open(nil, rows).Reader)
			for _, c := range changes {
				if c.Delete {
					_ = e.Delete(&rows, c.Key)
				} else {
					_ = e.Put(&rows, c.Key, c.Row)
				}
			}
			d.Guide(9, rows, 0)
			time.Sleep(time.Minute)
			if held := k.List(); len(held) != want {
				t.Errorf("the disk has %v, want %d packs", held, want)
			}
		}
		first, last := refs[0].Pack.String(), refs[blocks-1].Pack.String()
		wantAfter(0, catalog.Packs.Set(first, &catalog.Pack{}), catalog.Packs.Set(last, &catalog.Pack{}))
		wantAfter(2, catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: 5}))
		wantAfter(1, catalog.Packs.Delete(first))
	})
}

func TestADamagedCopyOnTheDiskIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, blocks, blockSize)
		k := &disk{size: ample}
		settledReads(t, withDisk(t, d, k, 0), refs)
		_ = k.Write(refs[0].Pack, make([]byte, k.List()[refs[0].Pack]))
		for _, want := range []int{2, 0} {
			if n := settledReads(t, withDisk(t, d, k, 0), refs); n != want {
				t.Errorf("%d blocks came from the store, want %d", n, want)
			}
		}
	})
}

func TestAScanDoesNotFlushTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, refs := stocked(t, 1, blocks, blockSize)
		k, hot, rest := &disk{size: ample}, refs[:blocks/packs], refs[blocks/packs:]
		d = withDisk(t, d, k, block.PackSize+block.PackSize/2)
		settledReads(t, d, hot)
		scan := d.Scan(t.Context(), time.Minute)
		for some := range slices.Chunk(rest, 4) {
			scan.Prefetch(some, plain)
			reads(t, d, scan, some...)
			time.Sleep(time.Second)
		}
		if held := k.List(); len(held) != 1 || held[hot[0].Pack] == 0 {
			t.Errorf("the disk has %v", held)
		}
	})
}

// BenchmarkColdLookup loads a small node and two of its children from the disk, on many goroutines.
func BenchmarkColdLookup(b *testing.B) {
	d, refs := stocked(b, 1, 200_000, 600)
	d.Disk = diskcache.New(diskcache.Directory{Path: b.TempDir()}, 0)
	for _, ref := range refs {
		if !d.Disk.Has(ref.Pack) {
			d.copyToDisk(b.Context(), ref.Pack)
		}
	}
	b.SetParallelism(16)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		source := d.Source(b.Context())
		for pb.Next() {
			for _, ref := range slices.Backward(refs[rand.IntN(len(refs)-3):][:3]) {
				if _, err := source.Load(ref, plain); err != nil {
					b.Error(err)
				}
			}
		}
	})
}
