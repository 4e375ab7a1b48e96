package objstore

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/smithy-go"
)

const (
	// maxGet bounds what one Get holds in memory, whatever length the store claims.
	maxGet       = 1 << 30
	maxErrorBody = 1 << 16
	emptyDigest  = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
)

// Get implements Store. It uses the SDK's credentials, endpoint and signer but
// not its GetObject, whose middleware costs more than all the rest of a small
// read, and we make tens of thousands a second.
func (s *S3) Get(ctx context.Context, key string, r Range) ([]byte, error) {
	key = s.prefix + key
	data, err := s.get(ctx, key, r)
	return data, translate("get", key, err)
}

func (s *S3) get(ctx context.Context, key string, r Range) ([]byte, error) {
	if r.Offset < 0 || r.Length < 0 || r.Offset+r.Length < 0 {
		return nil, ErrRange
	}
	ctx, dog, stop := watch(ctx)
	defer stop()
	request, err := s.owner(key).getRequest(ctx, key, r)
	if err != nil {
		return nil, err
	}
	reply, err := s.gets.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK && reply.StatusCode != http.StatusPartialContent {
		return nil, decodeError(reply)
	}
	length, err := r.replyLength(reply.Header.Get("Content-Range"), reply.ContentLength)
	if err != nil {
		return nil, err
	}
	return readExactly(&watchedBody{Reader: reply.Body, ctx: ctx, dog: dog}, length)
}

func (e *endpoint) getRequest(ctx context.Context, key string, r Range) (*http.Request, error) {
	target, err := e.objectURL(ctx, e.bucket, key)
	if err != nil {
		return nil, err
	}
	return e.signedGet(ctx, target, r)
}

func (e *endpoint) signedGet(ctx context.Context, target *url.URL, r Range) (*http.Request, error) {
	credentials, err := e.options.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{"X-Amz-Content-Sha256": {emptyDigest}}}
	if r != (Range{}) {
		request.Header.Set("Range", r.header())
	}
	err = e.signer.SignHTTP(ctx, credentials, request, emptyDigest, "s3", e.options.Region, e.clock.now(e.home.Host))
	return request.WithContext(ctx), err
}

func (r Range) header() string {
	if r.Length == 0 {
		return fmt.Sprintf("bytes=%d-", r.Offset)
	}
	return fmt.Sprintf("bytes=%d-%d", r.Offset, r.Offset+r.Length-1)
}

func decodeError(reply *http.Response) error {
	var document struct{ Code, Message string }
	// Read to the end, so that the connection is kept. A body that is no error document leaves the status.
	body, _ := io.ReadAll(io.LimitReader(reply.Body, maxErrorBody))
	_ = xml.Unmarshal(body, &document)
	status := strings.ReplaceAll(http.StatusText(reply.StatusCode), " ", "")
	return &smithy.GenericAPIError{Code: cmp.Or(document.Code, status), Message: document.Message}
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
