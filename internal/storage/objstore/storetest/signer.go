package storetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// RunSigner checks that signed requests do what they allow, and nothing else.
func RunSigner(t *testing.T, s objstore.Store, signer objstore.Signer) {
	t.Helper()
	runAll(t, s, map[string]check{
		"signed round trip": func(ctx context.Context, _ objstore.Store) error {
			return each(oddNames, func(name string) error { return checkSignedRoundTrip(ctx, signer, "signed/"+name) })
		},
		"forgeries": func(ctx context.Context, s objstore.Store) error { return checkForgeries(ctx, s, signer) },
	})
}

// RunUnsignedHeaders checks that the bearer of a signed PUT cannot add headers of its own, such as one
// that makes the object public. A store that fails this can hold a tree, but not for workers that are distrusted.
func RunUnsignedHeaders(t *testing.T, signer objstore.Signer) {
	t.Helper()
	data := content(100)
	put, err := signer.SignPut(t.Context(), "unsigned/object", objstore.ContentOf(data))
	if err != nil {
		t.Fatal(err)
	}
	put.Header["X-Amz-Acl"] = "public-read"
	if _, err := send(t.Context(), http.MethodPut, put, data); !errors.Is(err, objstore.ErrRefused) {
		t.Errorf("a header that was not signed gave %v, want a refusal", err)
	}
}

func checkSignedRoundTrip(ctx context.Context, signer objstore.Signer, key string) error {
	data := content(5000)
	put, putErr := signer.SignPut(ctx, key, objstore.ContentOf(data))
	get, getErr := signer.SignGet(ctx, key, objstore.Range{Offset: 100, Length: 100})
	if err := cmp.Or(putErr, getErr); err != nil {
		return err
	}
	if _, err := send(ctx, http.MethodPut, put, data); err != nil {
		return err
	}
	return eventually(ctx, func() error {
		got, err := send(ctx, http.MethodGet, get, nil)
		if err == nil && !bytes.Equal(got, data[100:200]) {
			return fmt.Errorf("%s: a signed GET gave other bytes", key)
		}
		return err
	})
}

func checkForgeries(ctx context.Context, s objstore.Store, signer objstore.Signer) error {
	const key = "forged/object"
	data, other := []byte("the content that was signed"), []byte("other content, just as long")
	put, putErr := signer.SignPut(ctx, key, objstore.ContentOf(data))
	theirs, theirErr := signer.SignPut(ctx, key, objstore.ContentOf(other))
	cut := objstore.ContentOf(data)
	cut.Size = 1
	short, shortErr := signer.SignPut(ctx, key, cut)
	get, getErr := signer.SignGet(ctx, key, objstore.Range{Length: 1})
	if err := cmp.Or(putErr, theirErr, shortErr, getErr); err != nil {
		return err
	}
	unsigned := maps.Clone(put.Header)
	unsigned["X-Amz-Content-Sha256"] = "UNSIGNED-PAYLOAD"
	var errs []error
	refuse := func(what, method, url string, header map[string]string, body []byte) {
		if _, err := send(ctx, method, objstore.SignedRequest{URL: url, Header: header}, body); !errors.Is(err, objstore.ErrRefused) {
			errs = append(errs, fmt.Errorf("%s gave %v, want a refusal", what, err))
		}
	}
	refuse("another body", http.MethodPut, put.URL, put.Header, other)
	refuse("another body with its own digest", http.MethodPut, put.URL, theirs.Header, other)
	refuse("another body with no digest", http.MethodPut, put.URL, nil, other)
	refuse("another body, unsigned", http.MethodPut, put.URL, unsigned, other)
	refuse("another size", http.MethodPut, short.URL, short.Header, data)
	refuse("another key", http.MethodPut, strings.Replace(put.URL, key, key+"2", 1), put.Header, data)
	refuse("a PUT with a GET's signature", http.MethodPut, get.URL, get.Header, other)
	refuse("another range", http.MethodGet, get.URL, map[string]string{"Range": "bytes=0-1"}, nil)
	refuse("no range", http.MethodGet, get.URL, nil, nil)
	refuse("a DELETE with a PUT's signature", http.MethodDelete, put.URL, put.Header, data)
	if _, err := s.Head(ctx, key); !errors.Is(err, objstore.ErrMissing) {
		errs = append(errs, fmt.Errorf("after the forgeries, head gave %v", err))
	}
	return errors.Join(errs...)
}

// send repeats a request until the store answers it.
func send(ctx context.Context, method string, signed objstore.SignedRequest, body []byte) (reply []byte, err error) {
	var status int
	err = eventually(ctx, func() error {
		if status, reply, err = sendOnce(ctx, method, signed, body); err != nil || status >= 500 && status != http.StatusNotImplemented {
			return fmt.Errorf("status %d, %v: %w", status, err, errNotYet)
		}
		return nil
	})
	switch {
	case status == http.StatusNotFound:
		return nil, objstore.ErrMissing
	case err == nil && status >= 400:
		return nil, fmt.Errorf("%w: %s", objstore.ErrRefused, reply)
	}
	return reply, err
}

func sendOnce(ctx context.Context, method string, signed objstore.SignedRequest, body []byte) (int, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, signed.URL, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	for name, value := range signed.Header {
		request.Header.Set(name, value)
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer reply.Body.Close()
	data, err := io.ReadAll(reply.Body)
	return reply.StatusCode, data, err
}
