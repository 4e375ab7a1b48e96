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
	config.Timeout = time.Minute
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
