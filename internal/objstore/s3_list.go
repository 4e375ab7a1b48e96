package objstore

import (
	"context"
	"iter"
	"math/rand/v2"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// List implements Store. It merges the endpoints' listings, holding one page of each.
func (s *S3) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		listings := make([]*listing, len(s.endpoints))
		for i, e := range s.endpoints {
			listings[i] = s.newListing(e, prefix, after)
		}
		for {
			first, err := firstOf(ctx, listings)
			if err != nil {
				yield(Object{}, translate("list", s.prefix+prefix, err))
				return
			}
			if first == nil || !yield(first.page[0], nil) {
				return
			}
			first.page = first.page[1:]
		}
	}
}

// firstOf returns the listing whose next key is the least, or nil when all have ended.
func firstOf(ctx context.Context, listings []*listing) (*listing, error) {
	var first *listing
	for _, l := range listings {
		for len(l.page) == 0 && l.pages.HasMorePages() {
			if err := l.fetch(ctx); err != nil {
				return nil, err
			}
		}
		if len(l.page) > 0 && (first == nil || l.page[0].Key < first.page[0].Key) {
			first = l
		}
	}
	return first, nil
}

// A listing is one endpoint's part of a List.
type listing struct {
	store    *S3
	endpoint *endpoint
	pages    *s3.ListObjectsV2Paginator
	page     []Object
}

func (s *S3) newListing(e *endpoint, prefix, after string) *listing {
	input := &s3.ListObjectsV2Input{
		Bucket:       &s.bucket,
		Prefix:       new(s.prefix + prefix),
		EncodingType: types.EncodingTypeUrl, // XML cannot carry every byte that a key can
	}
	if after != "" {
		input.StartAfter = new(s.prefix + after)
	}
	return &listing{store: s, endpoint: e, pages: s3.NewListObjectsV2Paginator(e.client, input)}
}

func (l *listing) fetch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	out, err := l.pages.NextPage(ctx)
	if err != nil {
		return err
	}
	for _, row := range out.Contents {
		key := aws.ToString(row.Key)
		if out.EncodingType == types.EncodingTypeUrl {
			if key, err = url.QueryUnescape(key); err != nil {
				return err
			}
		}
		// An object that every endpoint shows counts once, where Get would look for it.
		if l.store.owner(key) == l.endpoint {
			key = strings.TrimPrefix(key, l.store.prefix)
			l.page = append(l.page, Object{key, aws.ToInt64(row.Size), unquote(row.ETag), aws.ToTime(row.LastModified)})
		}
	}
	return nil
}

// Bucket returns another bucket, whole, under the same credentials. Only our own
// keys are shared among the endpoints, so any one of them will do for it.
func (s *S3) Bucket(ctx context.Context, name string) (Store, error) {
	if name == s.bucket {
		return &S3{bucket: name, endpoints: s.endpoints, gets: s.gets, others: s.others}, nil
	}
	e, err := newEndpoint(ctx, s.endpoints[rand.N(len(s.endpoints))].options, "", name)
	return &S3{bucket: name, endpoints: []*endpoint{e}, gets: s.gets, others: s.others}, err
}
