//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/coppicefs/coppice/client"
)

// quiet leaves a directory alone until it can be leased whole, and has every mount look at it again and again.
// Then one change is made there. No look that begins after that has returned, or has been seen, may miss it.
type quiet struct{ *run }

// quietAfter is a little more than a directory must be unchanged to be leased.
const quietAfter = 11 * time.Second

// A probe is a question about a path within a quiet directory.
type probe struct{ op, path string }

var probes = []probe{
	{"list", "/env"}, {"stat", "/env/f"}, {"read", "/env/f"}, {"stat", "/env/new"}, {"read", "/env/new"},
	{"stat", "/env/lib"}, {"list", "/env/lib"}, {"stat", "/env/lib/g"}, {"read", "/env/lib/g"},
	{"stat", "/env/lib/new"}, {"stat", "/old/f"},
}

type look struct {
	probe
	by, saw   string
	call, ret time.Duration
}

func (w *quiet) audit(context.Context, *client.Client) {}

func (w *quiet) start() {
	kernel := &mount{timeout: 2 * time.Minute, token: w.token, flags: []string{"--kernel-names"}}
	mounts := append(slices.Clone(w.mounts), w.attach(kernel, "mount-kernel"))
	for series := range min(2*w.crowd, 8) {
		var hands []*hand
		for _, m := range mounts {
			hands = append(hands, w.newHand(m))
		}
		changer := w.newHand(mounts[(series+len(mounts)-1)%len(mounts)])
		w.spawn(func(rng *rand.Rand) {
			c, dir := w.client(rng), func(n int) string { return fmt.Sprint("/quiet-", series, "-", n) }
			var made []time.Duration
			for n := 0; w.going(); n++ {
				for len(made) < n+3 {
					w.furnish(c, rng, dir(len(made)))
					made = append(made, w.now())
				}
				if w.nap(made[n] + quietAfter - w.now()); w.going() {
					w.round(c, rng, hands, changer, dir(n))
				}
			}
		})
	}
}

func (w *quiet) furnish(c *client.Client, rng *rand.Rand, dir string) {
	tx := c.Begin()
	for i, name := range []string{"/env/f", "/env/lib/g", "/spare/g", "/spare/new"} {
		tx.Put(dir+name, blob(newBlob(rng, 100+i)), client.PutOptions{Parents: true})
	}
	must(tx.Commit(w.ctx))
}

// changes are the ways to change a quiet directory. Each takes effect at one instant.
func (w *quiet) changes(c *client.Client, rng *rand.Rand, h *hand, dir string) map[string]func() error {
	env, data, move := dir+"/env", blob(newBlob(rng, oneOf(rng, 100, 200))), client.MoveOptions{}
	commit := func(tx *client.Tx) func() error {
		return func() error { _, err := tx.Commit(w.ctx); return err }
	}
	syscalls := func(q syscallRequest) func() error {
		return func() error { _, err := h.do(q); return err }
	}
	edit := func(flags int) func() error {
		return func() error {
			f, err := h.open(env+"/f", syscall.O_WRONLY|flags)
			if err != nil {
				return err
			}
			return firstOf(f.write("write", data, 0), f.call("close", 0))
		}
	}
	over := client.CopyOptions{Replace: true, Force: true}
	return map[string]func() error{
		"a put":            commit(c.Begin().Put(env+"/f", data, client.PutOptions{Replace: true})),
		"a new file":       commit(c.Begin().Put(env+"/lib/new", data, client.PutOptions{})),
		"a removal":        commit(c.Begin().Remove(env+"/lib/g", client.RemoveOptions{})),
		aRemovalAbove:      commit(c.Begin().RemoveAll(dir, client.Guarded{Force: true})),
		"a move in":        commit(c.Begin().Move(dir+"/spare/new", env+"/new", move)),
		"a move out":       commit(c.Begin().Move(env+"/lib/g", dir+"/spare/out", move)),
		"a move of all":    commit(c.Begin().Move(env, dir+"/old", move)),
		"an exchange":      commit(c.Begin().Move(env+"/lib", dir+"/old", move).Move(dir+"/spare", env+"/lib", move)),
		aClone:             commit(c.Begin().Copy(dir+"/spare", env+"/lib", over)),
		"a mode":           commit(c.Begin().Update(env+"/f", client.Metadata{Mode: new(uint32(0o600))})),
		"a mount's rename": syscalls(syscallRequest{Op: "rename", Path: env + "/lib/g", To: env + "/f"}),
		"a mount's link":   syscalls(syscallRequest{Op: "link", Path: env + "/f", To: env + "/new"}),
		"a mount's unlink": syscalls(syscallRequest{Op: "unlink", Path: env + "/f"}),
		"a mount's chmod":  syscalls(syscallRequest{Op: "chmod", Path: env + oneOf(rng, "/f", "/lib"), Flags: 0o700}),
		anAppend:           edit(syscall.O_APPEND),
		anOverwrite:        edit(0),
		"a put through S3": func() error {
			bucket, key := object(env + oneOf(rng, "/f", "/new"))
			put := &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(data)}
			_, err := w.endpoints[0].PutObject(w.ctx, put)
			return err
		},
	}
}

// These two changes show on the writer's own mount before they are saved.
const anAppend, anOverwrite = "a mount's append", "a mount's overwrite"

// These two remove a directory, which a listing may have open just then.
const aClone, aRemovalAbove, removedWhileOpen = "a clone", "a removal above", "ESTALE"

