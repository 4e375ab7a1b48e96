//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// heedingModes makes calls as a user would, on a thread that has no capabilities.
func heedingModes(calls func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		var none [2]unix.CapUserData
		if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
			result <- err
			return
		}
		result <- calls()
	}()
	return <-result
}

func TestAMountForOneUserHeedsTheWriteBits(t *testing.T) {
	r := newRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	opens := func(flags int) func(string) error {
		return func(path string) error {
			file, err := os.OpenFile(path, flags, 0o644)
			if err != nil {
				return err
			}
			return file.Close()
		}
	}
	calls := map[string]func(string) error{
		"access":   func(path string) error { return syscall.Access(path, unix.W_OK) },
		"truncate": func(path string) error { return os.Truncate(path, 1) },
		"append":   opens(os.O_WRONLY | os.O_APPEND),
		"rewrite":  opens(os.O_WRONLY | os.O_CREATE | os.O_TRUNC),
		"empty":    opens(os.O_RDONLY | os.O_TRUNC),
	}
	for _, test := range []struct {
		mode os.FileMode
		uid  int
		want error
	}{
		{0o444, os.Getuid(), syscall.EACCES},
		{0o466, os.Getuid(), syscall.EACCES},
		{0o644, os.Getuid(), nil},
		{0o444, 4321, syscall.EACCES},
		{0o644, 4321, nil},
	} {
		r.replace("/f", "result")
		r.shows(m.at("f"), "result")
		r.ok(errors.Join(os.Chmod(other.at("f"), test.mode), os.Chown(other.at("f"), test.uid, -1)))
		for name, call := range calls {
			if err := heedingModes(func() error { return call(m.at("f")) }); !errors.Is(err, test.want) {
				t.Errorf("%s of a file of user %d with mode %o gave %v", name, test.uid, test.mode, err)
			}
		}
		if test.want != nil {
			r.holds("/f", "result")
		}
	}
}

func TestADescriptorGoesOnWritingAFileWithoutWriteBits(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(heedingModes(func() error {
		file, err := os.OpenFile(m.at("f"), os.O_WRONLY|os.O_CREATE, 0o444)
		if err != nil {
			return err
		}
		_, err = file.WriteString("objects")
		return errors.Join(err, file.Truncate(6), file.Close())
	}))
	r.holds("/f", "object")
	if os.Getuid() == 0 {
		r.write(m.at("f"), "root's")
		r.holds("/f", "root's")
	}
}

// Whoever exports a file system needs to open its files by their handles.
func TestNoFileCanBeOpenedByAHandle(t *testing.T) {
	r := newRig(t)
	var name unix.Utsname
	r.ok(unix.Uname(&name))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor)
	r.ok(err)
	if major < 6 || (major == 6 && minor < 9) {
		t.Skip("this kernel gives out handles whatever the mount says")
	}
	r.replace("/f", "text")
	_, _, err = unix.NameToHandleAt(unix.AT_FDCWD, r.mount(Config{}).at("f"), 0)
	r.fails(err, syscall.EOPNOTSUPP)
}
