//go:build linux

package mount

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestACreateInAFullBucketGivesWayToARemoval(t *testing.T) {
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
	r.ok(store.SetFaults(t.Context(), fakestore.Faults{Capacity: reserve + large}))
	for i := 0; err == nil; i++ {
		err = os.Mkdir(m.at(fmt.Sprint(i)), 0o755)
	}
	r.fails(err, syscall.ENOSPC)
	r.ok(os.Remove(m.at("large")))
}
