//go:build linux

package main

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// keepers are users of mounts with --allow-other, which keep what they hold when the committer changes.
type keepers struct {
	*run
	c     *client.Client
	hands []*hand
}

// upset is a change in a directory, after which a stat of a path there gives another answer.
type upset struct {
	name, path    string
	before, after error
	tx            func(tx *client.Tx, dir string) *client.Tx
}

var upsets = []upset{
	{"a move", "/sub", nil, syscall.ENOENT, func(tx *client.Tx, dir string) *client.Tx {
		return tx.Move(dir+"/sub", dir+"/moved", client.MoveOptions{})
	}},
	{"a mode", "/sub/f", nil, syscall.EACCES, func(tx *client.Tx, dir string) *client.Tx {
		return tx.Update(dir+"/sub", ownedBy(earlierUser, 0))
	}},
	{"an owner", "/sub/f", nil, syscall.EACCES, func(tx *client.Tx, dir string) *client.Tx {
		return tx.Update(dir+"/sub", ownedBy(laterUser, 0o700))
	}},
	{"a new file", "/sub/new", syscall.ENOENT, nil, func(tx *client.Tx, dir string) *client.Tx {
		return tx.Put(dir+"/sub/new", nil, client.PutOptions{})
	}},
}

// kept changes what mounts hold while they are away and the committer changes. No later stat may miss that.
func kept(r *run) {
	if os.Getuid() != 0 {
		r.say("NOT RUN: only root can act as other users")
		return
	}
	r.found()
	k := &keepers{run: r, c: r.dial()}
	defer k.c.Close()
	must(k.c.Mkdir(r.ctx, "/shared", client.MkdirOptions{Metadata: ownedBy(0, 0o755)}))
	rounds := 3 * len(upsets)
	for n := range rounds + 1 {
		k.furnish(fmt.Sprint(n))
	}
	grants := []*admin.Grant{{Path: "/", Read: true}}
	reader := must(admin.Of(k.c).CreateToken(r.ctx, "reader", admin.TokenOptions{Grants: grants})).Bearer()
	for n, flags := range [][]string{nil, {"--kernel-names"}} {
		m := &mount{timeout: time.Minute, token: reader, flags: append(flags, "--allow-other")}
		k.hands = append(k.hands, (&successors{run: r}).handOf(earlierUser, r.attach(m, fmt.Sprint("keeper", n))))
	}
	time.Sleep(quietAfter)
	for n := range rounds {
		u, dir := upsets[n%len(upsets)], fmt.Sprint(n)
		k.expect(dir+u.path, 60, "before "+u.name, u.before)
		k.awayDuring(1+r.rng.IntN(2), []float64{0.2, 0.5, 6}[n%3], func() { k.apply(u, dir) })
		k.expect(dir+u.path, 3, "after "+u.name, u.after)
	}
	k.undo()

	dir := fmt.Sprint(rounds)
	k.expect(dir+"/sub", 60, "before a revocation", nil)
	k.awayDuring(1, 0.5, func() {
		must(admin.Of(k.c).RevokeToken(r.ctx, "reader"))
		k.apply(upsets[0], dir)
	})
	k.expect(dir+"/sub", 3, "after a revocation and a move", syscall.EACCES)
}

func (k *keepers) furnish(dir string) {
	dir = "/shared/" + dir
	tx := k.c.Begin().Mkdir(dir, client.MkdirOptions{Metadata: ownedBy(0, 0o755)})
	tx.Mkdir(dir+"/sub", client.MkdirOptions{Metadata: ownedBy(earlierUser, 0o700)})
	must(tx.Put(dir+"/sub/f", nil, client.PutOptions{}).Commit(k.ctx))
}

func (k *keepers) apply(u upset, dir string) { must(u.tx(k.c.Begin(), "/shared/"+dir).Commit(k.ctx)) }

// expect has each user make a stat so many times.
func (k *keepers) expect(path string, times int, when string, want error) {
	for range times {
		for _, h := range k.hands {
			if err := h.call("stat", path, ""); err != want {
				k.violation("P44 a mount keeps what has changed", "%s, %s on %s gave %v", when, path, h.m.name(), err)
				return
			}
		}
		sleep(0.02)
	}
}

// awayDuring pauses or cuts off each mount, kills some committers, and has the mounts return while a change waits.
func (k *keepers) awayDuring(failovers int, returnAfter float64, change func()) {
	defer k.faults.begin()()
	k.count("faults")
	var ends []func()
	for _, h := range k.hands {
		if k.rng.IntN(2) == 0 {
			h.m.pause()
			ends = append(ends, h.m.resume)
		} else {
			ends = append(ends, k.net.cut(func(from, to *proc) bool { return from == &h.m.proc || to == &h.m.proc }))
		}
	}
	for range failovers {
		committer, _ := k.roles()
		committer.restart()
	}
	k.roles()
	back := make(chan struct{})
	go func() {
		defer close(back)
		sleep(returnAfter)
		each(ends, func(end func()) { end() })
	}()
	change()
	<-back
}

// undo has a recovery take back a directory that the mounts hold, under leases that the tree still lists.
func (k *keepers) undo() {
	k.expect("0", 60, "before a recovery", nil)
	strike := cutLogShort(k.run)
	k.furnish("undone")
	k.expect("undone/sub", 60, "before a recovery", nil)
	defer k.faults.begin()()
	strike()
	k.mustCLI(append([]string{"token", "confirm", "--timeout", "2m", "admin", "reader"}, k.keys...)...)
	k.mustCLI("status", "--wait", "3m")
	k.count("faults")
	k.apply(upsets[0], "1") // It waits until the mounts have heard from the new servers.
	k.expect("undone/sub", 3, "after a recovery", syscall.ENOENT)
}
