package objstore

// Requests use the AWS SDK's credentials, endpoints and signer, but not its client. That costs more than all the rest
// of a small read, signs a header that Google's front end rewrites, and sends checksums that other stores do not know.

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/coppicefs/coppice/internal/base/s3error"
)

const emptyDigest = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

// bucket is what a request must say about the bucket that it is for.
type bucket struct {
	name, region  string
	requesterPays bool
}

// request is one request to a store, before it is signed.
type request struct {
	method string
	bucket bucket
	key    string // It is empty for a request about the bucket itself.
	query  url.Values
	header http.Header

	body   io.Reader
	size   int
	digest string // This is the SHA-256 of the body, in hex.
}

func md5Of(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// An endpoint is one server of the store.
type endpoint struct {
	settings
	address *string // It is nil for AWS.
	clock   *storeClock
	signer  *v4.Signer
	own     bucket
	home    url.URL // This is where the own bucket is.
	// rejection is the store's last word on our keys, if that was a refusal. Nothing is signed for clients with those keys.
	rejection atomic.Pointer[rejection]
}

type rejection struct {
	keys    aws.Credentials
	refusal *s3error.Error
}

func sameKeys(a, b aws.Credentials) bool {
	return a.AccessKeyID == b.AccessKeyID && a.SecretAccessKey == b.SecretAccessKey && a.SessionToken == b.SessionToken
}

// renewKeys has the keys fetched again, and reports whether they now differ from some that were refused.
func (e *endpoint) renewKeys(ctx context.Context, refused aws.Credentials) bool {
	cache, ok := e.credentials.(*aws.CredentialsCache)
	if !ok {
		return false
	}
	cache.Invalidate()
	keys, err := cache.Retrieve(ctx)
	return err == nil && !sameKeys(keys, refused)
}

func newEndpoint(ctx context.Context, set settings, address string, own bucket) (_ *endpoint, err error) {
	e := &endpoint{settings: set, own: own, signer: v4.NewSigner(func(o *v4.SignerOptions) {
		o.DisableURIPathEscaping = true // S3 signs a path that was escaped once, not twice
		o.DisableHeaderHoisting = true  // stores check a checksum in a header, not always one in the query
	})}
	if address != "" {
		if !strings.Contains(address, "://") {
			address = "http://" + address
		}
		e.address = &address
	}
	e.home, err = e.locate(ctx, own)
	return e, err
}

func (e *endpoint) locate(ctx context.Context, b bucket) (url.URL, error) {
	found, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket: &b.name, Region: &b.region, Endpoint: e.address, ForcePathStyle: new(e.address != nil),
		UseFIPS: &e.fips, UseDualStack: &e.dualStack,
	})
	// The signer leaves a scheme's usual port out of what it signs, so the Host header must not have it either.
	usualPort := map[string]string{"http": ":80", "https": ":443"}[found.URI.Scheme]
	found.URI.Host = strings.TrimSuffix(found.URI.Host, usualPort)
	return found.URI, err
}

// build returns a request without its body or its signature.
func (e *endpoint) build(ctx context.Context, r request) (_ *http.Request, err error) {
	target := e.home
	if r.bucket != e.own {
		target, err = e.locate(ctx, r.bucket)
	}
	if r.key != "" || target.Path == "" {
		target.Path = strings.TrimSuffix(target.Path, "/") + "/" + r.key
	}
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	target.RawQuery = strings.ReplaceAll(r.query.Encode(), "+", "%20")
	if r.header == nil {
		r.header = http.Header{}
	}
	if r.bucket.requesterPays {
		r.header.Set("X-Amz-Request-Payer", "requester")
	}
	return &http.Request{Method: r.method, URL: &target, Header: r.header, ContentLength: int64(r.size)}, err
}

// send signs a request and sends it. A refusal is an *s3error.Error, unless it is of keys that have been replaced.
func (e *endpoint) send(ctx context.Context, client *http.Client, r request) (*http.Response, error) {
	out, err := e.build(ctx, r)
	if err != nil {
		return nil, err
	}
	credentials, err := e.credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	digest := cmp.Or(r.digest, emptyDigest)
	out.Header.Set("X-Amz-Content-Sha256", digest)
	signedAt := e.clock.now(e.home.Host)
	err = e.signer.SignHTTP(ctx, credentials, out, digest, "s3", r.bucket.region, signedAt)
	if err != nil {
		return nil, err
	}
	if r.size > 0 {
		out.Body = io.NopCloser(r.body)
	}
	reply, err := client.Do(out.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	if reply.StatusCode != http.StatusForbidden && e.rejection.Load() != nil {
		e.rejection.Store(nil)
	}
	if reply.StatusCode < http.StatusMultipleChoices {
		return reply, nil
	}
	defer reply.Body.Close()
	refusal := s3error.Parse(reply)
	if refusal.Code == "" && refusal.Status == http.StatusForbidden && e.clock.now(e.home.Host).Sub(signedAt).Abs() > leastSkew {
		refusal.Code = "RequestTimeTooSkewed" // The answer to a HEAD cannot say so, but its date has just shown it.
	}
	mayBeOldKeys := refusal.RejectsKeys() || refusal.Kind() == s3error.Expired
	if mayBeOldKeys && e.renewKeys(ctx, credentials) {
		return nil, fmt.Errorf("the keys have been renewed since the store said %s", refusal.Error()) // That is worth a repeat.
	}
	if refusal.RejectsKeys() {
		e.rejection.Store(&rejection{credentials, refusal})
	}
	return nil, refusal
}
