package diskring

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestTwoRingsShareAFileAndKeepToItsSize(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ring")
	var rings [2]*Ring
	for i := range rings {
		file, err := OpenFile(path, MinSize)
		if err != nil {
			t.Fatal(err)
		}
		rings[i] = New(file, MinSize, 512)
		defer rings[i].Close()
	}
	var records []Record
	for i := range 250 {
		data := bytes.Repeat([]byte{byte(i)}, 10_000) // About 100 of these fill the ring.
		records = append(records, Record{Key: sha256.Sum256(data), Data: data})
		if err := rings[i%2].Put(records[i]); err != nil {
			t.Fatal(err)
		}
	}
	for i, record := range records {
		got, _ := rings[(i+1)%2].Get(record.Key, nil)
		if i < 140 && len(got) > 0 || i >= 160 && !bytes.Equal(got, record.Data) {
			t.Errorf("record %d came back as %d bytes", i, len(got))
		}
	}
	if info, err := os.Stat(path); err != nil || info.Size() != MinSize || info.Mode().Perm() != 0o600 {
		t.Errorf("the file is %v: %v", info, err)
	}
}

// disk is a file in memory. A write beyond its size panics.
type disk struct {
	bytes [MinSize]byte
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

// records returns n different records of 2,000 bytes: about 500 fill the smallest ring.
func records(seed byte, n int) (all []Record) {
	random := rand.NewChaCha8([32]byte{seed})
	for range n {
		data := make([]byte, 2000)
		_, _ = random.Read(data)
		all = append(all, Record{Key: sha256.Sum256(data), Data: data})
	}
	return all
}

// use opens the ring in a file, and deals with some records as a cache would. It returns how many were there.
func use(f File, wanted []Record) (hits int) {
	ring := New(f, MinSize, 512)
	for _, want := range wanted {
		got, old := ring.Get(want.Key, nil)
		hit := bytes.Equal(got, want.Data)
		if hit {
			hits++
		}
		if !hit || old {
			_ = ring.Put(want) // A failure is a later miss.
		}
	}
	return hits
}

func TestRecordsOutlastARestartButNotAResize(t *testing.T) {
	path, some := filepath.Join(t.TempDir(), "ring"), records(1, 300)
	for _, run := range []struct{ size, hits int }{{MinSize, 0}, {MinSize, len(some)}, {2 * MinSize, 0}} {
		file, err := OpenFile(path, int64(run.size))
		if err != nil {
			t.Fatal(err)
		}
		if hits := use(file, some); hits != run.hits {
			t.Errorf("%d hits, want %d", hits, run.hits)
		}
		file.Close()
		if info, err := os.Stat(path); err != nil || info.Size() != int64(run.size) {
			t.Errorf("the file is not of %d bytes: %v", run.size, err)
		}
	}
}

func TestWhatIsInUseSurvivesTheRing(t *testing.T) {
	d, used, others := new(disk), records(1, 10), records(2, 2000)
	use(d, used)
	for some := range slices.Chunk(others, 50) {
		if hits := use(d, slices.Concat(some, used)); hits != len(used) {
			t.Fatalf("%d of %d are left", hits, len(used))
		}
	}
	if hits := use(d, others[:100]); hits != 0 {
		t.Errorf("%d records outlasted four turns unused", hits)
	}
}

func TestAFullDiskCostsOnlyHits(t *testing.T) {
	d, before, after := new(disk), records(1, 100), records(2, 100)
	use(d, before)
	d.full = true
	if hits := use(d, slices.Concat(after, after, before)); hits != len(before) {
		t.Errorf("%d hits, want the %d from before the disk filled", hits, len(before))
	}
}

// Whatever is done to the file, the ring stays within it, and mends itself.
func FuzzDamage(f *testing.F) {
	const tableSize = MinSize / 512 * slotSize
	f.Add(uint32(0), uint16(8), []byte{0xff})
	f.Add(uint32(0), uint16(8), []byte{0})
	f.Add(uint32(tableStart), uint16(tableSize), []byte{1, 2, 0, 0})
	f.Add(uint32(tableStart+tableSize), uint16(50_000), []byte("rot"))
	f.Fuzz(func(t *testing.T, at uint32, n uint16, pattern []byte) {
		d, some := new(disk), records(1, 50)
		use(d, some)
		for i := 0; i < int(n) && len(pattern) > 0; i++ {
			d.bytes[(int(at%MinSize)+i)%MinSize] = pattern[i%len(pattern)]
		}
		// Mending one record may overwrite another that an old head did not know of.
		for range len(some) + 1 {
			if use(d, some) == len(some) {
				return
			}
		}
		t.Error("it did not mend")
	})
}
