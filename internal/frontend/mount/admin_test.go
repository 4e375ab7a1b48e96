//go:build linux

package mount

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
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

// It forks, so it does not run in parallel.
func TestAFatalSignalEndsAWaitThatOthersSitOut(t *testing.T) {
	r := newRigOn(t, fakestore.Calm())
	c, line := r.cluster.ClientOnLine() // It has no timeout.
	m := r.mount(Config{Client: c})
	r.write(m.at("a"), "one")
	defer line.Mend()
	startLookup := func(script string) (*os.Process, <-chan error) {
		cmd := exec.Command("sh", "-c", script, m.at("a"))
		r.ok(cmd.Start())
		exit := make(chan error, 1)
		go func() { exit <- cmd.Wait() }()
		stacks := make([]byte, 8<<20)
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
			if bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*fileSystem).walkTo(")) {
				return cmd.Process, exit
			}
			if time.Now().After(deadline) {
				t.Fatal("no lookup arrived")
			}
		}
	}
	line.Cut()
	process, exit := startLookup(`test -e "$0"`)
	r.ok(process.Signal(syscall.SIGTERM))
	select {
	case <-exit:
	case <-time.After(2 * time.Minute):
		t.Fatal("the process outlived SIGTERM")
	}

	process, exit = startLookup(`trap : USR1; test -e "$0"`)
	r.ok(process.Signal(syscall.SIGUSR1))
	time.Sleep(2 * killCheckEvery) // This gives a wrong interruption time to happen.
	line.Mend()
	r.ok(<-exit)
}
