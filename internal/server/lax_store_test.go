package server_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// laxStore takes any PUT, whatever its headers, and heeds If-None-Match, as Ceph's radosgw does. It counts the writes of each key.
type laxStore struct {
	mu     sync.Mutex
	writes map[string]int
}

func (s *laxStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	if r.Method != http.MethodPut {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Header.Get("If-None-Match") == "*" && s.writes[r.URL.Path] > 0 {
		w.WriteHeader(http.StatusPreconditionFailed)
		return
	}
	s.writes[r.URL.Path]++
}

// twice sends each request a second time, and passes on only that answer.
type twice struct{}

func (twice) RoundTrip(request *http.Request) (*http.Response, error) {
	first, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	first.Body.Close()
	again := request.Clone(request.Context())
	again.Body, _ = request.GetBody()
	return http.DefaultTransport.RoundTrip(again)
}

func TestAnUploadsURLCannotReplaceAChunkOnAStoreThatTakesUnsignedHeaders(t *testing.T) {
	t.Parallel()
	store := &laxStore{writes: map[string]int{}}
	front := httptest.NewServer(store)
	t.Cleanup(front.Close)
	s3 := fakestoretest.Open(t, objstore.S3Config{Endpoints: []string{front.URL}, Bucket: "bucket", AccessKey: "a", SecretKey: "s"})
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Signer, cfg.SigningKnown = s3, s3.SigningKnown()
		failed := false
		cfg.Probe = func(ctx context.Context) (objstore.Traits, error) {
			if !failed { // No upload may be signed until a later probe has a verdict.
				failed = true
				return objstore.Traits{}, context.DeadlineExceeded
			}
			return s3.Probe(ctx)
		}
	})
	config := cluster.Config("")
	config.HTTPClient = &http.Client{Transport: twice{}}
	c, err := client.Dial(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := c.Put(t.Context(), "/f", make([]byte, 200_000), client.PutOptions{}); err != nil {
		t.Fatal(err)
	}

	store.mu.Lock()
	defer store.mu.Unlock()
	if len(store.writes) < 2 {
		t.Errorf("the store has only %v", store.writes)
	}
	for key, writes := range store.writes {
		if path.Dir(key) != "/bucket/probe" && writes != 1 {
			t.Errorf("%s was written %d times", key, writes)
		}
	}
}
