//go:build linux

package workspace

// A seal keeps a task out of a mount for which its view has nothing. It is a FUSE mount that refuses every call.
// A glob takes such a refusal for an empty directory, so the first one fails the task.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
)

// These are of Linux's include/uapi/linux/fuse.h.
const (
	opForget      = 2
	opInit        = 26
	opInterrupt   = 36
	opDestroy     = 38
	opBatchForget = 42

	fuseMajor, fuseMinor = 7, 31
	leastRequestRoom     = 8192
)

// seals are those of one task.
type seals struct {
	refusal atomic.Pointer[api.Error] // This tells of the first call that any has refused.
}

// fail is for a mount that could not be sealed in time.
func (s *seals) fail(err error) {
	s.refusal.CompareAndSwap(nil, api.Errorf(api.Code_UNAVAILABLE, "", "the command may have reached a live mount: %v", err))
}

// add covers a directory or a file, unless it is out of reach already. Why says what is wrong with the mount there.
func (s *seals) add(path, why string) error {
	refusal := api.Errorf(api.Code_UNAVAILABLE, "", "the command has tried to use the mount on %s, %s", path, why)
	err := s.mount(path, unix.S_IFDIR, refusal)
	if errors.Is(err, unix.ENOTDIR) {
		err = s.mount(path, unix.S_IFREG, refusal)
	}
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENOTCONN) {
		return fmt.Errorf("keeping the task out of %s: %w", path, err)
	}
	return nil
}

func (s *seals) mount(path string, kind uint32, refusal *api.Error) error {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	options := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d,allow_other", device, kind, os.Geteuid(), os.Getegid())
	if err := unix.Mount(viewSource, path, "fuse", mountFlags, options); err != nil {
		_ = unix.Close(device)
		return err
	}
	go s.serve(device, refusal)
	return nil
}

// serve runs until the seal is unmounted.
func (s *seals) serve(device int, refusal *api.Error) {
	defer unix.Close(device)
	request := make([]byte, leastRequestRoom)
	for {
		_, err := unix.Read(device, request)
		if errors.Is(err, unix.EINTR) || errors.Is(err, unix.ENOENT) {
			continue
		}
		var in fuse.InHeader
		if _, bad := binary.Decode(request, binary.NativeEndian, &in); err != nil || bad != nil {
			return
		}
		out, body := fuse.OutHeader{Unique: in.Unique}, []byte(nil)
		switch in.Opcode {
		case opForget, opBatchForget, opInterrupt:
			continue
		case opDestroy:
		case opInit:
			body, _ = binary.Append(nil, binary.NativeEndian, fuse.InitOut{Major: fuseMajor, Minor: fuseMinor})
		default:
			s.refusal.CompareAndSwap(nil, refusal)
			out.Status = -int32(unix.ENOTCONN)
		}
		out.Length = uint32(binary.Size(out) + len(body))
		answer, _ := binary.Append(nil, binary.NativeEndian, out) // Its size is fixed.
		_, _ = unix.Write(device, append(answer, body...))        // The caller may have gone.
	}
}
