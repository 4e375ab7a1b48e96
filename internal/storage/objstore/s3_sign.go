package objstore

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	return s.signPut(ctx, key, size, sha256, s.writeOnce.Load())
}

func (s *S3) signPut(ctx context.Context, key string, size int64, sha256 [32]byte, onlyIfAbsent bool) (SignedRequest, error) {
	digest := hex.EncodeToString(sha256[:])
	request := &http.Request{Method: http.MethodPut, ContentLength: size, Header: http.Header{
		"X-Amz-Content-Sha256":  {digest},
		"X-Amz-Checksum-Sha256": {base64.StdEncoding.EncodeToString(sha256[:])},
	}}
	if onlyIfAbsent {
		request.Header.Set("If-None-Match", "*")
	}
	if s.encryption != "" {
		request.Header.Set("X-Amz-Server-Side-Encryption", s.encryption)
	}
	if s.encryptionKey != "" {
		request.Header.Set("X-Amz-Server-Side-Encryption-Aws-Kms-Key-Id", s.encryptionKey)
	}
	return s.presign(ctx, request, s.bucket, s.prefix+key, digest)
}

// TryUnsignedHeader uploads data as a worker would, but with a harmless header that was not
// signed, and reports whether the store accepted that. An error means that it did not say.
func (s *S3) TryUnsignedHeader(ctx context.Context, key string, data []byte) (accepted bool, err error) {
	signed, err := s.signPut(ctx, key, int64(len(data)), sha256.Sum256(data), false)
	if err != nil {
		return false, err
	}
	signed.Header["X-Amz-Meta-Unsigned"] = "1"
	switch status, err := s.tryPut(ctx, key, signed, data); {
	case err != nil:
		return false, err
	case status == http.StatusOK:
		return true, nil
	case status == http.StatusBadRequest, status == http.StatusForbidden:
		return false, nil
	default:
		return false, fmt.Errorf("put %s: status %d", key, status)
	}
}

// ForbidOverwrites reports whether the store refuses to replace key, which must hold data already, if the upload says
// If-None-Match. If so, SignPut signs that header from then on. It is for a store that accepts unsigned headers: there
// a worker could send its URL again, and have the chunk encrypted with a key of its own. No other store need know the header.
func (s *S3) ForbidOverwrites(ctx context.Context, key string, data []byte) (bool, error) {
	signed, err := s.signPut(ctx, key, int64(len(data)), sha256.Sum256(data), true)
	if err != nil {
		return false, err
	}
	status, err := s.tryPut(ctx, key, signed, data)
	if status == http.StatusPreconditionFailed {
		s.writeOnce.Store(true)
	}
	return s.writeOnce.Load(), err
}

// tryPut uploads data as a worker would, and returns the status of the answer.
func (s *S3) tryPut(ctx context.Context, key string, signed SignedRequest, data []byte) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, signed.URL, bytes.NewReader(data))
	if err != nil {
		return 0, translate("put", key, err)
	}
	for name, value := range signed.Header {
		request.Header.Set(name, value)
	}
	response, err := s.others.Do(request)
	if err != nil {
		return 0, translate("put", key, err)
	}
	defer response.Body.Close()
	return response.StatusCode, nil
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
	signedURL, _, err := e.signer.PresignHTTP(ctx, credentials, request, payload, "s3", e.options.Region, e.clock.now(e.home.Host))
	if err != nil {
		return SignedRequest{}, translate("sign", key, err)
	}
	signed := SignedRequest{URL: signedURL, Header: make(map[string]string)}
	for name := range request.Header {
		signed.Header[name] = request.Header.Get(name)
	}
	return signed, nil
}
