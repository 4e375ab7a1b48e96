//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/coppicefs/coppice/client"
)

// scribbles has one program change an open file on a mount in every way, while its directory is moved about and saves fail.
// It must always read what it wrote, and after each fsync that succeeds, so must everybody.
type scribbles struct{ *run }

func (w *scribbles) audit(context.Context, *client.Client) {}

func (w *scribbles) start() {
	for series, m := range append(slices.Clone(w.allMounts), w.mounts[3]) { // twice on the impatient one
		h := w.newHand(m)
		w.spawn(func(rng *rand.Rand) {
			for n, c := 0, w.client(rng); w.going(); n++ {
				s := &sheet{scribbles: w, c: c, root: fmt.Sprintf("/scribbles/%d-%d", series, n), want: blob(newBlob(rng, oneOf(rng, 100, 60_000, 300_000)))}
				s.dir = s.root + "/0"
				if _, err := c.Put(w.ctx, s.dir+"/f", s.want, client.PutOptions{Parents: true}); err == nil && s.session(h, rng) {
					_, _ = c.RemoveAll(w.ctx, s.root, client.Guarded{Force: true})
				}
				sleep(0.2)
			}
		})
	}
}

type sheet struct {
	*scribbles
	c         *client.Client
	root, dir string
	want      []byte
}

// session reports whether all was right. It ends at the first change that fails, since that may be half done.
func (s *sheet) session(h *hand, rng *rand.Rand) bool {
	began := s.now()
	f, err := h.open(s.dir+"/f", syscall.O_RDWR)
	if s.outcome(err, began, "opening "+f.path) != done {
		return true
	}
	defer func() { _ = f.call("close", 0) }()
	end, err := h.open(s.dir+"/f", syscall.O_WRONLY|syscall.O_APPEND)
	if s.outcome(err, began, "opening "+f.path) != done {
		return true
	}
	defer func() { _ = end.call("close", 0) }()
	var mover sync.WaitGroup
	defer mover.Wait()
	for step := 1; step < 50 && s.going(); step++ {
		sleep(0.2 * rng.Float64())
		data, offset := blob(newBlob(rng, rng.IntN(oneOf(rng, 500, 20_000, 150_000)))), rng.IntN(len(s.want)+2000)
		switch dice := rng.IntN(100); {
		case dice < 20:
			err, s.want = f.write("pwrite", data, int64(offset)), overlay(s.want, data, offset)
		case dice < 40:
			err, s.want = end.write("write", data, 0), append(s.want, data...)
		case dice < 50:
			err, s.want = f.write("truncate", nil, int64(offset)), overlay(s.want, nil, offset)[:offset]
		case dice < 55 && offset < len(s.want):
			data = data[:min(len(data), len(s.want)-offset)]
			err, s.want = f.write("mmap", data, int64(offset)), overlay(s.want, data, offset)
		case dice < 62:
			mover.Wait()
			from, to := s.dir, fmt.Sprint(s.root, "/", step)
			s.dir = to
			mover.Go(func() { _, err := s.c.Move(s.ctx, from, to, client.MoveOptions{}); s.unexpected(err, "moving "+from) })
		case dice < 78:
			if got, err := f.read(0); s.outcome(err, began, "reading "+f.path) == done && !s.agrees("P43 a program does not read what it wrote", h.m.name(), got) {
				return false
			}
		default:
			if s.outcome(f.call("fsync", 0), began, "syncing "+f.path) != done {
				s.count("scribbles that went on after a failed fsync")
				continue
			}
			mover.Wait()
			got, _, err := s.c.WithUnfinished().ReadFile(s.ctx, s.dir+"/f")
			if s.outcome(err, began, "reading "+s.dir+"/f") == done && !s.agrees("P43 after an fsync, the tree does not have what was written", h.m.name(), got) {
				return false
			}
		}
		if s.outcome(err, began, "changing "+f.path+" on "+h.m.name()) != done {
			return true
		}
	}
	return true
}

func (s *sheet) agrees(promise, mount string, got []byte) bool {
	if s.count("scribbles compared"); bytes.Equal(got, s.want) {
		return true
	}
	at := 0
	for at < min(len(got), len(s.want)) && got[at] == s.want[at] {
		at++
	}
	s.violation(promise, "%s on %s has %d bytes for %d, and differs at %d: see %s and %s", s.root, mount, len(got), len(s.want), at, s.evidence(s.root, got), s.evidence(s.root+"-wanted", s.want))
	return false
}
