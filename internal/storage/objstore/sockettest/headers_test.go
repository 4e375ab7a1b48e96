package sockettest

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/fakestore/fakestoretest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// storeBehind returns a fake store whose requests pass a filter, which may change or refuse them.
func storeBehind(t *testing.T, allow func(*http.Request) bool) objstore.S3Config {
	cfg := fakestoretest.Start(t, fakestore.Calm()).Config
	target, err := url.Parse(cfg.Endpoints[0])
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !allow(r) {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	cfg.Endpoints = []string{front.URL}
	return cfg
}

func TestABucketThatRequiresEncryption(t *testing.T) {
	cfg := storeBehind(t, func(r *http.Request) bool {
		return r.Header.Get("X-Amz-Server-Side-Encryption") == "aws:kms" && r.Header.Get("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id") == "key"
	})
	data := []byte("data")
	if fakestoretest.Open(t, cfg).Put(t.Context(), "plain", data) == nil {
		t.Fatal("the bucket does not require it")
	}
	cfg.Encryption = "aws:kms"
	cfg.EncryptionKey = "key"
	store := fakestoretest.Open(t, cfg)
	if err := store.Put(t.Context(), "direct", data); err != nil {
		t.Error(err)
	}
	signed, err := store.SignPut(t.Context(), "signed", objstore.ContentOf(data))
	if err != nil {
		t.Fatal(err)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, signed.URL, bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	for name, value := range signed.Header {
		request.Header.Set(name, value)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("a signed upload: %s", response.Status)
	}
}
