//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/coppicefs/coppice/client"
)

// keeper alone changes its directory, and waits for every answer, so it knows each version.
// It moves large files through names, pins, clones, the trash and restores.
type keeper struct {
	*run
	pile  *pile
	root  string
	live  tree
	held  []hold
	trash []trashed
}

type hold struct {
	name    string // empty for a pin
	version uint64
	tree    tree
}

type trashed struct {
	path string
	tree tree
	when time.Duration
}

func (h hold) view(c *client.Client) client.View {
	if h.name == "" {
		return c.At(h.version)
	}
	return c.AtName(h.name)
}

func (w *keeper) start() {
	w.live = tree{}
	must(w.clients[0].Mkdir(w.ctx, w.root, client.MkdirOptions{}))
	w.spawn(func(rng *rand.Rand) {
		c := w.client(rng)
		for n := 0; w.going(); n++ {
			if w.unexpected(w.act(c, rng, fmt.Sprint("/", n)), "the keeper") {
				w.live = nil // it no longer knows
				return
			}
			w.count("keeper steps")
			time.Sleep(100 * time.Millisecond)
		}
	})
}

// someRun returns a top directory of t, if it has any.
func someRun(t tree) (found string, runs int) {
	for p, n := range t {
		if n.Dir {
			found, runs = p, runs+1
		}
	}
	return found, runs
}

func (w *keeper) act(c *client.Client, rng *rand.Rand, fresh string) (err error) {
	ctx, dice := w.ctx, rng.IntN(100)
	run, runs := someRun(w.live)
	switch {
	case runs == 0 || dice < 10:
		return w.makeRun(c, rng, fresh)
	case dice < 35 || runs > 4:
		item := trashed{w.root + run, w.live.under(run), w.now()}
		_, err = c.RemoveAll(ctx, item.path, client.Guarded{Force: true})
		w.live, w.trash = w.live.with(run, nil), append(w.trash, item)
	case dice < 43:
		_, err = c.Copy(ctx, w.root+run, w.root+fresh, client.CopyOptions{})
		w.live = w.live.with(fresh, w.live.under(run))
	case dice < 58:
		h := hold{name: w.root[1:] + "-" + fresh[1:], tree: w.live}
		if rng.IntN(8) > 0 {
			h.version, err = c.NameVersion(ctx, h.name, 0)
		} else if h.version, err = c.Version(ctx); err == nil {
			if h.name, err = "", c.PinFor(ctx, h.version, time.Hour); errors.Is(err, client.ErrExpired) || w.clocks {
				return nil
			}
		}
		w.held = append(w.held, h)
	case dice < 70 && len(w.trash) > 0:
		i := max(0, len(w.trash)-1-rng.IntN(12))
		item := w.trash[i]
		w.trash = slices.Delete(w.trash, i, i+1)
		found, err := c.FindTrash(ctx, item.path)
		if err == nil {
			_, err = c.RestoreTrash(ctx, found.Id, w.root+fresh)
		}
		if errors.Is(err, client.ErrNotFound) && (w.now()-item.when >= w.options.trash || w.clocks) {
			return nil
		}
		w.live = w.live.with(fresh, item.tree)
		w.count("restored from the trash")
		return err
	case len(w.held) > 0:
		i := rng.IntN(len(w.held))
		h := w.held[i]
		if len(w.held) > 8 && i > 1 && h.name != "" && dice%2 == 0 { // the first two last for the whole run
			w.held = slices.Delete(w.held, i, i+1)
			_, err = c.ReleaseVersion(ctx, h.name)
		} else if old, runs := someRun(h.tree); runs > 0 && dice < 90 {
			_, err = c.Copy(ctx, w.root+old, w.root+fresh, client.CopyOptions{From: h.view(c)})
			w.live = w.live.with(fresh, h.tree.under(old))
			w.count("restored from a held version")
		} else {
			w.verify(ctx, h.view(c), h.tree, "P17 a named or pinned version does not read back")
		}
	}
	return err
}

func (w *keeper) makeRun(c *client.Client, rng *rand.Rand, dir string) error {
	run, tx := tree{"": {Dir: true}}, c.Begin().Mkdir(w.root+dir, client.MkdirOptions{})
	for i := range 8 {
		p, n := fmt.Sprint("/f", i), node{ID: fmt.Sprintf("%x", rng.Uint64()), Size: uint64(rng.IntN(20_000))}
		o := client.PutOptions{Metadata: client.Metadata{Attrs: map[string][]byte{"id": []byte(n.ID)}}}
		if i > 1 {
			tx.Put(w.root+dir+p, content(n), o)
		} else {
			n.Size += 200 << 10
			lease, err := c.NewWriteLease(w.ctx, 10*time.Second) // short, so that faults outlast it
			if err != nil {
				return nil
			}
			var chunks []*client.Chunk
			for piece := range slices.Chunk(content(n), 128<<10) {
				chunk, err := lease.UploadChunk(w.ctx, piece)
				if err != nil {
					w.count("uploads failed")
					return nil
				}
				chunks = append(chunks, chunk)
			}
			tx.PutChunks(w.root+dir+p, lease, chunks, o)
		}
		run[p] = n
	}
	_, err := tx.Commit(w.ctx)
	if errors.Is(err, client.ErrExpired) {
		w.count("write leases expired")
		return nil
	}
	w.live = w.live.with(dir, run)
	return err
}

func (w *keeper) verify(ctx context.Context, v client.View, want tree, promise string) {
	var o op
	if version, err := list(ctx, v, w.root, &o); err != nil || !maps.Equal(o.Saw, want) {
		w.violation(promise, "%s at version %d lists %d entries, and should list %d: %v", w.root, version, len(o.Saw), len(want), err)
		return
	}
	w.readBack(ctx, v, w.root, want, promise)
	w.count("held versions read")
}

func (w *keeper) audit(ctx context.Context, cold *client.Client) {
	if w.live != nil {
		w.verify(ctx, cold.View, w.live, "P1 a saved file does not read back")
	}
	parallel(w.held, 4, func(h hold) { w.verify(ctx, h.view(cold), h.tree, "P17 a named or pinned version does not read back") })
	for _, h := range w.held[:min(2, len(w.held))] {
		w.pile.survey(ctx, h.view(cold))
	}
}
