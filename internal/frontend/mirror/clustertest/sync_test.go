package clustertest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Two samples have one size and, as tar leaves them, one mtime. They are swapped at one end or in the middle of a chain of syncs.
func TestASyncTellsApartFilesOfOneSizeAndTime(t *testing.T) {
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	for _, name := range []string{
		"source-files", "source-directories", "tree-files", "tree-directories", "copy-files", "copy-directories",
	} {
		t.Run(name, func(t *testing.T) {
			tops := map[string]string{"source": t.TempDir(), "tree": "/" + name, "copy": t.TempDir()}
			for _, sample := range []string{"a", "b"} {
				file := filepath.Join(tops["source"], sample, "calls")
				ok(t, os.Mkdir(filepath.Dir(file), 0o700))
				ok(t, os.WriteFile(file, append(make([]byte, 100_000), sample...), 0o600))
				ok(t, os.Chtimes(file, time.Time{}, time.Unix(1e9, 0)))
			}
			syncer := mirror.Syncer{Client: tree, View: tree.View, Cache: t.TempDir(), Progress: new(mirror.Progress)}
			sync := func() (told []string) {
				syncer.Tell = func(_, path string) { told = append(told, path) }
				ok(t, syncer.Put(ctx, tops["source"], tops["tree"]))
				ok(t, syncer.Get(ctx, tops["tree"], tops["copy"]))
				return told
			}
			sync()

			side, what, _ := strings.Cut(name, "-")
			a, b, aside := tops[side]+"/a", tops[side]+"/b", tops[side]+"/aside"
			if what == "files" {
				a, b = a+"/calls", b+"/calls"
			}
			for _, move := range [][2]string{{a, aside}, {b, a}, {aside, b}} {
				if side == "tree" {
					_, err := tree.Move(ctx, move[0], move[1], client.MoveOptions{})
					ok(t, err)
				} else {
					ok(t, os.Rename(move[0], move[1]))
				}
			}
			sync()
			want, err := os.ReadFile(tops["source"] + "/a/calls")
			ok(t, err)
			got, err := os.ReadFile(tops["copy"] + "/a/calls")
			ok(t, err)
			if string(got) != string(want) {
				t.Errorf("the copy has sample %s, and the source %s", got[100_000:], want[100_000:])
			}

			for range 2 {
				if told := sync(); len(told) > 0 {
					t.Errorf("%v were copied again", told)
				}
				ok(t, os.RemoveAll(syncer.Cache))
			}
		})
	}
}
