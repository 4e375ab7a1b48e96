package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The owner of some imported objects has deleted them. The two clients share a budget, as the tokens at an S3 endpoint do.
func TestReadsOfMissingObjectsHoldUpNoOtherRead(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	cluster, budget := servertest.Start(t, 1), client.NewBudget(client.DefaultBudget)
	share := func(c *client.Config) { c.Budget = budget }
	unlucky, other := dialWith(t, cluster, share), dialWith(t, cluster, share)
	want := random(200_000)
	must(t)(other.Put(t.Context(), "/sound", want, client.PutOptions{}))

	ctx, stop := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	defer reads.Wait()
	defer stop()
	for i := range 40 {
		path := fmt.Sprint("/", i)
		gone := &client.Reference{Bucket: fakestore.ArchiveBucket, Key: "deleted" + path, Size: 1 << 20, Etag: "tag"}
		must(t)(unlucky.PutReference(ctx, path, gone, client.PutOptions{}))
		reads.Go(func() { _, _, _ = unlucky.ReadFile(ctx, path) })
	}
	time.Sleep(2 * time.Second) // If they have not begun by then, the test only proves less.
	if got, _, err := other.ReadFile(within(t, 45*time.Second), "/sound"); !bytes.Equal(got, want) {
		t.Fatal("a sound file could not be read in 45 s:", err)
	}
}
