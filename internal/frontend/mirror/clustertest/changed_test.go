package clustertest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A job that runs again truncates its output. The part that had been read by then is no file that anybody wrote.
func TestAFileThatIsCutWhileItIsReadIsNotPut(t *testing.T) {
	tree, dir := servertest.Start(t, 1).Client(), t.TempDir()
	file := filepath.Join(dir, "out")
	for local, to := range map[string]string{file: "/out", dir: "/"} {
		// It is one hole, too long for the copy to reach its end.
		if err := errors.Join(os.WriteFile(file, nil, 0o600), os.Truncate(file, 1<<38)); err != nil {
			t.Fatal(err)
		}
		progress, done := new(mirror.Progress), make(chan error, 1)
		go func() { done <- mirror.Putter{Client: tree, Progress: progress}.Tree(t.Context(), local, to) }()
		for progress.Bytes.Load() == 0 && len(done) == 0 {
			time.Sleep(100 * time.Microsecond)
		}
		if err := os.Truncate(file, 0); err != nil {
			t.Fatal(err)
		}
		err := <-done
		if _, absent := tree.Stat(t.Context(), "/out"); !errors.Is(absent, client.ErrNotFound) || err == nil {
			t.Fatalf("the copy of %s ended with %v, and a look at its file with %v", local, err, absent)
		}
	}
}
