package sockettest

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestOnlyTheStoresOwnAnswerAcknowledgesAPut(t *testing.T) {
	for _, answer := range []struct {
		status  int
		body    string
		chunked bool
		stored  bool
	}{
		{status: http.StatusOK, stored: true},
		{status: http.StatusOK, body: "\n", chunked: true, stored: true},
		{status: http.StatusCreated, stored: true},
		{status: http.StatusNoContent, stored: true},
		{status: http.StatusOK, body: "<html>Down for maintenance</html>"},
		{status: http.StatusOK, body: "Please sign in", chunked: true},
		{status: http.StatusOK, body: "<Error><Code>InternalError</Code></Error>"},
		{status: http.StatusAccepted},
		{status: http.StatusFound},
	} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(answer.status)
			if answer.chunked {
				_ = http.NewResponseController(w).Flush()
			}
			_, _ = io.WriteString(w, answer.body)
		}))
		t.Cleanup(gateway.Close)
		store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{gateway.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
		if err := store.Put(t.Context(), "key", []byte("data")); (err == nil) != answer.stored {
			t.Errorf("%+v: the Put gave %v", answer, err)
		}
	}
}

// Servers stop when a HEAD finds their stop marker.
func TestAGatewaysPageIsNoObject(t *testing.T) {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "<html>Down for maintenance</html>")
	}))
	t.Cleanup(gateway.Close)
	store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{gateway.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	if object, err := store.Head(t.Context(), "key"); err == nil || errors.Is(err, objstore.ErrMissing) {
		t.Errorf("the Head gave %+v and %v", object, err)
	}
}
