//go:build linux

package fusedev

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Kept is the one timeout that a Deadline guards.
const Kept = time.Second

// Deadline takes the timeouts out of an answer that is written late.
//
// A timeout in an answer is relative. A process that is stopped between its look at the clock and its write would
// hand out a fresh second when it wakes, however long after its lease. So the kernel has to do the looking:
//
//	timerfd ──fires──▶ an AIO poll of it completes ──▶ the kernel writes the event, whose data is 0, into its ring
//	                                                                              │
//	writev( header and node ids │ the data of that very event, preset to 1 second ◀┘ │ the rest )
//
// The ring is in this process's memory, and is written whether or not the process runs. Its layout is that which
// libaio reads. A Deadline is not safe for concurrent use.
type Deadline struct {
	timer int
	ring  *aioRing
	slot  *uint64 // The next event's data goes here. It is nil while no poll is waiting.
	armed time.Time
}

// aioRing is the head of the kernel's struct aio_ring. The events follow it.
type aioRing struct{ id, events, head, tail, magic, compatible, incompatible, headerLength uint32 }

type aioEvent struct{ data, request, result, result2 uint64 }

// aioRequest is struct iocb of <linux/aio_abi.h>.
type aioRequest struct {
	_         [2]uint64 // The first is the data that the event will have.
	opcode, _ uint16
	fd        uint32
	events    uint64
	_         [4]uint64
}

const (
	aioMagic = 0xa10a10a1
	aioPoll  = 5
)

// NewDeadline fails if the kernel lacks AIO polls, which came with Linux 4.18.
func NewDeadline() (*Deadline, error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	d := &Deadline{timer: timer}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&d.ring)), 0); errno != 0 {
		d.Close()
		return nil, os.NewSyscallError("io_setup", errno)
	}
	if d.ring.magic != aioMagic || d.ring.incompatible != 0 {
		d.Close()
		return nil, errors.New("the kernel's ring of AIO events has an unknown layout")
	}
	if err := d.arm(time.Now().Add(Kept)); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// Close may be called on nil.
func (d *Deadline) Close() {
	if d == nil {
		return
	}
	if d.ring != nil {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, uintptr(unsafe.Pointer(d.ring)), 0, 0) // The context is valid.
		d.ring, d.slot = nil, nil
	}
	_ = unix.Close(d.timer)
}

// arm sees to it that the slot is zero from some time on.
func (d *Deadline) arm(at time.Time) error {
	if at.Equal(d.armed) {
		return nil
	}
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		return os.NewSyscallError("clock_gettime", err)
	}
	// A pause between the readings of the clocks only makes it earlier. The wall clock counts a suspend too.
	left := min(time.Until(at), time.Until(at.Round(0)))
	when := unix.ItimerSpec{Value: unix.NsecToTimespec(max(now.Nano()+int64(left), 1))}
	if err := unix.TimerfdSettime(d.timer, unix.TFD_TIMER_ABSTIME, &when, nil); err != nil {
		return os.NewSyscallError("timerfd_settime", err)
	}
	if d.slot == nil || d.fired() {
		tail := atomic.LoadUint32(&d.ring.tail)
		atomic.StoreUint32(&d.ring.head, tail) // That takes the last poll's event.
		if err := d.poll(tail); err != nil {
			return err
		}
	}
	d.armed = at
	return nil
}

func (d *Deadline) fired() bool {
	return atomic.LoadUint32(&d.ring.tail) != atomic.LoadUint32(&d.ring.head)
}

// poll starts a poll of the timer, whose event will have that index.
func (d *Deadline) poll(index uint32) error {
	offset := uintptr(d.ring.headerLength) + uintptr(index)*unsafe.Sizeof(aioEvent{})
	d.slot = &(*aioEvent)(unsafe.Add(unsafe.Pointer(d.ring), offset)).data
	atomic.StoreUint64(d.slot, uint64(Kept/time.Second))
	request := &aioRequest{opcode: aioPoll, fd: uint32(d.timer), events: unix.POLLIN}
	_, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(unsafe.Pointer(d.ring)), 1, uintptr(unsafe.Pointer(&request)))
	if errno != 0 {
		d.slot, d.armed = nil, time.Time{}
		return os.NewSyscallError("io_submit", errno)
	}
	return nil
}

// parts returns a reply as it is to be written, with the slot in place of each timeout of Kept.
func (d *Deadline) parts(r *entryReply, at time.Time) [][]byte {
	whole := bytesOf(r)
	if d.arm(at) != nil {
		r.SetEntryTimeout(0)
		r.SetAttrTimeout(0)
		return [][]byte{whole}
	}
	guarded := func(seconds *uint64) []byte {
		if *seconds == 0 {
			return bytesOf(seconds)
		}
		return bytesOf(d.slot)
	}
	from := unsafe.Offsetof(r.EntryOut) + unsafe.Offsetof(r.EntryOut.EntryValid)
	return [][]byte{whole[:from], guarded(&r.EntryValid), guarded(&r.AttrValid), whole[from+16:]}
}

func (d *Deadline) write(fd int, r *entryReply, at time.Time) error {
	_, err := unix.Writev(fd, d.parts(r, at))
	return err
}
