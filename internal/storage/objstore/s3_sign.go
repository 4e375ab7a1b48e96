package objstore

import (
	"context"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/http"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// SignedLifetime is how long a SignedRequest may be sent for.
const SignedLifetime = time.Hour

func newSigner() *v4.Signer {
	return v4.NewSigner(func(o *v4.SignerOptions) {
		o.DisableURIPathEscaping = true // S3 signs a path that was escaped once, not twice
		o.DisableHeaderHoisting = true  // stores check a checksum in a header, not always one in the query
	})
}

// SignPut implements Signer. The digest is signed twice, as the payload's hash
// and as its checksum, because stores differ in which of the two they enforce.
func (s *S3) SignPut(ctx context.Context, key string, size int64, sha256 [32]byte) (SignedRequest, error) {
	digest := hex.EncodeToString(sha256[:])
	request := &http.Request{Method: http.MethodPut, ContentLength: size, Header: http.Header{
		"X-Amz-Content-Sha256":  {digest},
		"X-Amz-Checksum-Sha256": {base64.StdEncoding.EncodeToString(sha256[:])},
	}}
	return s.presign(ctx, request, s.bucket, s.prefix+key, digest)
}

// SignGet implements Signer.
func (s *S3) SignGet(ctx context.Context, key string, r Range) (SignedRequest, error) {
	return s.SignForeignGet(ctx, s.bucket, s.prefix+key, r)
}

// SignForeignGet implements Signer.
func (s *S3) SignForeignGet(ctx context.Context, bucket, key string, r Range) (SignedRequest, error) {
	if bucket == "" || key == "" || strings.Contains(bucket, "/") {
		// A GET of the bucket itself would list it.
		return SignedRequest{}, fmt.Errorf("sign s3://%s/%s: %w: not the name of an object", bucket, key, ErrRefused)
	}
	return s.presign(ctx, &http.Request{Method: http.MethodGet, Header: http.Header{"Range": {r.header()}}}, bucket, key, "UNSIGNED-PAYLOAD")
}

func (s *S3) presign(ctx context.Context, request *http.Request, bucket, key, payload string) (SignedRequest, error) {
	e := s.owner(key)
	target, err := e.objectURL(ctx, bucket, key)
	if err != nil {
		return SignedRequest{}, translate("sign", key, err)
	}
	target.RawQuery = fmt.Sprintf("X-Amz-Expires=%d", SignedLifetime/time.Second)
	request.URL = target

	credentials, err := e.options.Credentials.Retrieve(ctx)
	if err != nil {
		return SignedRequest{}, translate("sign", key, err)
	}
	signedURL, _, err := e.signer.PresignHTTP(ctx, credentials, request, payload, "s3", e.options.Region, time.Now())
	if err != nil {
		return SignedRequest{}, translate("sign", key, err)
	}
	signed := SignedRequest{URL: signedURL, Header: make(map[string]string)}
	for name := range request.Header {
		signed.Header[name] = request.Header.Get(name)
	}
	return signed, nil
}
