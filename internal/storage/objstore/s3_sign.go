package objstore

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
)

// SignedLifetime is how long a SignedRequest may be sent for, unless temporary credentials end sooner.
const SignedLifetime = time.Hour

// An uploadForm is a way to tie a signed PUT to its content. Stores differ in which they accept, and
// which they enforce.
type uploadForm int32

const (
	// x-amz-checksum-sha256 is signed. This is the form that AWS documents.
	byChecksum uploadForm = iota
	// The SHA-256 is also signed as that of the payload, for stores that are older than that header.
	byPayloadHash
	// Content-MD5 is signed, which is all that SeaweedFS 4 checks. It costs clients a second hash.
	byMD5
	uploadForms
)

// SignPut implements Signer.
func (s *S3) SignPut(ctx context.Context, key string, content Content) (SignedRequest, error) {
	return s.signPut(ctx, key, content, uploadForm(s.upload.Load()), s.writeOnce.Load())
}

func (s *S3) signPut(
	ctx context.Context,
	key string,
	c Content,
	form uploadForm,
	ifAbsent bool,
) (SignedRequest, error) {
	put := request{
		method: http.MethodPut,
		bucket: s.bucket,
		key:    s.prefix + key,
		header: s.putHeader(),
		size:   int(c.Size),
	}
	switch {
	case form == byChecksum, form == byPayloadHash:
		put.header.Set("X-Amz-Checksum-Sha256", base64.StdEncoding.EncodeToString(c.SHA256[:]))
	case len(c.MD5) == 0:
		return SignedRequest{}, ErrNeedsMD5
	default:
		put.header.Set("Content-Md5", base64.StdEncoding.EncodeToString(c.MD5))
	}
	if form == byPayloadHash {
		put.digest = hex.EncodeToString(c.SHA256[:])
		put.header.Set("X-Amz-Content-Sha256", put.digest)
	}
	if ifAbsent {
		put.header.Set("If-None-Match", "*")
	}
	return s.presign(ctx, put)
}

// SignGet implements Signer.
func (s *S3) SignGet(ctx context.Context, key string, r Range) (SignedRequest, error) {
	return s.SignForeignGet(ctx, &api.Reference{Bucket: s.bucket.name, Key: s.prefix + key}, r)
}

// SignForeignGet implements Signer.
func (s *S3) SignForeignGet(ctx context.Context, object *api.Reference, r Range) (SignedRequest, error) {
	get, err := s.requestFor(object)
	if err != nil {
		return SignedRequest{}, err
	}
	get.header = http.Header{"Range": {r.header()}}
	return s.presign(ctx, get)
}

// requestFor returns a GET of an object in any bucket.
func (s *S3) requestFor(o *api.Reference) (request, error) {
	if o.GetBucket() == "" || o.GetKey() == "" || strings.Contains(o.GetBucket(), "/") {
		// A GET of the bucket itself would list it.
		return request{}, fmt.Errorf(
			"s3://%s/%s: %w: not the name of an object",
			o.GetBucket(),
			o.GetKey(),
			ErrRefused,
		)
	}
	get := request{method: http.MethodGet, key: o.GetKey()}
	get.bucket = bucket{
		name:          o.GetBucket(),
		region:        cmp.Or(o.GetRegion(), s.bucket.region),
		requesterPays: o.GetRequesterPays(),
	}
	if o.GetVersionId() != "" {
		get.query = url.Values{"versionId": {o.GetVersionId()}}
	}
	return get, nil
}

func (s *S3) presign(ctx context.Context, r request) (SignedRequest, error) {
	query := url.Values{"X-Amz-Expires": {strconv.Itoa(int(SignedLifetime / time.Second))}}
	maps.Copy(query, r.query)
	r.query = query
	e := s.owner(r.key)
	out, err := e.build(ctx, r)
	if err != nil {
		return SignedRequest{}, translate("sign", r.key, err)
	}
	credentials, err := e.credentials.Retrieve(ctx)
	if err != nil { // The service that renews them may be back soon, and a client should wait for that.
		return SignedRequest{}, api.Errorf(api.Code_UNAVAILABLE, "", "%v", translate("sign", r.key, err))
	}
	if last := e.rejection.Load(); last != nil && sameKeys(last.keys, credentials) {
		return SignedRequest{}, api.Errorf(api.Code_UNAVAILABLE, "", "the store rejects this server's keys: %v", last.refusal)
	}
	payload := cmp.Or(r.digest, "UNSIGNED-PAYLOAD")
	address, _, err := e.signer.PresignHTTP(
		ctx,
		credentials,
		out,
		payload,
		"s3",
		r.bucket.region,
		e.clock.now(e.home.Host),
	)
	if err != nil {
		return SignedRequest{}, translate("sign", r.key, err)
	}
	signed := SignedRequest{URL: address, Header: make(map[string]string)}
	for name := range out.Header {
		signed.Header[name] = out.Header.Get(name)
	}
	return signed, nil
}
