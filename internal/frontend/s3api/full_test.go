package s3api

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAFolderCanBeDeletedWhileTheStoreIsFull(t *testing.T) {
	const reserve, large = 1 << 20, 2 << 20
	r := newRig(t, servertest.RealTick, func(_ int, cfg *server.NodeConfig) { cfg.BucketReserve = reserve })
	must(r.put("folder/", ""))
	must(r.put("large", noise(large)))
	for must(r.cluster.Store.Usage(r.ctx(), r.cluster.Store.Config.Prefix+"reserve/")).Objects == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	must(0, r.cluster.Store.SetFaults(r.ctx(), fakestore.Faults{Capacity: reserve + large}))
	config := r.cluster.Config("")
	config.NoRetryOverloaded = true
	tree := must(client.Dial(r.ctx(), config))
	defer tree.Close()
	var err error
	for i := 0; !strings.Contains(fmt.Sprint(err), "the bucket is full"); i++ {
		_, err = tree.Mkdir(r.ctx(), fmt.Sprint("/", i), client.MkdirOptions{})
	}
	r.expect("the delete", code(r.delete("folder/")), "")
	r.expect("the tree", r.paths(), "large")
}
