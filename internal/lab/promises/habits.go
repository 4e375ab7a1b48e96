//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// habits has patient mounts of one directory queue for a lock, tag files and keep one open, while that directory moves and servers are harmed.
func habits(r *run) {
	c := r.clients[0]
	must(c.Put(r.ctx, "/home/0/queue", nil, client.PutOptions{Parents: true}))
	var mounts []*mount
	for i := range 3 {
		mounts = append(mounts, r.attach(&mount{timeout: 2 * time.Minute, token: r.token, flags: []string{"--root", "/home/0"}}, fmt.Sprint("rooted", i)))
	}
	var hands []*hand
	for i := range 9 {
		hands = append(hands, r.newHand(mounts[i%3]))
	}
	r.spawn(func(rng *rand.Rand) { tags(r, rng, hands[5:8]) })
	r.spawn(func(*rand.Rand) { pace(r, hands[8], r.newHand(mounts[0])) })
	for round := range 9 {
		var files []*descriptor
		for _, h := range hands[:5] {
			files = append(files, must(h.open("/queue", syscall.O_RDWR|syscall.O_APPEND)))
		}
		check(firstOf(files[0].call("flock", syscall.LOCK_EX), files[0].write("truncate", nil, 0)))
		r.rng.Shuffle(4, func(i, j int) { files[i+1], files[j+1] = files[j+1], files[i+1] })
		var waiters sync.WaitGroup
		for i, f := range files[1:] {
			waiters.Go(func() {
				r.unexpected(firstOf(f.call("flock", syscall.LOCK_EX), f.write("write", fmt.Append(nil, i), 0), f.call("close", 0)), "a turn at /queue")
			})
			sleep(1) // It has asked by then.
		}
		from, to := fmt.Sprint("/home/", round), fmt.Sprint("/home/", round+1)
		must(c.Begin().Move(from, to, client.MoveOptions{}).Put(from+"/queue", []byte("decoy"), client.PutOptions{Parents: true}).Commit(r.ctx))
		r.fault("four wait for a lock, and meanwhile "+harms[round%3]+" the committer", func() { s, _ := r.roles(); harm(r, s, round%3, 3)() })
		check(files[0].call("close", 0))
		waiters.Wait()
		if got, _, err := c.ReadFile(r.ctx, to+"/queue"); string(got) != "0123" {
			r.violation("P34 waiters do not go in order", "%s/queue has %q: %v", to, got, err)
		}
	}
	r.stopLoad()
	for round := range 9 {
		if usage := must(c.Usage(r.ctx, fmt.Sprint("/home/", round))); usage.Files != 1 || usage.Bytes != 5 {
			r.violation("P49 a mount writes where its root used to be", "/home/%d has %v", round, usage)
		}
	}
	must(c.RemoveAll(r.ctx, "/home/9", client.Guarded{Force: true}))
	must(c.Mkdir(r.ctx, "/home/9", client.MkdirOptions{}))
	if err := hands[0].writeFile("/late", []byte("late")); err != syscall.ESTALE {
		r.violation("P49 a mount whose root was removed goes on", "a write gives %v", err)
	}
}

// tags takes a file through moves, clones and rewrites on one mount after another. Each must show the extended attribute that was set last.
func tags(r *run, rng *rand.Rand, hands []*hand) {
	path, tag := "/tagged", []byte("first")
	check(firstOf(hands[0].writeFile(path, tag), second(hands[0].do(syscallRequest{Op: "setxattr", Path: path, Data: tag}))))
	for n := 0; r.going(); n++ {
		h, next, step := oneOf(rng, hands...), fmt.Sprint("/tagged", n), oneOf(rng, "setxattr", "rename", "link", "rewrite")
		shown := path
		switch step {
		case "setxattr":
			tag = blob(newBlob(rng, rng.IntN(3000)))
			check(second(h.do(syscallRequest{Op: step, Path: path, Data: tag})))
		case "rewrite":
			check(h.writeFile(path, blob(newBlob(rng, oneOf(rng, 40, 100_000)))))
		case "rename":
			check(h.call(step, path, next))
			path, shown = next, next
		case "link":
			check(h.call(step, path, next))
			shown = next
		}
		if got, err := oneOf(rng, hands...).do(syscallRequest{Op: "getxattr", Path: shown}); !bytes.Equal(got.Data, tag) {
			r.violation("P53 an extended attribute is lost or stale", "%s after a %s: %v", shown, step, err)
		}
	}
}

