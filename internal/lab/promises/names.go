//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/client"
)

// names gives a name to one of two directories, and removes both. The one stays readable at that name.
// The other reads rightly there or is refused as expired, and never passes for absent.
type names struct {
	*run
	made atomic.Int64
}

func fileOfName(n int64, dir string) (path string, data []byte) {
	path = fmt.Sprint("/names/", n, "/", dir, "/f")
	return path, content(node{ID: path, Size: []uint64{100, 100_000}[n%2]})
}

func (w *names) start() {
	w.spawn(func(rng *rand.Rand) {
		for c, n := w.client(rng), int64(0); w.going(); n = w.made.Add(1) {
			for _, dir := range []string{"kept", "other"} {
				path, data := fileOfName(n, dir)
				for { // An upload gives up in a long outage of the store.
					call := w.now()
					_, err := c.Put(w.ctx, path, data, client.PutOptions{Parents: true, Replace: true})
					if w.outcome(err, call, "a put of "+path) == done {
						break
					} else if w.nap(time.Second); !w.going() {
						return
					}
				}
			}
			must(c.NameDirectory(w.ctx, fmt.Sprint("dir-", n), fmt.Sprint("/names/", n, "/kept"), 0))
			for _, dir := range []string{"kept", "other"} {
				path, _ := fileOfName(n, dir)
				must(c.Remove(w.ctx, path, client.RemoveOptions{SkipTrash: true}))
			}
			for range 4 {
				w.read(w.ctx, c, rng.Int64N(n+1))
				w.nap(500 * time.Millisecond)
			}
		}
	})
}

func (w *names) read(ctx context.Context, c *client.Client, n int64) {
	for _, dir := range []string{"kept", "other"} {
		path, want := fileOfName(n, dir)
		data, _, err := c.AtName(fmt.Sprint("dir-", n)).ReadFile(ctx, path)
		if w.operations.Add(1); dir == "other" && errors.Is(err, client.ErrExpired) {
			w.count("paths outside a name that are refused")
		} else if !bytes.Equal(data, want) {
			w.violation("P90 a directory's name reads wrongly", "%s has %d bytes: %v", path, len(data), err)
		}
	}
}

func (w *names) soFar() func(context.Context, *client.Client) {
	made := w.made.Load()
	return func(ctx context.Context, c *client.Client) {
		for n := range made {
			w.read(ctx, c, n)
		}
	}
}

func (w *names) audit(ctx context.Context, cold *client.Client) { w.soFar()(ctx, cold) }
