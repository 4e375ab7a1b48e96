// Package stored decides whether an object that is known to have been stored is good, hidden, lost, damaged or too new.
//
// One answer of the store settles nothing: it may hide a new object, and bytes may be garbled on their way.
// So a copy is lost only once it has been missing for longer than the store's delay,
// and damaged only once several reads agree.
// An object is as good as its best copy. Nothing here is cached, since a cache would hide what has become of an object.
//
// "Lost" rests on time. It may fail a command or start a repair, but no answer to a client may depend on it.
package stored

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// DefaultDelay is how long a store may hide an object that it has taken, or show one that it has deleted.
const DefaultDelay = 30 * time.Second

// showPause is the time between requests for an object that the store does not show.
const showPause = 250 * time.Millisecond

// Verdict is what has become of an object, or of one of its copies.
type Verdict int

// The verdicts, from the one that leaves the most hope to the one that leaves the least.
const (
	Good    Verdict = iota
	TooNew          // It is whole, but a later release wrote it.
	Unknown         // The store failed, or did not answer.
	Hidden          // The store does not show it, and its delay had not passed when the caller gave up.
	Damaged         // Its bytes are wrong, or too few.
	Lost            // The store does not show it, and has had its time.
)

// fault is the error for a copy that is hidden, damaged or lost.
type fault struct {
	key     string
	verdict Verdict
	error
}

func (f fault) Unwrap() []error {
	if f.verdict == Lost {
		return []error{f.error, block.ErrMissing}
	}
	return []error{f.error}
}

// VerdictOf returns the verdict in an error of this package. Those of Damaged and Lost are also CORRUPT.
func VerdictOf(err error) Verdict {
	f, isFault := errors.AsType[fault](err)
	switch {
	case err == nil:
		return Good
	case isFault:
		return f.verdict
	case errors.Is(err, codec.ErrTooNew):
		return TooNew
	}
	return Unknown
}

// Blamed returns the key of the copy that an error finds damaged or lost, or "".
func Blamed(err error) string {
	if f, ok := errors.AsType[fault](err); ok && f.verdict != Hidden {
		return f.key
	}
	return ""
}

// Reader reads the objects of one store, which must retry failed requests itself.
type Reader struct {
	Store objstore.Store
	Delay time.Duration // The store may hide an object for this long. Zero means DefaultDelay.
	Since time.Time     // The objects had been stored by this time. Zero means the start of each call.
}

// Try is one request about one copy. It fails with CORRUPT if it gets the wrong bytes,
// and passes on the store's errors.
type Try func(ctx context.Context, key string) error

// Judge tries the copies of an object in turn, until one is good or each has its verdict.
// It does not wait for one copy while another is there to be had.
func (r Reader) Judge(ctx context.Context, keys []string, try Try) error {
	due := cmp.Or(r.Since, time.Now()).Add(cmp.Or(r.Delay, DefaultDelay))
	failures := make([]error, len(keys))
	for {
		var best error
		for i, key := range keys {
			if failures[i] == nil || VerdictOf(failures[i]) == Hidden {
				failures[i] = judgeCopy(ctx, key, due, try)
			}
			if VerdictOf(failures[i]) <= TooNew {
				return failures[i]
			}
			if best == nil || VerdictOf(failures[i]) < VerdictOf(best) {
				best = failures[i]
			}
		}
		if !slices.ContainsFunc(failures, func(err error) bool { return VerdictOf(err) == Hidden }) {
			return best
		}
		if !retry.Sleep(ctx, showPause) {
			return fault{keys[0], Hidden, fmt.Errorf("the store does not show %s yet: %w", keys[0], ctx.Err())}
		}
	}
}

// judgeCopy returns the verdict on one copy as it is now. The store must show it by the time due.
func judgeCopy(ctx context.Context, key string, due time.Time, try Try) error {
	asked := time.Now()
	err := retry.WhileDamaged(func() error { return try(ctx, key) })
	switch {
	case Blamed(err) != "": // The try has asked for a verdict of its own.
		return err
	case errors.Is(err, objstore.ErrRange):
		return fault{key, Damaged, api.Errorf(api.Code_CORRUPT, "", "%s is too short", key)}
	case errors.Is(err, api.Code_CORRUPT):
		return fault{key, Damaged, err}
	case !errors.Is(err, objstore.ErrMissing):
		return err
	case asked.Before(due):
		return fault{key, Hidden, err}
	}
	return fault{key, Lost, api.Errorf(api.Code_CORRUPT, "", "%s is missing", key)}
}

// Object says what to read.
type Object struct {
	Keys  []string // These hold the same bytes.
	Range objstore.Range
	Check func(data []byte) error // It fails with CORRUPT if the bytes are wrong. If it is nil, any will do.
}

// Read returns the bytes of a good copy.
func (r Reader) Read(ctx context.Context, o Object) (data []byte, err error) {
	err = r.Judge(ctx, o.Keys, func(ctx context.Context, key string) (err error) {
		data, err = r.Store.Get(ctx, key, o.Range)
		if err != nil || o.Check == nil {
			return err
		}
		return o.Check(data)
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

// Size returns the size of the first copy that the store shows.
func (r Reader) Size(ctx context.Context, keys ...string) (size uint64, err error) {
	err = r.Judge(ctx, keys, func(ctx context.Context, key string) error {
		object, err := r.Store.Head(ctx, key)
		size = uint64(object.Size)
		return err
	})
	return size, err
}

// Twice returns a Check for an object that has no hash. It passes the bytes that two reads in a row agree on,
// which shows that the store has them, and not that they are right.
func Twice(key string) func([]byte) error {
	var previous []byte
	first := true
	return func(data []byte) error {
		same := !first && bytes.Equal(data, previous)
		previous, first = data, false
		if !same {
			return api.Errorf(api.Code_CORRUPT, "", "%s is damaged", key)
		}
		return nil
	}
}
