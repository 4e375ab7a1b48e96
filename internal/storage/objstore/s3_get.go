package objstore

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
)

// maxGet bounds what one Get holds in memory, whatever length the store claims.
const maxGet = 1 << 30

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	data, err := s.get(ctx, s.prefix+key, r)
	if err == nil {
		return data, nil
	}
	if refusal := Refusal(err); refusal.Foreign && refusal.Status == http.StatusNotFound {
		refusal.Foreign = !s.listsWithout(ctx, key)
	}
	return data, translate("get", s.prefix+key, err)
}

// listsWithout reports whether the store gives a listing that lacks a key. That tells a proxy which puts
// its own page into the store's 404 from one which says 404 because the store is away.
func (s *S3) listsWithout(ctx context.Context, key string) bool {
	l := s.newListing(s.owner(s.prefix+key), key, "")
	l.query.Set("max-keys", "1")
	err := l.fetch(ctx)
	if len(l.page) > 0 {
		return l.page[0].Key != key
	}
	return err == nil && l.query == nil
}

func (s *S3) get(ctx context.Context, key string, r Range) ([]byte, error) {
	if r.Offset < 0 || r.Length < 0 || r.Offset+r.Length < 0 {
		return nil, ErrRange
	}
	ctx, dog, stop := watch(ctx)
	defer stop()
	get := request{method: http.MethodGet, bucket: s.bucket, key: key}
	if r != (Range{}) {
		get.header = http.Header{"Range": {r.header()}}
	}
	reply, err := s.owner(key).send(ctx, s.gets, get)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK && reply.StatusCode != http.StatusPartialContent {
		return nil, notAcknowledged(reply, "")
	}
	length, err := r.replyLength(reply.Header.Get("Content-Range"), reply.ContentLength)
	if err != nil {
		return nil, err
	}
	body := &watchedBody{Reader: reply.Body, ctx: ctx, dog: dog}
	if length < 0 && slices.Contains(reply.TransferEncoding, "chunked") {
		return readChunked(body)
	}
	return readExactly(body, length)
}

// readChunked reads a body of no stated length. HTTP's chunks mark its end, so one that is cut short gives an error.
func readChunked(body io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, maxGet+1))
	if err != nil {
		return nil, fmt.Errorf("body ended after %d bytes: %w", len(data), err)
	}
	if len(data) > maxGet {
		return nil, fmt.Errorf("%w: cannot hold a body of over %d bytes", ErrRefused, maxGet)
	}
	return data, nil
}

func (r Range) header() string {
	if r.Length == 0 {
		return fmt.Sprintf("bytes=%d-", r.Offset)
	}
	return fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1)
}

// replyLength checks that a reply is for exactly r, and returns how long its
// body must be. S3 silently clips a range to the object; we do not.
func (r Range) replyLength(contentRange string, contentLength int64) (int64, error) {
	if r == (Range{}) {
		return contentLength, nil
	}
	var first, last, size int64
	if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &size); err != nil {
		return 0, fmt.Errorf("reply has range %q: %w", contentRange, err)
	}
	from, to, err := r.Within(size)
	if err == nil && (first != from || last != to-1) {
		err = fmt.Errorf("reply has range %q, not %s", contentRange, r.header())
	}
	return to - from, err
}

func readExactly(body io.Reader, length int64) ([]byte, error) {
	if length < 0 || length > maxGet {
		return nil, fmt.Errorf("%w: cannot hold a body of %d bytes", ErrRefused, length)
	}
	data := make([]byte, length)
	if n, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("body ended after %d of %d bytes: %w", n, length, err)
	}
	if n, _ := io.ReadFull(body, make([]byte, 1)); n > 0 {
		return nil, fmt.Errorf("body is longer than %d bytes", length)
	}
	return data, nil
}
