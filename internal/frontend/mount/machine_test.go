//go:build linux

package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

func TestTheOwnerIsStoredEvenIfItIsWhoeverMounted(t *testing.T) {
	r := newRig(t)
	laptop := r.mount(Config{})
	r.ok(os.Mkdir(laptop.at("mine"), 0o700))
	r.write(laptop.at("mine/f"), "notes")
	for _, path := range []string{"/mine", "/mine/f"} {
		info, err := r.other.Stat(t.Context(), path)
		r.ok(err)
		if owner := attrsOf(info.Entry, fuse.Owner{Uid: 4711, Gid: 4711}).owner; owner != *fuse.CurrentOwner() {
			t.Errorf("on another user's mount, %s belongs to %v", path, owner)
		}
	}
}

func TestATimeThatCannotBeStoredIsClamped(t *testing.T) {
	r := newRig(t)
	a, b := r.mount(Config{}), r.mount(Config{})
	r.replace("/f", "")
	for year, want := range map[int]int{1: 1677, 1601: 1677, 1900: 1900, 2300: 2262} {
		at := unix.Timespec{Sec: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Unix()}
		r.ok(unix.UtimesNano(a.at("f"), []unix.Timespec{at, at}))
		for _, m := range []mounted{a, b} {
			if got := r.stat(m.at("f")).ModTime().UTC().Year(); got != want {
				t.Errorf("%d became %d, want %d", year, got, want)
			}
		}
	}
}

func TestAMountThatStopsUnmountsOnlyItself(t *testing.T) {
	r := newQuietRig(t)
	r.mount(Config{}) // This skips the test if this user may not mount.
	dir := t.TempDir()
	start := func() *Mount {
		m, err := Start(t.Context(), dir, Config{Client: r.cluster.Client(), Spool: t.TempDir()})
		r.ok(err)
		return m
	}
	old := start()
	job := r.open(dir+"/log", os.O_CREATE, "line")
	r.ok(detach(dir))
	next := start()
	stopped := make(chan error, 1)
	go func() { stopped <- old.Stop() }()
	r.await("the old mount has tried", func() bool { return len(stopped) > 0 || deviceOf(dir) != next.fs.device.Load() })
	r.ok(job.Close())
	r.ok(<-stopped)
	<-old.Done()
	r.write(dir+"/result", "result")
	r.holds("/result", "result")
	r.holds("/log", "line")
	r.ok(next.Stop())
	<-next.Done()
}

func TestFailedSavesAreNotKeptInAnotherUsersDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	r := newRig(t)
	spool := t.TempDir()
	r.ok(os.Chmod(spool, 0o777))
	r.ok(os.Mkdir(spool+"/kept", 0o777))
	r.ok(os.Chown(spool+"/kept", 1001, 1001))
	f, err := newFileSystem(t.Context(), Config{Client: r.other, Spool: spool})
	r.ok(err)
	if owner := r.stat(f.keptDir()).Sys().(*syscall.Stat_t).Uid; owner != 0 {
		t.Fatalf("%s belongs to user %d", f.keptDir(), owner)
	}
}
