package objstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// Lister is the List of a Store.
type Lister = func(ctx context.Context, prefix, after string) iter.Seq2[Object, error]

// Source is somebody else's bucket, as an import sees it. Its listers repeat failed requests by themselves.
type Source struct {
	Region string // It is empty if it is the tree's.
	// List fails at an object which could not be read, because the endpoint that its key is assigned to
	// does not have it.
	List Lister
	// Sorted lists in key order whatever the store's own is, but takes far longer to start. It may be nil.
	Sorted Lister
	// Unordered is set if List is known not to be in key order.
	Unordered bool
	// Unlisted describes the keys that this kind of store serves but never lists. It is empty if none are known.
	Unlisted string
}

// unlistedBy has Source.Unlisted, by the first word of a store's Server header.
var unlistedBy = map[string]string{
	"MinIO":     "MinIO lists no key that lies beneath another object, such as run/x beside run",
	"SeaweedFS": "SeaweedFS lists no key that lies beneath .uploads/ or NAME.versions/",
}

// OpenSource finds out where the bucket of an import is, and whether it keeps versions.
func (s *S3) OpenSource(ctx context.Context, req *api.ImportRequest) (source Source, err error) {
	name, prefix := req.GetBucket(), req.GetPrefix()
	other := &S3{
		bucket:  bucket{name: name, region: s.bucket.region, requesterPays: req.GetRequesterPays()},
		foreign: func(key string) bool { return name != s.bucket.name || !strings.HasPrefix(key, s.prefix) },

		endpoints: s.endpoints, gets: s.gets, others: s.others,
	}
	_, err = other.first(ctx, prefix)
	if region := Refusal(err).Region; region != "" && region != s.bucket.region {
		other.bucket.region, source.Region = region, region
		_, err = other.first(ctx, prefix)
	}
	if err != nil {
		return Source{}, err
	}
	if err := other.useVersions(ctx, prefix); err != nil {
		return Source{}, err
	}
	server, err := other.serverName(ctx, prefix)
	if err != nil {
		return Source{}, err
	}
	source.Unlisted = unlistedBy[server]
	source.List, source.Sorted = Retry(other).List, other.sorted
	source.Unordered, err = s.listsByName(ctx)
	return source, err
}

// serverName returns the first word of the Server header with which a listing is answered.
func (s *S3) serverName(ctx context.Context, prefix string) (name string, _ error) {
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {"1"}}
	err := retry(ctx, func() error {
		reply, _, err := s.ask(ctx, s.endpoints[0], request{method: http.MethodGet, bucket: s.bucket, query: query})
		if err == nil {
			name, _, _ = strings.Cut(reply.Header.Get("Server"), " ")
		}
		return translate("list", s.bucket.name, err)
	})
	return name, err
}

// first returns an object under a prefix, or one with no key if there is none.
func (s *S3) first(ctx context.Context, prefix string) (Object, error) {
	for object, err := range Retry(s).List(ctx, prefix, "") {
		if err != nil || !strings.HasSuffix(object.Key, "/") {
			return object, err
		}
	}
	return Object{}, nil
}

// useVersions has s list by version, if its bucket may keep versions and lets us list and read them.
func (s *S3) useVersions(ctx context.Context, prefix string) error {
	var status string
	err := retry(ctx, func() (err error) {
		get := request{method: http.MethodGet, bucket: s.bucket, query: url.Values{"versioning": {""}}}
		_, status, err = s.ask(ctx, s.endpoints[0], get)
		return translate("ask about", s.bucket.name, err)
	})
	switch {
	case Refusal(err).Code == "AccessDenied": // Only a bucket's owner may ask, but others may be let list its versions.
	case errors.Is(err, ErrRefused), errors.Is(err, ErrMissing):
		return nil
	case err != nil || !strings.Contains(status, "<Status>"):
		return err
	}
	s.byVersion = true
	s.byVersion, err = s.mayReadVersions(ctx, prefix)
	return err
}

func unreadable(err error) bool { return errors.Is(err, ErrRefused) || errors.Is(err, ErrMissing) }

