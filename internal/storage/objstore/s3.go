package objstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/cespare/xxhash/v2"
)

const (
	// requestTimeout ends a request whose peer vanished without a word.
	requestTimeout = 2 * time.Minute
	// maxDelete is the most keys that S3 takes in one request.
	maxDelete = 1000
	// Connections to each endpoint. 1,024 carry 30,000 Gets a second of 30 ms each.
	maxGetConnections   = 1024
	maxOtherConnections = 512
)

// S3 is a Store and a Signer on any server that speaks the S3 protocol. It
// sends each request once: wrap it in Hedge and Retry.
type S3 struct {
	bucket    string
	prefix    string
	foreign   func(key string) bool // It tells the keys that others wrote, in what Bucket returns.
	endpoints []*endpoint
	// See S3Config.
	encryption, encryptionKey string
	// Gets have connections of their own, so that a flood of them cannot hold up a commit.
	gets, others *http.Client
	writeOnce    atomic.Bool // See ForbidOverwrites.
}

// OpenS3 prepares a client. It does not contact the store.
func OpenS3(ctx context.Context, cfg S3Config) (*S3, error) {
	if cfg.Bucket == "" {
		return nil, errors.New("open store: no bucket given")
	}
	clock := new(storeClock)
	s := &S3{bucket: cfg.Bucket, gets: newHTTPClient(maxGetConnections, clock), others: newHTTPClient(maxOtherConnections, clock)}
	s.encryption = cfg.Encryption
	s.encryptionKey = cfg.EncryptionKey
	if prefix := strings.Trim(cfg.Prefix, "/"); prefix != "" {
		s.prefix = prefix + "/"
	}
	options, err := cfg.options(ctx, s.others)
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	addresses := cfg.Endpoints
	if len(addresses) == 0 {
		addresses = []string{""}
	}
	for _, address := range addresses {
		e, err := newEndpoint(ctx, options, address, cfg.Bucket)
		if err != nil {
			return nil, fmt.Errorf("open store at %s: %w", cmp.Or(address, "AWS"), err)
		}
		e.clock = clock
		s.endpoints = append(s.endpoints, e)
	}
	return s, nil
}

// newHTTPClient keeps every connection that it opens, and queues requests when
// all are busy. Without that bound a short stall makes each new request dial,
// dialling takes the processor, and the stall never ends.
func newHTTPClient(connections int, clock *storeClock) *http.Client {
	return &http.Client{
		Transport: datedTransport{clock: clock, Transport: &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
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

// Put implements Store. The signature covers the SHA-256 of data, so the store
// refuses a body that was damaged on the way.
func (s *S3) Put(ctx context.Context, key string, data []byte) error {
	ctx, dog, stop := watch(ctx)
	defer stop()
	key = s.prefix + key
	body := bytes.NewReader(data)
	input := &s3.PutObjectInput{Bucket: &s.bucket, Key: &key, Body: watchedPayload{&watchedBody{Reader: body, ctx: ctx, dog: dog}, body}}
	input.ServerSideEncryption = types.ServerSideEncryption(s.encryption)
	if s.encryptionKey != "" {
		input.SSEKMSKeyId = &s.encryptionKey
	}
	_, err := s.owner(key).client.PutObject(ctx, input, s3.WithAPIOptions(signPayload(digestOf(ctx, data)), requireAnswer(acknowledgesPut)))
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		err = errSilent // The SDK would say that it was cancelled.
	}
	return translate("put", key, err)
}

// signPayload hands the SDK a payload's hash in place of computing one.
func signPayload(hexDigest string) func(*middleware.Stack) error {
	set := middleware.FinalizeMiddlewareFunc("ComputePayloadHash",
		func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
			return next.HandleFinalize(v4.SetPayloadHash(ctx, hexDigest), in)
		})
	return func(stack *middleware.Stack) error {
		_, err := stack.Finalize.Swap(set.ID(), set)
		return err
	}
}

// requireAnswer fails a request unless the status, and the start of the body, are those of the store's acknowledgement.
// The SDK would take any status from 200 to 299 for one, even with a gateway's page or its promise to pass the request on.
func requireAnswer(acknowledges func(status int, start []byte) bool) func(*middleware.Stack) error {
	judge := middleware.DeserializeMiddlewareFunc("RequireAnswer",
		func(ctx context.Context, in middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
			out, metadata, err := next.HandleDeserialize(ctx, in)
			if reply, ok := out.RawResponse.(*smithyhttp.Response); ok && err == nil && reply.StatusCode < http.StatusMultipleChoices {
				err = judgeAnswer(reply.Response, acknowledges)
			}
			return out, metadata, err
		})
	return func(stack *middleware.Stack) error { return stack.Deserialize.Add(judge, middleware.After) }
}

func judgeAnswer(reply *http.Response, acknowledges func(status int, start []byte) bool) error {
	body := reply.Body
	start, err := io.ReadAll(io.LimitReader(body, maxErrorBody))
	reply.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), body), body}
	if err == nil && acknowledges(reply.StatusCode, start) {
		return nil
	}
	defer body.Close()
	if err != nil {
		return err
	}
	return fmt.Errorf("the answer %s, %.60q, does not say that it is done: %w", reply.Status, start, decodeError(reply))
}

