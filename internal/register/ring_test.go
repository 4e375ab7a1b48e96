package register

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Saves go round the ring several times. After some, a power cut keeps only a part of the pages that the save changed.
func TestATornSaveLeavesOneRecordWithAllItsParcels(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{1})
	random, dir := rand.New(source), t.TempDir()
	path := filepath.Join(dir, fileName)
	var parcels [][]byte
	var record []byte
	torn := 0
	for step := range 80 {
		disk, err := openFileDisk(dir)
		must(err)
		loaded, loadedParcels, err := disk.Load()
		must(err)
		if !bytes.Equal(loaded, record) || !slices.EqualFunc(loadedParcels, parcels, bytes.Equal) {
			t.Fatalf("step %d: loaded %q with %d parcels, want %q with %d",
				step, loaded, len(loadedParcels), record, len(parcels))
		}
		next := slices.Clone(parcels[random.IntN(len(parcels)+1):])
		if random.IntN(5) == 0 { // Raft has cut the log's end off.
			next = next[:len(next)/2]
		}
		for range random.IntN(4) {
			parcel := make([]byte, min(random.IntN(1<<(8+5*random.IntN(4))), MaxParcelBytes-sizeOf(next)))
			_, _ = source.Read(parcel)
			next = append(next, parcel)
		}
		before, err := os.ReadFile(path)
		must(err)
		must(disk.Save(fmt.Append(nil, step), next...))
		must(disk.Close())
		if random.IntN(3) > 0 {
			record, parcels = fmt.Append(nil, step), next
			continue
		}
		after, err := os.ReadFile(path)
		must(err)
		before = append(before, make([]byte, len(after)-len(before))...)
		var changed []int
		for at := 0; at < len(after); at += slotSize {
			if !bytes.Equal(before[at:][:slotSize], after[at:][:slotSize]) {
				changed = append(changed, at)
			}
		}
		lost := changed[random.IntN(2)*random.IntN(len(changed))] // The first is the slot.
		copy(after[lost:], before[lost:][:slotSize])
		must(os.WriteFile(path, after, 0o600))
		torn++
	}
	if torn == 0 {
		t.Error("no save was torn")
	}
}

func TestDroppedParcelsLeaveTheFile(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			open := func() (Disk, [][]byte) {
				disk, err := openFileDisk(dir)
				must(err)
				_, parcels, err := disk.Load()
				must(err)
				return disk, parcels
			}
			disk, _ := open()
			secret, kept := bytes.Repeat([]byte("secret"), MaxParcelBytes/8), []byte("kept")
			for range 3 { // The last goes round the ring's end.
				must(disk.Save([]byte("record")))
				must(disk.Save([]byte("record"), secret, kept))
			}
			must(disk.Save([]byte("record"), kept))
			if restarts {
				must(disk.Close())
				disk, _ = open()
			}
			time.Sleep(time.Minute)
			must(disk.Save([]byte("record"), kept))
			must(disk.Close())

			file, err := os.ReadFile(filepath.Join(dir, fileName))
			must(err)
			if bytes.Contains(file, []byte("secret")) {
				t.Errorf("a dropped parcel is still there; after a restart: %v", restarts)
			}
			disk, parcels := open()
			must(disk.Close())
			if len(parcels) != 1 || !bytes.Equal(parcels[0], kept) {
				t.Errorf("the parcels are %.20q", parcels)
			}
		})
	}
}
