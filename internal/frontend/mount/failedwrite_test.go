//go:build linux

package mount

import (
	"os"
	"runtime"
	"syscall"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
)

// writeAsync makes one write as libaio does.
func (r *rig) writeAsync(file *os.File, data []byte, offset int64) error {
	const opWrite = 1
	type request struct {
		_                    [2]uint64
		opcode, _            uint16
		fd                   uint32
		data, length, offset uint64
		_                    [2]uint64
	}
	var queue uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&queue)), 0); errno != 0 {
		r.Skip("no asynchronous I/O here:", errno)
	}
	defer func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, queue, 0, 0) }()
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(&data[0])
	write := &request{opcode: opWrite, fd: uint32(file.Fd()), length: uint64(len(data)), offset: uint64(offset)}
	pinned.Pin(write)
	write.data = uint64(uintptr(unsafe.Pointer(&data[0])))
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, queue, 1, uintptr(unsafe.Pointer(&write))); errno != 0 {
		return errno
	}
	var event [4]int64
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, queue, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	if event[2] < 0 {
		return syscall.Errno(-event[2])
	}
	return nil
}

func TestARefusedAsynchronousWriteCutsNothingOff(t *testing.T) {
	for _, start := range []string{"", "start "} {
		t.Run("after "+start, func(t *testing.T) {
			r := newRig(t)
			a, b := r.mount(Config{}), r.mount(Config{})
			r.replace("/f", start)
			file, err := os.OpenFile(a.at("f"), os.O_WRONLY, 0)
			r.ok(err)
			defer file.Close()
			r.ok(appendTo(b.at("f"), []byte("another's")))
			r.fails(r.writeAsync(file, []byte("refused"), api.MaxFile), syscall.EFBIG)
			r.holds("/f", start+"another's")

			_, err = file.WriteAt([]byte("refused"), api.MaxFile)
			r.fails(err, syscall.EFBIG)
			if file.Truncate(2) != nil { // The mount may not trace its caller.
				r.ok(file.Truncate(2))
			}
			r.holdsUnfinished("/f", (start + "another's")[:2])
		})
	}
}
