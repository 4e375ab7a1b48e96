package objstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/coppicefs/coppice/internal/base/s3error"
)

const (
	// requestTimeout ends a request whose peer vanished without a word.
	requestTimeout = 2 * time.Minute
	// maxDocument bounds an answer that is not an object, such as a page of a listing.
	maxDocument = 16 << 20
	// maxDelete is the most keys that S3 takes in one request.
	maxDelete = 1000
	// Connections to each endpoint. 1,024 carry 30,000 Gets a second of 30 ms each.
	maxGetConnections   = 1024
	maxOtherConnections = 512
)

// S3 is a Store and a Signer on any server that speaks the S3 protocol. It
// sends each request once: wrap it in Hedge and Retry.
type S3 struct {
	bucket    bucket
	prefix    string
	foreign   func(key string) bool // It tells the keys that others wrote, in the bucket of a Source.
	byVersion bool                  // List tells the id of each object's newest version.
	endpoints []*endpoint
	addresses []string
	// See S3Config.
	encryption, encryptionKey string
	// Gets have connections of their own, so that a flood of them cannot hold up a commit.
	gets, others *http.Client

	// These adapt to what the store has shown of itself: see Probe.
	upload    atomic.Int32 // It is the uploadForm that SignPut uses.
	writeOnce atomic.Bool  // A signed PUT cannot replace its object.
	omitMD5   atomic.Bool  // A Put needs no Content-MD5.
	// signingKnown is closed once a probe has set upload and writeOnce.
	signingKnown chan struct{}
	knowSigning  sync.Once
}

// OpenS3 prepares a client. It does not contact the store.
func OpenS3(ctx context.Context, cfg S3Config) (*S3, error) {
	if cfg.Bucket == "" {
		return nil, errors.New("open store: no bucket given")
	}
	set, err := cfg.resolve(ctx)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	clock := new(storeClock)
	s := &S3{
		bucket: bucket{name: cfg.Bucket, region: set.region}, addresses: set.addresses,
		signingKnown: make(chan struct{}),
		encryption:   cfg.Encryption, encryptionKey: cfg.EncryptionKey,
		gets: newHTTPClient(
			maxGetConnections,
			clock,
			set.tls,
		), others: newHTTPClient(maxOtherConnections, clock, set.tls),
	}
	if prefix := strings.Trim(cfg.Prefix, "/"); prefix != "" {
		s.prefix = prefix + "/"
	}
	addresses := set.addresses
	if len(addresses) == 0 {
		addresses = []string{""}
	}
	for _, address := range addresses {
		e, err := newEndpoint(ctx, set, address, s.bucket)
		if err != nil {
			return nil, fmt.Errorf("open store at %s: %w", cmp.Or(address, "AWS"), err)
		}
		e.clock = clock
		s.endpoints = append(s.endpoints, e)
	}
	return s, nil
}

// Endpoints returns those of the S3Config, or else the one that the AWS SDK's settings name. None means AWS.
func (s *S3) Endpoints() []string { return s.addresses }

// Region returns the one for which requests are signed.
func (s *S3) Region() string { return s.bucket.region }

