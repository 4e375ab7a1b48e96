//go:build linux

package mount

import (
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFailedLookupUnmountsNothing(t *testing.T) {
	r := newRig(t)
	var cut atomic.Bool
	m := r.mount(Config{Client: r.impatientClient(&cut), NoLeases: true})
	r.replace("/lab/raw/reads", "hidden by the bind")
	r.replace("/lab2/other", "beside it")
	r.stat(m.at("lab2/other"))
	local := t.TempDir()
	r.ok(os.WriteFile(local+"/reads", []byte("local"), 0o644))
	if err := unix.Mount(local, m.at("lab/raw"), "", unix.MS_BIND, ""); err != nil {
		t.Skip("this user may not bind:", err)
	}
	defer func() { r.ok(unix.Unmount(m.at("lab/raw"), unix.MNT_DETACH)) }()

	cut.Store(true)
	stat := func(path string) func() error {
		return func() error { return unix.Stat(m.at(path), &unix.Stat_t{}) }
	}
	above, beside := together(stat("lab/raw/reads"), stat("lab2/other"))
	cut.Store(false)
	r.fails(above, syscall.ENOMEM)
	r.fails(beside, syscall.EHOSTDOWN)
	r.shows(m.at("lab/raw/reads"), "local")
}

func TestSubmountsAreFoundWhereverATableShowsTheMount(t *testing.T) {
	const table = `20 1 8:1 / / rw - ext4 /dev/sda1 rw
21 20 0:50 / /mnt/lab rw shared:7 - fuse.coppice coppice rw
22 21 0:50 /raw /mnt/lab/raw ro - fuse.coppice coppice rw
23 22 0:60 / /mnt/lab/raw/new\040runs rw - tmpfs none rw
damaged
24 20 0:50 /projects/liver /data rw - fuse.coppice coppice rw
25 24 8:1 /scratch /data/tmp rw - ext4 /dev/sda1 rw
26 20 0:51 / /mnt/other rw - fuse.coppice coppice rw
27 26 0:61 / /mnt/other/tmp rw - tmpfs none rw
`
	want := []string{"/raw", "/raw/new runs", "/projects/liver/tmp"}
	if got := submountsIn([]byte(table), unix.Mkdev(0, 50)); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAnothersChangeUnmountsNothingFromAFile(t *testing.T) {
	r := newLoneRig(t)
	m, other := r.mount(Config{}), r.mount(Config{})
	r.replace("/raw", "reads")
	if err := unix.Mount(m.at("raw"), m.at("raw"), "", unix.MS_BIND, ""); err != nil {
		t.Skip("this user may not bind:", err)
	}
	defer func() { r.ok(unix.Unmount(m.at("raw"), unix.MNT_DETACH)) }()
	r.ok(unix.Mount("", m.at("raw"), "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
	stays := func(want string) {
		t.Helper()
		r.settle()
		r.shows(m.at("raw"), want)
		r.fails(os.WriteFile(m.at("raw"), nil, 0o644), syscall.EROFS)
	}
	r.ok(os.Chmod(other.at("raw"), 0o600))
	stays("reads")
	if mode := r.stat(m.at("raw")).Mode(); mode != 0o600 {
		t.Errorf("the mode is %v", mode)
	}
	reader := r.openToRead(m.at("raw"))
	r.ok(appendTo(other.at("raw"), []byte(" and more")))
	stays("reads and more")
	r.write(other.at("raw"), "new")
	r.fails(unix.Stat(m.at("raw"), &unix.Stat_t{}), syscall.ENOMEM)
	r.reads(reader, "reads and more")
	r.ok(reader.Close())
	stays("new")
}
