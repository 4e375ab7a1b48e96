//go:build linux

package mount

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server"
)

// Two jobs publish one name in the same batch, and write on. Whichever wins, the file is all of one job's output.
func TestTwoJobsThatPublishOneNameDoNotMixTheirFiles(t *testing.T) {
	for _, first := range []string{"renames", "creates"} {
		t.Run(first, func(t *testing.T) {
			r := newRig(t, func(_ int, cfg *server.NodeConfig) { cfg.Commit.Cadence = 100 * time.Millisecond })
			a, b := r.mount(Config{}), r.mount(Config{})
			var races sync.WaitGroup
			for i := range 8 {
				races.Go(func() {
					dir := fmt.Sprint("d", i)
					if _, err := r.other.Mkdir(t.Context(), "/"+dir, client.MkdirOptions{}); err != nil {
						t.Error(err)
						return
					}
					raceToPublish(t, a.at(dir), b.at(dir), first == "creates", i%2 == 0)
					got, _, err := r.other.ReadFile(t.Context(), "/"+dir+"/out")
					if out := string(got); err != nil || out != strings.Repeat("A", 20) && out != strings.Repeat("B", 20) {
						t.Errorf("/%s/out holds %q (%v)", dir, got, err)
					}
				})
			}
			races.Wait()
		})
	}
}

// raceToPublish has two jobs give their open files the name "out" at once. Then each writes its second half, and closes.
func raceToPublish(t *testing.T, dirA, dirB string, aCreates, aClosesLast bool) {
	begin := func(path, letter string) *os.File {
		f, err := os.Create(path)
		if err == nil {
			_, err = f.WriteString(strings.Repeat(letter, 10))
		}
		if err == nil {
			err = f.Sync()
		}
		if err != nil {
			t.Error(err)
		}
		return f
	}
	rename := func(dir, name string) {
		if err := os.Rename(dir+"/"+name, dir+"/out"); err != nil {
			t.Error(err)
		}
	}
	var a *os.File
	if !aCreates {
		a = begin(dirA+"/a.tmp", "A")
	}
	b := begin(dirB+"/b.tmp", "B")

	restOfA := 10
	if aCreates {
		restOfA = 20
	}
	var both sync.WaitGroup
	both.Go(func() {
		if aCreates {
			// The rename looks its file up first, so this gives it a start. The create is refused if it comes second.
			time.Sleep(10 * time.Millisecond)
			a, _ = os.OpenFile(dirA+"/out", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			return
		}
		rename(dirA, "a.tmp")
	})
	both.Go(func() { rename(dirB, "b.tmp") })
	both.Wait()

	// The loser may be told that its file has gone.
	finish := func(f *os.File, letter string, n int) {
		_, _ = f.WriteString(strings.Repeat(letter, n))
		_ = f.Close()
	}
	if aClosesLast {
		finish(b, "B", 10)
		finish(a, "A", restOfA)
		return
	}
	finish(a, "A", restOfA)
	finish(b, "B", 10)
}