// newHTTPClient keeps every connection that it opens, and queues requests when
// all are busy. Without that bound a short stall makes each new request dial,
// dialling takes the processor, and the stall never ends.
func newHTTPClient(connections int, clock *storeClock, trust *tls.Config) *http.Client {
	return &http.Client{
		Transport: datedTransport{clock: clock, Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig:     trust,
			TLSHandshakeTimeout: 10 * time.Second,
			MaxConnsPerHost:     connections,
			MaxIdleConnsPerHost: connections,
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
		}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Close drops the idle connections.
func (s *S3) Close() {
	s.gets.CloseIdleConnections()
	s.others.CloseIdleConnections()
}

// owner returns the endpoint that holds the object with this full key.
func (s *S3) owner(fullKey string) *endpoint {
	return s.endpoints[xxhash.Sum64String(fullKey)%uint64(len(s.endpoints))]
}

// Put implements Store. It gives the store the means to refuse a body that was damaged on the way: the SHA-256 that
// the signature covers and, since some stores ignore that, an MD5 unless a probe has shown that this one does not.
func (s *S3) Put(ctx context.Context, key string, data []byte) error {
	key = s.prefix + key
	withMD5 := !s.omitMD5.Load()
	err := s.put(ctx, key, data, withMD5)
	// A bucket with Object Lock wants a checksum too, and says so in this way. Others are spared its cost.
	if err != nil && !withMD5 && slices.Contains([]string{"InvalidRequest", "MissingContentMD5"}, Refusal(err).Code) {
		s.omitMD5.Store(false)
		err = s.put(ctx, key, data, true)
	}
	return translate("put", key, err)
}

func (s *S3) put(ctx context.Context, key string, data []byte, withMD5 bool) error {
	ctx, dog, stop := watch(ctx)
	defer stop()
	put := request{
		method: http.MethodPut, bucket: s.bucket, key: key, header: s.putHeader(),
		body: &watchedBody{
			Reader: bytes.NewReader(data),
			ctx:    ctx,
			dog:    dog,
		}, size: len(data), digest: digestOf(ctx, data),
	}
	if withMD5 {
		put.header.Set("Content-Md5", md5Of(data))
	}
	reply, document, err := s.exchange(ctx, s.owner(key), put)
	if err != nil {
		return err
	}
	stored := []int{http.StatusOK, http.StatusCreated, http.StatusNoContent}
	if !slices.Contains(stored, reply.StatusCode) || strings.TrimSpace(document) != "" {
		return notAcknowledged(reply, document)
	}
	return nil
}

// putHeader returns what every PUT says, whoever sends it.
func (s *S3) putHeader() http.Header {
	header := http.Header{}
	if s.encryption != "" {
		header.Set("X-Amz-Server-Side-Encryption", s.encryption)
	}
	if s.encryptionKey != "" {
		header.Set("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", s.encryptionKey)
	}
	return header
}

// notAcknowledged describes a success that is not the store's, such as a gateway's page or its promise
// to pass a request on.
func notAcknowledged(reply *http.Response, document string) error {
	return fmt.Errorf("the answer %s, %.200q, does not say that it is done", reply.Status, document)
}

// exchange sends a request whose answer is a document, and reads that. The reply's body is closed.
func (s *S3) exchange(ctx context.Context, e *endpoint, r request) (_ *http.Response, document string, _ error) {
	reply, err := e.send(ctx, s.others, r)
	if err != nil {
		return nil, "", err
	}
	defer reply.Body.Close()
	if reply.Body == http.NoBody {
		return reply, "", nil
	}
	var text strings.Builder
	text.Grow(int(min(max(reply.ContentLength, 0), maxDocument)))
	_, err = io.Copy(&text, io.LimitReader(reply.Body, maxDocument))
	return reply, text.String(), err
}

// ask is exchange for a request that has little or no body.
func (s *S3) ask(ctx context.Context, e *endpoint, r request) (_ *http.Response, document string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.exchange(ctx, e, r)
}

// Head implements Store.
func (s *S3) Head(ctx context.Context, key string) (Object, error) {
	object, err := s.head(ctx, request{bucket: s.bucket, key: s.prefix + key})
	object.Key = key
	return object, err
}

func (s *S3) head(ctx context.Context, r request) (Object, error) {
	r.method = http.MethodHead
	e := s.owner(r.key)
	reply, _, err := s.ask(ctx, e, r)
	if refusal := Refusal(err); refusal.Status == http.StatusNotFound && !refusal.Identified {
		// A proxy may say that while the store is away. So ask again once the store has answered a listing.
		if _, err := s.listNothing(ctx, e); err != nil {
			return Object{}, err
		}
		reply, _, err = s.ask(ctx, e, r)
	}
	if err != nil {
		return Object{}, translate("head", r.key, err)
	}
	etag, date := reply.Header.Get("Etag"), reply.Header.Get("Last-Modified")
	if etag == "" && date == "" {
		return Object{}, fmt.Errorf(
			"head %s: the answer has neither an ETag nor a time, so it is not the store's",
			r.key,
		)
	}
	modified, _ := http.ParseTime(date) // Nothing relies on it.
	return Object{Size: max(reply.ContentLength, 0), ETag: strings.Trim(etag, `"`), Modified: modified}, nil
}

// Time returns the time of day by the store's clock, to the second. It asks with a
// listing, whose refusal says what is wrong. It returns the zero time if the store sends no date.
func (s *S3) Time(ctx context.Context) (time.Time, error) {
	reply, err := s.listNothing(ctx, s.owner(s.prefix+emptyPrefix))
	if err != nil {
		return time.Time{}, err
	}
	date, _ := http.ParseTime(reply.Header.Get("Date"))
	return date, nil
}

// emptyPrefix starts no key, so a store that lists it has nothing to search.
const emptyPrefix = "time"

func (s *S3) listNothing(ctx context.Context, e *endpoint) (*http.Response, error) {
	query := url.Values{"list-type": {"2"}, "prefix": {s.prefix + emptyPrefix}, "max-keys": {"1"}}
	reply, _, err := s.ask(ctx, e, request{method: http.MethodGet, bucket: s.bucket, query: query})
	return reply, translate("list", s.prefix, err)
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, keys ...string) error {
	owned := make(map[*endpoint][]string)
	for _, key := range keys {
		key = s.prefix + key
		e := s.owner(key)
		owned[e] = append(owned[e], key)
	}
	for e, keys := range owned {
		for batch := range slices.Chunk(keys, maxDelete) {
			if err := s.deleteBatch(ctx, e, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *S3) deleteBatch(ctx context.Context, e *endpoint, keys []string) error {
	var body bytes.Buffer
	body.WriteString(`<Delete xmlns="http://s3.amazonaws.com/doc/2006-03-01/">`)
	for _, key := range keys {
		body.WriteString("<Object><Key>")
		_ = xml.EscapeText(&body, []byte(key)) // A Buffer takes all.
		body.WriteString("</Key></Object>")
	}
	body.WriteString("<Quiet>true</Quiet></Delete>")
	reply, document, err := s.ask(ctx, e, request{
		method: http.MethodPost, bucket: s.bucket, query: url.Values{"delete": {""}},
		header: http.Header{"Content-Md5": {md5Of(body.Bytes())}, "Content-Type": {"application/xml"}},
		body:   &body, size: body.Len(), digest: digestOf(ctx, body.Bytes()),
	})
	if err != nil {
		return translate("delete", keys[0], err)
	}
	var result struct {
		XMLName xml.Name `xml:"DeleteResult"`
		Error   []struct{ Key, Code, Message string }
	}
	if reply.StatusCode != http.StatusOK || xml.Unmarshal([]byte(document), &result) != nil {
		return translate("delete", keys[0], notAcknowledged(reply, document))
	}
	for _, failed := range result.Error {
		if refusal := (&s3error.Error{Code: failed.Code, Message: failed.Message}); refusal.Kind() != s3error.Missing {
			return translate("delete", failed.Key, refusal)
		}
	}
	return nil
}
