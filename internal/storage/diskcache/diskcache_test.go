package diskcache

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
)

func TestADirectoryGivesBackAnyRange(t *testing.T) {
	dir := Directory{Path: filepath.Join(t.TempDir(), "packs")}
	id, pack := block.PackID{Number: 7, Kind: block.Nodes}, make([]byte, 3*sector+17)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pack)
	if err := dir.Write(id, pack); err != nil {
		t.Fatal(err)
	}
	dirs := []Directory{dir}
	if f, err := os.OpenFile(dir.file(id), direct, 0); err == nil { // Some file systems have no direct reads.
		f.Close()
		dirs = append(dirs, Directory{Path: dir.Path, Direct: true})
	}
	for _, d := range dirs {
		for _, r := range [][2]int64{{0, 1}, {sector - 1, 2}, {sector, sector}, {5, 3*sector + 12}} {
			if got, err := d.Read(id, r[0], r[1]); err != nil || !bytes.Equal(got, pack[r[0]:][:r[1]]) {
				t.Errorf("%+v: %v is not what was written: %v", d, r, err)
			}
		}
		if _, err := d.Read(id, 3*sector, 18); err == nil {
			t.Errorf("%+v: a range beyond the end was read", d)
		}
	}
}

func TestLoadingFindsPacksAndLeavesOtherFilesAlone(t *testing.T) {
	dir, id := Directory{Path: t.TempDir()}, block.PackID{Number: 7, Kind: block.Nodes}
	New(dir, 0).Put(id, []byte("pack"))
	for _, name := range []string{"notes", partial + "1"} {
		if err := os.WriteFile(filepath.Join(dir.Path, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	c := New(dir, 0)
	c.Load()
	files, _ := os.ReadDir(dir.Path)
	if !c.Has(id) || c.Held() != leastCharge || len(files) != 2 || files[1].Name() != "notes" {
		t.Errorf("it holds %d bytes, and the directory has %v", c.Held(), files)
	}
}
