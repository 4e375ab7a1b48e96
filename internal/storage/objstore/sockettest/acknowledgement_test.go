package sockettest

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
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

// A prune deletes a backup's objects once it has deleted the manifest, or the marker that lets the backup finish.
func TestOnlyTheStoresOwnAnswerAcknowledgesADelete(t *testing.T) {
	const (
		prolog = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
		root   = `<DeleteResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
	)
	long := root + ">" + strings.Repeat("<Error><Key>key</Key><Code>NoSuchKey</Code></Error>", 2000)
	for _, answer := range []struct {
		status  int
		body    string
		deleted bool
	}{
		{http.StatusOK, prolog + root + "/>", true},
		{http.StatusOK, prolog + "   " + root + "></DeleteResult>", true},
		{http.StatusOK, "<DeleteResult><Deleted><Key>key</Key></Deleted></DeleteResult>", true},
		{http.StatusOK, long + "</DeleteResult>", true},
		{http.StatusOK, long + "<Error><Key>key</Key><Code>InternalError</Code></Error></DeleteResult>", false},
		{http.StatusOK, "<html><body>Down for maintenance</body></html>", false},
		{http.StatusOK, "Please sign in", false},
		{http.StatusOK, "<Error><Code>InternalError</Code></Error>", false},
		{http.StatusOK, "", false},
		{http.StatusAccepted, "", false},
	} {
		gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			w.WriteHeader(answer.status)
			_, _ = io.WriteString(w, answer.body)
		}))
		t.Cleanup(gateway.Close)
		store := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{gateway.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
		if err := store.Delete(t.Context(), "key"); (err == nil) != answer.deleted {
			t.Errorf("%d, %.60q: the Delete gave %v", answer.status, answer.body, err)
		}
	}
}
