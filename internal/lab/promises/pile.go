//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
)

// pile is a large directory, in which the same names are made, moved, deleted and made again.
// Each name has one owner, who knows its state. A listing must add up to the writes until its version.
type pile struct {
	*run
	mu               sync.Mutex
	deltas, listings []digest
}

type digest struct{ version, sum uint64 }

var hashSeed = maphash.MakeSeed()

func entryHash(name string, id int64) uint64 {
	if id == 0 {
		return 0
	}
	return maphash.String(hashSeed, fmt.Sprint(name, "/", id))
}

func (w *pile) start() {
	for owner := range 2 * w.crowd {
		w.spawn(func(rng *rand.Rand) { w.churn(owner, rng) })
	}
	w.spawn(func(rng *rand.Rand) {
		for c := w.client(rng); w.going(); w.nap(time.Duration(w.options.pile) * 300 * time.Microsecond) {
			w.survey(w.ctx, []client.View{c.View, c.Lagging()}[rng.IntN(2)])
		}
	})
}

func (w *pile) churn(owner int, rng *rand.Rand) {
	c, ids := w.client(rng), make([]int64, w.options.pile/2/w.crowd) // a file's id is its mtime; 0 is absent
	name := func(i int) string { return fmt.Sprintf("%08x-%d", uint32(i)*2654435761, owner) }
	pick := func() int { return rng.IntN([]int{20, len(ids)}[rng.IntN(2)]) }
	for filled := 0; w.going(); time.Sleep(150 * time.Millisecond) {
		tx, delta := c.Begin(), uint64(0)
		set := func(i int, id int64) {
			delta += entryHash(name(i), id) - entryHash(name(i), ids[i])
			ids[i] = id
		}
		put := func(i int) {
			id := 1 + rng.Int64N(1<<60)
			tx.Put("/pile/"+name(i), nil, client.PutOptions{Replace: ids[i] != 0, Metadata: client.Metadata{ModTime: time.Unix(0, id)}})
			set(i, id)
		}
		for ; filled < len(ids)*3/4 && tx.Len() < 5000; filled++ {
			put(filled)
		}
		for size := []int{1, 1, w.options.pile / 200 / w.crowd}[rng.IntN(3)]; tx.Len() < size; {
			switch i, j, dice := pick(), pick(), rng.IntN(5); {
			case ids[i] == 0 || dice == 0 || i == j:
				put(i)
			case dice < 3:
				tx.Remove("/pile/"+name(i), client.RemoveOptions{})
				set(i, 0)
			default:
				tx.Move("/pile/"+name(i), "/pile/"+name(j), client.MoveOptions{Replace: ids[j] != 0})
				set(j, ids[i])
				set(i, 0)
			}
		}
		call := w.now()
		version, err := tx.Commit(w.ctx)
		if w.unexpected(err, "a write to the pile") {
			return
		}
		w.answered(call, version, true)
		w.add("pile changes", tx.Len())
		w.mu.Lock()
		w.deltas = append(w.deltas, digest{version, delta})
		w.mu.Unlock()
		i := pick()
		if info, err := c.Lagging().Stat(w.ctx, "/pile/"+name(i)); info.GetMtimeNs() != ids[i] && w.ctx.Err() == nil {
			w.violation("P16 a client does not read its own write", "%s is %d and should be %d: %v", name(i), info.GetMtimeNs(), ids[i], err)
		}
		if ids[i] != 0 {
			if _, err := c.Put(w.ctx, "/pile/"+name(i), nil, client.PutOptions{}); !errors.Is(err, client.ErrExists) && w.ctx.Err() == nil {
				w.violation("P9 a name that exists was made again", "%s exists, and making it gave: %v", name(i), err)
			}
		}
	}
}

func (w *pile) survey(ctx context.Context, v client.View) {
	var d digest
	last, began := "", w.now()
	for page, err := range v.Pages(ctx, "/pile", client.ListOptions{}) {
		if errors.Is(err, client.ErrExpired) && w.going() && (w.now()-began >= w.history || w.clocks) || w.unexpected(err, "listing the pile") {
			return
		}
		if d.version != 0 && d.version != page.Version {
			w.violation("P15 a listing is torn", "a listing went from version %d to %d", d.version, page.Version)
		}
		d.version = page.Version
		for _, e := range page.Entries {
			if e.Name <= last {
				w.violation("P15 a listing is torn", "a listing has %s after %s", e.Name, last)
			}
			last, d.sum = e.Name, d.sum+entryHash(e.Name, e.MtimeNs)
		}
	}
	w.count("pile listings")
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listings = append(w.listings, d)
}

func (w *pile) audit(ctx context.Context, cold *client.Client) {
	w.survey(ctx, cold.View)
	for _, l := range w.listings {
		var sum uint64
		for _, d := range w.deltas {
			if d.version <= l.version {
				sum += d.sum
			}
		}
		if sum != l.sum {
			w.violation("P15 a listing is torn", "the pile's listing at version %d is not the sum of the writes until then", l.version)
		}
	}
}
