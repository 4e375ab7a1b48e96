package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/s3error"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Request is one GET of a range of an object or, within this package, one PUT.
type Request struct {
	Offset, Size int64
	Signed       *api.SignedRequest // If it is nil, Sign is called first.
	// Sign asks a server afresh, and so finds out if the version or write lease has expired.
	Sign func(context.Context) (*api.SignedRequest, error)
	// Admit, if it is set, waits for memory before each attempt. Done is told whether the attempt succeeded.
	Admit func(context.Context) (done func(ok bool))

	// At most one of these says how to check a GET.
	SHA256 []byte
	ETag   string
	Index  func() ([]byte, error) // This waits for the index of the chunk.
	// FirstETag is told the ETag of an object that was referred to without one, and returns the first that it was told.
	FirstETag func(string) string
	// RangeOfMD5, if it is set, is told the size of an object whose ETag is its MD5, if the answer has only a part of it.
	RangeOfMD5 func(objectSize int64)

	body func() io.Reader // A PUT sends this.
	// moved is told how many bytes of an attempt's body have been sent or received so far.
	moved func(bytes int64)
}

func (t Request) isPut() bool { return t.body != nil }

// ObjectOf returns the URL of a request without its signature, which is a secret.
func ObjectOf(signed *api.SignedRequest) string {
	object, query, _ := strings.Cut(signed.GetUrl(), "?")
	for parameter := range strings.SplitSeq(query, "&") {
		if strings.HasPrefix(parameter, "versionId=") {
			return object + "?" + parameter
		}
	}
	return object
}

// attempt makes one request. If neither a hash nor TLS vouches for the bytes of a GET, it fetches them twice.
func (s *Store) attempt(ctx context.Context, t Request) ([]byte, *api.Error) {
	if IsCut(t.Signed) {
		return s.copies.getCut(ctx, t)
	}
	response, failure := s.send(ctx, t)
	if failure != nil {
		return nil, failure
	}
	defer response.Body.Close()
	data, failure := t.receive(response)
	if failure != nil || t.isPut() || len(t.SHA256) > 0 || t.Index != nil {
		return data, failure
	}
	size, isMD5 := t.sizeUnderMD5(response)
	if isMD5 && size == t.Size {
		if !HasMD5(data, t.ETag) {
			return nil, t.failure(api.Code_CORRUPT, "its MD5 is not its ETag, %s", t.ETag)
		}
		return data, nil
	}
	if isMD5 && t.RangeOfMD5 != nil {
		t.RangeOfMD5(size)
	}
	if strings.HasPrefix(t.Signed.GetUrl(), "https:") {
		return data, nil
	}
	response.Body.Close() // The second request may need this connection.
	return data, s.compare(ctx, t, data)
}

// compare fetches a range again, and fails unless it is the same as before.
func (s *Store) compare(ctx context.Context, t Request, before []byte) *api.Error {
	response, failure := s.send(ctx, t)
	if failure != nil {
		return failure
	}
	defer response.Body.Close()
	if failure := t.judge(response); failure != nil {
		return failure
	}
	again := &watchedReader{from: response.Body, moved: t.moved, total: t.Size}
	got := make([]byte, min(t.Size, api.PieceSize))
	for want := range slices.Chunk(before, api.PieceSize) {
		if _, err := io.ReadFull(again, got[:len(want)]); err != nil {
			return t.failure(api.Code_UNAVAILABLE, "%v", err)
		}
		if !bytes.Equal(got[:len(want)], want) {
			return t.failure(api.Code_CORRUPT, "two reads of its bytes from %d on differ", t.Offset)
		}
	}
	return nil
}

func (s *Store) send(ctx context.Context, t Request) (*http.Response, *api.Error) {
	request, err := t.request(ctx)
	if err != nil {
		return nil, conn.Malformed()
	}
	response, err := s.http.Do(request)
	if err != nil {
		if e, ok := errors.AsType[*url.Error](err); ok {
			err = e.Err // without the URL, whose signature is a secret
		}
		if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			return nil, t.failure(api.Code_INTERNAL, "%v", err) // No outage explains that.
		}
		return nil, t.failure(api.Code_UNAVAILABLE, "%v", err)
	}
	s.answers.Add(1)
	return response, nil
}

