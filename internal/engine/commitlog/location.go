package commitlog

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
)

// A setting longer than maxSetting bytes is recorded as its first settingHead bytes, '#', and
// 16 hex digits of its SHA-256. The root is synced at every swing, and so must stay small.
const (
	maxSetting  = 48
	settingHead = maxSetting - 17
)

// Location is the place of a tree's objects, in a form that can be compared and shown.
type Location struct {
	Endpoints string // joined by commas, in order; empty for AWS
	Bucket    string
	Prefix    string
}

// NewLocation returns the same Location for all spellings of the same settings.
func NewLocation(endpoints []string, bucket, prefix string) Location {
	var urls []string
	for _, endpoint := range endpoints {
		urls = append(urls, strings.TrimRight(strings.TrimPrefix(endpoint, "http://"), "/"))
	}
	return Location{shorten(strings.Join(urls, ",")), shorten(bucket), shorten(strings.Trim(prefix, "/"))}
}

func shorten(setting string) string {
	if len(setting) <= maxSetting {
		return setting
	}
	sum := sha256.Sum256([]byte(setting))
	return fmt.Sprintf("%s#%x", strings.ToValidUTF8(setting[:settingHead], ""), sum[:8])
}

// Match returns nil if l is the tree's location, and otherwise an error that names each setting that differs.
func (l Location) Match(tree Location) error {
	if l == tree {
		return nil
	}
	return api.Errorf(api.Code_INVALID, "", "this is not where the tree is: %s; only 'coppice relocate' changes that", l.Differences(tree))
}

// Differences names each setting in which l differs from want.
func (l Location) Differences(want Location) string {
	var all []string
	compare := func(name, got, want string) {
		if got != want {
			all = append(all, fmt.Sprintf("%s is %q, not %q", name, got, want))
		}
	}
	compare("--store-endpoint", l.Endpoints, want.Endpoints)
	compare("the bucket in --store", l.Bucket, want.Bucket)
	compare("the prefix in --store", l.Prefix, want.Prefix)
	return strings.Join(all, ", and ")
}

func (l Location) append(b []byte) []byte {
	b = codec.AppendString(b, l.Endpoints)
	b = codec.AppendString(b, l.Bucket)
	return codec.AppendString(b, l.Prefix)
}

func decodeLocation(in *codec.Reader) Location { return Location{in.Text(), in.Text(), in.Text()} }
