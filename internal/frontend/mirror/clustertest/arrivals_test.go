package clustertest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestASyncReplacesNoResultThatItHasNotSeen(t *testing.T) {
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	for i, c := range []struct {
		name   string // A result is moved to this name, which the source has too.
		size   int
		before bool // That is before the sync begins, and not while it runs.
		delete bool
	}{
		{"old", 1, true, true}, {"old", 1, false, true}, {"old", 1, false, false}, {"old", 100_000, false, false},
		{"new", 1, false, false}, {"new", 100_000, false, true},
	} {
		local, top := t.TempDir(), fmt.Sprint("/run", i)
		ok(t, os.WriteFile(filepath.Join(local, c.name), make([]byte, c.size), 0o600))
		_, err := tree.Begin().Put(top+"/old", []byte("old"), client.PutOptions{Parents: true}).
			Put(top+"-result", []byte("result"), client.PutOptions{}).Commit(ctx)
		ok(t, err)
		ok(t, os.WriteFile(filepath.Join(local, "old"), make([]byte, c.size), 0o600))
		publish := sync.OnceFunc(func() {
			_, err := tree.Move(ctx, top+"-result", top+"/"+c.name, client.MoveOptions{Replace: true})
			ok(t, err)
		})
		syncer := mirror.Syncer{Client: tree, Delete: c.delete, Progress: new(mirror.Progress)}
		syncer.Tell = func(_, path string) {
			if !c.before && path == top+"/"+c.name {
				publish()
			}
		}
		if c.before {
			publish()
		}
		refusal := syncer.Put(ctx, local, top)
		info, err := tree.Stat(ctx, top+"/"+c.name)
		ok(t, err)
		if !errors.Is(refusal, client.ErrConflict) || info.Size != uint64(len("result")) {
			t.Errorf("%+v: the sync ended with %v, and the file has %d bytes", c, refusal, info.Size)
		}
	}
}

func TestAFetchDeletesNoLocalFileThatItHasNotSeen(t *testing.T) {
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	_, err := tree.Put(ctx, "/reference/kept", nil, client.PutOptions{Parents: true})
	ok(t, err)
	for _, name := range []string{"extra/new", "extra/deep/old", "extra/deep/new", "lone"} {
		local := t.TempDir()
		ok(t, os.MkdirAll(local+"/extra/deep", 0o700))
		for _, file := range []string{"kept", "lone", "extra/deep/old"} {
			ok(t, os.WriteFile(filepath.Join(local, file), nil, 0o600))
		}
		syncer := mirror.Syncer{Client: tree, View: tree.View, Delete: true, Progress: new(mirror.Progress)}
		syncer.Tell = func(_, _ string) { ok(t, os.WriteFile(filepath.Join(local, name), []byte("result"), 0o600)) }
		refusal := syncer.Get(ctx, "/reference", local)
		if _, err := os.Stat(filepath.Join(local, name)); err != nil || !errors.Is(refusal, client.ErrConflict) {
			t.Errorf("%s: the sync ended with %v, and a look at the file with %v", name, refusal, err)
		}

		syncer.Tell = func(_, _ string) {}
		ok(t, syncer.Get(ctx, "/reference", local))
		if left, err := os.ReadDir(local); err != nil || len(left) != 1 {
			t.Errorf("%s: a second sync left %v: %v", name, left, err)
		}
	}
}

func TestAFetchReplacesNoLocalFileThatItHasNotSeen(t *testing.T) {
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	_, err := tree.Put(ctx, "/reference/calls", []byte("from the tree"), client.PutOptions{Parents: true})
	ok(t, err)
	for _, c := range []struct{ existed, force bool }{{false, false}, {true, false}, {true, true}} {
		local := t.TempDir()
		if c.existed {
			ok(t, os.WriteFile(local+"/calls", nil, 0o600))
		}
		syncer := mirror.Syncer{Client: tree, View: tree.View, Force: c.force, Progress: new(mirror.Progress)}
		syncer.Tell = func(_, _ string) { ok(t, os.WriteFile(local+"/calls", []byte("result"), 0o600)) }
		refusal := syncer.Get(ctx, "/reference", local)
		got, err := os.ReadFile(local + "/calls")
		ok(t, err)
		if kept := string(got) == "result"; kept == c.force || kept != errors.Is(refusal, client.ErrConflict) {
			t.Errorf("%+v: the sync ended with %v, and the file has %q", c, refusal, got)
		}
	}
}

