//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"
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
	audits := r.savedSoFar()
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

// follow keeps a backup up to date while servers, the follower and its store fail, and collection goes on.
// Then every server and the tree's store die, and a new cluster starts from what the follower left.
func follow(r *run) {
	vault := r.newStore(r.dir+"/vault", "hostile")
	place := []string{"s3://coppice/backups", "--backup-endpoint", "http://" + vault.listen}
	var follower proc
	r.enrol(&follower, "follower")
	argv := slices.Concat([]string{binary, "backup", "--follow", "--pause", "3s"}, place, r.peers[0].storeFlags()[2:])
	follower.launch(r.env(), argv...)
	catchUp := func() {
		from, version := r.now(), must(r.clients[0].Version(r.ctx))
		if !within(5*time.Minute, func() bool { sleep(2); return r.newestBackup(place) >= version }) {
			r.violation("P68 a follower is over 5 minutes behind", "no backup has version %d", version)
		}
		r.say("a backup has version %d after %.0f s", version, (r.now() - from).Seconds())
	}
	catchUp()
	for _, trouble := range []func(){
		func() { follower.kill(); follower.launch(r.env(), argv...) },
		func() { follower.pause(); sleep(30); follower.resume() },
		func() { defer vault.set("outage", true)(); sleep(15) },
	} {
		mixed(r, 2, 1)
		trouble()
	}
	r.stopLoad()
	audits := r.savedSoFar()
	catchUp()
	r.mustCLI("gc")
	sleep(5 * r.rng.Float64())
	follower.kill()
	each(r.peers, (*server).kill)
	r.store.kill()
	restoreAndRead(r, vault, place, audits)
	r.store.start() // The first cluster has its audit too.
	each(r.peers, (*server).start)
	r.mustCLI("status", "--wait", "3m")
}

// newestBackup returns the version of the newest backup that a place lists.
func (r *run) newestBackup(place []string) (version uint64) {
	out, _ := r.cli(append([]string{"backup", "list", "--json"}, place...)...)
	for line := range strings.Lines(out) {
		var backup struct{ Version uint64 }
		if json.Unmarshal([]byte(line), &backup) == nil {
			version = max(version, backup.Version)
		}
	}
	return version
}
