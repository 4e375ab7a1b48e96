//go:build linux

package main

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

// skew is how far into a page the buffer of a long append starts. It then has all the pages that a request can hold.
const skew = 100

// splitAppends holds up the longest appends at their last page, while another mount appends to the same file.
// Each must arrive whole. One of 1 MiB, which Linux sends in two requests, may be cut there and nowhere else.
func splitAppends(r *run) {
	r.found()
	c := r.dial()
	defer c.Close()
	attach := func(name string) *mount { return r.attach(&mount{timeout: longest, token: r.token}, name) }
	long, source, rival := attach("long"), attach("source"), r.newHand(attach("rival"))
	h, w := r.newHand(long), &appends{run: r, acked: map[string]map[string]string{}}

	// round has a fault append one record to a new file, and checks the file.
	round := func(name string, size int, fault func(f *descriptor, id string) error) {
		r.note("FAULT %s", name)
		r.count("faults")
		path, id := "/splits/"+name, newBlob(r.rng, size)
		must(c.Put(r.ctx, path, nil, client.PutOptions{Parents: true}))
		f := must(h.open(path, syscall.O_WRONLY|syscall.O_APPEND))
		var rivals sync.WaitGroup
		rng, over := split(r.rng), make(chan struct{})
		rivals.Go(func() { keepAppending(w, rival, rng, path, over) })
		err := firstOf(fault(f, id), f.call("close", 0))
		close(over)
		rivals.Wait()
		if !r.unexpected(err, "appending to "+path) {
			w.ack(path, long.name(), id)
		}
		data, _, err := c.WithUnfinished().ReadFile(r.ctx, path)
		check(err)
		if size > wholeAppend {
			data = rejoin(data, blob(id))
		}
		w.judge(path, data, maps.Clone(w.acked[path]))
	}
	// held appends from a buffer whose last page comes from the source, which is paused until meanwhile resumes it.
	held := func(meanwhile func()) func(*descriptor, string) error {
		return func(f *descriptor, id string) error {
			data := blob(id)
			must(c.Put(r.ctx, "/tails/"+id, data[len(data)-skew:], client.PutOptions{Parents: true}))
			tail := must(h.do(syscallRequest{Op: "open", Path: "../source/tails/" + id}))
			source.pause()
			var fault sync.WaitGroup
			defer fault.Wait()
			fault.Go(meanwhile)
			return second(h.do(syscallRequest{Op: "write-skewed", Path: f.path, FD: f.fd, Data: data, Flags: int(tail.N)}))
		}
	}
	check(h.call("chdir", "/", ""))
	round("too-long", 1<<20, held(func() { sleep(3); source.resume() }))
	round("slow-page-3s", wholeAppend, held(func() { sleep(3); source.resume() }))
	round("slow-page-8s", wholeAppend, held(func() { sleep(8); source.resume() }))
	for i := range 6 {
		round(fmt.Sprint("paused-between-", i), wholeAppend, held(func() {
			sleep(0.3)
			long.pause()
			source.resume()
			sleep([]float64{6, 10}[i%2])
			long.resume()
		}))
	}
}

// rejoin moves the last skew bytes of a record back behind its others, if they are later in a file's data.
func rejoin(data, record []byte) []byte {
	before, rest, hasHead := bytes.Cut(data, record[:len(record)-skew])
	between, after, hasTail := bytes.Cut(rest, record[len(record)-skew:])
	if !hasHead || !hasTail {
		return data
	}
	return slices.Concat(before, record, between, after)
}

func keepAppending(w *appends, h *hand, rng *rand.Rand, path string, over chan struct{}) {
	for {
		select {
		case <-over:
			return
		default:
			w.unexpected(w.appendOne(h, path, newBlob(rng, 100)), "appending to "+path)
		}
	}
}

func (w *appends) appendOne(h *hand, path, id string) error {
	f, err := h.open(path, syscall.O_WRONLY|syscall.O_APPEND)
	if err != nil {
		return err
	}
	if err := firstOf(f.write("write", blob(id), 0), f.call("close", 0)); err != nil {
		return err
	}
	w.ack(path, h.m.name(), id)
	return nil
}

// writeSkewed writes whole pages' worth of data from a buffer that starts inside a page.
// The buffer's last page is an unread mapping of the descriptor in q.Flags, whose file has the data's end.
func writeSkewed(q syscallRequest) (int, error) {
	buffer, err := unix.Mmap(-1, 0, len(q.Data)+os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Munmap(buffer) }()
	copy(buffer[skew:], q.Data)
	if _, err := unix.MmapPtr(q.Flags, 0, unsafe.Pointer(&buffer[len(q.Data)]), skew, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_FIXED); err != nil {
		return 0, err
	}
	return unix.Write(q.FD, buffer[skew:][:len(q.Data)])
}
