package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/base/uplink"
)

const (
	// An attempt is given up once it has moved nothing for stallAfter, and the time of its bytes at leastSpeed.
	stallAfter = 30 * time.Second
	leastSpeed = 64 << 10

	// storeWait bounds the retries of one object. A fresh key may be missing for a minute.
	storeWait       = 3 * time.Minute
	minStoreBackoff = 25 * time.Millisecond
	maxStoreBackoff = 500 * time.Millisecond
	resignEvery     = 12 * time.Second // longer than a fresh object is usually hidden
	// maxStrikes is how often an answer that is unlikely to change is tried: damage, or a refusal.
	maxStrikes = retry.MaxDamaged

	storeConnections = 512
	// A handshake goes on after its request has ended, and holds one of those connections. On a full link it can be slow.
	handshakeWait = 2 * time.Minute
)

// sharedHTTP serves every Client that brings none, as http.DefaultClient would
// if it kept more than two connections, and had a bound on how many it opens.
var sharedHTTP = &http.Client{Transport: &http.Transport{
	Proxy:               http.ProxyFromEnvironment,
	MaxConnsPerHost:     storeConnections,
	MaxIdleConnsPerHost: storeConnections,
	TLSHandshakeTimeout: handshakeWait,
	IdleConnTimeout:     time.Minute,
	DisableCompression:  true,
}}

// transfer is one PUT or GET of an object in the store.
type transfer struct {
	method string
	size   int64
	signed *api.SignedRequest // nil until sign is called
	// sign asks a server afresh, and so finds out if the version or write lease has expired.
	sign func(context.Context) (*api.SignedRequest, error)

	body, trailer []byte // A PUT sends the one after the other.
	// moved is told how many bytes of an attempt's body have been sent or received so far.
	moved func(bytes int64)

	// timeout takes the place of storeWait, if it is longer. It also bounds the wait for a silent store, if mayGiveUp.
	timeout   time.Duration
	mayGiveUp bool

	room *room // If it is set, it bounds the memory of a GET.

	// A GET is of a range of its object. At most one of the other fields says how to check it.
	offset int64
	sha256 []byte
	etag   string
	index  func() ([]byte, error) // This waits for the index of the chunk.
	// firstETag is told the ETag of an object that was referred to without one, and returns the first that it was told.
	firstETag func(string) string
}

// transfers moves bodies between the client and the store.
type transfers struct {
	http       *http.Client
	puts, gets paces
	uplink     uplink.Link
	downlink   uplink.Link // It tells for GETs, as the uplink does for PUTs, whether their bytes are queueing.
	life       signsOfLife
	turns      turns
}

// withoutRedirects returns a copy of an HTTP client that follows none. Whoever
// answers at another address is not the store, and a redirected PUT goes on as a GET.
func withoutRedirects(c *http.Client) *http.Client {
	direct := *c
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &direct
}

// put stores an object, whose request has been signed.
func (ts *transfers) put(ctx context.Context, t transfer) error {
	watched := t.mayGiveUp && t.timeout > 0
	if watched && ts.staysSilent(ctx, t) {
		return t.failure(ErrUnavailable, "the store has still answered nothing after another %v", t.timeout)
	}
	ts.life.uploading.Add(t.size)
	defer ts.life.uploading.Add(-t.size)
	if watched {
		var made headway
		t.moved = func(bytes int64) { made.reach(bytes) }
		var stop context.CancelFunc
		ctx, stop = ts.whileAnswered(ctx, t, &made)
		defer stop()
	}
	_, err := ts.run(ctx, t)
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return api.Errorf(ErrUnavailable, "", "the store has answered nothing for over %v: %s", t.timeout, api.AsError(err).GetDetail())
	}
	return err
}

