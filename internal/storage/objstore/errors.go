package objstore

import (
	"errors"
	"fmt"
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
)

// isFinal reports whether err is the store's answer, rather than its failure
// to give one. Repeating the request at once would only get the same again. A request that Limit has given up is not repeated either.
func isFinal(err error) bool {
	return err == nil || errors.Is(err, ErrMissing) || errors.Is(err, ErrRange) || errors.Is(err, ErrRefused) || errors.Is(err, ErrUnanswered)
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
