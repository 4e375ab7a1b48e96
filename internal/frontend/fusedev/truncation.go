//go:build linux

package fusedev

// Linux fills the rest of a short READ's pages with zeros, and lowers its size of the file so that nobody sees those.
// During a truncation it leaves the size alone, until the thread that truncates has had its answer and has run again.
// So a short READ is answered only after that.
//
// The answer wakes that thread, and it sets the size before it next sleeps. It then waits for the READ's pages.

import (
	"bytes"
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// No READ waits longer than maxTruncationLag, nor for a truncation that was answered longer ago.
	maxTruncationLag = time.Second
	// A thread that /proc does not show is given unseenLag to run.
	unseenLag = 50 * time.Millisecond
)

// truncation is a SETATTR of a size or an OPEN with O_TRUNC, which the kernel may not have taken in yet.
type truncation struct {
	node     uint64
	thread   uint32
	answered chan struct{}
	handle   atomic.Uint64 // The OPEN has made this, so a close of it comes later.
}

// noteTruncation sees each request in order. It returns nil unless this one is a truncation.
func (d *Device) noteTruncation(request []byte) *truncation {
	switch header := as[fuse.InHeader](request); {
	case header.Opcode == opSetattr && as[fuse.SetAttrIn](request).Valid&fuse.FATTR_SIZE != 0,
		header.Opcode == opOpen && as[fuse.OpenIn](request).Flags&uint32(os.O_TRUNC) != 0:
		t := &truncation{node: header.NodeId, thread: header.Pid, answered: make(chan struct{})}
		d.truncations.Store(t.node, t)
		return t
	case header.Opcode == opFlush:
		t := d.truncationOf(header.NodeId)
		if t != nil && (t.isBy(header.Pid) || t.handle.Load() == as[fuse.FlushIn](request).Fh) {
			d.truncations.CompareAndDelete(t.node, t)
		}
	}
	return nil
}

func (d *Device) endTruncation(t *truncation) {
	close(t.answered)
	time.AfterFunc(maxTruncationLag, func() { d.truncations.CompareAndDelete(t.node, t) })
}

func (d *Device) truncationOf(node uint64) *truncation {
	found, _ := d.truncations.Load(node)
	t, _ := found.(*truncation)
	return t
}

// isBy is false for thread 0, which is any outside the mount's PID namespace.
func (t *truncation) isBy(thread uint32) bool { return thread != 0 && thread == t.thread }

// awaitTruncation comes before an answer is sent.
func (d *Device) awaitTruncation(r request, answer []byte) {
	opcode, body := as[fuse.InHeader](r.bytes).Opcode, answer[unsafe.Sizeof(fuse.OutHeader{}):]
	if opcode == opOpen && r.truncation != nil && len(body) > 0 {
		r.truncation.handle.Store(as[fuse.OpenOut](body).Fh)
	}
	if opcode != opRead {
		return
	}
	in := as[fuse.ReadIn](r.bytes)
	short := len(body) < int(in.Size)
	if !short || in.ReadFlags&fuse.READ_LOCKOWNER != 0 {
		return
	}
	t := d.truncationOf(in.NodeId)
	if t == nil || t.isBy(in.Pid) {
		return
	}
	end := time.Now().Add(maxTruncationLag)
	select {
	case <-t.answered:
	case <-time.After(maxTruncationLag):
	}
	for time.Now().Before(end) && d.truncationOf(in.NodeId) != nil {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", t.thread))
		if err != nil {
			time.Sleep(unseenLag)
			return
		}
		if afterName := stat[bytes.LastIndexByte(stat, ')')+1:]; !bytes.HasPrefix(afterName, []byte(" R")) {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
