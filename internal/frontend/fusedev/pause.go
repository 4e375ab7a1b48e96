//go:build linux

package fusedev

// A device can be passed to another process, since the kernel takes an answer from whoever has the descriptor.
// First it is paused:
//
//	running ──▶ holding ──▶ stopped ──▶ running again, or left to the other process
//
// The reader cannot just stop, since a handler may be waiting for a marker, or for a page that a READ has locked.
// So for a while it holds new requests back. A wait for a lock may never end, so it is interrupted, and its request is
// held as if it had just come. Whoever goes on answers all that was held.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	opSetLkw    = 33
	opInterrupt = 36

	// Pause looks this often whether the handlers have returned. Every readsEvery times it lets the held reads through.
	pauseLook  = 2 * time.Millisecond
	readsEvery = 250
)

// Paused is what another process needs, beside the descriptor, to go on.
type Paused struct {
	Init   []byte   // This is the kernel's first request.
	Held   [][]byte // These requests have been read, and not answered.
	Serial uint64
}

// pause is a Device's state for all this.
type pause struct {
	init     []byte
	busy     atomic.Int64 // So many requests are with workers.
	holding  atomic.Bool
	stopping atomic.Bool
	stopped  chan struct{} // The reader sends on it once it has stopped.
	goOn     chan bool
	// admitting is held by Pause while it may give requests to workers, and for good by a reader that has ended.
	admitting sync.Mutex

	mu   sync.Mutex
	held [][]byte
	// lockWaits has the SETLKWs that are with workers and have had no signal, and whether Pause has interrupted each.
	lockWaits map[uint64]bool
}

// hold reports whether it has kept a request from the workers. What only ends something is never held.
func (p *pause) hold(request []byte) bool {
	opcode := as[fuse.InHeader](request).Opcode
	if !p.holding.Load() || opcode == opNotifyReply || opcode == opRelease || opcode == opInterrupt {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = append(p.held, slices.Clone(request))
	return true
}

// begin notes a request that goes to a worker.
func (p *pause) begin(r request) {
	p.busy.Add(1)
	header := as[fuse.InHeader](r.bytes)
	if header.Opcode != opSetLkw && header.Opcode != opInterrupt {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if header.Opcode == opSetLkw {
		p.lockWaits[header.Unique] = false
	} else {
		delete(p.lockWaits, as[fuse.InterruptIn](r.bytes).Unique)
	}
}

// withholds reports whether an answer is only the result of Pause's interruption. The request is then held.
func (d *Device) withholds(r request, answer []byte) bool {
	p, header := &d.pause, as[fuse.InHeader](r.bytes)
	if header.Opcode != opSetLkw {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	interrupted := p.lockWaits[header.Unique]
	delete(p.lockWaits, header.Unique)
	if !interrupted || as[fuse.OutHeader](answer).Status != -int32(syscall.EINTR) {
		return false
	}
	if p.holding.Load() {
		p.held = append(p.held, r.bytes)
		return true
	}
	p.lockWaits[header.Unique] = false // The pause has been given up since, so the wait begins again.
	p.busy.Add(1)
	d.workers.Go(func() { d.work(r) })
	return true
}

// Pausing reports whether a wait for a lock that is interrupted now may come again, with the same number.
func (d *Device) Pausing() bool { return d.pause.holding.Load() }

// Pause returns once no handler runs, and the device is not being read. Unless it fails, call Resume or Leave.
func (d *Device) Pause(ctx context.Context) (Paused, error) {
	p := &d.pause
	if !p.admitting.TryLock() {
		return Paused{}, syscall.ENODEV
	}
	p.holding.Store(true)
	err := d.awaitHandlers(ctx)
	p.admitting.Unlock()
	p.stopping.Store(true)
	_ = d.file.SetReadDeadline(time.Unix(1, 0)) // This fails only if the reader has ended.
	select {
	case <-p.stopped:
	case <-d.gone:
		return Paused{}, syscall.ENODEV
	}
	if err == nil {
		err = d.awaitHandlers(ctx)
	}
	if err != nil {
		d.Resume()
		return Paused{}, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	const gap = 1 << 32 // Markers may still be sent.
	return Paused{Init: p.init, Held: p.held, Serial: d.serial + gap}, nil
}

func (d *Device) awaitHandlers(ctx context.Context) error {
	p := &d.pause
	for look := 1; p.busy.Load() > 0; look++ {
		p.mu.Lock()
		for unique := range p.lockWaits {
			p.lockWaits[unique] = true
			in := fuse.InterruptIn{InHeader: fuse.InHeader{Opcode: opInterrupt}, Unique: unique}
			in.Length = uint32(unsafe.Sizeof(in))
			d.protocol.HandleRequest([][]byte{bytesOf(&in)}, [][]byte{make([]byte, headroom)})
		}
		p.mu.Unlock()
		if look%readsEvery == 0 {
			d.admit(isTransfer)
		}
		select {
		case <-time.After(pauseLook):
		case <-d.gone:
			return syscall.ENODEV
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// admit gives some of the held requests to workers.
func (d *Device) admit(chosen func(request []byte) bool) {
	p := &d.pause
	var admitted [][]byte
	p.mu.Lock()
	p.held = slices.DeleteFunc(slices.Clone(p.held), func(request []byte) bool {
		if chosen(request) {
			admitted = append(admitted, request)
		}
		return chosen(request)
	})
	p.mu.Unlock()
	for _, bytes := range admitted {
		d.dispatch(request{bytes: bytes})
	}
}

// Resume undoes Pause.
func (d *Device) Resume() {
	p := &d.pause
	p.holding.Store(false)
	p.stopping.Store(false)
	_ = d.file.SetReadDeadline(time.Time{}) // The reader has not closed the file.
	d.admitAll()
	p.goOn <- true
}

// Leave ends a paused device in this process, as if its connection had ended.
func (d *Device) Leave() { d.pause.goOn <- false }

// waitIfPaused is for the reader, once its loop has ended. It reports whether that is to begin again.
func (d *Device) waitIfPaused() bool {
	p := &d.pause
	if !p.stopping.Load() {
		return false
	}
	p.stopped <- struct{}{}
	return <-p.goOn
}

// Descriptor calls use with the device's descriptor, so that it can be sent to another process.
func (d *Device) Descriptor(use func(fd uintptr)) error { return d.raw.Control(use) }

// Adopt is Mount for the descriptor of a device that another process has paused and left.
func Adopt(
	dir string, fd int, from Paused, fs fuse.RawFileSystem, opts *fuse.MountOptions, released func(node, handle uint64),
) *Device {
	o := completed(opts)
	d := newDevice(dir, fd, fs, &o, released)
	d.serial, d.pause.init, d.pause.held = from.Serial, from.Init, from.Held
	d.probed.Store(true)
	d.protocol.HandleRequest([][]byte{from.Init}, [][]byte{make([]byte, headroom)})
	d.admitAll()
	go d.serve()
	return d
}

func (d *Device) admitAll() { d.admit(func([]byte) bool { return true }) }