// run retries a transfer until it succeeds, and returns the bytes of a GET.
func (ts *transfers) run(ctx context.Context, t transfer) ([]byte, error) {
	pause := backoff{ceiling: minStoreBackoff}
	signedAt, strikes := time.Now(), 0
	var firstFailed time.Time // The wait counts from here, since on a thin link one attempt may outlast it.
	stalled := false
	for {
		var inTurn turn
		if stalled {
			var queued time.Duration
			inTurn, queued = ts.turns.await(ctx, t)
			firstFailed = firstFailed.Add(queued)
		}
		if t.signed == nil {
			var err error
			if t.signed, err = t.sign(ctx); err != nil {
				inTurn.end(false)
				return nil, err
			}
			signedAt = time.Now()
		}
		own := t.room.forAttempt(ctx, t.size)
		began := time.Now()
		data, failure := ts.hedge(ctx, t)
		own.giveBack()
		inTurn.end(failure == nil)
		if failure == nil {
			return data, nil
		}
		t.room.giveBack()
		stalled = t.method == http.MethodPut && time.Since(began) >= t.stall()
		if firstFailed.IsZero() {
			firstFailed = time.Now()
		}
		if !failure.Code.Transient() {
			strikes++
		}
		if strikes == maxStrikes || time.Since(firstFailed) > max(storeWait, t.timeout)+t.stall() || !retry.Sleep(ctx, pause.next(maxStoreBackoff)) {
			if failure.Code == ErrCorrupt && strikes < maxStrikes { // it may have been damaged on the way
				failure = api.Errorf(ErrUnavailable, "", "time ran out before a second look: %s", failure.Detail)
			}
			return nil, gaveUp(ctx, failure)
		}
		if failure.Code == ErrDenied || time.Since(signedAt) > resignEvery {
			t.signed = nil
		}
	}
}

func (t transfer) stall() time.Duration {
	return stallAfter + time.Duration(t.size/leastSpeed)*time.Second
}

func (ts *transfers) attempt(ctx context.Context, t transfer) ([]byte, *Error) {
	request, err := t.request(ctx)
	if err != nil {
		return nil, errMalformed()
	}
	response, err := ts.http.Do(request)
	if err != nil {
		if e, ok := errors.AsType[*url.Error](err); ok {
			err = e.Err // without the URL, whose signature is a secret
		}
		return nil, t.failure(ErrUnavailable, "%v", err)
	}
	ts.life.answers.Add(1)
	defer response.Body.Close()
	return t.receive(response)
}

func (t transfer) request(ctx context.Context) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, t.method, t.signed.GetUrl(), nil)
	if err != nil {
		return nil, err
	}
	if t.method == http.MethodPut {
		open := func() io.ReadCloser {
			return io.NopCloser(&watchedReader{from: io.MultiReader(bytes.NewReader(t.body), bytes.NewReader(t.trailer)), moved: t.moved})
		}
		request.ContentLength = t.size
		request.Body = open()
		request.GetBody = func() (io.ReadCloser, error) { return open(), nil }
	}
	for name, value := range t.signed.GetHeader() {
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
func (t transfer) receive(response *http.Response) ([]byte, *Error) {
	if failure := t.judge(response); failure != nil || t.method == http.MethodPut {
		_, _ = io.CopyN(io.Discard, response.Body, 4<<10) // so that the connection is kept
		return nil, failure
	}
	t.moved(0)
	data := make([]byte, t.size)
	if _, err := io.ReadFull(&watchedReader{from: response.Body, moved: t.moved}, data); err != nil {
		if response.ContentLength < 0 && errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, t.failure(ErrCorrupt, "it is shorter than %d bytes", t.size)
		}
		return nil, t.failure(ErrUnavailable, "%v", err)
	}
	if failure := t.check(data); failure != nil {
		return nil, failure
	}
	if t.etagIsMD5(response) && !hasMD5(data, t.etag) {
		return nil, t.failure(ErrCorrupt, "its MD5 is not its ETag, %s", t.etag)
	}
	return data, nil
}

// etagIsMD5 reports whether the answer holds all of a referenced object, whose ETag S3 defines to be its MD5.
// It does not if the object was uploaded in parts, is encrypted with a key other than S3's own, or is in a directory bucket.
func (t transfer) etagIsMD5(response *http.Response) bool {
	header := response.Header
	whole := response.StatusCode == http.StatusOK || header.Get("Content-Range") == fmt.Sprintf("bytes 0-%d/%d", t.size-1, t.size)
	plain := cmp.Or(header.Get("X-Amz-Server-Side-Encryption"), "AES256") == "AES256" &&
		header.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") == "" &&
		!strings.HasPrefix(header.Get("X-Amz-Storage-Class"), "EXPRESS")
	return whole && plain && md5In(t.etag) != nil
}

// md5In returns what an ETag spells, if it has the form of an MD5.
func md5In(etag string) []byte {
	sum, err := hex.DecodeString(strings.Trim(etag, `"`))
	if err != nil || len(sum) != md5.Size {
		return nil
	}
	return sum
}

