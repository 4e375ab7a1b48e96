package objstore

import (
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
)

// The bytes in a page of a listing.
const (
	usualPage = 256 << 10
	maxPage   = 16 << 20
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
			if first == nil {
				return
			}
			key := first.page[0].Key
			object, found := s.take(listings, key)
			switch {
			case found:
				if !yield(object, nil) {
					return
				}
			case s.foreign != nil && s.foreign(key):
				yield(Object{}, fmt.Errorf("%w: not every endpoint of the store shows s3://%s/%s", ErrRefused, s.bucket, key))
				return
			}
		}
	}
}

// take removes a key from the head of each listing. It returns the object as the endpoint at which Get would look for it shows it.
func (s *S3) take(listings []*listing, key string) (object Object, found bool) {
	owner := s.owner(s.prefix + key)
	for _, l := range listings {
		if len(l.page) == 0 || l.page[0].Key != key {
			continue
		}
		if l.endpoint == owner {
			object, found = l.page[0], true
		}
		l.page = l.page[1:]
	}
	return object, found
}

// firstOf returns the listing whose next key is the least, or nil when all have ended.
func firstOf(ctx context.Context, listings []*listing) (*listing, error) {
	var first *listing
	for _, l := range listings {
		for len(l.page) == 0 && l.query != nil {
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
	query    url.Values // for the next page; nil after the last
	page     []Object
}

func (s *S3) newListing(e *endpoint, prefix, after string) *listing {
	// XML cannot carry every byte that a key can, hence the encoding.
	query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {s.prefix + prefix}}
	if after != "" {
		query.Set("start-after", s.prefix+after)
	}
	return &listing{store: s, endpoint: e, query: query}
}

func (l *listing) fetch(ctx context.Context) error {
	p, err := l.request(ctx)
	if err != nil {
		return err
	}
	if l.query.Set("continuation-token", p.next); p.next == "" {
		l.query = nil
	}
	l.page = p.objects
	for i := range l.page {
		l.page[i].Key = strings.TrimPrefix(l.page[i].Key, l.store.prefix)
	}
	return nil
}

func (l *listing) request(ctx context.Context) (page, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	target, err := l.endpoint.locate(ctx, l.store.bucket)
	if err != nil {
		return page{}, err
	}
	target.RawQuery = strings.ReplaceAll(l.query.Encode(), "+", "%20")
	request, err := l.endpoint.signedGet(ctx, &target, Range{})
	if err != nil {
		return page{}, err
	}
	reply, err := l.store.others.Do(request)
	if err != nil {
		return page{}, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return page{}, decodeError(reply)
	}
	var document strings.Builder
	document.Grow(usualPage)
	if _, err := io.Copy(&document, io.LimitReader(reply.Body, maxPage)); err != nil {
		return page{}, err
	}
	return parsePage(document.String())
}

// Bucket returns a bucket, whole, under the same credentials. It is good for List alone. That fails
// at an object which could not be read, because the endpoint that its key is assigned to does not have it.
func (s *S3) Bucket(name string) Store {
	foreign := func(key string) bool { return name != s.bucket || !strings.HasPrefix(key, s.prefix) }
	return &S3{bucket: name, foreign: foreign, endpoints: s.endpoints, gets: s.gets, others: s.others}
}
