package diskcache

import (
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/internal/base/diskring"
	"github.com/coppicefs/coppice/internal/core/block"
)

// disk is a file in memory. A write beyond its size panics.
type disk struct {
	bytes []byte
	full  bool
}

func (d *disk) ReadAt(p []byte, at int64) (int, error) { return copy(p, d.bytes[at:]), nil }

func (*disk) Close() error { return nil }

func (d *disk) WriteAt(p []byte, at int64) (int, error) {
	if d.full {
		return copy(d.bytes[at:], p[:len(p)/2]), syscall.ENOSPC
	}
	return copy(d.bytes[at:at+int64(len(p))], p), nil
}

// blocks returns n different blocks of 2,000 bytes: about 500 fill the smallest cache.
func blocks(seed byte, n int) (all []string) {
	data, random := make([]byte, 2000), rand.NewChaCha8([32]byte{seed})
	for range n {
		_, _ = random.Read(data)
		all = append(all, string(data))
	}
	return all
}

// live starts a cache on f, and stops it once it has dealt with these blocks as a block store would.
// It returns how many it had.
func live(t *testing.T, f File, wanted []string) (hits int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c := New(f, MinSize)
		go c.Run(ctx)
		for _, want := range wanted {
			hash := block.Sum([]byte(want))
			if got, ok := c.Get(hash); !ok {
				c.Put(hash, want)
			} else if hits++; got != want {
				t.Fatalf("block %s came back as another", hash)
			}
			synctest.Wait()
		}
	})
	return hits
}

func TestBlocksOutlastARestartButNotAResize(t *testing.T) {
	path, some := filepath.Join(t.TempDir(), "cache"), blocks(1, 300)
	for _, run := range []struct{ size, hits int }{{MinSize, 0}, {MinSize, len(some)}, {2 * MinSize, 0}} {
		file, err := diskring.OpenFile(path, int64(run.size))
		if err != nil {
			t.Fatal(err)
		}
		if hits := live(t, file, some); hits != run.hits {
			t.Errorf("%d hits, want %d", hits, run.hits)
		}
		file.Close()
		if info, err := os.Stat(path); err != nil || info.Size() != int64(run.size) {
			t.Errorf("the file is not of %d bytes: %v", run.size, err)
		}
	}
}

func TestWhatIsInUseSurvivesTheRing(t *testing.T) {
	d, used, others := &disk{bytes: make([]byte, MinSize)}, blocks(1, 10), blocks(2, 2000)
	live(t, d, used)
	for some := range slices.Chunk(others, 50) {
		if hits := live(t, d, slices.Concat(some, used)); hits != len(used) {
			t.Fatalf("%d of %d are left", hits, len(used))
		}
	}
	if hits := live(t, d, others[:100]); hits != 0 {
		t.Errorf("%d blocks outlasted four turns unused", hits)
	}
}

func TestAFullDiskCostsOnlyHits(t *testing.T) {
	d, before, after := &disk{bytes: make([]byte, MinSize)}, blocks(1, 100), blocks(2, 100)
	live(t, d, before)
	d.full = true
	if hits := live(t, d, slices.Concat(after, after, before)); hits != len(before) {
		t.Errorf("%d hits, want the %d from before the disk filled", hits, len(before))
	}
}

// Whatever is done to the file, no wrong block comes out of it, and it mends itself.
func FuzzDamage(f *testing.F) {
	const tableStart, tableShare = 128, 32
	ring := uint32(tableStart + MinSize/tableShare)
	f.Add(uint32(0), uint16(8), []byte{0xff})
	f.Add(uint32(0), uint16(8), []byte{0})
	f.Add(uint32(tableStart), uint16(MinSize/tableShare), []byte{1, 2, 0, 0})
	f.Add(ring, uint16(50_000), []byte("rot"))
	f.Fuzz(func(t *testing.T, at uint32, n uint16, pattern []byte) {
		d, some := &disk{bytes: make([]byte, MinSize)}, blocks(1, 50)
		live(t, d, some)
		for i := 0; i < int(n) && len(pattern) > 0; i++ {
			d.bytes[(int(at%MinSize)+i)%MinSize] = pattern[i%len(pattern)]
		}
		// Mending one block may overwrite another that an old head did not know of.
		for range len(some) + 1 {
			if live(t, d, some) == len(some) {
				return
			}
		}
		t.Error("it did not mend")
	})
}
