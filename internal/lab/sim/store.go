package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// writeOnce fails the schedule if a key is ever given a second content.
type writeOnce struct {
	objstore.Store
	world *world
}

func (s writeOnce) Put(ctx context.Context, key string, data []byte) error {
	sum := crc32.ChecksumIEEE(data)
	if first, _ := s.world.contents.LoadOrStore(key, sum); first != sum {
		s.world.fail("the key " + key + " was written with two contents")
	}
	if stalls := s.world.stalls.Load(); stalls != nil && (*stalls)(key) {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Store.Put(ctx, key, data)
}

// signer and storeTransport carry the chunks of large files between clients and the store.
type (
	signer         struct{}
	storeTransport struct{ objstore.Store }
)

func (signer) SignGet(_ context.Context, key string, r objstore.Range) (objstore.SignedRequest, error) {
	return objstore.SignedRequest{URL: fmt.Sprintf("http://store/%s?%d,%d", key, r.Offset, r.Length)}, nil
}

func (s signer) SignPut(ctx context.Context, key string, _ objstore.Content) (objstore.SignedRequest, error) {
	return s.SignGet(ctx, key, objstore.Range{})
}

func (signer) SignForeignGet(context.Context, *api.Reference, objstore.Range) (objstore.SignedRequest, error) {
	return objstore.SignedRequest{}, objstore.ErrRefused // the load makes no references
}

func (s storeTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	var part objstore.Range
	_, err := fmt.Sscanf(r.URL.RawQuery, "%d,%d", &part.Offset, &part.Length)
	if err != nil {
		return nil, err
	}
	var data []byte
	if key := r.URL.Path[1:]; r.Method == http.MethodGet {
		data, err = s.Get(r.Context(), key, part)
	} else if data, err = io.ReadAll(r.Body); err == nil {
		data, err = nil, s.Put(r.Context(), key, data)
	}
	response := &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(data)), Body: io.NopCloser(bytes.NewReader(data))}
	switch {
	case errors.Is(err, objstore.ErrMissing):
		response.StatusCode = http.StatusNotFound
	case errors.Is(err, objstore.ErrFull):
		response.StatusCode = http.StatusInsufficientStorage
	case err != nil:
		return nil, err
	case part != objstore.Range{}:
		response.StatusCode = http.StatusPartialContent
	}
	return response, nil
}
