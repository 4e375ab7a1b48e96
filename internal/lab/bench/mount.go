package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

const (
	// opsPerWorker is the most that a worker on a mount is offered a second, by default. A new file takes two commits
	// in turn, so a worker with more to do would mostly wait behind itself.
	opsPerWorker = 4
	// workersPerMount is how many share a mount by default, if there are enough for leastMounts.
	// That keeps it half busy on one processor.
	workersPerMount, leastMounts = 200, 16
)

// mountSwitches are the flags of a mount that the benchmark has too.
var mountSwitches = []string{"allow-other", "kernel-names", "no-leases"}

// ghostFlags are all that a ghost takes.
var ghostFlags = []string{"--allow-other", "--no-leases"}

func (f *flags) defineForMounts(cmd *cobra.Command) {
	for _, name := range mountSwitches {
		cmd.Flags().Bool(name, false, "give every mount --"+name)
	}
	cmd.Flags().StringArrayVar(&f.MountFlags, "mount-flag", nil, "one more argument for every mount")
	cmd.Flags().Float64Var(&f.FailingMounts, "failing-mounts", 0, "have this `PERCENT` of the mounts die or freeze each minute, beside any fault")
	cmd.Flags().StringSliceVar(&f.Mounted, "mounted", nil, "start no mounts, but use those of the whole tree that run on these `DIR`s")
}

// completeForMounts sizes a run through mounts by its rate, as far as the flags have not.
func (f *flags) completeForMounts(cmd *cobra.Command) {
	for _, name := range mountSwitches {
		if on, _ := cmd.Flags().GetBool(name); on {
			f.MountFlags = append(f.MountFlags, "--"+name)
		}
	}
	if !f.viaMounts() {
		return
	}
	if !cmd.Flags().Changed("workers") {
		f.Workers = max(f.Workers, f.Rate/opsPerWorker)
		if cmd.Flags().Changed("frontends") { // Every mount has work.
			f.Workers = max(f.Workers, f.Frontends)
		}
	}
	if len(f.Mounted) > 0 {
		f.Frontends = len(f.Mounted)
	} else if !cmd.Flags().Changed("frontends") {
		f.Frontends = max(leastMounts, f.Workers/workersPerMount)
	}
}

// mount is a workload.Frontend that makes system calls beneath a directory.
type mount string

// errnoCodes gives the meaning of each errno that a correct mount may answer with.
var errnoCodes = map[syscall.Errno]api.Code{
	syscall.ENOENT:    api.Code_NOT_FOUND,
	syscall.ESTALE:    api.Code_NOT_FOUND, // The directory was removed during the call.
	syscall.EEXIST:    api.Code_EXISTS,
	syscall.EHOSTDOWN: api.Code_UNKNOWN, // A file may have been shown as unfinished before its close failed.
	syscall.ETIMEDOUT: api.Code_UNKNOWN,
}

func fromErrno(err error) error {
	if err == nil {
		return nil
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return api.Errorf(cmp.Or(errnoCodes[errno], api.Code_INTERNAL), "", "%v", err)
}

// uninterrupted makes a call again if a signal has ended it, as any may once a lookup has waited for a second.
// The runtime sends signals of its own.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return fromErrno(err)
		}
	}
}

func (m mount) Mkdir(_ context.Context, path string) error {
	return uninterrupted(func() error { return syscall.Mkdir(string(m)+path, 0o755) })
}

func (m mount) Create(_ context.Context, path string, body []byte) error {
	return m.create(path, body, func() {})
}

func (m mount) create(path string, body []byte, whileOpen func()) error {
	return m.write(path, bytes.NewReader(body), whileOpen)
}

func (m mount) Rename(_ context.Context, from, to string) error {
	return uninterrupted(func() error { return syscall.Rename(string(m)+from, string(m)+to) })
}

func (m mount) Stat(_ context.Context, path string) (*api.Entry, error) {
	var info os.FileInfo
	err := uninterrupted(func() (err error) {
		info, err = os.Stat(string(m) + path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return entryOf(info.Mode().IsRegular(), uint64(info.Size())), nil
}

func entryOf(regular bool, size uint64) *api.Entry {
	entry := &api.Entry{Size: size}
	if regular {
		entry.Kind = api.Kind_FILE
	}
	return entry
}

func (m mount) Read(_ context.Context, path string) (data []byte, err error) {
	err = m.withFile(path, os.O_RDONLY, func(file *os.File) error {
		data, err = io.ReadAll(file)
		return err
	})
	return data, err
}

func (m mount) address() string { return string(m) }

func (m mount) put(_ context.Context, path string, body io.Reader, _ int64) error {
	return m.write(path, body, func() {})
}

func (m mount) write(path string, body io.Reader, whileOpen func()) error {
	return m.withFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, func(file *os.File) error {
		_, err := io.Copy(file, body)
		whileOpen()
		return err
	})
}

func (m mount) open(_ context.Context, path string) (io.ReadCloser, int64, error) {
	file, err := os.Open(string(m) + path)
	if err != nil {
		return nil, 0, fromErrno(err)
	}
	info, err := file.Stat()
	if err != nil {
		file.Close()
		return nil, 0, fromErrno(err)
	}
	return file, info.Size(), nil
}

// withFile keeps the file from Go's poller, which is a request that other programs do not make.
func (m mount) withFile(path string, flags int, use func(*os.File) error) error {
	var fd int
	err := uninterrupted(func() (err error) {
		fd, err = syscall.Open(string(m)+path, flags|syscall.O_CLOEXEC, 0o644)
		return err
	})
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(fd), path)
	err = use(file)
	return fromClose(err, file.Close())
}

// fromClose takes the errors of a file's use, and of its close.
func fromClose(err, closeErr error) error {
	if err == nil && errors.Is(closeErr, syscall.ESTALE) {
		return errors.Join(fromErrno(closeErr), workload.ErrRemovedOpen)
	}
	return fromErrno(errors.Join(err, closeErr))
}
