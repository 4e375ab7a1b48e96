//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
)

// remains returns the bytes of every file beneath a directory, and of all that went from there to the trash.
func (r *run) remains(c *client.Client, root string) (map[string]found, error) {
	return (&job{jobs: &jobs{run: r}, root: root}).gather(c)
}

func holds(files map[string]found, data []byte) bool {
	for _, f := range files {
		if !f.unfinished && bytes.Equal(f.data, data) {
			return true
		}
	}
	return false
}

func describe(files map[string]found) (text string) {
	for name, f := range files {
		text += fmt.Sprintf(" %s (%d bytes, %q, unfinished %v)", name, len(f.data), leadingBlob(f.data), f.unfinished)
	}
	return text
}

// displace races plain removals and replacements, by the command line and the SDK. No acknowledged bytes may vanish.
type displace struct{ *run }

func (w *displace) audit(context.Context, *client.Client) {}

func (w *displace) start() {
	w.spawn(func(rng *rand.Rand) {
		for n := 0; w.going(); n++ {
			w.round(rng, fmt.Sprint("/displace/", n))
			sleep(0.3)
		}
	})
}

func (w *displace) round(rng *rand.Rand, root string) {
	c, began, names := w.client(rng), w.now(), []string{root + "/a", root + "/b", root + "/c"}
	var mu sync.Mutex
	var ids []string
	tx := c.Begin().Mkdir(root, client.MkdirOptions{Parents: true})
	for _, name := range names {
		ids = append(ids, newBlob(rng, 100+rng.IntN(5000)))
		tx.Put(name, blob(ids[len(ids)-1]), client.PutOptions{})
	}
	must(tx.Commit(w.ctx))
	var wg sync.WaitGroup
	for range 5 {
		rng := split(rng)
		wg.Go(func() {
			c, to, id, call := w.client(rng), oneOf(rng, names...), newBlob(rng, oneOf(rng, 100, 5000, 300_000)), w.now()
			from, kind := oneOf(rng, without(names, to)...), rng.IntN(7)
			var err error
			switch kind {
			case 0:
				_, err = w.coppice(rng, blob(id), "put", "--replace", "-", to)
			case 1:
				_, err = c.Put(w.ctx, to, blob(id), client.PutOptions{Replace: true})
			case 2:
				_, err = w.coppice(rng, nil, "rm", to)
			case 3:
				_, err = c.Remove(w.ctx, to, client.RemoveOptions{})
			case 4:
				_, err = w.coppice(rng, nil, "mv", "--replace", from, to)
			default:
				_, err = c.Move(w.ctx, from, to, client.MoveOptions{Replace: true})
			}
			w.operations.Add(1)
			w.note("displace %d of %s (from %s, blob %s): %v", kind, to, from, id, err)
			if w.outcome(err, call, "displacing "+to, absent) == done && kind < 2 {
				mu.Lock()
				defer mu.Unlock()
				ids = append(ids, id)
			}
		})
	}
	wg.Wait()
	files, err := w.remains(c, root)
	if w.now()-began >= w.options.trash-2*time.Second || classify(err) == nothing && w.troubled(began) || w.unexpected(err, "gathering "+root) {
		return
	}
	for _, id := range ids {
		if !holds(files, blob(id)) {
			w.violation("P23 what a plain rm or --replace took is not in the trash", "%s lacks %s:%s", root, id, describe(files))
			return
		}
	}
	w.count("displace rounds")
	_, _ = c.RemoveAll(w.ctx, root, client.Guarded{Force: true})
}
