package objstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/internal/base/cabundle"
)

// S3Config says where a store is and how to sign for it.
type S3Config struct {
	// Endpoints are URLs, or host:port for plain HTTP. None means that of the SDK's settings, or else AWS.
	// Several share the keys by hash, so every user must list them in the same order.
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

// settings are an S3Config with its gaps filled.
type settings struct {
	addresses       []string
	region          string
	credentials     aws.CredentialsProvider
	fips, dualStack bool
	tls             *tls.Config // It is nil for the system's authorities.
}

// resolve takes what cfg leaves out from the AWS SDK's environment variables and files.
func (cfg S3Config) resolve(ctx context.Context) (set settings, err error) {
	const usualRegion = "us-east-1"
	static := credentials.NewStaticCredentialsProvider(cfg.AccessKey, cfg.SecretKey, "")
	if cfg.AccessKey != "" && len(cfg.Endpoints) > 0 { // The user's profile is then about some other store.
		set = settings{addresses: cfg.Endpoints, region: cmp.Or(cfg.Region, usualRegion), credentials: static}
		set.tls, err = cabundle.FromEnv()
		return set, err
	}
	sdk, err := config.LoadDefaultConfig(ctx, func(o *config.LoadOptions) error {
		o.Region = cfg.Region
		if cfg.AccessKey != "" {
			o.Credentials = static
		}
		return nil
	})
	if err != nil {
		return settings{}, err
	}
	set = settings{addresses: cfg.Endpoints, region: cmp.Or(sdk.Region, usualRegion), credentials: sdk.Credentials}
	if cfg.AccessKey == "" && isStatic(sdk.Credentials) {
		set.credentials = aws.NewCredentialsCache(&rereading{last: sdk.Credentials})
	}
	if client, ok := sdk.HTTPClient.(*awshttp.BuildableClient); ok {
		set.tls = &tls.Config{RootCAs: client.GetTransport().TLSClientConfig.RootCAs}
	}
	options := s3.NewFromConfig(sdk).Options()
	switch {
	case len(set.addresses) > 0:
	case options.BaseEndpoint != nil:
		set.addresses = []string{*options.BaseEndpoint}
	default:
		set.fips = options.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled
		set.dualStack = options.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled
	}
	return set, nil
}

func isStatic(provider aws.CredentialsProvider) bool {
	return aws.IsCredentialsProvider(provider, credentials.StaticCredentialsProvider{})
}

// rereadEvery is short, since the old keys may be withdrawn soon, and the refusal of a HEAD does not say why.
const rereadEvery = 2 * time.Second

// rereading takes keys from the SDK's files, where an agent may renew them. The SDK itself reads those only once.
// The cache around it makes one call at a time.
type rereading struct{ last aws.CredentialsProvider }

func (r *rereading) Retrieve(ctx context.Context) (aws.Credentials, error) {
	if sdk, err := config.LoadDefaultConfig(ctx); err == nil && isStatic(sdk.Credentials) { // Otherwise a file is half written.
		r.last = sdk.Credentials
	}
	keys, err := r.last.Retrieve(ctx)
	keys.CanExpire, keys.Expires = true, time.Now().Add(rereadEvery)
	return keys, err
}
