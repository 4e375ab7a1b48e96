// Package durabletest shows what the worst power cut would leave of a directory:
// the contents and names that were synced through package durable, and nothing else.
package durabletest

import (
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/internal/base/durable"
)

// Disk is a temporary directory whose syncs are recorded. A process can have only one at a time.
type Disk struct {
	Dir string

	t     *testing.T
	mu    sync.Mutex
	syncs []snapshot
}

// snapshot is a file or a directory as it was when it was synced.
type snapshot struct {
	file     fs.FileInfo
	contents []byte
	entries  []fs.FileInfo
}

// New returns an empty Disk, which lasts until the test ends.
func New(t *testing.T) *Disk {
	d := &Disk{Dir: t.TempDir(), t: t}
	free := durable.Observer.CompareAndSwap(nil, new(d.record))
	if !free {
		t.Fatal("another test has a Disk")
	}
	t.Cleanup(func() { durable.Observer.Store(nil) })
	return d
}

func (d *Disk) record(f *os.File) {
	if !strings.HasPrefix(f.Name(), d.Dir) {
		return
	}
	s, err := takeSnapshot(f.Name())
	if err != nil {
		d.t.Error(err)
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncs = append(d.syncs, s)
}

func takeSnapshot(path string) (s snapshot, err error) {
	s.file, err = os.Stat(path)
	if err != nil {
		return s, err
	}
	if !s.file.IsDir() {
		s.contents, err = os.ReadFile(path)
		return s, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return s, err
	}
	defer dir.Close()
	s.entries, err = dir.Readdir(0)
	return s, err
}

// PowerCut returns a new directory that holds what would survive of Dir, which itself stays as it is.
func (d *Disk) PowerCut() string {
	d.t.Helper()
	d.mu.Lock()
	defer d.mu.Unlock()
	root, err := os.Stat(d.Dir)
	if err != nil {
		d.t.Fatal(err)
	}
	survivors := d.t.TempDir()
	if err := d.restore(root, survivors); err != nil {
		d.t.Fatal(err)
	}
	return survivors
}

// restore writes a file or directory to path as it was last synced, or empty if it never was.
func (d *Disk) restore(file fs.FileInfo, path string) error {
	var last snapshot
	for _, s := range slices.Backward(d.syncs) {
		if os.SameFile(s.file, file) {
			last = s
			break
		}
	}
	if !file.IsDir() {
		return os.WriteFile(path, last.contents, file.Mode())
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	for _, entry := range last.entries {
		if err := d.restore(entry, filepath.Join(path, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}
