//go:build linux

package mount

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestACreateInAFullBucketGivesWayToARemoval(t *testing.T) {
	r, m, fill := mountOfSmallBucket(t)
	fill()
	r.ok(os.Remove(m.at("large")))
}

func TestATruncationInAFullBucketGivesWayToARemoval(t *testing.T) {
	r, m, fill := mountOfSmallBucket(t)
	names := []string{"by name", "by open", "by descriptor"}
	for _, name := range names {
		r.replace("/"+name, "text")
	}
	file := r.open(m.at("by descriptor"), 0, "")
	fill()
	failures := make(chan error, len(names))
	go func() { failures <- os.Truncate(m.at("by name"), 0) }()
	go func() { failures <- os.WriteFile(m.at("by open"), nil, 0o644) }()
	go func() { failures <- file.Truncate(1) }()
	for range names {
		r.fails(<-failures, syscall.ENOSPC)
	}
	r.ok(file.Close())
	for _, name := range names {
		r.holds("/"+name, "text")
		r.ok(os.Remove(m.at(name)))
	}
}

func TestAChangeOfAFileWhoseSaveWaitsForRoomGivesWayToARemoval(t *testing.T) {
	r, m, fill := mountOfSmallBucket(t)
	changes := map[string]func(string) error{
		"emptied":   func(path string) error { return os.WriteFile(path, nil, 0o644) },
		"truncated": func(path string) error { return os.Truncate(path, 1) },
		"renamed":   func(path string) error { return os.Rename(path, path+".1") },
		"linked":    func(path string) error { return os.Link(path, path+".1") },
	}
	logs := map[string]*os.File{}
	for name := range changes {
		r.ok(os.Mkdir(m.at(name), 0o755))
		logs[name] = r.openSynced(m, name+"/log", "one ")
	}
	fill()
	failures := make(chan error, len(changes))
	for name, change := range changes {
		r.more(logs[name], "two")
		file := m.fs.table.stateOf(m.node(name + "/log")).file
		go func() { _ = m.fs.files.happen(t.Context(), file, onTimer) }() // If it fails, the close saves.
		r.await("the timer's save has begun", func() bool {
			free := file.mu.TryLock()
			if free {
				file.mu.Unlock()
			}
			return !free
		})
		go func() { failures <- change(m.at(name + "/log")) }()
	}
	r.await("all give up", func() bool { return len(failures) == len(changes) })
	for range changes {
		r.fails(<-failures, syscall.ENOSPC)
	}
	r.ok(r.cluster.Store.SetFaults(t.Context(), fakestore.Faults{}))
	for name, log := range logs {
		r.ok(log.Close())
		r.holds("/"+name+"/log", "one two")
	}
}

func TestARemovalDoesNotWaitForEverForASaveOfItsFile(t *testing.T) {
	r := newRig(t)
	m := r.mount(Config{})
	log := r.openSynced(m, "log", "one ")
	r.more(log, "two")
	resume := sync.OnceFunc(m.stall())
	defer resume()
	removed := make(chan error, 1)
	go func() { removed <- os.Remove(m.at("log")) }()
	r.await("the removal returns", func() bool { return len(removed) > 0 })
	r.ok(<-removed)
	resume()
	r.ok(log.Close())
	r.newestInTrash("one two")
}

// mountOfSmallBucket also returns a function that fills the bucket.
func mountOfSmallBucket(t *testing.T) (*rig, mounted, func()) {
	const reserve, large = 1 << 20, 2 << 20
	r := newRig(t, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.BucketReserve = reserve })
	config, store := r.cluster.Config(""), r.cluster.Store
	config.Timeout = 5 * time.Minute
	c, err := client.Dial(t.Context(), config)
	r.ok(err)
	t.Cleanup(func() { c.Close() })
	m := r.mount(Config{Client: c})
	r.replace("/large", string(make([]byte, large)))
	r.await("the reserve is stored", func() bool {
		usage, err := store.Usage(t.Context(), store.Config.Prefix+"reserve/")
		return err == nil && usage.Objects > 0
	})
	return r, m, func() {
		r.ok(store.SetFaults(t.Context(), fakestore.Faults{Capacity: reserve + large}))
		for i := 0; err == nil; i++ {
			err = os.Mkdir(m.at(fmt.Sprint(i)), 0o755)
		}
		r.fails(err, syscall.ENOSPC)
	}
}

func TestATimersSaveGivesUpOnAFullBucket(t *testing.T) {
	r, m, fill := mountOfSmallBucket(t)
	log := r.openSynced(m, "log", "one ")
	fill()
	r.more(log, "two ")
	attended := make(chan struct{}, 1)
	go func() {
		m.attend()
		attended <- struct{}{}
	}()
	r.await("the timer's save has given up", func() bool { return len(attended) > 0 })
	r.more(log, "three")
	r.ok(r.cluster.Store.SetFaults(t.Context(), fakestore.Faults{}))
	r.ok(log.Close())
	r.holds("/log", "one two three")
}
