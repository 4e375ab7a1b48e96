package objstore

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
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
				yield(Object{}, fmt.Errorf("%w: not every endpoint of the store shows s3://%s/%s", ErrRefused, s.bucket.name, key))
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
	// If the query has a delimiter, these are the full prefixes that the page has in place of their objects.
	directories []string
	// lastVersioned is the last key in any page's versioned, since its older versions may be on later pages.
	lastVersioned string
}

func (s *S3) newListing(e *endpoint, prefix, after string) *listing {
	// XML cannot carry every byte that a key can, hence the encoding.
	query := url.Values{"encoding-type": {"url"}, "prefix": {s.prefix + prefix}}
	start := "start-after"
	if s.byVersion {
		query.Set("versions", "")
		start = "key-marker"
	} else {
		query.Set("list-type", "2")
	}
	if after != "" {
		query.Set(start, s.prefix+after)
	}
	return &listing{store: s, endpoint: e, query: query}
}

// withoutOutdated returns the objects of a page, but for each null version of a key that has another newest one.
// SeaweedFS calls both the latest.
func (l *listing) withoutOutdated(p page) []Object {
	versioned := map[string]bool{l.lastVersioned: true}
	for _, key := range p.versioned {
		versioned[key] = true
		l.lastVersioned = key
	}
	return slices.DeleteFunc(p.objects, func(o Object) bool { return o.Version == nullVersion && versioned[o.Key] })
}

// fetch replaces the page by the next.
func (l *listing) fetch(ctx context.Context) error {
	get := request{method: http.MethodGet, bucket: l.store.bucket, query: l.query}
	_, document, err := l.store.ask(ctx, l.endpoint, get)
	if err != nil {
		return err
	}
	p, err := parsePage(document)
	if err != nil {
		return err
	}
	switch {
	case p.next == "":
		l.query = nil
	case l.store.byVersion:
		l.query.Set("key-marker", p.next)
		l.query.Del("version-id-marker")
		if p.nextVersion != "" {
			l.query.Set("version-id-marker", p.nextVersion)
		}
	default:
		l.query.Set("continuation-token", p.next)
	}
	l.page, l.directories = l.withoutOutdated(p), p.directories
	for i := range l.page {
		l.page[i].Key = strings.TrimPrefix(l.page[i].Key, l.store.prefix)
	}
	return nil
}
