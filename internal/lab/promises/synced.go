//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"

	"github.com/coppicefs/coppice/client"
)

// synced writes through descriptors with O_SYNC or O_DSYNC. What a write has acknowledged is in the tree at once,
// and still there after its mount has been killed. Until the close, the file is unfinished.
type synced struct {
	*run
	mu    sync.Mutex
	acked map[string][]byte
}

func (w *synced) start() {
	w.acked = map[string][]byte{}
	must(w.clients[0].Mkdir(w.ctx, "/synced", client.MkdirOptions{}))
	for _, m := range w.allMounts {
		h := w.newHand(m)
		w.spawn(func(rng *rand.Rand) {
			for n := 0; w.going(); n++ {
				w.file(rng, h, fmt.Sprint("/synced/", m.name(), "-", n))
				sleep(0.2)
			}
		})
	}
}

func (w *synced) file(rng *rand.Rand, h *hand, path string) {
	f, err := h.open(path, syscall.O_WRONLY|syscall.O_CREAT|oneOf(rng, syscall.O_SYNC, syscall.O_DSYNC)|oneOf(rng, 0, syscall.O_APPEND, syscall.O_EXCL, syscall.O_TRUNC))
	if err != nil {
		return
	}
	c, life := w.client(rng), h.m.life.Load()
	var all []byte
	for range 1 + rng.IntN(12) {
		data := blob(newBlob(rng, oneOf(rng, 50, 4096, 20_000)))
		if err = f.write("write", data, 0); err != nil {
			break
		}
		all = append(all, data...)
		w.count("synchronous writes")
		got, info, err := c.WithUnfinished().ReadFile(w.ctx, path)
		if classify(err) != nothing && !bytes.Equal(got, all) {
			w.violation("P43 a synchronous write is not in the tree when it returns", "%s has %d of %d bytes: %v", path, len(got), len(all), err)
		} else if err == nil && !info.Unfinished {
			w.violation("P37 a part passes for the whole, after a synchronous write", "%s at version %d", path, info.Version)
		}
		sleep(0.3 * rng.Float64())
	}
	_ = f.call("close", 0)
	if h.m.diedSince(life) {
		w.count("synchronous files whose mount died")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(all) > 0 {
		w.acked[path] = all
	}
}

func (w *synced) audit(ctx context.Context, cold *client.Client) {
	for path, want := range w.acked {
		if got, _, err := cold.WithUnfinished().ReadFile(ctx, path); !bytes.HasPrefix(got, want) {
			w.violation("P1 a synchronous write is lost", "%s has %d of %d bytes: %v", path, len(got), len(want), err)
		}
	}
}
