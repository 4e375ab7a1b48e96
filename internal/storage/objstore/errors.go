package objstore

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/s3error"
)

var (
	// ErrRange means that the object ends before the range that was asked for does.
	ErrRange = errors.New("range lies outside the object")
	// ErrRefused means that the store understood the request and will never
	// accept it: wrong credentials, no such bucket, a malformed key.
	ErrRefused = errors.New("the store refused the request")
	// ErrThrottled means that the store asked us to slow down.
	ErrThrottled = errors.New("the store is throttling")
	// ErrFull means that the bucket has no room for the object. That passes when something is deleted.
	ErrFull = errors.New("the bucket is full")
	// ErrNeedsMD5 means that the store checks an upload only by its MD5, which the Content lacks.
	ErrNeedsMD5 = errors.New("the store needs the MD5 of an upload")
	// errDoubtful is a refusal that may pass. Retry takes it for ErrRefused if it does not.
	errDoubtful = errors.New("the store did not take the request")
)

// errorKinds says what each kind of refusal means to the callers of a Store. The others are passing failures.
var errorKinds = map[s3error.Kind]error{
	s3error.Unknown: errDoubtful, s3error.Expired: errDoubtful, s3error.Throttled: ErrThrottled,
	s3error.Missing: ErrMissing, s3error.Gone: ErrMissing, s3error.Range: ErrRange, s3error.Full: ErrFull,
	s3error.Archived: ErrRefused, s3error.Condition: ErrRefused, s3error.Refused: ErrRefused,
}

func translate(verb, key string, err error) error {
	if err == nil {
		return nil
	}
	if refusal, ok := errors.AsType[*s3error.Error](err); ok && errorKinds[refusal.Kind()] != nil {
		return fmt.Errorf("%s %s: %w (%w)", verb, key, errorKinds[refusal.Kind()], refusal)
	}
	if network, ok := errors.AsType[*url.Error](err); ok {
		err = network.Err // The URL may have a signature.
	}
	return fmt.Errorf("%s %s: %w", verb, key, err)
}

// Refusal returns the store's own words in an error. They are all empty if it has none.
func Refusal(err error) *s3error.Error {
	refusal, _ := errors.AsType[*s3error.Error](err)
	return cmp.Or(refusal, new(s3error.Error))
}

// isFinal reports whether err is the store's answer, rather than its failure
// to give one. Repeating the request at once would only get the same again. A request that Limit or FailWhenFull has given up is not repeated either.
func isFinal(err error) bool {
	return err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrRange) || errors.Is(err, ErrRefused) || errors.Is(err, ErrUnanswered) ||
		errors.Is(err, api.Code_OVER_QUOTA)
}

// Within returns the bounds that r selects in an object of the given size.
func (r Range) Within(size int64) (from, to int64, err error) {
	if r == (Range{}) {
		return 0, size, nil
	}
	if r.Offset < 0 || r.Length < 0 || r.Offset >= size || r.Length > size-r.Offset {
		return 0, 0, fmt.Errorf("%d bytes at %d of %d: %w", r.Length, r.Offset, size, ErrRange)
	}
	if r.Length == 0 {
		return r.Offset, size, nil
	}
	return r.Offset, r.Offset + r.Length, nil
}
