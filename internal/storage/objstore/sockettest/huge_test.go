package sockettest

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// A backup reads each chunk whole. The body is left out here, which is a failure that passes.
func TestTheLargestChunkIsNotRefused(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Length", strconv.Itoa(api.MaxChunk))
	}))
	defer server.Close()
	store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{server.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	if _, err := store.Get(t.Context(), "chunk", objstore.Range{}); errors.Is(err, objstore.ErrRefused) {
		t.Error(err)
	}
}
