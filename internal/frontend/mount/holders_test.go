//go:build linux

package mount

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// A search that takes no steps is given up as stuck, however much progress it makes.
func TestASearchTakesAStepForEachProcess(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	var stat unix.Stat_t
	if err := unix.Stat(file.Name(), &stat); err != nil {
		t.Fatal(err)
	}
	steps := 0
	s := search{
		fileID:  fileID{device: deviceOf(file.Name()), ino: stat.Ino},
		openers: slices.Repeat([]uint32{uint32(os.Getpid())}, 5),
		step:    func() { steps++ },
	}
	s.pass()
	if steps < len(s.openers) {
		t.Errorf("%d steps were taken in looking at %d processes", steps, len(s.openers))
	}
}
