//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// journal makes files of new names, some impatiently, and watches them come: the three outcomes, at most once, and watch.
type journal struct {
	*run
	mu     sync.Mutex
	writes map[string]outcome
	feeds  []*feed
}

type outcome struct {
	code    api.Code
	version uint64
}

// feed is what one unbroken watch said of the versions in (after, through].
type feed struct {
	after, through uint64
	events         map[string]uint64
}

func (w *journal) start() {
	w.writes = map[string]outcome{}
	must(w.clients[0].Mkdir(w.ctx, "/journal", client.MkdirOptions{}))
	for i, patience := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second, time.Hour, time.Hour, time.Hour} {
		w.spawn(func(rng *rand.Rand) {
			c := w.clients[i%len(w.clients)].Fork()
			for n := 0; w.going(); n++ {
				name, call := fmt.Sprint(i, "-", n), w.now()
				ctx, cancel := context.WithTimeout(w.ctx, patience)
				version, err := c.Put(ctx, "/journal/"+name, []byte(name), client.PutOptions{})
				cancel()
				if err == nil {
					w.answered(call, version, true)
				} else if errors.Is(err, client.ErrExists) {
					w.violation("P3 a repeat was applied again", "%s: %v", name, err)
				} else if !api.CodeOf(err).Transient() {
					w.unexpected(err, "a put of a new name")
				}
				w.count("journal puts")
				w.mu.Lock()
				w.writes[name] = outcome{api.CodeOf(err), version}
				w.mu.Unlock()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	for i, c := range w.clients {
		go w.watch(c.Fork(), i == 0)
	}
}

// watch follows the journal. If fickle it often hangs up, and resumes a moment later.
func (w *journal) watch(c *client.Client, fickle bool) {
	for w.going() {
		f := &feed{events: map[string]uint64{}}
		w.mu.Lock()
		w.feeds = append(w.feeds, f)
		w.mu.Unlock()
		for w.going() && w.follow(c, f, fickle) {
			time.Sleep(500 * time.Millisecond)
		}
	}
}

func (w *journal) follow(c *client.Client, f *feed, fickle bool) (resumable bool) {
	for page, err := range c.WatchPages(w.ctx, "/journal", f.through) {
		if !w.going() {
			return false
		} else if errors.Is(err, client.ErrExpired) {
			w.count("watches expired")
			return false
		} else if w.unexpected(err, "a watch") {
			return true
		}
		w.mu.Lock()
		if f.after == 0 {
			f.after, f.through = page.Through, page.Through
		}
		for _, e := range page.Events {
			name := path.Base(e.Path)
			if _, twice := f.events[name]; twice || e.Version <= f.through || e.Version > page.Through {
				w.violation("P20 a watch is wrong", "%s came twice or out of order, at version %d after %d", name, e.Version, f.through)
			}
			f.events[name] = e.Version
			w.count("watch events")
		}
		f.through = page.Through
		w.mu.Unlock()
		if fickle && rand.N(40) == 0 {
			return true
		}
	}
	return true
}

// soFar returns a check of the writes that have been answered until now.
func (w *journal) soFar() func(context.Context, *client.Client) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return (&journal{run: w.run, writes: maps.Clone(w.writes)}).audit
}

func (w *journal) audit(ctx context.Context, cold *client.Client) {
	made := map[string]uint64{}
	for info, err := range cold.List(ctx, "/journal", client.ListOptions{}) {
		if w.unexpected(err, "the audit of the journal") {
			return
		}
		made[info.Name] = info.Attached
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for name, o := range w.writes {
		switch version, there := made[name]; {
		case o.code == api.Code_OK && version != o.version:
			w.violation("P1 an acknowledged write is lost", "%s was acknowledged at version %d; the tree says %d (0 is absent)", name, o.version, version)
		case o.code != api.Code_OK && o.code != api.Code_UNKNOWN && there:
			w.violation("P2 a write that was refused took effect", "%s was answered %v, and is there", name, o.code)
		}
	}
	for _, f := range w.feeds {
		for name, version := range made {
			if version > f.after && version <= f.through && f.events[name] != version {
				w.violation("P20 a watch is wrong", "it missed %s at version %d", name, version)
			}
		}
		for name, version := range f.events {
			if made[name] != version {
				w.violation("P20 a watch is wrong", "it told of %s at version %d, which did not happen", name, version)
			}
		}
	}
}
