//go:build linux

package fusedev

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Mount serves fs at dir in the background, and returns once the mount answers. It does not call fs.Init.
//
// Released, unless it is nil, is called for each RELEASE before fs gets that or any later request. It must not wait.
func Mount(
	dir string, fs fuse.RawFileSystem, opts *fuse.MountOptions, released func(node, handle uint64),
) (*Device, error) {
	d, err := start(dir, fs, opts, released)
	if err != nil {
		return nil, err
	}
	d.refusePolls()
	return d, nil
}

// MountForOthers is Mount for a process that opens no file there. Such a one can be killed at any time: see Aside.
func MountForOthers(
	dir string, fs fuse.RawFileSystem, opts *fuse.MountOptions, released func(node, handle uint64),
) (*Device, error) {
	d, err := start(dir, fs, opts, released)
	if err != nil {
		return nil, err
	}
	return d, Aside(func() error {
		d.refusePolls()
		return nil
	})
}

func start(
	dir string, fs fuse.RawFileSystem, opts *fuse.MountOptions, released func(node, handle uint64),
) (*Device, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	o := completed(opts)
	options := append(slices.Clone(o.Options), fmt.Sprintf("max_read=%d", o.MaxWrite))
	if o.AllowOther {
		options = append(options, "allow_other")
	}
	fd, err := mountDirectly(dir, &o, options)
	if err != nil && os.Geteuid() != 0 {
		fd, err = mountByHelper(dir, &o, options)
	}
	if err != nil {
		return nil, err
	}
	d := newDevice(dir, fd, fs, &o, released)
	go d.serve()
	return d, nil
}

func completed(opts *fuse.MountOptions) fuse.MountOptions {
	o := *opts
	o.MaxBackground = math.MaxUint16 // Beyond this many, a RELEASE waits in a queue that no marker passes through.
	if o.MaxWrite <= 0 || o.MaxWrite > maxData {
		o.MaxWrite = maxData
	}
	return o
}

func newDevice(
	dir string, fd int, fs fuse.RawFileSystem, o *fuse.MountOptions, released func(node, handle uint64),
) *Device {
	_ = unix.SetNonblock(fd, true) // The descriptor is valid.
	d := &Device{
		dir: dir, file: os.NewFile(uintptr(fd), "/dev/fuse"), protocol: fuse.NewProtocolServer(undisguised{fs}, o),
		disabled: o.DisabledCapabilities, released: released, requests: make(chan request), idle: make(chan struct{}, idleWorkers),
		gone: make(chan struct{}), done: make(chan struct{}),
		markers: map[uint64]*marker{}, transfers: map[chan struct{}]transfer{},
		pause: pause{stopped: make(chan struct{}), goOn: make(chan bool), lockWaits: map[uint64]bool{}},
	}
	d.raw, _ = d.file.SyscallConn() // So is the file.
	d.atOnce.start(fs)
	return d
}

func mountDirectly(dir string, o *fuse.MountOptions, options []string) (int, error) {
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, &os.PathError{Op: "open", Path: "/dev/fuse", Err: err}
	}
	flags := uintptr(unix.MS_NOSUID | unix.MS_NODEV)
	data := fmt.Sprintf("fd=%d,rootmode=%o,user_id=%d,group_id=%d", fd, unix.S_IFDIR, os.Geteuid(), os.Getegid())
	for _, option := range options {
		if option == "ro" {
			flags |= unix.MS_RDONLY
		} else {
			data += "," + option
		}
	}
	if err := unix.Mount(o.FsName, dir, "fuse."+o.Name, flags, data); err != nil {
		_ = unix.Close(fd)
		return 0, &os.PathError{Op: "mount", Path: dir, Err: err}
	}
	return fd, nil
}

// mountByHelper has the setuid program of libfuse mount, and send the device back through a socket.
func mountByHelper(dir string, o *fuse.MountOptions, options []string) (int, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "socket"), os.NewFile(uintptr(pair[1]), "socket")
	defer ours.Close()
	defer theirs.Close()

	source := strings.NewReplacer(`\`, `\\`, `,`, `\,`).Replace(o.FsName)
	options = append(options, "fsname="+source, "subtype="+o.Name)
	if err := runHelper(theirs, "-o", strings.Join(options, ","), dir); err != nil {
		return 0, err
	}
	control := make([]byte, unix.CmsgSpace(4))
	_, n, _, _, err := unix.Recvmsg(pair[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC|unix.MSG_DONTWAIT)
	if err != nil || n < unix.CmsgLen(4) {
		return 0, errors.Join(errors.New("fusermount sent no device"), err)
	}
	return int(*as[int32](control[unix.CmsgLen(0):])), nil
}

func runHelper(socket *os.File, args ...string) error {
	name := "fusermount3"
	if _, err := exec.LookPath(name); err != nil {
		name = "fusermount"
	}
	helper := exec.Command(name, args...)
	helper.Env = []string{"_FUSE_COMMFD=3"}
	helper.ExtraFiles = []*os.File{socket}
	if output, err := helper.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, bytes.TrimSpace(output))
	}
	return nil
}

// Unmount fails while the mount is in use. It tries for a moment, since the kernel lets go of a closed file late.
func (d *Device) Unmount() (err error) {
	for pause := 5 * time.Millisecond; pause < 200*time.Millisecond; pause *= 2 {
		select {
		case <-d.gone:
			return nil // Whatever is mounted there now is another's.
		default:
		}
		err = unix.Unmount(d.dir, 0)
		if errors.Is(err, unix.EPERM) {
			err = runHelper(nil, "-u", d.dir)
		}
		if err == nil {
			return nil
		}
		time.Sleep(pause)
	}
	return err
}
