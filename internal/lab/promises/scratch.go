//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

const scratchTerm = 15 * time.Second

// scratch has files expire while servers fail. Each is renewed in some way at about the time that it is due.
// It may go only a whole term after that, and only to the trash. A file that is open for writing stays.
func scratch(r *run) {
	r.mustCLI("mkdir", "-p", "/scratch/open", "/outside")
	r.mustCLI("expire", "set", "--after", scratchTerm.String(), "/scratch")
	open := must(r.newHand(r.mounts[0]).open("/scratch/open/f", syscall.O_WRONLY|syscall.O_CREAT))
	check(firstOf(open.write("write", []byte("begun"), 0), open.call("fsync", 0)))
	var files sync.WaitGroup
	for n := range 120 {
		files.Add(1)
		r.spawn(func(rng *rand.Rand) {
			defer files.Done()
			sleep(float64(n) / 2)
			r.expire(rng, fmt.Sprint("/scratch/", n), fmt.Sprint("/outside/", n))
		})
	}
	sleep(30)
	for kind := range 6 {
		r.fault(harms[kind%3]+" a server", func() { harm(r, oneOf(r.rng, r.peers...), kind%3, 3)() })
		sleep(5)
	}
	files.Wait()
	if _, err := r.clients[0].Stat(r.ctx, open.path); firstOf(err, open.call("close", 0)) != nil {
		r.violation("P91 a file that is open for writing has expired", "%v", err)
	}
}

// expire follows one file from its making to the trash.
func (r *run) expire(rng *rand.Rand, dir, outside string) {
	c, path, renewed := r.client(rng), dir+"/f", r.now()
	old := client.PutOptions{Parents: true, Replace: true, Metadata: client.Metadata{ModTime: time.Unix(1, 0)}}
	must(c.Begin().Put(path, []byte("first"), old).Put(outside+"/f", []byte("other"), old).Commit(r.ctx))
	time.Sleep(scratchTerm + time.Duration(rng.IntN(8000)-4000)*time.Millisecond)
	tx, next, how := c.Begin(), path, oneOf(rng, "put", "chmod", "move", "copy")
	switch how {
	case "put":
		tx.Put(path, []byte("again"), old)
	case "chmod":
		tx.Update(path, client.Metadata{Mode: new(uint32(0o600))})
	case "move":
		tx, next = tx.Move(outside, dir+"-in", client.MoveOptions{}), dir+"-in/f"
	case "copy":
		tx, next = tx.Copy(outside, dir+"-in", client.CopyOptions{}), dir+"-in/f"
	}
	call := r.now()
	version, err := tx.Commit(r.ctx)
	if how != "chmod" || !client.Absent(err) {
		check(err)
		path, renewed = next, call
	}
	gone := func() bool { sleep(0.2); _, err := c.Stat(r.ctx, path); return client.Absent(err) }
	if !within(scratchTerm+4*time.Minute, gone) {
		r.violation("P91 a file does not expire", "%s", path)
		return
	}
	if r.count("files expired"); r.now()-renewed < scratchTerm {
		r.violation("P91 a file has expired early", "%s, %v after a %s", path, r.now()-renewed, how)
	}
	for item, err := range c.ListTrash(r.ctx, client.TrashOptions{Path: path, Holders: true}) {
		if must(item, err).Version > version && (item.Path == path || item.Held != nil) {
			return
		}
	}
	r.violation("P91 what has expired is not in the trash", "%s", path)
}
