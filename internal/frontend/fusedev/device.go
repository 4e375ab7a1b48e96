//go:build linux

package fusedev

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/internal/base/frugal"
)

// These are the kernel's numbers for requests, from <linux/fuse.h>.
const (
	opLookup      = 1
	opGetattr     = 3
	opSetattr     = 4
	opReadlink    = 5
	opMkdir       = 9
	opRename      = 12
	opOpen        = 14
	opRead        = 15
	opWrite       = 16
	opRelease     = 18
	opGetxattr    = 22
	opListxattr   = 23
	opFlush       = 25
	opInit        = 26
	opReaddir     = 28
	opCreate      = 35
	opIoctl       = 39
	opNotifyReply = 41
	opReaddirPlus = 44
)

const (
	// maxData is the most data that a request or an answer carries.
	maxData = 1 << 20
	// headroom is enough for the headers of a request, and for any answer but one with data.
	headroom = 4096
	// idleWorkers bounds the goroutines that wait for a request. They are kept because their stacks have grown.
	idleWorkers = 256
	// After this many reads with no sleep, the reader wakes the runtime's monitor, which alone can give others a turn.
	unwatchedReads = 256
)

type buffer [maxData + headroom]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// Device is the kernel's end of one mount.
type Device struct {
	dir      string
	file     *os.File
	protocol *fuse.ProtocolServer
	released func(node, handle uint64)
	raw      syscall.RawConn
	disabled uint64 // These capabilities are not to be used.
	atOnce   atOnce
	pause    pause
	probed   atomic.Bool // See probe.go.

	requests chan request
	idle     chan struct{} // It has a slot for each worker that waits.
	workers  sync.WaitGroup
	gone     chan struct{}
	done     chan struct{}

	truncations sync.Map // It has the latest of each node, by its number.

	mu        sync.Mutex
	serial    uint64
	markers   map[uint64]*marker         // These are by serial.
	transfers map[chan struct{}]transfer // Each is closed when its transfer has been answered.
}

// request is one message from the kernel.
type request struct {
	bytes      []byte
	borrowed   *buffer       // If it is set, it holds the bytes and goes back to the pool.
	answered   chan struct{} // It is set for a READ or a write-back.
	truncation *truncation
}

// as returns the fixed part of a message.
func as[T any](message []byte) *T { return (*T)(unsafe.Pointer(&message[0])) }

// Gone is closed once the kernel's connection has ended. Handlers that still wait should then give up.
func (d *Device) Gone() <-chan struct{} { return d.gone }

// Has reports whether the kernel has offered a capability that is not disabled. Only a handler may ask.
func (d *Device) Has(capability uint64) bool {
	var in fuse.InitIn
	copy(bytesOf(&in), d.pause.init) // An older kernel's is shorter.
	return in.Flags64()&capability&^d.disabled != 0
}

// Wait returns once the connection has ended and every handler has returned.
func (d *Device) Wait() { <-d.done }

// serve is the only reader of the device.
func (d *Device) serve() {
	defer close(d.done)
	defer d.file.Close()
	defer d.workers.Wait()
	defer close(d.requests)
	defer d.pause.admitting.Lock() //nolint:staticcheck // No request may follow.
	defer close(d.gone)
	defer d.atOnce.deadline.Close()
	d.read()
	for d.waitIfPaused() {
		d.read()
	}
}

// read returns once the connection has ended, or the device is being paused.
func (d *Device) read() {
	in := buffers.Get().(*buffer)
	var spinner frugal.Spinner
	// The device never blocks, so the runtime is not told of the reads: that would wake its monitor each time.
	_ = d.raw.Read(func(fd uintptr) (ended bool) {
		spinner.Slept()
		// A program that has been told of a directory is about to ask for the next name of its path. It is spared the
		// waking of this thread, unless a worker may be waiting for the processor.
		var midPath, dispatched bool
		for reads := 1; !d.pause.stopping.Load(); reads++ {
			if reads == unwatchedReads {
				_, _, _ = syscall.Syscall(syscall.SYS_GETPID, 0, 0, 0)
			}
			n, _, errno := syscall.RawSyscall(syscall.SYS_READ, fd, uintptr(unsafe.Pointer(in)), uintptr(len(in)))
			switch errno {
			case 0:
				spinner.Found()
			case syscall.ENOENT, syscall.EINTR: // The request was interrupted as it was read.
				continue
			case syscall.EAGAIN:
				if midPath && !dispatched && spinner.Again(time.Now()) {
					continue
				}
				return false
			default:
				return true
			}
			switch {
			case d.pause.hold(in[:n]):
			case d.atOnce.answer(fd, in[:n]):
				midPath = d.atOnce.midPath
			case n > headroom:
				d.dispatch(request{bytes: in[:n], borrowed: in})
				in = buffers.Get().(*buffer)
				dispatched = true
			default:
				d.dispatch(request{bytes: slices.Clone(in[:n])})
				dispatched = true
			}
		}
		return true
	})
}

