// Package objstore is all that Coppice asks of an object store: an
// acknowledged Put is durable, and becomes readable some day.
//
// Nothing else is assumed. A key that was just written may be missing for any
// length of time, a deleted one may linger, listings lag, and a request that
// failed may still take effect later. Callers stay correct by writing each key
// with one content only, and by never needing a deleted key again.
package objstore

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"iter"
	"time"

	"github.com/coppicefs/coppice/api"
)

// ErrMissing means that the store does not show the key now. It never proves
// that the key was not written.
var ErrMissing = errors.New("object is missing")

// Object is one row of a listing.
type Object struct {
	Key      string
	Size     int64
	ETag     string
	Modified time.Time
	Version  string // Only a Source sets this, if its bucket keeps versions.
	Archived bool   // Its storage class cannot be read without a restore.
}

// Range selects bytes of an object. The zero Range selects all of them.
type Range struct {
	Offset int64
	Length int64 // 0 means up to the end
}

// Store is one bucket, or a prefix of one. It is safe for concurrent use.
type Store interface {
	// Put stores data, which must not be changed afterwards.
	Put(ctx context.Context, key string, data []byte) error
	Get(ctx context.Context, key string, r Range) ([]byte, error)
	Head(ctx context.Context, key string) (Object, error)
	// Delete removes any number of keys. A missing key is not an error.
	Delete(ctx context.Context, keys ...string) error
	// List yields, in key order, the objects under prefix whose keys follow after.
	// Some stores compare keys name by name, and so put "a/b" before "a-b".
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]
}

// SignedRequest is an HTTP request that its bearer may send to the store
// without credentials.
type SignedRequest struct {
	URL    string
	Header map[string]string // must be sent as they are
}

// Signer lets clients move file bodies without going through a server.
type Signer interface {
	// SignPut allows writing key with exactly this content. It may fail with ErrNeedsMD5.
	SignPut(ctx context.Context, key string, content Content) (SignedRequest, error)
	// SignGet allows reading this range of key, and no other.
	SignGet(ctx context.Context, key string, r Range) (SignedRequest, error)
	// SignForeignGet is SignGet for an object outside this Store.
	SignForeignGet(ctx context.Context, object *api.Reference, r Range) (SignedRequest, error)
}

// Content describes the bytes of an upload.
type Content struct {
	Size   int64
	SHA256 [sha256.Size]byte
	MD5    []byte // It may be left out, unless the store checks nothing else.
}

// ContentOf describes data.
func ContentOf(data []byte) Content {
	sum := md5.Sum(data)
	return Content{Size: int64(len(data)), SHA256: sha256.Sum256(data), MD5: sum[:]}
}
