//go:build linux

package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
)

// walks has each mount walk into a directory for the first time, at about the moment when one beneath it is changed.
// No look that begins after the change has returned may miss it.
type walks struct{ *run }

// settledAfter is a little more than the age at which servers vouch for a directory.
const settledAfter = 3 * time.Second

func (w *walks) audit(context.Context, *client.Client) {}

func (w *walks) start() {
	mounts := slices.Clone(w.mounts)
	if os.Geteuid() == 0 {
		shared := &mount{timeout: 2 * time.Minute, token: w.token, flags: []string{"--allow-other"}}
		mounts = append(mounts, w.attach(shared, "mount-shared"))
	}
	for series := range min(2*w.crowd, 8) {
		var hands []*hand
		for _, m := range mounts {
			hands = append(hands, w.newHand(m))
		}
		changer := w.newHand(mounts[series%len(mounts)])
		w.spawn(func(rng *rand.Rand) {
			// A change of mode is announced with all that is around it, so each round has a top of its own.
			c, dir := w.client(rng), func(n int) string { return fmt.Sprint("/walks-", series, "-", n) }
			var made []time.Duration
			for n := 0; w.going(); n++ {
				for len(made) < n+8 {
					tx := c.Begin().Mkdir(dir(len(made))+"/a/b/c", client.MkdirOptions{Parents: true})
					must(tx.Mkdir(dir(len(made))+"/spare", client.MkdirOptions{}).Commit(w.ctx))
					made = append(made, w.now())
				}
				if w.nap(made[n] + settledAfter - w.now()); w.going() {
					w.round(c, rng, hands, changer, dir(n))
				}
			}
		})
	}
}

// changes are the ways to leave no directory of mode 755 at dir/a/b/c.
func (w *walks) changes(c *client.Client, h *hand, dir string) map[string]func() error {
	commit := func(tx *client.Tx) func() error {
		return func() error { _, err := tx.Commit(w.ctx); return err }
	}
	syscalls := func(q syscallRequest) func() error {
		return func() error { _, err := h.do(q); return err }
	}
	return map[string]func() error{
		"a move":           commit(c.Begin().Move(dir+"/a/b", dir+"/b", client.MoveOptions{})),
		"a removal":        commit(c.Begin().RemoveAll(dir+"/a", client.Guarded{Force: true})),
		"a clone":          commit(c.Begin().Copy(dir+"/spare", dir+"/a/b", client.CopyOptions{Replace: true, Force: true})),
		"a mode":           commit(c.Begin().Update(dir+"/a/b/c", client.Metadata{Mode: new(uint32(0o700))})),
		"a mount's rename": syscalls(syscallRequest{Op: "rename", Path: dir + "/a/b/c", To: dir + "/c"}),
		"a mount's rmdir":  syscalls(syscallRequest{Op: "rmdir", Path: dir + "/a/b/c"}),
		"a mount's chmod":  syscalls(syscallRequest{Op: "chmod", Path: dir + "/a/b/c", Flags: 0o700}),
	}
}

func (w *walks) round(c *client.Client, rng *rand.Rand, hands []*hand, changer *hand, dir string) {
	const spread, old = 0.25, "mode 755"
	changes := w.changes(c, changer, dir)
	kind := oneOf(rng, slices.Sorted(maps.Keys(changes))...)
	var walkers sync.WaitGroup
	changed, looks := make(chan struct{}), make([]look, len(hands))
	for i, h := range hands {
		pause := spread * rng.Float64()
		walkers.Go(func() {
			sleep(pause)
			_, _ = h.do(syscallRequest{Op: "stat", Path: dir})
			<-changed
			l := look{by: h.m.name(), call: w.now()}
			a, err := h.do(syscallRequest{Op: "stat", Path: dir + "/a/b/c"})
			if w.outcome(err, l.call, fmt.Sprintf("stat in %s on %s", dir, l.by), absent) == done {
				l.saw = fmt.Sprintf("mode %o", a.Identity.Mode)
			}
			looks[i] = l
		})
	}
	sleep(spread / 2)
	call := w.now()
	err := changes[kind]()
	ret := w.now()
	close(changed)
	walkers.Wait()
	if w.outcome(err, call, kind+" in "+dir) != done {
		return
	}
	w.count("directories changed after a first walk")
	for _, l := range looks {
		if l.saw == old {
			w.violation("P44 a first walk is stale", "a stat of %s/a/b/c on %s from %.3f missed %s from %.3f to %.3f",
				dir, l.by, l.call.Seconds(), kind, call.Seconds(), ret.Seconds())
		}
	}
}

// vouched harms the mounts and the servers of a crowd, kills two committers in a row, and ends with a recovery.
func vouched(r *run) {
	leased(r)
	r.fault("two committers are killed in a row", func() {
		for range 2 {
			c, _ := r.roles()
			harm(r, c, kill, 0.5)()
			r.serves(time.Minute)
		}
	})
	sleep(5)
	recovery(r)
}
