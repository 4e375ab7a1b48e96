//go:build linux

package mount

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
)

func TestASubtreeIsFollowedUntilItIsRemoved(t *testing.T) {
	r := newRig(t)
	whole := r.mount(Config{})
	r.ok(os.MkdirAll(whole.at("projects/liver/runs"), 0o755))
	m := r.mount(Config{Root: "/projects/liver"})
	r.lists(m.dir, "runs")
	r.write(m.at("runs/a"), "one")
	r.holds("/projects/liver/runs/a", "one")

	r.ok(os.Rename(whole.at("projects"), whole.at("old")))
	r.ok(os.MkdirAll(whole.at("projects/liver"), 0o755))
	r.shows(m.at("runs/a"), "one")
	r.write(m.at("b"), "two")
	r.holds("/old/liver/b", "two")

	r.ok(os.RemoveAll(whole.at("old")))
	r.fails(os.WriteFile(m.at("c"), []byte("x"), 0o644), syscall.ESTALE)
	r.lists(whole.at("projects/liver"))

	r.write(whole.at("file"), "x")
	_, err := Start(t.Context(), t.TempDir(), Config{Client: r.other, Root: "/file", Spool: t.TempDir()})
	r.fails(err, client.ErrNotDirectory)
}

func TestAReadOnlyMountIsLive(t *testing.T) {
	r := newRig(t)
	writable, m := r.mount(Config{}), r.mount(Config{ReadOnly: true})
	for _, text := range []string{"one", "another"} {
		r.write(writable.at("a"), text)
		r.shows(m.at("a"), text)
	}
	r.fails(os.WriteFile(m.at("a"), nil, 0o644), syscall.EROFS)
	r.fails(os.Remove(m.at("a")), syscall.EROFS)
	r.fails(os.Mkdir(m.at("d"), 0o755), syscall.EROFS)
}

func TestStatfsShowsTheTightestQuota(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	r.ok(os.MkdirAll(m.at("p/liver/runs"), 0o755))
	r.write(m.at("p/liver/runs/a"), noise(2*blockSize))
	r.write(m.at("p/b"), noise(blockSize))
	r.committed(r.other.SetQuota(t.Context(), "/p", client.Quota{Bytes: 100 * blockSize, Entries: 10}))
	r.committed(r.other.SetQuota(t.Context(), "/p/liver", client.Quota{Bytes: 20 * blockSize, Entries: 50}))
	subtree := r.mount(Config{Root: "/p/liver/runs"})
	for path, want := range map[string][4]uint64{
		m.at("p"):              {100, 97, 10, 6},
		m.at("p/liver"):        {20, 18, 10, 6},
		m.at("p/liver/runs/a"): {20, 18, 10, 6},
		subtree.dir:            {20, 18, 10, 6},
	} {
		var s syscall.Statfs_t
		r.ok(syscall.Statfs(path, &s))
		if got := [4]uint64{s.Blocks, s.Bavail, s.Files, s.Ffree}; got != want {
			t.Errorf("%s has blocks, free blocks, entries and free entries %v, want %v", path, got, want)
		}
	}
}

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
	r := newRig(t)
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
	r.await("the old mount has tried", func() bool { return len(stopped) > 0 || deviceOf(dir) != next.number })
	r.ok(job.Close())
	r.ok(<-stopped)
	<-old.Done()
	r.write(dir+"/result", "result")
	r.holds("/result", "result")
	r.holds("/log", "line")
	r.ok(next.Stop())
	<-next.Done()
}

// Linux drops the RELEASE of the close that ends a detached mount.
func TestTheLastCloseOnADetachedMountFinishesItsFile(t *testing.T) {
	r := newRig(t)
	for i := range 5 {
		m, path := r.mount(Config{timing: timing{farewell: time.Minute}}), fmt.Sprint("/", i)
		file := r.open(m.at(path), os.O_CREATE, "all of it")
		r.ok(errors.Join(detach(m.dir), file.Close()))
		<-m.done
		r.holds(path, "all of it")
	}
}

func TestAMountThatIsCutOffByForceLeavesItsOpenFilesUnfinished(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it takes root")
	}
	r := newRig(t)
	m := r.mount(Config{})
	file := r.openSynced(m, "f", "saved")
	r.more(file, "unsaved")
	r.ok(unix.Unmount(m.dir, unix.MNT_FORCE|unix.MNT_DETACH))
	<-m.done
	r.holdsUnfinished("/f", "saved")
	r.kept(m, "unsaved")
}
