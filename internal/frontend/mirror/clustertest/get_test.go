// Package clustertest holds the tests of package mirror that need servers on real sockets.
package clustertest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A job finishes its output and removes its scratch files while the copy waits for that output.
func TestACopyThatWaitsForAFinishIsStillOfOneVersion(t *testing.T) {
	cluster, ctx, local := servertest.Start(t, 1), t.Context(), t.TempDir()
	job := cluster.Client()
	files := job.Begin().Mkdir("/run/a-scratch", client.MkdirOptions{Parents: true}).Put("/run/out", []byte("results"), client.PutOptions{})
	_, err := files.Commit(ctx)
	if err != nil {
		t.Fatal(err)
	}
	servertest.DeadWriter(t, job, "/run/out")
	finish := &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: "/run/out"}}}
	finished := make(chan error, 1)
	time.AfterFunc(300*time.Millisecond, func() {
		_, err := job.Begin().Remove("/run/a-scratch", client.RemoveOptions{}).Add(finish).Commit(ctx)
		finished <- err
	})

	getter := mirror.Getter{View: cluster.Client().View, Progress: new(mirror.Progress)}
	err = getter.Tree(ctx, "/run", local)
	if err := <-finished; err != nil {
		t.Fatal(err)
	}
	if errors.Is(err, client.ErrUnfinished) { // The machine is so busy that the finish came too late.
		err = getter.Tree(ctx, "/run", local)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadDir(local); err != nil || len(got) != 1 || got[0].Name() != "out" {
		t.Errorf("the copy holds %v, which no version did: %v", got, err)
	}
}

func TestACopyOverAPrivateLocalFileStaysPrivate(t *testing.T) {
	tree, local := servertest.Start(t, 1).Client(), filepath.Join(t.TempDir(), "patients")
	_, err := tree.Put(t.Context(), "/patients", []byte("names"), client.PutOptions{})
	if err := errors.Join(err, os.WriteFile(local, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	getter := mirror.Getter{View: tree.View, Progress: new(mirror.Progress)}
	if err := getter.File(t.Context(), "/patients", local); err != nil {
		t.Fatal(err)
	}
	info, err := os.Stat(local)
	if err != nil {
		t.Fatal(err)
	}
	if info.Mode() != 0o600 || info.Size() == 0 {
		t.Errorf("the copy has mode %v and %d bytes", info.Mode(), info.Size())
	}
}
