package objstore

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

// S3Config says where a store is and how to sign for it.
type S3Config struct {
	// Endpoints are URLs, or host:port for plain HTTP. None means AWS. Several
	// share the keys by hash, so every user must list them in the same order.
	Endpoints []string
	Region    string // by default the SDK's, or else us-east-1
	Bucket    string
	Prefix    string // a directory in the bucket that holds all keys
	AccessKey string // empty means the SDK's default chain of credentials
	SecretKey string
	// Encryption and EncryptionKey, if set, go with every PUT as x-amz-server-side-encryption and its KMS key id.
	Encryption, EncryptionKey string
}

// ParseURL fills in Bucket and Prefix from s3://bucket/prefix.
func ParseURL(address string) (S3Config, error) {
	rest, ok := strings.CutPrefix(address, "s3://")
	bucket, prefix, _ := strings.Cut(rest, "/")
	if !ok || bucket == "" {
		return S3Config{}, fmt.Errorf("%q is not of the form s3://BUCKET/PREFIX", address)
	}
	return S3Config{Bucket: bucket, Prefix: prefix}, nil
}

func (cfg S3Config) options(ctx context.Context, client *http.Client) (s3.Options, error) {
	options := s3.Options{
		Region:                       cfg.Region,
		Credentials:                  credentials.NewStaticCredentialsProvider(cfg.AccessKey, cfg.SecretKey, ""),
		HTTPClient:                   client,
		Retryer:                      aws.NopRetryer{},
		ContinueHeaderThresholdBytes: -1, // a round trip before each large body
		// Signatures cover what we send, and block hashes what we receive.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if cfg.AccessKey == "" {
		defaults, err := config.LoadDefaultConfig(ctx, config.WithRegion(cfg.Region))
		if err != nil {
			return s3.Options{}, err
		}
		options.Region, options.Credentials = defaults.Region, defaults.Credentials
	}
	options.Region = cmp.Or(options.Region, "us-east-1")
	return options, nil
}

// An endpoint is one server of the store.
type endpoint struct {
	clock   *storeClock
	client  *s3.Client
	signer  *v4.Signer
	options s3.Options
	bucket  string
	home    url.URL // where bucket is
}

func newEndpoint(ctx context.Context, options s3.Options, address, bucket string) (*endpoint, error) {
	if address != "" {
		if !strings.Contains(address, "://") {
			address = "http://" + address
		}
		options.BaseEndpoint, options.UsePathStyle = &address, true
	}
	e := &endpoint{client: s3.New(options), signer: newSigner(), options: options, bucket: bucket}
	var err error
	e.home, err = e.locate(ctx, bucket)
	return e, err
}

func (e *endpoint) locate(ctx context.Context, bucket string) (url.URL, error) {
	found, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, s3.EndpointParameters{
		Bucket:         &bucket,
		Region:         &e.options.Region,
		Endpoint:       e.options.BaseEndpoint,
		ForcePathStyle: &e.options.UsePathStyle,
	})
	return found.URI, err
}

func (e *endpoint) objectURL(ctx context.Context, bucket, key string) (_ *url.URL, err error) {
	target := e.home
	if bucket != e.bucket {
		target, err = e.locate(ctx, bucket)
	}
	target.Path = strings.TrimSuffix(target.Path, "/") + "/" + key
	target.RawPath = httpbinding.EscapePath(target.Path, false)
	return &target, err
}