func TestASyncLeavesUploadsAlone(t *testing.T) {
	tree, ctx, local := servertest.Start(t, 1).Client(), t.Context(), t.TempDir()
	running, ended := api.UploadPrefix+"0.7-0a", api.UploadPrefix+"0.5-0b"
	parents := client.PutOptions{Parents: true}
	_, err := tree.Begin().Put("/runs/a", nil, parents).Put("/runs/"+running+"/1", nil, parents).Commit(ctx)
	ok(t, err)
	syncer := mirror.Syncer{Client: tree, View: tree.View, Delete: true, Progress: new(mirror.Progress)}
	syncer.Tell = func(action, path string) {
		if path != local+"/a" {
			t.Errorf("the sync would %s %s", action, path)
		}
	}
	ok(t, os.Chmod(local, 0o700))
	_, err = tree.Begin().Update("/runs", client.Metadata{Mode: new(uint32(0o700))}).Commit(ctx)
	ok(t, err)
	ok(t, syncer.Get(ctx, "/runs", local))
	ok(t, os.Mkdir(filepath.Join(local, ended), 0o700))
	ok(t, syncer.Put(ctx, local, "/runs"))
}

func TestASyncDeletesAroundAnUpload(t *testing.T) {
	tree, ctx, local := servertest.Start(t, 1).Client(), t.Context(), t.TempDir()
	part, tx := "/runs/old/bucket/"+api.UploadPrefix+"0.7-0a/1", tree.Begin()
	extras := []string{"/runs/old/a", "/runs/old/bucket/b", "/runs/old/bucket/d/c"}
	for _, path := range append(extras, part, "/runs/common") {
		tx.Put(path, nil, client.PutOptions{Parents: true})
	}
	_, err := tx.Commit(ctx)
	ok(t, err)
	ok(t, os.WriteFile(local+"/common", nil, 0o600))
	syncer := mirror.Syncer{Client: tree, Delete: true, Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
	for range 2 {
		ok(t, syncer.Put(ctx, local, "/runs"))
		_, err = tree.Stat(ctx, part)
		ok(t, err)
	}
	for _, path := range extras {
		if _, err := tree.Stat(ctx, path); !client.Absent(err) {
			t.Errorf("%s has stayed: %v", path, err)
		}
	}
}

func TestASyncWithoutTheRightToDeleteOverwritesAFileThatGrew(t *testing.T) {
	cluster, ctx, local := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context(), t.TempDir()
	tree := cluster.Client()
	rights := admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true}}}
	credential, err := admin.Of(tree).CreateToken(ctx, "sequencer", rights)
	ok(t, err)
	instrument, err := client.Dial(ctx, cluster.Config(credential.Bearer()))
	ok(t, err)
	defer instrument.Close()
	for i, size := range []int{10, 20, 200_000, 0} {
		want := bytes.Repeat([]byte{byte('a' + i)}, size)
		ok(t, os.WriteFile(local+"/metrics", want, 0o600))
		syncer := mirror.Syncer{Client: instrument, Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
		ok(t, syncer.Put(ctx, local, "/run"))
		got, _, err := tree.ReadFile(ctx, "/run/metrics")
		ok(t, err)
		if !bytes.Equal(got, want) {
			t.Errorf("the tree has %d bytes, and not the %d of the disk", len(got), size)
		}
		syncer.Tell = func(_, path string) { t.Errorf("%s was copied again", path) }
		ok(t, syncer.Put(ctx, local, "/run"))
	}
}

func TestASyncGoesOnAfterAnotherOfTheSameSourceHasComeFirst(t *testing.T) {
	tree, ctx, local := servertest.Start(t, 1).Client(), t.Context(), t.TempDir()
	for _, size := range []int{1, 100_000} { // The second round replaces the files of the first.
		for _, name := range []string{"a", "b"} {
			ok(t, os.WriteFile(filepath.Join(local, name), make([]byte, size), 0o600))
		}
		other := mirror.Syncer{Client: tree, Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
		overtake := sync.OnceFunc(func() { ok(t, other.Put(ctx, local, "/reference")) })
		syncer := mirror.Syncer{Client: tree, Delete: true, Tell: func(_, _ string) { overtake() }, Progress: new(mirror.Progress)}
		ok(t, syncer.Put(ctx, local, "/reference"))
		if top, err := tree.Stat(ctx, "/reference"); err != nil || top.Size != uint64(2*size) {
			t.Errorf("the tree has %d bytes: %v", top.GetSize(), err)
		}
	}
}
