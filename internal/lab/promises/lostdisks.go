//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// loseDisks kills the members, and starts them empty. It returns the flags that give `recover` some of the old disks.
func (r *run) loseDisks(left int) (flags []string) {
	each(r.peers, (*server).kill)
	for _, n := range r.rng.Perm(len(r.peers))[:left] {
		disk := must(os.MkdirTemp(r.dir, "disk")) + "/data"
		check(os.Rename(r.peers[n].data, disk))
		flags = append(flags, "--disk", disk)
	}
	each(r.peers, (*server).wipe)
	each(r.peers, (*server).start)
	return flags
}

// receipt is an acknowledged put.
type receipt struct {
	answer
	path   string
	stored bool // It was said to be in the bucket, or a later name or revocation was answered.
}

// lostDisks loses all the members at once under the rule "replicated", and recovers with none, one or two of the disks.
func lostDisks(r *run) {
	r.found()
	for round, left := range []int{0, 0, 2, 1, 2} {
		r.mustCLI("ack", "replicated")
		dir, heal := fmt.Sprint("/lost", round), func() {}
		var disks []string
		receipts, revoked := r.writeUntil(dir, func() {
			if round%3 != 0 { // Then the last writes are certainly only on the disks.
				heal = r.store.set("outage", true)
				sleep(6)
			}
			disks = r.loseDisks(left)
		})
		heal()
		each(r.peers, (*server).revive)
		if out, code := r.recover(append(disks, "--settle", "30s")...); code != 0 {
			panic(fmt.Sprintf("recover exits %d: %s", code, brief(out)))
		}
		r.count("faults")
		r.mustCLI("status", "--wait", "3m")
		r.judgeRecovery(dir, receipts, left)
		if _, out, code := r.execute(append(r.env(), "COPPICE_TOKEN="+revoked), nil, binary, "ls", dir); code != 9 {
			r.violation("P95 a revocation is lost", "exit %d: %s", code, brief(out))
		}
		if out, code := r.cli("fsck", "--data", "--visibility-timeout", "3m"); code != 0 {
			r.violation("P22 fsck fails", "exit %d: %s", code, brief(out))
		}
	}
}

// writeUntil makes files until a disaster has ended. Just before that begins, it names a version and revokes a token.
func (r *run) writeUntil(dir string, disaster func()) (receipts []receipt, revoked string) {
	c := r.dial()
	defer c.Close()
	must(c.Mkdir(r.ctx, dir, client.MkdirOptions{}))
	reader := admin.TokenOptions{Grants: []*admin.Grant{{Path: dir, Read: true}}}
	token := must(admin.Of(c).CreateToken(r.ctx, dir[1:], reader))
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	var writers sync.WaitGroup
	all := make([][]receipt, 4)
	for i := range all {
		writers.Go(func() {
			for c, n := c.Fork(), 0; ctx.Err() == nil; n++ {
				path, call := fmt.Sprint(dir, "/", i, "-", n), r.now()
				version, err := c.Put(ctx, path, []byte(path), client.PutOptions{})
				if err != nil {
					return
				}
				got := receipt{answer: answer{call, r.now(), version, true}, path: path}
				if i == 0 {
					_, err := c.AwaitStored(ctx, version)
					got.stored = err == nil
				}
				r.note("%+v", got)
				r.operations.Add(1)
				all[i] = append(all[i], got)
				sleep(0.01)
			}
		})
	}
	sleep(4 + 2*r.rng.Float64())
	named := must(c.NameVersion(r.ctx, dir[1:], 0))
	must(admin.Of(c).RevokeToken(r.ctx, dir[1:]))
	disaster()
	cancel()
	writers.Wait()
	receipts = slices.Concat(all...)
	for i, got := range receipts {
		receipts[i].stored = got.stored || got.version <= named
	}
	slices.SortFunc(receipts, func(a, b receipt) int { return cmp.Compare(a.version, b.version) })
	return receipts, token.Bearer()
}

func (r *run) judgeRecovery(dir string, receipts []receipt, disks int) {
	c := r.dial()
	defer c.Close()
	made := map[string]uint64{}
	for info, err := range c.List(r.ctx, dir, client.ListOptions{}) {
		made[dir+"/"+must(info, err).Name] = info.Attached
	}
	if _, err := c.AtName(dir[1:]).Stat(r.ctx, dir); err != nil {
		r.violation("P95 a name is lost", "%v", err)
	}
	var lost []receipt
	for _, got := range receipts {
		switch version, there := made[got.path]; {
		case !there && (got.stored || disks > len(r.peers)/2):
			r.violation("P95 a write is lost that was stored, or on the disks", "%+v, with %d disks", got, disks)
		case !there:
			lost = append(lost, got)
		case version != got.version || len(lost) > 0:
			r.violation("P95 no whole version is recovered", "%+v is at %d, after %d lost", got, version, len(lost))
		}
	}
	next, last := must(c.Mkdir(r.ctx, dir+"/next", client.MkdirOptions{})), receipts[len(receipts)-1]
	if next <= last.version {
		r.violation("P67 a version number is used twice", "%d follows %d", next, last.version)
	}
	if len(lost) == 0 {
		r.say("with %d disks, all %d writes are back", disks, len(receipts))
		return
	}
	// A slow machine can only shorten the time from the first answer to the last call.
	first := slices.MinFunc(lost, func(a, b receipt) int { return cmp.Compare(a.ret, b.ret) })
	span := slices.MaxFunc(lost, func(a, b receipt) int { return cmp.Compare(a.call, b.call) }).call - first.ret
	r.say("with %d disks, %d of %d writes are lost, over %.3f s", disks, len(lost), len(receipts), span.Seconds())
	if span > 2*time.Second {
		r.violation("P95 over 2 s of writes are lost", "%v, from %+v", span, first)
	}
	for _, got := range []receipt{lost[0], lost[len(lost)-1]} {
		guard := client.PutOptions{Replace: true, IfUnchanged: &got.version}
		if _, err := c.Put(r.ctx, receipts[0].path, nil, guard); err == nil || api.CodeOf(err).Transient() {
			r.violation("P95 a guard by a lost version is not refused", "version %d: %v", got.version, err)
		}
		if _, err := c.AwaitStored(r.ctx, got.version); !errors.Is(err, client.ErrExpired) {
			r.violation("P95 a lost version passes for stored", "version %d: %v", got.version, err)
		}
	}
}
