package clustertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The shell gives such a name for <(producer). Ctrl-C ends the producer too, so the copy must heed the interrupt, and not the pipe.
func TestAPipeThatIsGivenByNameEndsAtAnInterrupt(t *testing.T) {
	tree := servertest.Start(t, 1).Client()
	pipe, producer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	defer producer.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	progress, done := new(mirror.Progress), make(chan error, 1)
	go func() {
		done <- mirror.Putter{Client: tree, Progress: progress}.File(ctx, fmt.Sprint("/dev/fd/", pipe.Fd()), "/out")
	}()
	if _, err := producer.WriteString("the first half"); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); progress.Bytes.Load() == 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}

	interrupt()
	select {
	case err = <-done:
	case <-time.After(time.Minute):
		t.Fatal("the copy waits for the end of the pipe")
	}
	if _, absent := tree.Stat(t.Context(), "/out"); err == nil || !errors.Is(absent, client.ErrNotFound) {
		t.Errorf("the copy ended with %v, and a look at its file with %v", err, absent)
	}
}

func TestASyncLeavesOutAFileThatIsOpenForWriting(t *testing.T) {
	local, err := os.MkdirTemp("/dev/shm", "") //nolint:usetesting // Not every file system tells of writers, but tmpfs does.
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(local)
	writer, err := os.Create(local + "/reads")
	ok(t, err)
	defer writer.Close()
	tree := servertest.Start(t, 1).Client()
	syncer := mirror.Syncer{Client: tree, Tell: func(string, string) {}, Progress: new(mirror.Progress)}
	err = syncer.Put(t.Context(), local, "/run")
	if _, absent := tree.Stat(t.Context(), "/run/reads"); err == nil || !errors.Is(absent, client.ErrNotFound) {
		t.Errorf("the sync ended with %v, and a look at its file with %v", err, absent)
	}
	ok(t, writer.Close())
	ok(t, syncer.Put(t.Context(), local, "/run"))
}

// On tmpfs, a store into a mapped page that was first read moves none of the file's times.
func TestASyncNoticesAMappedEditOfAFetchedFileInMemory(t *testing.T) {
	tree, ctx := servertest.Start(t, 1).Client(), t.Context()
	local, err := os.MkdirTemp("/dev/shm", "coppice-test")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(local)
	_, err = tree.Put(ctx, "/reference/counts", []byte{1}, client.PutOptions{Parents: true})
	ok(t, err)
	syncer := mirror.Syncer{Client: tree, View: tree.View, Cache: t.TempDir(), Tell: func(_, _ string) {}, Progress: new(mirror.Progress)}
	ok(t, syncer.Get(ctx, "/reference", local))

	file, err := os.OpenFile(local+"/counts", os.O_RDWR, 0)
	ok(t, err)
	counts, err := syscall.Mmap(int(file.Fd()), 0, 1, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	ok(t, err)
	if !bytes.Equal(counts, []byte{1}) {
		t.Fatalf("the copy has %v", counts)
	}
	counts[0] = 2
	ok(t, errors.Join(syscall.Munmap(counts), file.Close()))

	ok(t, syncer.Put(ctx, local, "/reference"))
	if got, _, err := tree.ReadFile(ctx, "/reference/counts"); !bytes.Equal(got, []byte{2}) {
		t.Errorf("the tree has %v: %v", got, err)
	}
}