func hasMD5(data []byte, etag string) bool {
	want := md5In(etag)
	if want == nil {
		return false
	}
	sum := md5.Sum(data)
	return bytes.Equal(sum[:], want)
}

func (t transfer) check(data []byte) *Error {
	if len(t.sha256) > 0 {
		if sum := sha256.Sum256(data); !bytes.Equal(sum[:], t.sha256) {
			return t.failure(ErrCorrupt, "its SHA-256 is %x, not %x", sum, t.sha256)
		}
	}
	if t.index == nil {
		return nil
	}
	index, err := t.index()
	if err != nil {
		return api.AsError(err)
	}
	if !matchesIndex(index, t.offset, data) {
		return t.failure(ErrCorrupt, "its bytes from %d on do not match its index", t.offset)
	}
	return nil
}

func (t transfer) judge(response *http.Response) *Error {
	etag := response.Header.Get("ETag")
	switch status := response.StatusCode; {
	case status == http.StatusNotFound:
		return t.failure(ErrUnavailable, "the store does not show it yet")
	case t.method == http.MethodPut && saysFull(response):
		return t.failure(ErrOverQuota, "the bucket is full")
	case status >= 500, status == http.StatusTooManyRequests, status == http.StatusRequestTimeout:
		return t.failure(ErrUnavailable, "the store says %s", response.Status)
	case status == http.StatusForbidden, status == http.StatusUnauthorized:
		return t.failure(ErrDenied, "the store says %s", response.Status)
	case status == http.StatusPreconditionFailed && t.onlyIfAbsent():
		return nil // An earlier attempt has stored it. Only this content can be under the key, and the write lease keeps it there.
	case status == http.StatusConflict && t.onlyIfAbsent():
		return t.failure(ErrUnavailable, "another attempt is storing it")
	case status == http.StatusPreconditionFailed, status == http.StatusRequestedRangeNotSatisfiable:
		return t.failure(ErrCorrupt, "it has changed since it was referred to")
	case status >= 300:
		return t.failure(ErrInternal, "the store says %s", response.Status)
	case t.method == http.MethodPut:
		return t.judgeStored(response)
	case t.etag != "" && strings.Trim(etag, `"`) != strings.Trim(t.etag, `"`):
		return t.failure(ErrCorrupt, "it has changed since it was referred to: its ETag is %s, not %s", etag, t.etag)
	case t.firstETag != nil && t.firstETag(etag) != etag:
		return t.failure(ErrCorrupt, "it has changed while it was being read")
	case t.offset > 0 && status != http.StatusPartialContent:
		return t.failure(ErrInternal, "the store ignored the range")
	case response.ContentLength >= 0 && response.ContentLength != t.size:
		return t.failure(ErrCorrupt, "the store gave %d bytes, not %d", response.ContentLength, t.size)
	}
	return nil
}

// onlyIfAbsent reports whether the server has signed a PUT that cannot replace its object.
func (t transfer) onlyIfAbsent() bool {
	return t.method == http.MethodPut && t.signed.GetHeader()["If-None-Match"] == "*"
}

// judgeStored tells the store's acknowledgement of a PUT, which has no body, from a gateway's page or its promise to pass the PUT on.
func (t transfer) judgeStored(response *http.Response) *Error {
	page, err := io.ReadAll(io.LimitReader(response.Body, 1<<10))
	switch status := response.StatusCode; {
	case err != nil:
		return t.failure(ErrUnavailable, "%v", err)
	case status != http.StatusOK && status != http.StatusCreated && status != http.StatusNoContent:
		return t.failure(ErrInternal, "the answer %s does not say that it is stored", response.Status)
	case len(bytes.TrimSpace(page)) > 0:
		return t.failure(ErrInternal, "the answer is a page, which the store would not send: %.60q", page)
	}
	return nil
}

// saysFull reports whether the store has refused a PUT for lack of room. It may read the start of the body.
func saysFull(response *http.Response) bool {
	if response.StatusCode < 400 {
		return false
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10)) // What did arrive is enough to go by.
	return response.StatusCode == http.StatusInsufficientStorage || bytes.Contains(body, []byte("QuotaExceeded</Code>"))
}

func (t transfer) failure(code api.Code, format string, args ...any) *Error {
	return api.Errorf(code, "", "object %s: %s", objectOf(t.signed), fmt.Sprintf(format, args...))
}
