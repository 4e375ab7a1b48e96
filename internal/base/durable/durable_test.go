package durable_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/coppicefs/coppice/internal/base/durable"
	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
)

// The kernel refuses to sync a pipe, which shows that it was asked.
func TestSyncsReachTheKernel(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	if durable.Sync(w) == nil {
		t.Error("Sync made no system call")
	}
	if durable.SyncData(w) == nil {
		t.Error("SyncData made no system call")
	}
}

func TestSyncIfSupportedExcusesOnlyTheLackOfTheCall(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	if err := durable.SyncIfSupported(w); err != nil && runtime.GOOS == "linux" { // Elsewhere a pipe may give another error.
		t.Error(err)
	}
	w.Close()
	if durable.SyncIfSupported(w) == nil {
		t.Error("a closed file was synced")
	}
}

func TestAFileNeedsItsContentsAndEveryNameSynced(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	disk := durabletest.New(t)
	dir := filepath.Join(disk.Dir, "a", "b")
	must(durable.MkdirAll(dir+"/", 0o700))
	f, err := os.Create(filepath.Join(dir, "file"))
	must(err)
	defer f.Close()
	_, err = f.WriteString("kept")
	must(err)
	survivor := func() ([]byte, error) { return os.ReadFile(filepath.Join(disk.PowerCut(), "a", "b", "file")) }

	must(durable.Sync(f))
	if data, err := survivor(); err == nil {
		t.Errorf("a file whose name was not synced survived as %q", data)
	}
	must(durable.SyncDir(dir))
	_, err = f.WriteString(" and lost")
	must(err)
	if data, err := survivor(); string(data) != "kept" {
		t.Errorf("the file survived as %q, %v", data, err)
	}
}