func acknowledgesPut(status int, start []byte) bool {
	return (status == http.StatusOK || status == http.StatusCreated || status == http.StatusNoContent) && len(bytes.TrimSpace(start)) == 0
}

func acknowledgesDelete(status int, start []byte) bool {
	return status == http.StatusOK && bytes.Contains(start, []byte("DeleteResult"))
}

// Head implements Store.
func (s *S3) Head(ctx context.Context, key string) (Object, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	fullKey := s.prefix + key
	out, err := s.owner(fullKey).client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: &fullKey})
	if err != nil {
		return Object{}, translate("head", fullKey, err)
	}
	if out.ETag == nil && out.LastModified == nil {
		return Object{}, fmt.Errorf("head %s: the answer has neither an ETag nor a time, so it is not the store's", fullKey)
	}
	return Object{key, aws.ToInt64(out.ContentLength), unquote(out.ETag), aws.ToTime(out.LastModified)}, nil
}

// Time returns the time of day by the store's clock, to the second. It asks with a
// listing, whose refusal says what is wrong. It returns the zero time if the store sends no date.
func (s *S3) Time(ctx context.Context) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	prefix := s.prefix + "time" // nothing is there, so the store has nothing to search
	out, err := s.owner(prefix).client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix, MaxKeys: new(int32(1))})
	if err != nil {
		return time.Time{}, translate("list", s.prefix, err)
	}
	date, _ := awsmiddleware.GetServerTime(out.ResultMetadata)
	return date, nil
}

func unquote(etag *string) string { return strings.Trim(aws.ToString(etag), `"`) }

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, keys ...string) error {
	owned := make(map[*endpoint][]types.ObjectIdentifier)
	for _, key := range keys {
		key = s.prefix + key
		e := s.owner(key)
		owned[e] = append(owned[e], types.ObjectIdentifier{Key: &key})
	}
	for e, objects := range owned {
		for batch := range slices.Chunk(objects, maxDelete) {
			if err := s.deleteBatch(ctx, e, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *S3) deleteBatch(ctx context.Context, e *endpoint, batch []types.ObjectIdentifier) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	out, err := e.client.DeleteObjects(ctx, &s3.DeleteObjectsInput{
		Bucket: &s.bucket,
		Delete: &types.Delete{Objects: batch, Quiet: new(true)},
	}, s3.WithAPIOptions(requireAnswer(acknowledgesDelete)))
	if err != nil {
		return translate("delete", *batch[0].Key, err)
	}
	for _, failed := range out.Errors {
		if code := aws.ToString(failed.Code); code != "NoSuchKey" {
			return translate("delete", aws.ToString(failed.Key), &smithy.GenericAPIError{Code: code, Message: aws.ToString(failed.Message)})
		}
	}
	return nil
}

// errorKinds lists the S3 error codes that are more than a passing failure.
// An unknown code is taken to be transient, which only costs time.
var errorKinds = map[string]error{
	"NoSuchKey":                      ErrMissing,
	"NotFound":                       ErrMissing, // a reply to HEAD has no body to hold a code
	"InvalidRange":                   ErrRange,
	"SlowDown":                       ErrThrottled,
	"ServiceUnavailable":             ErrThrottled,
	"QuotaExceeded":                  ErrFull,
	"InsufficientStorage":            ErrFull,
	"XMinioStorageFull":              ErrFull,
	"XMinioAdminBucketQuotaExceeded": ErrFull,
	"AccessDenied":                   ErrRefused,
	"Forbidden":                      ErrRefused,
	"InvalidAccessKeyId":             ErrRefused,
	"SignatureDoesNotMatch":          ErrRefused,
	"NoSuchBucket":                   ErrRefused,
	"AllAccessDisabled":              ErrRefused,
	"InvalidToken":                   ErrRefused,
	"AuthorizationHeaderMalformed":   ErrRefused, // the region is wrong
	"InvalidBucketName":              ErrRefused,
	"PermanentRedirect":              ErrRefused,
	"KeyTooLongError":                ErrRefused,
	"EntityTooLarge":                 ErrRefused,
	"InvalidArgument":                ErrRefused,
	"NotImplemented":                 ErrRefused,
}

func translate(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		if kind, ok := errorKinds[api.ErrorCode()]; ok {
			return fmt.Errorf("%s %s: %w (%s)", verb, key, kind, api.ErrorCode())
		}
	}
	// The SDK's own wrapping says nothing new about a failed connection.
	if network, ok := errors.AsType[*url.Error](err); ok {
		err = network.Err
	}
	return fmt.Errorf("%s %s: %w", verb, key, err)
}
