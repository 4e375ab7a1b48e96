package spill

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
)

func TestOnlyIntactAndRecentPacksComeBack(t *testing.T) {
	const packs, packSize = 3, 1000
	change := func(how func([]byte) []byte) func(string) error {
		return func(path string) error {
			data, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			return os.WriteFile(path, how(data), 0o600)
		}
	}
	for name, c := range map[string]struct {
		harm func(path string) error
		want int
	}{
		"sound":         {func(string) error { return nil }, packs},
		"torn":          {change(func(b []byte) []byte { return b[:len(b)-1] }), packs - 1},
		"a flipped bit": {change(func(b []byte) []byte { b[len(b)/2] ^= 1; return b }), 1},
		"noise":         {change(func(b []byte) []byte { return bytes.Repeat([]byte{0xff}, len(b)) }), 0},
		"old":           {func(path string) error { return os.Chtimes(path, time.Time{}, time.Now().Add(-keptFor)) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := writer{dir: t.TempDir(), stem: prefix}
			w.begin()
			if w.file == nil {
				t.Skip("the temporary directory has too little room")
			}
			path := w.file.Name()
			for i := range byte(packs) {
				w.began = time.Now()
				w.write(block.PackID{Number: uint64(i), Kind: block.Commit}, bytes.Repeat([]byte{i}, packSize))
			}
			w.close()
			if err := c.harm(path); err != nil {
				t.Fatal(err)
			}

			got := 0
			for _, name := range removeOld(w.dir) {
				load(filepath.Join(w.dir, name), func(id block.PackID, pack []byte) {
					got++
					if !bytes.Equal(pack, bytes.Repeat([]byte{byte(id.Number)}, packSize)) {
						t.Errorf("pack %d has other bytes", id.Number)
					}
				})
			}
			if got != c.want {
				t.Errorf("%d packs came back, not %d", got, c.want)
			}
			if _, err := os.Stat(path); os.IsNotExist(err) != (name == "old") {
				t.Errorf("looking for the file gives %v", err)
			}
		})
	}
}
