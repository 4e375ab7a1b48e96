//go:build linux

package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// handovers passes locks between two mounts, many at once. A holder only closes its file, and the next does not wait.
func handovers(r *run) {
	r.found()
	var mounts []*mount
	for n := range 2 {
		mounts = append(mounts, r.attach(&mount{timeout: longest, token: r.token}, fmt.Sprint("mount", n)))
	}
	for n := range 8 {
		path, hands := fmt.Sprint("/baton", n), []*hand{r.newHand(mounts[0]), r.newHand(mounts[1])}
		r.mustCLI("put", "-", path)
		r.spawn(func(rng *rand.Rand) {
			for turn := range 100 {
				f := must(oneOf(rng, hands...).open(path, syscall.O_RDWR|syscall.O_APPEND))
				if err := f.call("flock", syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
					r.violation("P77 a lock is not free after its last close", "%s, turn %d: %v", path, turn, err)
				} else if rng.IntN(2) == 0 {
					check(f.write("write", []byte("a turn\n"), 0))
				}
				check(f.call("close", 0))
			}
		})
	}
	r.workers.Wait()
}

// downtime pins a version for less time than an outage then lasts. Nothing else keeps it, and it must still be there.
func downtime(r *run) {
	const term = 30 * time.Second
	c := r.clients[0]
	outages := map[string]func() (end func()){
		"the store is out": func() func() { return r.store.set("outage", true) },
		"every server is dead": func() func() {
			each(r.peers, (*server).kill)
			return func() { each(r.peers, (*server).start) }
		},
	}
	for _, what := range slices.Sorted(maps.Keys(outages)) {
		version := must(c.Put(r.ctx, "/pinned", []byte(what), client.PutOptions{}))
		taken := r.now()
		check(c.PinFor(r.ctx, version, term))
		must(c.Remove(r.ctx, "/pinned", client.RemoveOptions{}))
		r.fault(what, func() {
			defer outages[what]()()
			time.Sleep(2 * term)
		})
		time.Sleep(2 * r.history)
		r.mustCLI("gc")
		data, _, err := c.At(version).ReadFile(r.ctx, "/pinned")
		if used := r.now() - taken - 2*term; used >= term {
			r.say("the pin has had its %v of service, so it proves nothing", term)
		} else if string(data) != what {
			r.violation("P79 an outage has ended a pin", "%s, and it has had %v of service: %v", what, used, err)
		}
	}
}