func (t Request) request(ctx context.Context) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.Signed.GetUrl(), nil)
	if err != nil {
		return nil, err
	}
	if t.isPut() {
		open := func() io.ReadCloser {
			return io.NopCloser(&watchedReader{from: t.body(), moved: t.moved})
		}
		request.Method = http.MethodPut
		request.ContentLength = t.Size
		request.Body = open()
		request.GetBody = func() (io.ReadCloser, error) { return open(), nil }
	}
	for name, value := range t.Signed.GetHeader() {
		request.Header.Set(name, value)
	}
	request.Host = cmp.Or(request.Header.Get("Host"), request.Host)
	return request, nil
}

// watchedReader reports, after each Read, how many bytes it has given in all.
type watchedReader struct {
	from  io.Reader
	moved func(bytes int64)
	total int64
}

func (r *watchedReader) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.total += int64(n)
	r.moved(r.total)
	return n, err
}

// receive judges the store's answer, and reads and checks the body of a GET.
func (t Request) receive(response *http.Response) ([]byte, *api.Error) {
	if failure := t.judge(response); failure != nil || t.isPut() {
		_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // so that the connection is kept
		return nil, failure
	}
	t.moved(0)
	data := make([]byte, t.Size)
	if _, err := io.ReadFull(&watchedReader{from: response.Body, moved: t.moved}, data); err != nil {
		if response.ContentLength < 0 && errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, t.failure(api.Code_CORRUPT, "it is shorter than %d bytes", t.Size)
		}
		return nil, t.failure(api.Code_UNAVAILABLE, "%v", err)
	}
	if failure := t.check(data); failure != nil {
		return nil, failure
	}
	return data, nil
}

// sizeUnderMD5 returns the size of a referenced object, if S3 defines its ETag to be its MD5.
// It does not if the object was uploaded in parts, is encrypted with a key other than S3's own, or is in a directory
// bucket.
func (t Request) sizeUnderMD5(response *http.Response) (size int64, isMD5 bool) {
	header := response.Header
	plain := cmp.Or(header.Get("X-Amz-Server-Side-Encryption"), "AES256") == "AES256" &&
		header.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") == "" &&
		!strings.HasPrefix(header.Get("X-Amz-Storage-Class"), "EXPRESS")
	if !plain || md5In(t.ETag) == nil {
		return 0, false
	}
	if response.StatusCode == http.StatusOK {
		return t.Size, true
	}
	_, total, _ := strings.Cut(header.Get("Content-Range"), "/")
	size, err := strconv.ParseInt(total, 10, 64)
	return size, err == nil
}

// md5In returns what an ETag spells, if it has the form of an MD5.
func md5In(etag string) []byte {
	sum, err := hex.DecodeString(strings.Trim(etag, `"`))
	if err != nil || len(sum) != md5.Size {
		return nil
	}
	return sum
}

// IsMD5 reports whether an ETag spells this sum.
func IsMD5(etag string, sum []byte) bool { return bytes.Equal(md5In(etag), sum) }

// HasMD5 reports whether an ETag is the MD5 of data.
func HasMD5(data []byte, etag string) bool {
	if md5In(etag) == nil {
		return false
	}
	sum := md5.Sum(data)
	return IsMD5(etag, sum[:])
}

func (t Request) check(data []byte) *api.Error {
	if len(t.SHA256) > 0 {
		if sum := sha256.Sum256(data); !bytes.Equal(sum[:], t.SHA256) {
			return t.failure(api.Code_CORRUPT, "its SHA-256 is %x, not %x", sum, t.SHA256)
		}
	}
	if t.Index == nil {
		return nil
	}
	index, err := t.Index()
	if err != nil {
		return api.AsError(err)
	}
	if !MatchesIndex(index, t.Offset, data) {
		return t.failure(api.Code_CORRUPT, "its bytes from %d on do not match its index", t.Offset)
	}
	return nil
}

