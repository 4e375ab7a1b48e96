//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"

	"github.com/coppicefs/coppice/client"
)

// nomads has programs work in two directories whose names are exchanged again and again. Each program must stay in
// the directory that it entered, and the lock on the file there must still exclude: each holder adds the next number.
type nomads struct {
	*run
	mu    sync.Mutex
	acked map[string][]string // by the first line of the file, which names the directory
}

var camps = []string{"/nomads/a", "/nomads/b"}

func (w *nomads) start() {
	w.acked = map[string][]string{}
	for i, dir := range camps {
		must(w.clients[0].Put(w.ctx, dir+"/turns", fmt.Appendf(nil, "0 camp%d\n", i), client.PutOptions{Parents: true}))
	}
	w.spawn(func(rng *rand.Rand) {
		for c := w.client(rng); w.going(); sleep(3 * rng.Float64()) {
			call, none := w.now(), client.MoveOptions{}
			_, err := c.Begin().Move(camps[0], "/nomads/aside", none).Move(camps[1], camps[0], none).Move("/nomads/aside", camps[1], none).Commit(w.ctx)
			w.note("the nomads' directories are exchanged, from %.3f: %v", call.Seconds(), err)
			w.outcome(err, call, "exchanging the nomads' directories")
		}
	})
	for _, m := range w.allMounts[1:] { // the first never has a lock to lose
		h := w.newHand(m)
		w.spawn(func(rng *rand.Rand) {
			for ; w.going(); sleep(0.3 * rng.Float64()) {
				w.stay(h, rng)
			}
		})
	}
}

// stay enters a directory, and takes some turns there by relative paths.
func (w *nomads) stay(h *hand, rng *rand.Rand) {
	defer func() { _ = h.call("chdir", "/..", "") }() // or the mount could not stop
	life, call := h.m.life.Load(), w.now()
	err, camp := h.call("chdir", oneOf(rng, camps...), ""), ""
	for left := 8; left > 0 && err == nil && w.going() && !h.m.diedSince(life); left-- {
		sleep(0.5 * rng.Float64())
		err = w.turn(h, rng, &camp)
	}
	w.outcome(err, call, "a stay among the nomads on "+h.m.name())
}

func (w *nomads) turn(h *hand, rng *rand.Rand, camp *string) error {
	f, err := h.open("turns", syscall.O_RDWR)
	if err != nil {
		return err
	}
	defer func() { _ = f.call("close", 0) }()
	if err := f.call("flock", syscall.LOCK_EX); err != nil {
		return err
	}
	data, err := f.read(0)
	if err != nil {
		return err
	}
	here, _, _ := strings.Cut(string(data), "\n")
	if *camp != "" && *camp != here {
		w.violation("P49 a working directory does not follow a move", "a program on %s was in %q, and is in %q", h.m.name(), *camp, here)
	}
	*camp = here
	sleep(oneOf(rng, 0, 0.1, 1))
	line := fmt.Sprintf("%d %s at %.3f\n", bytes.Count(data, []byte("\n")), h.m.name(), w.now().Seconds())
	if err := firstOf(f.write("pwrite", []byte(line), int64(len(data))), f.call("flock", syscall.LOCK_UN)); err != nil {
		return err
	}
	w.count("turns of nomads")
	w.mu.Lock()
	defer w.mu.Unlock()
	w.acked[here] = append(w.acked[here], line)
	return nil
}

func (w *nomads) audit(ctx context.Context, cold *client.Client) {
	for _, dir := range camps {
		data, _, err := cold.WithUnfinished().ReadFile(ctx, dir+"/turns")
		if err != nil {
			w.violation("P1 a saved file does not read back", "%s/turns: %v", dir, err)
			continue
		}
		camp, _, _ := strings.Cut(string(data), "\n")
		w.checkTurns(dir+"/turns", data, w.acked[camp])
		delete(w.acked, camp)
	}
	for camp := range w.acked {
		w.violation("P35 a locked file is lost in a move", "no file begins with %q", camp)
	}
}
