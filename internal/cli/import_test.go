package cli_test

import (
	"context"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// lateBucket lists its keys only from some time on.
type lateBucket struct {
	objstore.Store
	from atomic.Pointer[time.Time]
}

func (b *lateBucket) List(ctx context.Context, prefix, after string) iter.Seq2[objstore.Object, error] {
	if time.Now().Before(*b.from.Load()) {
		return objstore.NewMemory().List(ctx, prefix, after)
	}
	return b.Store.List(ctx, prefix, after)
}

// startImporter returns a runner for a server whose every other bucket has some keys, which it lists after a lag.
func startImporter(t *testing.T, lag time.Duration, keys ...string) func(code int, want string, args ...string) {
	bucket := &lateBucket{Store: objstore.NewMemory()}
	c := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.OpenSource = servertest.Importing(bucket)
	})
	for _, key := range keys {
		if err := bucket.Put(t.Context(), key, []byte("ACGT")); err != nil {
			t.Fatal(err)
		}
	}
	bucket.from.Store(new(time.Now().Add(lag)))
	return runner(t, c.Addresses[0])
}

func TestAnImportWaitsForAListingThatLags(t *testing.T) {
	t.Parallel()
	run := startImporter(t, 2*time.Second, "run/reads")
	run(0, "imported 1 files", "import", "--settle", "2s", "s3://archive/run", "/run")
	run(0, "(default 30s)", "import", "--help")
}

func TestAnImportThatLeavesAnObjectOutDoesNotSucceed(t *testing.T) {
	t.Parallel()
	run := startImporter(t, 0, "run/reads", "run/reads/index")
	run(1, `skipped "run/reads"`, "import", "--settle", "0", "s3://archive/run", "/run")
	run(0, "", "stat", "/run/reads/index")
}
