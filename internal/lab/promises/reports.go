//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// failedSaves makes a close fail. Status must name the kept file to an administrator, and to nobody else,
// whoever restarts, until it has been saved. A lock is held meanwhile, or the mount would save it by itself.
func failedSaves(r *run) {
	c, m := r.clients[0], r.attach(&mount{timeout: impatient, token: r.token}, "impatient")
	other := must(admin.Of(c).CreateToken(r.ctx, "other", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/other", Read: true}}})).Bearer()
	restartAll := func() { each(r.peers, (*server).kill); each(r.peers, (*server).start) }
	for round, outage := range []string{"the store is out", "every server is dead"} {
		least := 0
		if round == 0 && r.ack == "replicated" { // A small save then needs no store.
			least = 128 << 10
		}
		dir := fmt.Sprint("/failed/", round)
		must(c.Mkdir(r.ctx, dir, client.MkdirOptions{Parents: true}))
		d := must(newDraft(r.newHand(m), r.rng, dir+"/f"))
		check(firstOf(d.add(r.rng, false), d.call("fsync", 0)))
		closeInOutage := func(d *draft) {
			r.fault("a file is closed while "+outage, func() {
				if round == 0 {
					defer r.store.set("outage", true)()
				} else {
					each(r.peers, (*server).kill)
					defer each(r.peers, (*server).start)
				}
				for goal := len(d.want) + least; ; { // The draft notes what was written.
					if d.add(r.rng, false) != nil || len(d.want) >= goal {
						break
					}
				}
				d.closed = d.call("close", 0)
			})
		}
		unlocked := must(newDraft(d.hand, r.rng, dir+"/unlocked"))
		if closeInOutage(unlocked); !within(40*time.Second, func() bool { return len(m.kept(dir)) == 0 }) {
			r.violation("P42 a mount does not finish a kept save by itself", "%s", unlocked.path)
		}
		unlocked.settle(c)
		lock := must(d.open(dir+"/lock", syscall.O_RDONLY|syscall.O_CREAT))
		check(lock.call("flock", syscall.LOCK_EX))
		closeInOutage(d)
		check(lock.call("close", 0))
		kept := m.kept(dir)
		if len(kept) != 1 {
			r.violation("P42 a failed save is not kept, or resave does not finish it", "%s: the close gave %v, and the spool has %v", d.path, d.closed, kept)
			continue
		}
		named := func() bool {
			out, _ := r.cli("status")
			sleep(0.3)
			return strings.Contains(out, d.path+" in "+kept[0])
		}
		expect := func(when string) {
			if !within(40*time.Second, named) { // The mount reports every 15 s.
				r.violation("P42 status does not show a failed save", "%s, %s: %s", d.path, when, r.advice())
			}
		}
		expect("after the outage")
		if out, complaints, _ := r.execute(append(r.env(), "COPPICE_TOKEN="+other), nil, binary, "status"); strings.Contains(string(out)+complaints, dir) {
			r.violation("P61 status shows a failed save to a token with no right to it", "%s", brief(string(out)))
		}
		r.fault("every server restarts", restartAll)
		expect("after the servers have restarted")
		r.fault("every server and the mount restart", func() {
			m.life.Add(1)
			m.signal([]syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[round])
			restartAll()
			m.start()
		})
		expect("after the mount has restarted too")
		if d.settle(c); !within(40*time.Second, func() bool { return !named() }) {
			r.violation("P74 status shows a failed save that has been finished", "%s", r.advice())
		}
	}
}

// damagedBackup spoils an object before the first backup to a place. That backup must say so, and have all the rest.
// Once the object is put back, the next backup to that place must be whole.
func damagedBackup(r *run) {
	r.found()
	l := &ledger{run: r, c: r.dial(), files: map[string]string{}}
	defer l.c.Close()
	l.fill("/small", 1500)
	for i := range 3 {
		path := fmt.Sprint("/large", i)
		l.files[path] = newBlob(r.rng, 300_000)
		l.checkpointed(must(l.c.Put(r.ctx, path, blob(l.files[path]), client.PutOptions{})))
	}
	r.mustCLI("gc", "--pause")
	vault, packs := r.newStore(r.dir+"/vault", "calm"), r.store.keys("tree/packs/")
	packs = slices.DeleteFunc(packs, func(key string) bool { return strings.HasSuffix(key, "-spare") })
	size := func(key string) int { return len(must(r.store.get(key))) }
	slices.SortFunc(packs, func(a, b string) int { return cmp.Compare(size(b), size(a)) })
	for round, key := range []string{oneOf(r.rng, r.store.keys("tree/data/")...), packs[0], packs[1]} {
		place := []string{fmt.Sprint("s3://coppice/backups", round), "--backup-endpoint", "http://" + vault.listen}
		take := slices.Concat([]string{"backup", "--settle", "1s"}, place, r.peers[0].storeFlags()[2:])
		sound := must(r.store.get(key))
		spoiled := slices.Clone(sound)
		spoiled[len(sound)/4+r.rng.IntN(len(sound)/3)] ^= 1
		r.store.putEveryCopy(key, spoiled)
		r.coldStart()
		lost := l.unreadable()
		out, code := r.cli(take...)
		r.count("faults")
		r.say("%s is spoiled: %d files are unreadable, and the backup exits %d", key, len(lost), code)
		listed := r.mustCLI(slices.Concat([]string{"backup", "list"}, place)...)
		if len(lost) > 0 && (code != 10 || !strings.Contains(listed, "INCOMPLETE")) {
			r.violation("P68 a backup does not tell of damage", "exit %d: %s; listed as %s", code, brief(out), brief(listed))
		}
		if got, _ := vault.get(fmt.Sprint("backups", round, strings.TrimPrefix(key, "tree"))); len(lost) > 0 && bytes.Equal(got, spoiled) {
			r.violation("P68 damage is backed up", "%s", key)
		}
		l.restoreExcept(fmt.Sprint("incomplete", round), place, lost)
		r.store.putEveryCopy(key, sound)
		if out, code := r.cli(take...); code != 0 {
			r.violation("P68 a backup of a mended tree fails", "exit %d: %s", code, brief(out))
		}
		l.restoreExcept(fmt.Sprint("whole", round), place, nil)
	}
}

// restoreExcept starts a cluster from the newest backup. It must give every file, or fail to read one that was lost.
func (l *ledger) restoreExcept(name string, place []string, lost map[string]error) {
	next := l.another(l.dir+"/"+name, l.options, l.store)
	defer next.stop()
	check(exec.Command("cp", "-a", l.dir+"/keys", next.dir).Run())
	next.token = l.token
	each(next.peers, func(s *server) { s.prefix = name; s.start() })
	if len(lost) > 0 {
		place = append(slices.Clip(place), "--accept-loss")
	}
	if out, code := next.cli(slices.Concat([]string{"backup", "restore", "--settle", "1s", "--peers", next.addresses()}, place, next.keys, next.peers[0].storeFlags())...); code != 0 {
		l.violation("P68 a backup does not restore", "%s: exit %d: %s", name, code, brief(out))
		return
	}
	next.mustCLI(slices.Concat([]string{"token", "confirm", "admin"}, next.keys)...)
	c := next.dial()
	defer c.Close()
	parallel(slices.Collect(maps.Keys(l.files)), 32, func(path string) {
		patience := 5 * time.Minute
		if lost[path] != nil {
			patience = 10 * time.Second // A chunk that was left out may only be hidden, so its reader waits.
		}
		ctx, cancel := context.WithTimeout(l.ctx, patience)
		defer cancel()
		data, _, err := c.ReadFile(ctx, path)
		l.operations.Add(1)
		switch {
		case err == nil && !bytes.Equal(data, blob(l.files[path])):
			l.violation("P7 damage is returned as data", "%s in %s: see %s", path, name, l.evidence(path, data))
		case err != nil && (lost[path] == nil || errors.Is(err, client.ErrNotFound)):
			l.violation("P68 a backup lacks a sound file, or hides a lost one", "%s in %s: %v", path, name, err)
		case err != nil:
			l.note("%s in %s: %v", path, name, err)
		}
	})
}