func (w *quiet) round(c *client.Client, rng *rand.Rand, hands []*hand, changer *hand, dir string) {
	if rng.IntN(2) == 0 { // Then only what is beneath can be leased.
		must(c.Put(w.ctx, dir+"/noise", nil, client.PutOptions{}))
	}
	before, changes := w.truth(c, dir), w.changes(c, rng, changer, dir)
	kind := oneOf(rng, slices.Sorted(maps.Keys(changes))...)
	var lookers sync.WaitGroup
	var changed atomic.Bool
	var warm atomic.Int32
	looks := make([][]look, len(hands))
	for i, h := range hands {
		rng := split(rng)
		lookers.Go(func() {
			for turn, last := 1, false; !last; turn++ {
				last = within(150*time.Millisecond, changed.Load)
				for _, n := range rng.Perm(len(probes)) {
					if l, answered := w.look(h, dir, probes[n]); answered {
						looks[i] = append(looks[i], l)
					}
				}
				if turn == 8 {
					warm.Add(1)
				}
			}
		})
	}
	within(time.Hour, func() bool { return int(warm.Load()) >= len(hands)-1 || !w.going() }) // One may be paused.
	sleep(2 * rng.Float64())
	call := w.now()
	err := changes[kind]()
	ret := w.now()
	changed.Store(true)
	w.note("%s gets %s, from %.3f: %v", dir, kind, call.Seconds(), err)
	if w.outcome(err, call, kind+" in "+dir) != done {
		ret = math.MaxInt64
	}
	var atOnce []look
	for _, n := range rng.Perm(len(probes)) {
		if l, answered := w.look(changer, dir, probes[n]); answered {
			atOnce = append(atOnce, l)
		}
	}
	lookers.Wait()
	all, after, seen := slices.Concat(append(looks, atOnce)...), w.truth(c, dir), ret
	early := func(l look) bool { return (kind == anAppend || kind == anOverwrite) && l.by == changer.m.name() }
	for _, l := range all {
		if l.saw != before[l.probe] && !early(l) {
			seen = min(seen, l.ret)
		}
	}
	for _, l := range all {
		old, fresh := l.saw == before[l.probe], l.saw == after[l.probe]
		right := old || fresh || early(l)
		switch {
		case l.saw == removedWhileOpen:
			removed := kind == aRemovalAbove || kind == aClone && l.path == "/env/lib"
			right = removed && call <= l.ret && l.call <= seen
		case l.ret < call:
			right = old
		case err != nil:
			continue
		case l.call > seen:
			right = fresh
		}
		if !right {
			w.violation("P44 a look at a quiet directory is wrong", "%s of %s on %s from %.3f to %.3f gave %q; "+
				"%s from %.3f, which showed by %.3f, changed %q to %q", l.op, dir+l.path, l.by, l.call.Seconds(),
				l.ret.Seconds(), l.saw, kind, call.Seconds(), seen.Seconds(), before[l.probe], after[l.probe])
		}
	}
	if w.count("quiet directories changed"); err == nil && maps.Equal(before, after) {
		w.violation("P1 an acknowledged write is lost", "%s changed nothing in %s", kind, dir)
	}
}

func sawBytes(data []byte) string {
	return fmt.Sprintf("%d bytes, %08x", len(data), crc32.ChecksumIEEE(data))
}

func (p probe) sawEntry(mode uint32, size uint64) string {
	if p.path == "/env/lib" { // The size of a directory depends on the route.
		size = 0
	}
	return fmt.Sprintf("%d bytes, mode %o", size, mode)
}

func (w *quiet) look(h *hand, dir string, p probe) (l look, answered bool) {
	l = look{probe: p, by: h.m.name(), call: w.now()}
	var a syscallReply
	var err error
	if p.op == "read" {
		a.Data, err = h.readFile(dir + p.path)
		l.saw = sawBytes(a.Data)
	} else if a, err = h.do(syscallRequest{Op: p.op, Path: dir + p.path}); p.op == "list" {
		l.saw = fmt.Sprint(a.Names)
	} else {
		l.saw = p.sawEntry(a.Identity.Mode, uint64(a.N))
	}
	if l.ret = w.now(); p.op == "list" && err == syscall.ESTALE {
		l.saw = removedWhileOpen
		return l, true
	}
	res := w.outcome(err, l.call, fmt.Sprintf("%s of %s on %s", p.op, dir+p.path, l.by), absent)
	if res == absent {
		l.saw = string(absent)
	}
	return l, res == done || res == absent
}

// truth is the servers' answer to each probe.
func (w *quiet) truth(c *client.Client, dir string) map[probe]string {
	answers := map[probe]string{}
	for _, p := range probes {
		info, err := c.Stat(w.ctx, dir+p.path)
		switch {
		case client.Absent(err):
			answers[p], err = string(absent), nil
		case err != nil:
		case p.op == "stat":
			answers[p] = p.sawEntry(info.GetMode(), info.GetSize())
		case p.op == "read":
			var data []byte
			data, _, err = c.WithUnfinished().ReadFile(w.ctx, dir+p.path)
			answers[p] = sawBytes(data)
		default:
			var names []string
			for entry, err := range c.List(w.ctx, dir+p.path, client.ListOptions{}) {
				names = append(names, must(entry, err).Name)
			}
			answers[p] = fmt.Sprint(names)
		}
		check(err)
	}
	return answers
}

// leased harms the two ends of a read lease, for less than its 4 s and for more.
func leased(r *run) {
	time.Sleep(quietAfter)
	for _, seconds := range []float64{2, 6} {
		for kind := 1; kind <= 3; kind++ {
			m := oneOf(r.rng, r.mounts...)
			r.fault(m.name()+" "+clientHarms[kind], func() { harmClient(r, m, kind, seconds)() })
			sleep(3)
			r.fault(m.name()+" "+clientHarms[kind]+", and meanwhile "+harms[kind-1]+" the committer", func() {
				c, _ := r.roles()
				defer harmClient(r, m, kind, 0)()
				harm(r, c, kind-1, seconds)()
			})
			sleep(3)
		}
	}
}
