// Package storetest is the conformance suite that every objstore.Store passes.
//
// It asks no more than the contract does: whatever it expects to see, it waits
// for, and meanwhile it accepts a missing key but never wrong bytes.
package storetest

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// timeout is how long the suite waits for "some day".
	timeout = 3 * time.Minute
	poll    = 250 * time.Millisecond
)

// A check uses keys under a directory of its own.
type check func(ctx context.Context, s objstore.Store) error

// Run checks an empty store. It starts no subtests, so it can run inside testing/synctest.
func Run(t *testing.T, s objstore.Store) {
	t.Helper()
	runAll(t, s, map[string]check{
		"round trip": checkRoundTrip,
		"ranges":     checkRanges,
		"odd keys":   checkOddKeys,
		"missing":    checkMissing,
		"repeats":    checkRepeatedPuts,
		"listing":    checkListing,
		"cancelled":  checkCancelled,
	})
}

// runAll runs the checks side by side, since they spend their time waiting.
func runAll(t *testing.T, s objstore.Store, checks map[string]check) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var running sync.WaitGroup
	for name, check := range checks {
		running.Go(func() {
			if err := check(ctx, objstore.Retry(s)); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
	running.Wait()
}

var errNotYet = errors.New("not seen yet")

// eventually repeats try while it finds a key missing, or says errNotYet.
func eventually(ctx context.Context, try func() error) error {
	for {
		err := try()
		if !errors.Is(err, objstore.ErrMissing) && !errors.Is(err, errNotYet) {
			return err
		}
		select {
		case <-time.After(poll):
		case <-ctx.Done():
			return fmt.Errorf("gave up: %w", err)
		}
	}
}

func each[T any](items []T, do func(T) error) error {
	var group errgroup.Group
	group.SetLimit(32)
	for _, item := range items {
		group.Go(func() error { return do(item) })
	}
	return group.Wait()
}

func content(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data) // it never fails
	return data
}

func expectBytes(ctx context.Context, s objstore.Store, key string, r objstore.Range, want []byte) error {
	return eventually(ctx, func() error {
		got, err := s.Get(ctx, key, r)
		if err == nil && !bytes.Equal(got, want) {
			return fmt.Errorf("%s %+v: got %d bytes that are not the %d that were put", key, r, len(got), len(want))
		}
		return err
	})
}

func expectKeys(ctx context.Context, s objstore.Store, prefix, after string, want []string) error {
	return eventually(ctx, func() error { return compareListing(ctx, s, prefix, after, want) })
}

func compareListing(ctx context.Context, s objstore.Store, prefix, after string, want []string) error {
	var got []string
	for object, err := range s.List(ctx, prefix, after) {
		if err != nil {
			return err
		}
		if len(got) > 0 && object.Key <= got[len(got)-1] {
			return fmt.Errorf("listing has %q after %q", object.Key, got[len(got)-1])
		}
		got = append(got, object.Key)
	}
	if !slices.Equal(got, want) {
		return fmt.Errorf("listing %q after %q has %d keys, want %d: %w", prefix, after, len(got), len(want), errNotYet)
	}
	return nil
}

// expectDeleted deletes keys until their directory lists only those kept. Once
// is not enough: a PUT that failed may land afterwards, and bring its key back.
func expectDeleted(ctx context.Context, s objstore.Store, dir string, keys, kept []string) error {
	return eventually(ctx, func() error {
		if err := cmp.Or(s.Delete(ctx, keys...), compareListing(ctx, s, dir, "", kept)); err != nil {
			return err
		}
		_, err := s.Get(ctx, keys[0], objstore.Range{})
		if errors.Is(err, objstore.ErrMissing) {
			return nil
		}
		return cmp.Or(err, fmt.Errorf("the delete of %s: %w", keys[0], errNotYet))
	})
}

func checkRoundTrip(ctx context.Context, s objstore.Store) error {
	return each([]int{0, 1, 4096, 3<<20 + 1}, func(size int) error {
		key, data := fmt.Sprint("round/", size), content(size)
		if err := cmp.Or(s.Put(ctx, key, data), expectBytes(ctx, s, key, objstore.Range{}, data)); err != nil {
			return err
		}
		return eventually(ctx, func() error {
			o, err := s.Head(ctx, key)
			if err == nil && (o.Key != key || o.Size != int64(size) || o.ETag == "" || o.Modified.IsZero()) {
				return fmt.Errorf("head of %s is %+v", key, o)
			}
			return err
		})
	})
}

func checkRanges(ctx context.Context, s objstore.Store) error {
	const key = "ranges/object"
	data := content(1000)
	errs := []error{
		s.Put(ctx, key, data),
		expectBytes(ctx, s, key, objstore.Range{Length: 1}, data[:1]),
		expectBytes(ctx, s, key, objstore.Range{Offset: 10, Length: 90}, data[10:100]),
		expectBytes(ctx, s, key, objstore.Range{Offset: 999}, data[999:]),
		expectBytes(ctx, s, key, objstore.Range{Length: 1000}, data),
	}
	for _, r := range []objstore.Range{{Offset: 1000}, {Offset: 990, Length: 11}, {Offset: 2000, Length: 1}, {Offset: -1}} {
		if err := expectBytes(ctx, s, key, r, nil); !errors.Is(err, objstore.ErrRange) {
			errs = append(errs, fmt.Errorf("%+v gave %v, want ErrRange", r, err))
		}
	}
	return errors.Join(errs...)
}

var oddNames = []string{"a b", "a%20b", "a&b=<c>?#", "a+b", "deep/er/still", "é☃"}

func checkOddKeys(ctx context.Context, s objstore.Store) error {
	var keys []string
	for _, name := range oddNames {
		keys = append(keys, "odd/"+name)
	}
	err := each(keys, func(key string) error {
		return cmp.Or(s.Put(ctx, key, []byte(key)), expectBytes(ctx, s, key, objstore.Range{}, []byte(key)))
	})
	return cmp.Or(err, expectKeys(ctx, s, "odd/", "", keys), expectKeys(ctx, s, "odd/a", keys[1], keys[2:4]))
}

func checkMissing(ctx context.Context, s objstore.Store) error {
	const key = "missing/object"
	_, getErr := s.Get(ctx, key, objstore.Range{})
	_, headErr := s.Head(ctx, key)
	if !errors.Is(getErr, objstore.ErrMissing) || !errors.Is(headErr, objstore.ErrMissing) {
		return fmt.Errorf("get gave %v and head gave %v, want ErrMissing", getErr, headErr)
	}
	return cmp.Or(s.Delete(ctx, key), s.Delete(ctx), expectKeys(ctx, s, "missing/", "", nil))
}

// checkRepeatedPuts does what hedging does.
func checkRepeatedPuts(ctx context.Context, s objstore.Store) error {
	const key = "repeats/object"
	data := content(100_000)
	return cmp.Or(
		each(make([]int, 8), func(int) error { return s.Put(ctx, key, data) }),
		expectBytes(ctx, s, key, objstore.Range{}, data),
		expectDeleted(ctx, s, "repeats/", []string{key}, nil),
	)
}

// checkListing needs more keys than fit in one page, or in one delete.
func checkListing(ctx context.Context, s objstore.Store) error {
	keys := make([]string, 1100)
	for i := range keys {
		keys[i] = fmt.Sprintf("list/%04d", i)
	}
	err := each(append([]string{"lisa", "listing"}, keys...), func(key string) error { return s.Put(ctx, key, []byte(key)) })
	if err := cmp.Or(err, expectKeys(ctx, s, "list/", "", keys), expectKeys(ctx, s, "list/", keys[49], keys[50:])); err != nil {
		return err
	}
	for object, err := range s.List(ctx, "list/", "") {
		if err != nil || object.Size != int64(len(object.Key)) {
			return fmt.Errorf("the first row is %+v, %v", object, err)
		}
		break
	}
	return expectDeleted(ctx, s, "list/", keys[1:], keys[:1])
}

func checkCancelled(ctx context.Context, s objstore.Store) error {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	_, getErr := s.Get(ctx, "cancelled/object", objstore.Range{})
	putErr := s.Put(ctx, "cancelled/object", nil)
	if !errors.Is(getErr, context.Canceled) || !errors.Is(putErr, context.Canceled) {
		return fmt.Errorf("get gave %v and put gave %v, want context.Canceled", getErr, putErr)
	}
	return nil
}
