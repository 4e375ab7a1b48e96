//go:build linux

package main

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// expiry lets a mount's token expire under open files and locks, with a server killed or paused at about that time.
func expiry(r *run) {
	c := r.clients[0]
	for round := range 6 {
		dir := fmt.Sprint("/expiry/", round)
		must(c.Put(r.ctx, dir+"/lock", []byte("private"), client.PutOptions{Parents: true}))
		bearer := must(admin.Of(c).CreateToken(r.ctx, fmt.Sprint("brief", round), admin.TokenOptions{Lifetime: 8 * time.Second,
			Grants: []*admin.Grant{{Path: dir, Read: true, Write: true, Delete: true}}})).Bearer()
		end := time.Now().Add(8 * time.Second)
		m := r.attach(&mount{timeout: 10 * time.Second, token: bearer}, fmt.Sprint("brief", round))
		own := must(client.Dial(r.ctx, client.Config{Servers: strings.Split(r.addresses(), ","), Token: bearer}))
		var writers sync.WaitGroup
		drafts := make([]*draft, 6)
		for i := range drafts {
			rng := split(r.rng)
			must(c.Mkdir(r.ctx, fmt.Sprint(dir, "/", i), client.MkdirOptions{}))
			d := must(newDraft(r.newHand(m), rng, fmt.Sprint(dir, "/", i, "/f")))
			if drafts[i] = d; round%2 == 1 && i < 2 {
				check(d.call("flock", syscall.LOCK_EX))
			}
			writers.Go(func() {
				until := end.Add(time.Duration(oneOf(rng, -100, 0, 100, 2000, 4500, 12_000)) * time.Millisecond)
				for time.Now().Before(until) && d.add(rng, false) == nil {
					sleep(0.4 * rng.Float64())
				}
				late := time.Now().After(end) && d.add(rng, false) == nil
				if d.closed = d.call("close", 0); late && d.closed == nil {
					r.violation("P62 an expired token writes", "%s", d.path)
				}
			})
		}
		time.Sleep(time.Until(end) - time.Duration(r.rng.IntN(1500))*time.Millisecond)
		r.fault("a token expires, and meanwhile "+harms[round%3]+" the committer", func() { s, _ := r.roles(); harm(r, s, round%3, 2)() })
		for _, view := range []client.View{own.View, own.Lagging()} {
			if _, _, err := view.ReadFile(r.ctx, dir+"/lock"); !errors.Is(err, client.ErrDenied) {
				r.violation("P62 an expired token is not denied", "a read gives %v", err)
			}
		}
		writers.Wait()
		own.Close()
		sleep(1)
		for _, d := range drafts {
			d.settle(c)
			lock := c.NewLock(client.Flock)
			if !within(time.Minute, func() bool { return lock.Acquire(r.ctx, d.path, client.LockOptions{}) == nil }) {
				r.violation("P62 the lock of an expired token lasts", "%s", d.path)
			}
			check(lock.Close(r.ctx))
		}
		m.signal(syscall.SIGTERM)
	}
}

// newKeys follows "Changing the keys", so it explains no error. A token from each step must work after every later one.
func newKeys(r *run) {
	var tokens []string
	for _, step := range []string{"add", "switch", "retire"} {
		r.mustCLI("keys", step, r.dir+"/keys")
		for _, s := range r.servers {
			s.signal(syscall.SIGTERM)
			s.start()
			r.mustCLI("status", "--wait", "5m")
			r.count("faults")
			made := must(admin.Of(r.sticky[s.n]).CreateToken(r.ctx, fmt.Sprint(step, s.n), admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true}}}))
			tokens = append(tokens, made.Bearer())
			for _, token := range []string{tokens[0], made.Bearer(), oneOf(r.rng, tokens...)} {
				for _, at := range r.servers {
					if _, out, code := r.execute(append(r.env(), "COPPICE_TOKEN="+token, "COPPICE_SERVER="+at.addr), nil, binary, "stat", "/"); code != 0 {
						r.violation("P70 a token fails during a change of keys", "at %s, after %s has had the step %q: %s", at.name(), s.name(), step, out)
					}
				}
			}
		}
		r.say("keys %s", step)
	}
}
