//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/coppicefs/coppice/client"
)

// smallDisk mounts a tmpfs, which takes root. It returns what fills that, but for some bytes.
func (r *run) smallDisk(dir string, size int) (fill func(leave int64), free func()) {
	check(os.MkdirAll(dir, 0o700))
	check(syscall.Mount("small", dir, "tmpfs", 0, fmt.Sprint("mode=700,size=", size)))
	r.atEnd(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	fill = func(leave int64) {
		_ = os.WriteFile(dir+"/filler", make([]byte, size), 0o600) // It is meant to fail.
		r.note("%s is full, but for %d bytes", dir, leave)
		check(os.Truncate(dir+"/filler", max(0, must(os.Stat(dir+"/filler")).Size()-leave)))
	}
	return fill, func() { _ = os.Remove(dir + "/filler"); r.note("%s has room", dir) }
}

// draft is a file that a program writes through a mount, and the bytes that it has been told were written.
type draft struct {
	*descriptor
	appending bool
	want      []byte
	closed    error
}

func newDraft(h *hand, rng *rand.Rand, path string) (*draft, error) {
	flags := oneOf(rng, syscall.O_APPEND, syscall.O_APPEND|syscall.O_EXCL, syscall.O_TRUNC, syscall.O_EXCL, 0)
	f, err := h.open(path, syscall.O_RDWR|syscall.O_CREAT|flags)
	return &draft{descriptor: f, appending: flags&syscall.O_APPEND != 0}, err
}

// add writes once. A write over earlier bytes may be half done if it fails, so that is repeated until it succeeds.
func (d *draft) add(rng *rand.Rand, overwrite bool) error {
	data, at := blob(newBlob(rng, rng.IntN(oneOf(rng, 300, 70_000, 900_000)))), len(d.want)
	if overwrite && !d.appending && at > len(data) {
		at = rng.IntN(at - len(data))
		copy(d.want[at:], data)
		for op := oneOf(rng, "pwrite", "mmap"); d.write(op, data, int64(at)) != nil; sleep(0.3) {
			check(d.ctx.Err())
		}
		return nil
	}
	a, err := d.do(syscallRequest{Op: "pwrite", Path: d.path, FD: d.fd, Data: data, Offset: int64(at)})
	d.want = append(d.want, data[:max(a.N, 0)]...)
	return err
}

// settle runs resave on what the mount has kept of a closed draft, and judges what the tree then has.
func (d *draft) settle(c *client.Client) {
	records := 0
	for _, file := range d.m.kept(d.path[:strings.LastIndex(d.path, "/")]) {
		records++
		if out, code := d.resave(file); code != 0 {
			d.violation("P42 resave fails", "%s: exit %d: %s", file, code, brief(out))
		}
	}
	got, info, err := c.WithUnfinished().ReadFile(d.ctx, d.path)
	whole := err == nil && bytes.Equal(got, d.want)
	what := fmt.Sprintf("%s has %d of %d bytes, unfinished %v, after a close that gave %v and %d resaves: %v", d.path, len(got), len(d.want), info.GetUnfinished(), d.closed, records, err)
	d.note("%s", what)
	d.count(fmt.Sprintf("drafts: close %v, %d kept, whole %v, unfinished %v", d.closed, records, whole, info.GetUnfinished()))
	switch {
	case d.closed == nil && (!whole || info.Unfinished):
		d.violation("P43 a closed file is not as it was written", "%s", what)
	case len(d.want) > 0 && (!whole || info.Unfinished):
		d.violation("P42 a failed save is not kept, or resave does not finish it", "%s", what)
	}
}

// resave makes a kept save by hand. Its mount may be sending it too, so the command is repeated while it says that.
// If the mount has taken the record away, it is for the file's bytes to show whether the save was made.
func (r *run) resave(file string) (out string, code int) {
	within(2*time.Minute, func() bool {
		out, code = r.cli("resave", "--timeout", "2m", file)
		r.note("resave %s exits %d: %s", file, code, out)
		return !strings.Contains(out, "may still save it")
	})
	if _, err := os.Stat(file + ".resave"); os.IsNotExist(err) && strings.Contains(out, syscall.ENOENT.Error()) {
		return out, 0
	}
	return out, code
}

// fullSpool fills and frees the disk that has a mount's spool, cache and kept saves, while its saves fail now and then.
func fullSpool(r *run) {
	fill, free := r.smallDisk(r.dir+"/cramped.spool", 48<<20)
	m, c := r.attach(&mount{timeout: impatient, token: r.token}, "cramped"), r.clients[0]
	read := blob(newBlob(r.rng, 20<<20))
	must(c.Put(r.ctx, "/spool/read", read, client.PutOptions{Parents: true}))
	hog := must(r.newHand(m).open("/spool/hog", syscall.O_RDWR|syscall.O_CREAT)) // A temporary file takes the mount's buffers.
	check(hog.hand.call("unlink", hog.path, ""))
	for range 128 {
		check(hog.write("write", make([]byte, 1<<20), 0))
	}
	var writers sync.WaitGroup
	end := time.Now().Add(70 * time.Second)
	drafts := make([][]*draft, 6)
	for i := range drafts {
		h, rng := r.newHand(m), split(r.rng)
		writers.Go(func() {
			for n := 0; time.Now().Before(end); n++ {
				dir := fmt.Sprint("/spool/", i, "-", n)
				if second(c.Mkdir(r.ctx, dir, client.MkdirOptions{})) != nil {
					continue
				}
				if d, err := newDraft(h, rng, dir+"/f"); err == nil {
					d.scribble(rng)
					drafts[i] = append(drafts[i], d)
				}
				if n%6 != i {
					continue
				}
				if got, err := h.readFile("/spool/read"); err == syscall.ENOSPC || err == nil && !bytes.Equal(got, read) {
					r.violation("P55 a cache on a full disk spoils a read", "%d bytes: %v", len(got), err)
				}
			}
		})
	}
	writers.Go(func() {
		for rng := split(r.rng); time.Now().Before(end); sleep(2 * rng.Float64()) {
			fill(oneOf[int64](rng, 0, 0, 4096, 100_000, 2<<20))
			sleep(4 * rng.Float64())
			free()
		}
	})
	for rng := rand.New(rand.NewPCG(*seed, 1)); time.Now().Before(end); sleep(2) {
		switch rng.IntN(3) {
		case 0:
			r.fault("kill the committer", func() { c, _ := r.roles(); harm(r, c, kill, 1)() })
		case 1:
			r.fault("two members are paused", func() { _, o := r.roles(); each(o, (*server).pause); sleep(7); each(o, (*server).resume) })
		case 2:
			r.fault("the store fails every request", func() { defer r.store.set("outage", true)(); sleep(7) })
		}
	}
	writers.Wait()
	sleep(17) // The mount tries every 15 s to keep what had no room.
	each(drafts, func(all []*draft) { each(all, func(d *draft) { d.settle(c) }) })
}

// scribble goes on whatever fails, and closes the file.
func (d *draft) scribble(rng *rand.Rand) {
	for range 1 + rng.IntN(12) {
		d.count(fmt.Sprint("writes of drafts: ", d.add(rng, rng.IntN(4) == 0)))
		if sleep(0.2 * rng.Float64()); rng.IntN(4) == 0 {
			_ = d.call("fsync", 0)
		}
		if got, err := d.read(0); err == nil && !bytes.Equal(got, d.want) {
			d.violation("P43 an open file does not read as written", "%s has %d of %d bytes", d.path, len(got), len(d.want))
		}
	}
	d.closed = d.call("close", 0)
}

// fullDisks fills the disks of the members, which have their registers and caches.
func fullDisks(r *run) {
	var fills []func(int64)
	var frees []func()
	for _, s := range r.peers {
		s.signal(syscall.SIGTERM)
		restore := s.backUp()
		fill, free := r.smallDisk(s.data, map[string]int{"stored": 8 << 20, "replicated": 16 << 20}[r.ack])
		fills, frees = append(fills, fill), append(frees, free)
		restore()
		s.mayExit.Store(true)
		s.start()
		r.mustCLI("status", "--wait", "1m")
	}
	for _, what := range []string{"nothing else", "all are killed", "all are stopped", "one is wiped"} {
		r.fault("every disk is full, and "+what, func() {
			each(fills, func(fill func(int64)) { fill(0) })
			sleep(3)
			switch s, _ := r.roles(); what {
			case "all are killed":
				each(r.peers, (*server).kill)
			case "all are stopped":
				each(r.peers, func(s *server) { s.signal(syscall.SIGTERM) })
			case "one is wiped":
				s.kill()
				check(os.Remove(s.data + "/register"))
				fills[s.n](0)
			}
			each(r.peers, (*server).revive)
			r.say("with full disks, writes go on: %v", r.serves(10*time.Second))
			each(frees, func(free func()) { free() })
			each(r.peers, (*server).revive)
		})
	}
}

func (s *server) revive() {
	if s.pid() == 0 {
		s.start()
	}
}
