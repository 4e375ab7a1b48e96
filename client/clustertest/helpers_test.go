// Package clustertest tests the SDK against real servers on real sockets. The SDK's
// other tests use simulated time, which gets only one thread under the race detector.
package clustertest

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func within(t testing.TB, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func mkdir(ctx context.Context, c *client.Client) (uint64, error) {
	return c.Mkdir(ctx, "/d", client.MkdirOptions{})
}

// wantCode demands that err matches one code, and no other.
func wantCode(t testing.TB, err error, want api.Code) {
	t.Helper()
	if api.CodeOf(err) != want {
		t.Fatalf("got %v, want %v", err, want)
	}
	for number := range api.Code_name {
		if code := api.Code(number); err != nil && errors.Is(err, code) != (code == want) {
			t.Fatalf("errors.Is(%v, %v) is wrong", err, code)
		}
	}
}

func ok(t testing.TB, err error) {
	t.Helper()
	wantCode(t, err, api.Code_OK)
}

// names collects a word for each item, up to the first error.
func names[T any](items iter.Seq2[T, error], name func(T) string) (names []string, err error) {
	for item, err := range items {
		if err != nil {
			return names, err
		}
		names = append(names, name(item))
	}
	return names, nil
}

func wantNames(t testing.TB, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func random(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}
