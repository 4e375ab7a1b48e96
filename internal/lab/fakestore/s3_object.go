package fakestore

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func (x *exchange) serveObject() error {
	if len(x.key) > maxKey || !utf8.ValidString(x.key) {
		return invalid("a key is at most 1024 bytes of UTF-8")
	}
	for name := range x.query {
		if name != "x-id" && !strings.HasPrefix(strings.ToLower(name), "x-amz-") {
			return notImplemented("?" + name)
		}
	}
	switch x.r.Method {
	case http.MethodPut:
		return x.put()
	case http.MethodGet:
		return x.get()
	case http.MethodHead:
		return x.head()
	case http.MethodDelete:
		return x.delete()
	}
	return notImplemented(x.r.Method + " of an object")
}

func (x *exchange) put() error {
	for _, name := range []string{"If-None-Match", "If-Match", "X-Amz-Copy-Source"} {
		if x.r.Header.Get(name) != "" {
			return notImplemented("PUT with " + name)
		}
	}
	return x.withPayload(func(data []byte, sum [sha256.Size]byte) error {
		err := x.engine.put(x.r.Context(), x.caller, x.key, data, sum)
		if err == nil {
			x.w.Header().Set("ETag", strconv.Quote(etagOf(sum)))
		}
		return err
	})
}

func (x *exchange) get() error {
	spec := x.r.Header.Get("Range")
	d, err := x.engine.get(x.r.Context(), x.caller, x.bucket, x.key, func(size int64) (int64, int64, error) {
		return parseRange(spec, size)
	})
	if err != nil {
		return err
	}
	defer d.close()
	if want := x.r.Header.Get("If-Match"); want != "" && strings.Trim(want, `"`) != d.object.ETag {
		return refusal{http.StatusPreconditionFailed, "PreconditionFailed", "the object has another ETag"}
	}
	x.describe(d.object, d.length)
	if spec != "" {
		x.w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", d.from, d.to-1, d.object.Size))
		x.w.WriteHeader(http.StatusPartialContent)
	}
	if d.writeTo(x.r.Context(), x.w) != nil {
		return errCut // it is too late for a status
	}
	return nil
}

// parseRange reads a Range header. As S3 does, it clips the range to the object.
func parseRange(spec string, size int64) (from, to int64, err error) {
	if spec == "" {
		return 0, size, nil
	}
	bounds, ok := strings.CutPrefix(spec, "bytes=")
	firstText, lastText, dash := strings.Cut(bounds, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 62)
	last, lastErr := strconv.ParseUint(lastText, 10, 62)
	switch {
	case !ok || !dash:
	case firstText == "" && lastErr == nil:
		from, to = max(size-int64(last), 0), size
	case firstErr == nil && lastText == "":
		from, to = int64(first), size
	case firstErr == nil && lastErr == nil:
		from, to = int64(first), min(int64(last)+1, size)
	}
	if from >= to {
		return 0, 0, fmt.Errorf("%s of %d bytes: %w", spec, size, objstore.ErrRange)
	}
	return from, to, nil
}

func (x *exchange) head() error {
	o, err := x.engine.head(x.r.Context(), x.caller, x.bucket, x.key)
	if err == nil {
		x.describe(o, o.Size)
	}
	return err
}

func (x *exchange) describe(o objstore.Object, length int64) {
	header := x.w.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.FormatInt(length, 10))
	header.Set("ETag", strconv.Quote(o.ETag))
	header.Set("Last-Modified", o.Modified.UTC().Format(http.TimeFormat))
}

func (x *exchange) delete() error {
	err := x.engine.delete(x.r.Context(), x.caller, []string{x.key})
	if err == nil {
		x.w.WriteHeader(http.StatusNoContent)
	}
	return err
}
