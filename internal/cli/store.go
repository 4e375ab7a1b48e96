package cli

import (
	"cmp"
	"context"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/internal/base/textfile"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// storeFlags say where the bucket is.
type storeFlags struct {
	url, secretFile string
	config          objstore.S3Config
}

func (f *storeFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.url, "store", "", "where the tree lives: `s3://BUCKET/PREFIX`")
	flags.StringSliceVar(&f.config.Endpoints, "store-endpoint", nil, "the store's `URL`s (default: $AWS_ENDPOINT_URL, or AWS); several share the keys by hash, and none is a spare for another")
	flags.StringVar(&f.config.Region, "store-region", "", "the store's region")
	flags.StringVar(&f.config.AccessKey, "store-access-key", "", "default: $COPPICE_STORE_ACCESS_KEY, or the AWS SDK's credentials")
	flags.StringVar(&f.config.SecretKey, "store-secret-key", "", "default: $COPPICE_STORE_SECRET_KEY; here, other users can read it")
	flags.StringVar(&f.config.Encryption, "store-sse", "", "have the store encrypt each object, by this `METHOD`: AES256, aws:kms or aws:kms:dsse")
	flags.StringVar(&f.config.EncryptionKey, "store-sse-kms-key", "", "with --store-sse aws:kms, the `ID` of the key (default: the store's)")
	flags.StringVar(&f.secretFile, "store-secret-key-file", "", "a `FILE` that holds the store's secret key")
}

func (f *storeFlags) open(ctx context.Context) (*objstore.S3, error) {
	if f.url == "" {
		return nil, usagef("--store is needed: it says where the tree lives, as s3://BUCKET/PREFIX")
	}
	where, err := objstore.ParseURL(f.url)
	if err != nil {
		return nil, usagef("--store: %v", err)
	}
	c := &f.config
	if !slices.Contains([]string{"", "AES256", "aws:kms", "aws:kms:dsse"}, c.Encryption) {
		return nil, usagef("--store-sse is AES256, aws:kms or aws:kms:dsse")
	}
	if c.EncryptionKey != "" && !strings.HasPrefix(c.Encryption, "aws:kms") {
		return nil, usagef("--store-sse-kms-key needs --store-sse aws:kms")
	}
	c.Bucket, c.Prefix = where.Bucket, where.Prefix
	if f.secretFile != "" {
		secret, err := textfile.Read(f.secretFile)
		if err != nil {
			return nil, err
		}
		c.SecretKey = strings.TrimSpace(string(secret))
		if c.SecretKey == "" {
			return nil, usagef("%s holds no secret key", f.secretFile)
		}
	}
	c.AccessKey = cmp.Or(c.AccessKey, strings.TrimSpace(os.Getenv("COPPICE_STORE_ACCESS_KEY")))
	c.SecretKey = cmp.Or(c.SecretKey, strings.TrimSpace(os.Getenv("COPPICE_STORE_SECRET_KEY")))
	s3, err := objstore.OpenS3(ctx, *c)
	if err != nil {
		return nil, err
	}
	c.Endpoints = s3.Endpoints() // The root records where the tree really is.
	c.Region = s3.Region()
	return s3, nil
}

// defaultTo takes the tree's own endpoints if the flags name none. If the AWS SDK's settings name the same,
// they are about that store, and so give its region too.
func (f *storeFlags) defaultTo(ctx context.Context, at commitlog.Location) {
	if len(f.config.Endpoints) > 0 || at.Endpoints == "" {
		return
	}
	bySDK := *f
	if s3, err := bySDK.open(ctx); err == nil {
		s3.Close()
	}
	if server.LocationOf(bySDK.config) == at {
		f.config.Region = bySDK.config.Region
	}
	f.config.Endpoints = strings.Split(at.Endpoints, ",")
}

// owns reports whether an object is, or on some stores could be taken for, one of the tree's.
func (f *storeFlags) owns(bucket, key string) bool {
	prefix := strings.TrimSuffix(path.Clean("/"+f.config.Prefix), "/") + "/"
	return bucket == f.config.Bucket && strings.HasPrefix(path.Clean("/"+key), prefix)
}