// pace writes to an open file, and waits for another mount to show that. It allows 5 s for the save itself.
func pace(r *run, writer, reader *hand) {
	f := must(writer.open("/paced", syscall.O_WRONLY|syscall.O_CREAT))
	for size := int64(1); r.going(); size++ {
		call := r.now()
		check(f.write("write", []byte("."), 0))
		within(2*time.Minute, func() bool {
			a, _ := reader.do(syscallRequest{Op: "stat", Path: f.path})
			sleep(0.2)
			return a.N == size
		})
		if took := r.now() - call; took > 15*time.Second {
			r.violation("P41 an open file is not saved", "byte %d took %v", size, took)
		}
		r.count(fmt.Sprint("saves of an open file that showed within ", (r.now()-call).Truncate(2*time.Second)+2*time.Second))
	}
	check(f.call("close", 0))
}

// greed has one token, and strangers, take all that they can of every server. That explains no error of the loads.
func greed(r *run) {
	bearer := must(admin.Of(r.clients[0]).CreateToken(r.ctx, "greedy", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/greedy", Read: true, Write: true, Delete: true}}})).Bearer()
	tx := r.clients[0].Begin().Mkdir("/greedy", client.MkdirOptions{})
	for i := range 5000 {
		tx.Put(fmt.Sprintf("/greedy/%0200d", i), nil, client.PutOptions{})
	}
	must(tx.Commit(r.ctx))
	ctx, cancel := context.WithTimeout(r.ctx, 40*time.Second)
	defer cancel()
	c := must(client.Dial(r.ctx, client.Config{Servers: strings.Split(r.addresses(), ","), Token: bearer}))
	defer c.Close()
	stall := func() { <-ctx.Done() }
	var all sync.WaitGroup
	repeat := func(what string, callers int, call func() error) {
		for range callers {
			all.Go(func() {
				for ; ctx.Err() == nil; sleep(0.5) {
					r.count(fmt.Sprint("greed: ", what, ": ", classify(call())))
				}
			})
		}
	}
	from := r.now()
	repeat("watches", 2000, func() error {
		return shows(c.WatchPages(ctx, "/greedy", 0), func(*api.Events) bool { stall(); return true })
	})
	repeat("listings", 300, func() error {
		return shows(c.List(ctx, "/greedy", client.ListOptions{}), func(client.Info) bool { stall(); return true })
	})
	repeat("leases", 200, func() error { return second(c.NewWriteLease(ctx, time.Minute)) })
	repeat("writes", 200, func() error {
		return second(c.Fork().Put(ctx, "/greedy/f", make([]byte, 60_000), client.PutOptions{Replace: true, SkipTrash: true}))
	})
	repeat("strangers", 2500, func() error {
		conn, err := net.Dial("tcp", r.peers[0].listen)
		if err == nil {
			_, err = conn.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))
			stall()
			conn.Close()
		}
		return err
	})
	sleep(15)
	r.peers[1].signal(syscall.SIGTERM)
	r.peers[1].start()
	sleep(10)
	if _, out, code := r.execute(append(r.env(), "COPPICE_SERVER="+r.peers[0].addr), nil, binary, "stat", "/"); code != 0 {
		r.violation("P64 strangers keep a client out", "%s", out)
	}
	all.Wait()
	r.count("faults")
	slowest := slices.MaxFunc(r.since(from), func(a, b answer) int { return int(a.ret - a.call - b.ret + b.call) })
	if r.say("the others' slowest call took %v", slowest.ret-slowest.call); slowest.ret-slowest.call > 15*time.Second {
		r.violation("P64 one token holds the others up", "a call at %v took until %v", slowest.call, slowest.ret)
	}
}
