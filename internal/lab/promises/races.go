//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// races has a move meet a delete, or another move that crosses it, each by a mount or the command line.
type races struct{ *run }

func (w *races) audit(context.Context, *client.Client) {}

func (w *races) start() {
	for series := range 2 {
		var hands []*hand
		for _, m := range w.mounts {
			hands = append(hands, w.newHand(m))
		}
		w.spawn(func(rng *rand.Rand) {
			for n, c := 0, w.client(rng); w.going(); n++ {
				root := fmt.Sprintf("/races/%d-%d", series, n)
				must(c.Begin().Mkdir(root+"/a", client.MkdirOptions{Parents: true}).Mkdir(root+"/b", client.MkdirOptions{}).Put(root+"/a/precious", []byte(root), client.PutOptions{}).Commit(w.ctx))
				rng.Shuffle(len(hands), func(i, j int) { hands[i], hands[j] = hands[j], hands[i] })
				w.race(c, rng, root, hands[0], hands[1])
				sleep(0.2)
			}
		})
	}
}

func (w *races) move(rng *rand.Rand, h *hand, from, to string) error {
	if rng.IntN(4) > 0 {
		return h.call("rename", from, to)
	}
	_, err := w.coppice(rng, nil, "mv", from, to)
	return err
}

// race moves a into b, while b is removed or moved into a.
func (w *races) race(c *client.Client, rng *rand.Rand, root string, first, second *hand) {
	kind, call := oneOf(rng, "rmdir", "rm -r", "rm -rf", "cross", "cross"), w.now()
	var moved, other error
	var both sync.WaitGroup
	mine, theirs := split(rng), split(rng)
	both.Go(func() { sleep(0.06 * mine.Float64()); moved = w.move(mine, first, root+"/a", root+"/b/a") })
	switch sleep(0.04 * theirs.Float64()); kind {
	case "rmdir":
		other = second.call("rmdir", root+"/b", "")
	case "rm -r":
		_, other = w.coppice(theirs, nil, "rm", "-r", root+"/b")
	case "rm -rf":
		w.execute(nil, nil, "rm", "-rf", second.m.dir+root+"/b")
		other = context.Canceled // its outcome says nothing
	case "cross":
		other = w.move(theirs, second, root+"/b", root+"/a/b")
	}
	both.Wait()
	result := func(err error) result {
		if errors.Is(err, syscall.ESTALE) || kind == "rm -rf" && err == context.Canceled {
			return unknown
		}
		return w.outcome(err, call, "a race in "+root, absent, refused)
	}
	a, b := result(moved), result(other)
	var left []string
	for info, err := range c.Walk(w.ctx, root) {
		if err != nil {
			w.outcome(err, call, "listing "+root)
			return
		}
		left = append(left, info.Name)
	}
	story := fmt.Sprintf("%s: the move gave %v, and %s gave %v. Left are %v", root, moved, kind, other, left)
	w.note("race in %s", story)
	w.count("races")
	survives := slices.ContainsFunc(left, func(name string) bool { return strings.HasSuffix(name, "precious") })
	switch {
	case kind == "cross" && (a == done && b == done || len(left) != 3):
		w.violation("P12 crossing moves", "%s", story)
	case !survives && (kind == "rm -rf" || w.now()-call > 50*time.Second):
		if _, err := c.FindTrash(w.ctx, root+"/b/a/precious"); err != nil && kind == "rm -rf" && w.now()-call < w.trash-2*time.Second {
			w.violation("P24 what rm -rf took is not in the trash", "%s: %v", story, err)
		}
	case !survives:
		w.violation("P11 a delete swallowed what had just moved in", "%s", story)
	case a != unknown && (a == done) != slices.Contains(left, "b/a/precious"), b != unknown && kind != "rm -rf" && (b == done) == slices.Contains(left, "b"):
		w.violation("P2 the tree does not show what the answers said", "%s", story)
	}
}

// readers open a file, and read it only once it has been replaced and its version has left the history.
type readers struct{ *run }

func (w *readers) audit(context.Context, *client.Client) {}

func (w *readers) start() {
	for n, m := range append(slices.Clone(w.mounts[:2]), nil) {
		var h *hand
		if m != nil {
			h = w.newHand(m)
		}
		w.spawn(func(rng *rand.Rand) {
			for c := w.client(rng); w.going(); sleep(0.1) {
				w.read(c, h, rng, fmt.Sprint("/readers/", n))
			}
		})
	}
}

func (w *readers) read(c *client.Client, h *hand, rng *rand.Rand, path string) {
	id, replace, route := newBlob(rng, oneOf(rng, 5000, 2<<20, 2<<20)), client.PutOptions{Replace: true, Parents: true}, "the SDK"
	call := w.now()
	if _, err := c.Put(w.ctx, path, blob(id), replace); w.outcome(err, call, "putting "+path) != done {
		return
	}
	var rest func() ([]byte, error)
	if h != nil {
		f, err := h.open(path, syscall.O_RDONLY)
		if route = h.m.name(); w.outcome(err, call, "opening "+path+" on "+route) != done {
			return
		}
		defer func() { _ = f.call("close", 0) }()
		rest = func() ([]byte, error) { return f.read(0) }
	} else {
		f, err := c.Open(w.ctx, path)
		if w.outcome(err, call, "opening "+path) != done {
			return
		}
		defer f.Close()
		rest = func() ([]byte, error) { var all bytes.Buffer; _, err := f.WriteTo(&all); return all.Bytes(), err }
	}
	_, _ = c.Put(w.ctx, path, blob(newBlob(rng, oneOf(rng, 100, 100_000, 3<<20))), replace)
	w.nap(oneOf(rng, time.Second, time.Second, 2*w.history+5*time.Second))
	if data, err := rest(); w.outcome(err, call, "reading "+path+" by "+route+" after it was replaced") == done && !bytes.Equal(data, blob(id)) {
		w.violation("P48 a reader does not keep the version that it opened", "%s by %s, opened at %.3f, gave %d bytes for %s: see %s", path, route, call.Seconds(), len(data), id, w.evidence(path, data))
	}
	w.count("files read after they were replaced")
}