// dispatch does what must be done in order, and leaves the rest to a worker.
func (d *Device) dispatch(r request) {
	switch header := as[fuse.InHeader](r.bytes); header.Opcode {
	case opInit:
		d.pause.init = r.bytes
		d.answer(r, make([]byte, headroom)) // Every later handler reads the settings that this one writes.
		return
	case opNotifyReply:
		d.sawMarker(header.Unique, r.bytes[unsafe.Sizeof(fuse.NotifyRetrieveIn{}):])
		return
	case opRelease:
		if d.released != nil && header.NodeId != probeNode {
			d.released(header.NodeId, as[fuse.ReleaseIn](r.bytes).Fh)
		}
	}
	if isTransfer(r.bytes) {
		r.answered = d.beginTransfer(as[fuse.InHeader](r.bytes))
	}
	r.truncation = d.noteTruncation(r.bytes)
	d.pause.begin(r)
	select {
	case d.requests <- r:
	default:
		d.workers.Go(func() { d.work(r) })
	}
}

// isTransfer reports whether a request is a READ or a write-back, either of which may have pages locked.
func isTransfer(request []byte) bool {
	opcode := as[fuse.InHeader](request).Opcode
	return opcode == opRead || (opcode == opWrite && as[fuse.WriteIn](request).WriteFlags&fuse.WRITE_CACHE != 0)
}

// work answers r, and then further requests unless enough other workers are idle.
func (d *Device) work(r request) {
	out := make([]byte, headroom)
	for more := true; more; {
		d.answer(r, out)
		d.pause.busy.Add(-1)
		select {
		case d.idle <- struct{}{}:
		default:
			return
		}
		r, more = <-d.requests
		<-d.idle
	}
}

// answer builds its answer in out, unless that may hold data.
func (d *Device) answer(r request, out []byte) {
	switch as[fuse.InHeader](r.bytes).Opcode {
	case opRead, opReaddir, opReaddirPlus, opReadlink, opGetxattr, opListxattr, opIoctl:
		large := buffers.Get().(*buffer)
		defer buffers.Put(large)
		out = large[:]
	}
	d.disguiseRoot(r.bytes)
	n, _ := d.protocol.HandleRequest([][]byte{r.bytes}, [][]byte{out})
	frugal.Moved(len(r.bytes) + n)
	if n > 0 && !d.withholds(r, out) {
		d.awaitTruncation(r, out[:n])
		d.reply(r, out[:n])
	}
	if r.truncation != nil {
		d.endTruncation(r.truncation)
	}
	if r.answered != nil {
		d.endTransfer(r.answered)
	}
	if r.borrowed != nil {
		buffers.Put(r.borrowed)
	}
}

// reply sends an answer, which fails only if nobody waits for it any more.
//
// The commonest answers do no more than wake the thread that asked. So the runtime is not told of them, as it is not of
// reads. With others the kernel may go on to work on pages or to drop an inode, and that can wait.
func (d *Device) reply(r request, answer []byte) {
	switch as[fuse.InHeader](r.bytes).Opcode {
	case opLookup, opGetattr, opMkdir, opRename, opOpen, opFlush, opCreate:
		_ = d.raw.Control(func(fd uintptr) {
			_, _, _ = syscall.RawSyscall(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&answer[0])), uintptr(len(answer)))
		})
	default:
		_ = d.write(answer)
	}
}

// write sends one message. It avoids os.File's Write, which takes a lock: a notification can wait
// in the kernel for a page, which only the answer to a READ unlocks.
func (d *Device) write(message []byte) (err error) {
	if d.raw.Control(func(fd uintptr) { _, err = syscall.Write(int(fd), message) }) != nil {
		return syscall.ENODEV
	}
	return err
}
