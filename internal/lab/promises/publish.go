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
	"time"

	"github.com/coppicefs/coppice/client"
)

// publish has two or three mounts write a draft of one name, rename it over one final name at once, and then write more and close.
// Or they write straight to that name, within the first 0.7 s. The result is exactly one writer's, and the others' are in the trash.
type publish struct{ *run }

func (w *publish) audit(context.Context, *client.Client) {}

func (w *publish) start() {
	var hands []*hand
	for _, m := range w.mounts[:3] {
		hands = append(hands, w.newHand(m))
	}
	w.spawn(func(rng *rand.Rand) {
		for n := 0; w.going(); n++ {
			w.round(rng, hands[rng.IntN(2):], fmt.Sprint("/publish/", n))
			sleep(0.1)
		}
	})
}

func (w *publish) round(rng *rand.Rand, hands []*hand, root string) {
	c, began, final, way := w.client(rng), w.now(), root+"/final", oneOf(rng, "closed", "open", "direct")
	must(c.Mkdir(w.ctx, root, client.MkdirOptions{Parents: true}))
	ids, errs := make([]string, len(hands)), make([]error, len(hands))
	var ready, wg sync.WaitGroup
	ready.Add(len(hands))
	for i, h := range hands {
		ids[i] = newBlob(rng, oneOf(rng, 100, 5000, 200_000)+rng.IntN(100))
		wg.Go(func() {
			data, path := blob(ids[i]), fmt.Sprint(root, "/draft", i)
			if way == "direct" {
				path = final
			}
			f, err := h.open(path, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_TRUNC)
			opened, half := err == nil, len(data)/2
			if opened {
				err = f.write("write", data[:half], 0)
			}
			if opened && way != "open" {
				err = firstOf(err, f.write("write", data[half:], 0))
			}
			if opened && way == "closed" {
				err = firstOf(err, f.call("close", 0))
			}
			ready.Done()
			ready.Wait()
			if err == nil && way != "direct" {
				err = h.call("rename", path, final)
			}
			if opened && way == "open" {
				err = firstOf(err, f.write("write", data[half:], 0))
			}
			if opened && way != "closed" {
				err = firstOf(err, f.call("close", 0))
			}
			errs[i] = err
		})
	}
	wg.Wait()
	told := 0 // Of those who each empty one file, all but the last are told that they have lost it.
	for i, err := range errs {
		if way == "direct" && err == syscall.ESTALE {
			errs[i] = nil
			told++
		}
	}
	if firstOf(errs...) != nil {
		w.count("publish rounds with an error")
		if !w.troubled(began) && w.now()-began < w.history {
			w.violation("P6 a call fails though nothing is amiss", "publishing %s (%s): %v", final, way, errs)
		}
		return
	}
	if way == "direct" && told != len(hands)-1 && !w.troubled(began) {
		w.violation("P40 the wrong writers are told of a replacement", "%d of the %d who emptied %s got ESTALE", told, len(hands), final)
	}
	files, err := w.remains(c, root)
	if w.now()-began >= w.options.trash-2*time.Second || classify(err) == nothing && w.troubled(began) || w.unexpected(err, "gathering "+root) {
		return
	}
	if f := files["final"]; !slices.ContainsFunc(ids, func(id string) bool { return bytes.Equal(f.data, blob(id)) }) {
		w.violation("P47 two publishers of one name give a mix", "%s (%s) of %v:%s; see %s", final, way, ids, describe(files), w.evidence(final, f.data))
		return
	} else if f.unfinished {
		w.violation("P38 a published file stays unfinished", "%s (%s):%s", final, way, describe(files))
		return
	}
	for _, id := range ids {
		if !holds(files, blob(id)) {
			w.violation("P47 a publisher's file is not in the trash", "%s (%s) lacks %s:%s", final, way, id, describe(files))
			return
		}
	}
	w.count("publish rounds, " + way)
	_, _ = c.RemoveAll(w.ctx, root, client.Guarded{Force: true})
}
