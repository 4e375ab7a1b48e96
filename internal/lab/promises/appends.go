//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// appends has every mount, and a Writer, append to one file without a lock.
// Each record must be whole and there once at most, and there for certain once it has been acknowledged.
type appends struct {
	*run
	current atomic.Int32
	mu      sync.Mutex
	acked   map[string]map[string]string // by file, and then by blob: who wrote it
}

func appendsPath(n int32) string { return fmt.Sprint("/appends/", n) }

func (w *appends) start() {
	w.acked = map[string]map[string]string{}
	must(w.clients[0].Put(w.ctx, appendsPath(0), nil, client.PutOptions{Parents: true}))
	w.spawn(func(rng *rand.Rand) {
		for c := w.client(rng); w.going(); {
			for range 4 {
				w.nap(3 * time.Second)
				w.verify(w.ctx, c, appendsPath(w.current.Load()))
			}
			must(c.Put(w.ctx, appendsPath(w.current.Load()+1), nil, client.PutOptions{}))
			w.current.Add(1)
		}
	})
	for _, m := range w.allMounts {
		h := w.newHand(m)
		w.spawn(func(rng *rand.Rand) {
			for ; w.going(); sleep(0.2 * rng.Float64()) {
				path, call := appendsPath(w.current.Load()), w.now()
				w.outcome(w.byMount(h, rng, path), call, "appending to "+path+" on "+m.name())
			}
		})
	}
	w.spawn(func(rng *rand.Rand) {
		for c := w.client(rng); w.going(); sleep(0.2 * rng.Float64()) {
			path, call := appendsPath(w.current.Load()), w.now()
			w.outcome(w.bySDK(c, rng, path), call, "appending to "+path+" by the SDK")
		}
	})
}

// wholeAppend is the largest append that is promised to arrive whole.
const wholeAppend = 1020 << 10

func newRecord(rng *rand.Rand) string {
	if rng.IntN(300) == 0 {
		return newBlob(rng, wholeAppend)
	}
	return newBlob(rng, rng.IntN(oneOf(rng, 200, 200, 200, 2000, 2000, 2000, 2000, 30_000)))
}

func (w *appends) ack(path, who string, ids ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.acked[path] == nil {
		w.acked[path] = map[string]string{}
	}
	for _, id := range ids {
		w.acked[path][id] = fmt.Sprintf("%s at %.3f", who, w.now().Seconds())
	}
	w.add("appends acknowledged", len(ids))
}

func (w *appends) byMount(h *hand, rng *rand.Rand, path string) error {
	f, err := h.open(path, syscall.O_WRONLY|syscall.O_APPEND)
	if err != nil {
		return err
	}
	var unsaved []string
	for left := oneOf(rng, 1, 1, 1, 3, 12); left > 0 && err == nil; left-- {
		id := newRecord(rng)
		w.note("%s appends %s to %s", h.m.name(), id, path)
		if err, unsaved = f.write("write", blob(id), 0), append(unsaved, id); err != nil || left == 1 {
			break
		}
		if sleep(0.4 * rng.Float64()); rng.IntN(4) == 0 {
			if err = f.call("fsync", 0); err == nil {
				w.ack(path, h.m.name(), unsaved...)
				unsaved = nil
			}
		}
	}
	if err = firstOf(err, f.call("close", 0)); err == nil {
		w.ack(path, h.m.name(), unsaved...)
	}
	return err
}

// bySDK appends one record. After a failure it tries again, as the Writer's documents say that one may.
func (w *appends) bySDK(c *client.Client, rng *rand.Rand, path string) error {
	info, err := c.Stat(w.ctx, path)
	if err != nil {
		return err
	}
	writer, id := c.NewWriter(w.ctx, path, info.Version, int64(info.Size), client.WriterOptions{Spool: w.dir}), newRecord(rng)
	defer writer.Close()
	if _, err := writer.Append(blob(id)); err != nil {
		return err
	}
	if _, err = writer.Sync(); err != nil {
		_, err = writer.Sync()
	}
	if w.operations.Add(1); err == nil {
		w.ack(path, "the SDK", id)
	}
	return err
}

func (w *appends) verify(ctx context.Context, c *client.Client, path string) {
	w.mu.Lock()
	missing := maps.Clone(w.acked[path])
	w.mu.Unlock()
	call := w.now()
	data, _, err := c.WithUnfinished().ReadFile(ctx, path)
	if err != nil && !w.going() {
		w.violation("P1 a saved file does not read back", "%s: %v", path, err)
	}
	if w.outcome(err, call, "reading "+path) != done {
		return
	}
	w.judge(path, data, missing)
}

// judge holds a file's data to the records that were acknowledged before it was read. It empties missing as it goes.
func (w *appends) judge(path string, data []byte, missing map[string]string) {
	seen := map[string]bool{}
	for offset := 0; offset < len(data); {
		id := leadingBlob(data[offset:])
		if id == "" {
			w.violation("P45 an append is torn", "%s at offset %d: see %s", path, offset, w.evidence(path, data))
			return
		} else if seen[id] {
			w.violation("P45 an append is there twice", "%s has %s again at offset %d", path, id, offset)
		}
		seen[id], offset = true, offset+blobSize(id)
		delete(missing, id)
	}
	if len(missing) > 0 {
		w.violation("P45 an acknowledged append is missing", "%s lacks %s", path, brief(fmt.Sprint(missing)))
	}
}

// audit first finishes the saves that failed, which must not append anything twice.
func (w *appends) audit(ctx context.Context, cold *client.Client) {
	for _, m := range w.allMounts {
		for _, file := range m.kept("/appends") {
			out, code := w.resave(file)
			if w.count(fmt.Sprint("resaves that exited with ", code)); code != 0 && code != 8 {
				w.violation("P42 resave fails", "%s: exit %d: %s", file, code, brief(out))
			}
		}
	}
	for n := range w.current.Load() + 1 {
		w.verify(ctx, cold, appendsPath(n))
	}
}