func (t Request) judge(response *http.Response) *api.Error {
	etag := response.Header.Get("ETag")
	switch status := response.StatusCode; {
	case status >= http.StatusMultipleChoices:
		return t.judgeRefusal(s3error.Parse(response))
	case t.isPut():
		return t.judgeStored(response)
	case t.ETag != "" && strings.Trim(etag, `"`) != strings.Trim(t.ETag, `"`):
		return t.failure(api.Code_CORRUPT, "it has changed since it was referred to: its ETag is %s, not %s", etag, t.ETag)
	case t.FirstETag != nil && t.FirstETag(etag) != etag:
		return t.failure(api.Code_CORRUPT, "it has changed while it was being read")
	case t.Offset > 0 && status != http.StatusPartialContent:
		return t.failure(api.Code_INTERNAL, "the store ignored the range")
	case response.ContentLength >= 0 && response.ContentLength != t.Size:
		return t.failure(api.Code_CORRUPT, "the store gave %d bytes, not %d", response.ContentLength, t.Size)
	}
	return nil
}

// judgeRefusal says DENIED only of the keys that the server has signed with. Flow.run does not pass that on.
func (t Request) judgeRefusal(refusal *s3error.Error) *api.Error {
	switch kind := refusal.Kind(); {
	case kind == s3error.Condition && t.onlyIfAbsent():
		// An earlier attempt has stored it. Only this content can be under the key, and the write lease keeps it there.
		return nil
	case refusal.Status == http.StatusConflict && t.onlyIfAbsent():
		return t.failure(api.Code_UNAVAILABLE, "another attempt is storing it (%v)", refusal)
	case kind == s3error.Missing:
		return t.failure(api.Code_NOT_FOUND, "the store does not show it yet (%v)", refusal)
	case kind == s3error.Full && t.isPut():
		return t.failure(api.Code_OVER_QUOTA, "the bucket is full (%v)", refusal)
	case kind == s3error.Passing, kind == s3error.Throttled, kind == s3error.Full:
		return t.failure(api.Code_UNAVAILABLE, "the store says %v", refusal)
	case refusal.RejectsKeys():
		return t.failure(api.Code_DENIED, "the store says %v", refusal)
	case kind == s3error.Gone:
		return t.failure(api.Code_CORRUPT, "it has been deleted (%v)", refusal)
	case kind == s3error.Condition, kind == s3error.Range:
		return t.failure(api.Code_CORRUPT, "it has changed since it was referred to (%v)", refusal)
	case kind == s3error.Archived:
		return t.failure(api.Code_INTERNAL, "it is archived, and must first be restored in the store (%v)", refusal)
	}
	return t.failure(api.Code_INTERNAL, "the store says %v", refusal)
}

// onlyIfAbsent reports whether the server has signed a PUT that cannot replace its object.
func (t Request) onlyIfAbsent() bool {
	return t.isPut() && t.Signed.GetHeader()["If-None-Match"] == "*"
}

// judgeStored tells the store's acknowledgement of a PUT, which has no body, from a gateway's page or its promise to
// pass the PUT on.
func (t Request) judgeStored(response *http.Response) *api.Error {
	page, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch status := response.StatusCode; {
	case err != nil:
		return t.failure(api.Code_UNAVAILABLE, "%v", err)
	case status != http.StatusOK && status != http.StatusCreated && status != http.StatusNoContent:
		return t.failure(api.Code_INTERNAL, "the answer %s does not say that it is stored", response.Status)
	case len(bytes.TrimSpace(page)) > 0:
		return t.failure(api.Code_INTERNAL, "the answer is a page, which the store would not send: %.60q", page)
	}
	return nil
}

func (t Request) failure(code api.Code, format string, args ...any) *api.Error {
	return api.Errorf(code, "", "object %s: %s", ObjectOf(t.Signed), fmt.Sprintf(format, args...))
}