// mayReadVersions goes by the first object that can be read at all. One that is hidden for now, or that we may not read,
// says nothing of the others. After the first few it tries ever fewer, so that millions of those take little time.
func (s *S3) mayReadVersions(ctx context.Context, prefix string) (bool, error) {
	listed, next := 0, 0
	for object, err := range Retry(s).List(ctx, prefix, "") {
		if unreadable(err) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		listed++
		if listed <= next || strings.HasSuffix(object.Key, "/") {
			continue
		}
		next = listed + listed/64
		if may, err := s.mayReadVersionOf(ctx, object); !unreadable(err) {
			return may, err
		}
	}
	return true, nil
}

// mayReadVersionOf is false if an object can be read without its version, and time after time not with it.
func (s *S3) mayReadVersionOf(ctx context.Context, object Object) (bool, error) {
	const tries = 20
	head := func(version string) error {
		_, err := s.HeadForeign(ctx, &api.Reference{
			Bucket: s.bucket.name, Key: object.Key, VersionId: version, RequesterPays: s.bucket.requesterPays,
		})
		return err
	}
	for range tries {
		if err := head(object.Version); !unreadable(err) {
			return true, err
		}
		if err := head(""); err != nil {
			return false, err
		}
	}
	return false, nil
}

// HeadForeign looks for an object that a file refers to. It repeats a request that fails for a passing reason.
func (s *S3) HeadForeign(ctx context.Context, reference *api.Reference) (object Object, _ error) {
	err := retry(ctx, func() error {
		r, err := s.requestFor(reference)
		if err != nil {
			return err
		}
		object, err = s.head(ctx, r)
		return err
	})
	return object, err
}

// listsByName reports whether the store puts "a/b" before "a.b", as one that keeps real directories does. An import
// cannot wait to see that: such a store also starts a listing at another key than was meant, and so leaves some out.
// If the store does not list the two keys at once, it is not of that kind.
func (s *S3) listsByName(ctx context.Context) (bool, error) {
	store, stem := Retry(s), probePrefix+rand.Text()
	keys := []string{stem + "/order", stem + ".order"}
	for _, key := range keys {
		if err := store.Put(ctx, key, []byte(key)); err != nil {
			return false, err
		}
	}
	var listed []string
	for object, err := range store.List(ctx, stem, "") {
		if err != nil {
			return false, err
		}
		listed = append(listed, object.Key)
	}
	_ = s.Delete(ctx, keys...) // Otherwise a later probe does.
	return slices.Equal(listed, keys), nil
}

// maxSorted bounds the names that sorted holds of one directory. They take about 300 bytes each.
const maxSorted = 4 << 20

// sorted lists in key order, and assumes no order of the store: it goes down directory by directory, and sorts each.
func (s *S3) sorted(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) { s.yieldSorted(ctx, prefix, after, yield) }
}

func (s *S3) yieldSorted(ctx context.Context, prefix, after string, yield func(Object, error) bool) bool {
	children, err := s.children(ctx, prefix)
	if err != nil {
		yield(Object{}, err)
		return false
	}
	slices.SortFunc(children, func(a, b child) int { return cmp.Compare(a.Key, b.Key) })
	for _, c := range slices.Compact(children) { // Two pages may both name a directory.
		goOn := true
		switch {
		case c.isDirectory && (c.Key > after || strings.HasPrefix(after, c.Key)):
			goOn = s.yieldSorted(ctx, c.Key, after, yield)
		case c.Key > after:
			goOn = yield(c.Object, nil)
		}
		if !goOn {
			return false
		}
	}
	return true
}

// child is an object, or a prefix that stands for all the objects under it.
type child struct {
	Object
	isDirectory bool
}

// children returns all that is under a prefix if that fits in one page, and otherwise what is directly under it.
func (s *S3) children(ctx context.Context, prefix string) (all []child, _ error) {
	l := s.newListing(s.endpoints[0], prefix, "")
	for l.query != nil {
		if err := retry(ctx, func() error { return translate("list", prefix, l.fetch(ctx)) }); err != nil {
			return nil, err
		}
		if l.query != nil && !l.query.Has("delimiter") {
			l = s.newListing(l.endpoint, prefix, "")
			l.query.Set("delimiter", "/")
			continue
		}
		for _, object := range l.page {
			all = append(all, child{Object: object})
		}
		for _, directory := range l.directories {
			if len(directory) > len(prefix) {
				all = append(all, child{Object{Key: directory}, true})
			}
		}
		if len(all) > maxSorted {
			return nil, fmt.Errorf("%w: the store does not list in key order, and %q has over %d names to sort",
				ErrRefused, prefix, maxSorted)
		}
	}
	return all, nil
}
