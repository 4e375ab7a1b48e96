//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/coppicefs/coppice/client"
)

// pages has each mount rewrite its own pages of a file in place, by pwrite or through a mapping.
// Whoever opens the file afterwards, anywhere, must find them, and all the others' too.
type pages struct {
	*run
	files []*pagedFile
}

type pagedFile struct {
	path    string
	each    int // pages of one owner
	mu      sync.Mutex
	acked   []int           // each owner's last generation
	doubted map[[2]int]bool // the owners and generations of saves that failed, and may land at any time
}

var pageSize = os.Getpagesize()

func page(owner, generation int) []byte {
	return blob(fmt.Sprintf("%d.%d-%d", owner, generation, pageSize))
}

func (w *pages) start() {
	for _, each := range []int{1, 6} { // one file is small enough to travel in a commit
		f := &pagedFile{path: fmt.Sprint("/pages/of-", each), each: each, acked: make([]int, len(w.allMounts)), doubted: map[[2]int]bool{}}
		var data []byte
		for owner := range f.acked {
			data = append(data, bytes.Repeat(page(owner, 0), each)...)
		}
		must(w.clients[0].Put(w.ctx, f.path, data, client.PutOptions{Parents: true}))
		w.files = append(w.files, f)
		for owner, m := range w.allMounts {
			h := w.newHand(m)
			w.spawn(func(rng *rand.Rand) {
				for generation := 1; w.going(); generation++ {
					w.write(h, rng, f, owner, generation)
					sleep(0.5 * rng.Float64())
					w.verify(f, m.name(), func() ([]byte, error) { return h.readFile(f.path) })
				}
			})
		}
		w.spawn(func(rng *rand.Rand) {
			for c := w.client(rng); w.going(); sleep(0.5) {
				w.verify(f, "the SDK", func() ([]byte, error) { data, _, err := c.WithUnfinished().ReadFile(w.ctx, f.path); return data, err })
			}
		})
	}
}

func (w *pages) write(h *hand, rng *rand.Rand, f *pagedFile, owner, generation int) {
	call, op := w.now(), oneOf(rng, "pwrite", "mmap")
	d, err := h.open(f.path, syscall.O_RDWR)
	if err == nil {
		sleep(oneOf(rng, 0, 0, 0, 0.3, 1))
		w.note("%s writes generation %d of %s", h.m.name(), generation, f.path)
		err = d.write(op, bytes.Repeat(page(owner, generation), f.each), int64(owner*f.each*pageSize))
		if err == nil && op == "mmap" { // msync has returned
			f.settle(owner, generation, true)
		}
		sleep(oneOf(rng, 0, 0, 0, 0.3, 1))
		err = firstOf(err, d.call("close", 0))
	}
	f.settle(owner, generation, w.outcome(err, call, op+" of "+f.path+" on "+h.m.name()) == done)
	w.count("pages written by " + op)
}

func (f *pagedFile) settle(owner, generation int, saved bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if saved {
		f.acked[owner] = generation
	} else {
		f.doubted[[2]int{owner, generation}] = true
	}
}

func (w *pages) verify(f *pagedFile, route string, read func() ([]byte, error)) (ok bool) {
	f.mu.Lock()
	acked := slices.Clone(f.acked)
	f.mu.Unlock()
	call := w.now()
	data, err := read()
	if w.outcome(err, call, "reading "+f.path+" by "+route) != done {
		return false
	} else if len(data) != len(acked)*f.each*pageSize {
		w.violation("P46 a file that is written in place changed its size", "%s by %s has %d bytes", f.path, route, len(data))
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := 0; i < len(data); i += pageSize {
		owner, named, generation := i/pageSize/f.each, -1, 0
		if _, _ = fmt.Sscanf(leadingBlob(data[i:]), "%d.%d-", &named, &generation); named != owner {
			w.violation("P46 a page holds what nobody wrote there", "%s by %s, at offset %d: see %s", f.path, route, i, w.evidence(f.path, data))
			break
		} else if generation < acked[owner] && !f.doubted[[2]int{owner, generation}] {
			promise := "P46 a saved page is lost"
			if route[0] == 'm' {
				promise = "P44 a file that is opened after another mount's close has old pages"
			}
			w.violation(promise, "%s by %s from %.3f: mount%d's generation is %d, after %d was saved", f.path, route, call.Seconds(), owner, generation, acked[owner])
			break
		}
	}
	return true
}

func (w *pages) audit(ctx context.Context, cold *client.Client) {
	for _, f := range w.files {
		if !w.verify(f, "the audit", func() ([]byte, error) { data, _, err := cold.WithUnfinished().ReadFile(ctx, f.path); return data, err }) {
			w.violation("P1 a saved file does not read back", "%s", f.path)
		}
	}
}
