//go:build linux

package main

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/client"
)

// mountKills kills one mount after another, with no warning.
func mountKills(r *run) {
	for i := range 15 {
		m := r.allMounts[i%len(r.allMounts)]
		r.fault(m.name()+" is killed", func() { harmClient(r, m, 0, 3)() })
		sleep(1 + 2*r.rng.Float64())
	}
}

// backups kills one backup, and overlaps two more, with collection asked for all the while. The last must restore whole.
func backups(r *run) {
	sleep(10)
	vault := r.newStore(r.dir+"/vault", "calm")
	place := []string{"s3://coppice/backups", "--backup-endpoint", "http://" + vault.listen}
	args := slices.Concat([]string{"backup"}, place, r.peers[0].storeFlags()[2:])
	var audits []func(context.Context, *client.Client)
	for _, l := range r.loads {
		if l, ok := l.(interface {
			soFar() func(context.Context, *client.Client)
		}); ok {
			audits = append(audits, l.soFar())
		}
	}
	var killed time.Duration
	r.fault("a backup is killed", func() {
		cmd := command(r.ctx, r.env(), append([]string{binary}, args...)...)
		check(cmd.Start())
		sleep(2)
		r.say("the backup is killed: %v", errors.Join(cmd.Process.Kill(), cmd.Wait()))
		killed = r.now()
	})
	r.fault("two backups overlap, and the committer is killed", func() {
		var wg sync.WaitGroup
		for i := range 2 {
			wg.Go(func() {
				sleep(float64(8 * i))
				if out, code := r.cli(args...); code != 0 {
					r.say("a backup exits %d, and is resumed: %s", code, brief(out))
					r.mustCLI(args...)
				}
				_, code := r.cli("gc", "--timeout", "20s")
				r.say("backup %d has ended; gc exits %d", i, code)
			})
		}
		sleep(12)
		c, _ := r.roles()
		c.restart()
		wg.Wait()
	})
	restoreAndRead(r, vault, place, audits)
	var out string
	if !within(4*time.Minute, func() (ok bool) {
		sleep(2)
		var code int
		out, code = r.cli("gc", "--dry-run")
		return code == 0 && !slices.ContainsFunc(r.peers, func(s *server) bool { return s.status().GetBackups() > 0 })
	}) {
		r.violation("P68 collection stays off after a killed backup", "%s", brief(out))
	}
	r.say("collection is on, %.0f s after the kill", (r.now() - killed).Seconds())
}
