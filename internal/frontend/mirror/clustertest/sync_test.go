package clustertest

import (
	"fmt"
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
			if side == "tree" {
				ok(t, syncer.Get(ctx, tops["tree"], tops["source"]))
			}
			sync()
			want := map[string]string{"source": "b", "tree": "b", "copy": "a"}[side]
			got, err := os.ReadFile(tops["copy"] + "/a/calls")
			ok(t, err)
			if string(got[100_000:]) != want {
				t.Errorf("the copy has sample %s, and not %s", got[100_000:], want)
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

func TestASyncDoesNotGoOnInASecondDirectoryAfterAMove(t *testing.T) {
	local := t.TempDir()
	ok(t, os.Mkdir(local+"/lane", 0o700))
	for i := range 600 { // They take two transactions.
		ok(t, os.WriteFile(fmt.Sprint(local, "/lane/", i), nil, 0o600))
	}
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	for _, size := range []int{1, 100_000} {
		ok(t, os.WriteFile(local+"/lane/last", make([]byte, size), 0o600))
		for i, moved := range []string{"", "/run", "/run/lane"} {
			top := fmt.Sprint("/cohort", size+i)
			syncer := mirror.Syncer{Client: tree, Progress: new(mirror.Progress)}
			syncer.Tell = func(_, path string) {
				if path != top+"/run/lane/last" {
					return
				}
				for syncer.Progress.Files.Load() == 0 {
					time.Sleep(time.Millisecond)
				}
				_, err := tree.Move(ctx, top+moved, top+"-moved", client.MoveOptions{})
				ok(t, err)
			}
			err := syncer.Put(ctx, local, top+"/run")
			if _, absent := tree.Stat(ctx, top+moved); err == nil || !client.Absent(absent) {
				t.Errorf("the sync ended with %v, and a look at %s with %v", err, top+moved, absent)
			}
		}
	}
}

func TestDotsAfterALocalSymlinkLeadWhereLinuxTakesThem(t *testing.T) {
	tree, home := servertest.Start(t, 1).Client(), t.TempDir()
	_, err := tree.Put(t.Context(), "/calls", nil, client.PutOptions{})
	ok(t, err)
	ok(t, os.MkdirAll(home+"/runs/42", 0o700))
	ok(t, os.Symlink("runs/42", home+"/latest"))
	for _, local := range []string{"/latest/../calls", "/latest/.."} {
		ok(t, mirror.Getter{View: tree.View, Progress: new(mirror.Progress)}.File(t.Context(), "/calls", home+local))
		ok(t, os.Remove(home+"/runs/calls"))
	}
}

func TestThePartThatAKilledFetchLeftIsNotCopied(t *testing.T) {
	tree, ctx, local := servertest.Start(t, 1).Client(), t.Context(), t.TempDir()
	part := filepath.Join(local, ".coppice-"+strings.Repeat("A", 26))
	ok(t, os.WriteFile(part, []byte("half"), 0o600))
	ok(t, os.WriteFile(filepath.Join(local, ".coppice-notes"), nil, 0o600))
	syncer := mirror.Syncer{Client: tree, View: tree.View, Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
	ok(t, syncer.Put(ctx, local, "/a"))
	ok(t, mirror.Putter{Client: tree, Progress: new(mirror.Progress)}.Tree(ctx, local, "/b"))
	if root, err := tree.Stat(ctx, "/"); err != nil || root.Files != 2 {
		t.Errorf("the tree has %d files: %v", root.GetFiles(), err)
	}
	ok(t, syncer.Get(ctx, "/a", local))
	_, err := os.Stat(part) // Another fetch may be about to rename it.
	ok(t, err)
	syncer.Delete = true
	ok(t, syncer.Get(ctx, "/a", local))
	if _, err := os.Stat(part); err == nil {
		t.Error("a fetch that deletes has left it")
	}
}
