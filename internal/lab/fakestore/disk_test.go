package fakestore

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/internal/base/durable/durabletest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// onDisk opens a store in dir, and returns a way to reach it without sockets.
func onDisk(t *testing.T, dir string) objstore.Store {
	t.Helper()
	server, err := Open(Config{Dir: dir + "/store"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Close() })
	return &InProcess{engine: server.engine}
}

func TestWhatIsAcknowledgedSurvivesAPowerCut(t *testing.T) {
	machine := durabletest.New(t)
	store := onDisk(t, machine.Dir)
	if err := store.Put(t.Context(), "key", []byte("bytes")); err != nil {
		t.Fatal(err)
	}
	data, err := onDisk(t, machine.PowerCut()).Get(t.Context(), "key", objstore.Range{})
	if string(data) != "bytes" {
		t.Errorf("after a put, got %q, %v", data, err)
	}

	if err := store.Delete(t.Context(), "key"); err != nil {
		t.Fatal(err)
	}
	data, err = onDisk(t, machine.PowerCut()).Get(t.Context(), "key", objstore.Range{})
	if !errors.Is(err, objstore.ErrMissing) {
		t.Errorf("after a delete, got %q, %v", data, err)
	}
}
