// Package fakestoretest runs the fake store on a real socket for the length of a test.
package fakestoretest

import (
	"net/http/httptest"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A Store is a running fake store, with the default archive.
type Store struct {
	fakestore.Control
	Config objstore.S3Config // of the writable bucket
}

// Start runs a store in a temporary directory until the test ends.
func Start(t testing.TB, faults fakestore.Faults) Store {
	t.Helper()
	cfg := objstore.S3Config{Bucket: "coppice", AccessKey: "test", SecretKey: "k3y-of-the-fake-store"}
	server, err := fakestore.Open(fakestore.Config{
		Dir:         t.TempDir(),
		Bucket:      cfg.Bucket,
		Credentials: map[string]string{cfg.AccessKey: cfg.SecretKey},
		Faults:      faults,
		Seed:        1,
		Archive:     fakestore.DefaultArchive(),
	})
	if err != nil {
		t.Fatal(err)
	}
	socket := httptest.NewServer(server)
	t.Cleanup(func() {
		socket.CloseClientConnections()
		socket.Close()
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	cfg.Endpoints = []string{socket.URL}
	return Store{fakestore.Control{Address: socket.URL}, cfg}
}

// Open returns a client that is closed when the test ends.
func Open(t testing.TB, cfg objstore.S3Config) *objstore.S3 {
	t.Helper()
	store, err := objstore.OpenS3(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}
