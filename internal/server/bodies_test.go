package server_test

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The size is more than two answers to a read cover, and ends within a part.
func TestAShortReferenceIsTheStartOfItsObject(t *testing.T) {
	t.Parallel()
	const size = 68<<20 + 17
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) { cfg.Owns = nil })
	c, store, data := cluster.Client(), cluster.Store.Config, make([]byte, size+100)
	_, _ = rand.Read(data) // never fails
	if err := fakestoretest.Open(t, store).Put(t.Context(), "object", data); err != nil {
		t.Fatal(err)
	}
	object := &client.Reference{Bucket: store.Bucket, Key: store.Prefix + "object", Size: size}
	if _, err := c.PutReference(t.Context(), "/f", object, client.PutOptions{}); err != nil {
		t.Fatal(err)
	}
	if got, _, err := c.ReadFile(t.Context(), "/f"); err != nil || !bytes.Equal(got, data[:size]) {
		t.Errorf("%d bytes, which are not the object's first %d: %v", len(got), size, err)
	}
}
