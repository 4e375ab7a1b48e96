package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The servers have made the lock shared, and the answer is lost.
func TestAnUnansweredDowngradeLeavesNoWriterBesideAReader(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	writer, reader := dialWith(t, cluster, s.use), cluster.Client()
	put(t, reader, "/f")
	exclusive := writer.NewLock(client.Fcntl)
	ok(t, exclusive.Acquire(ctx, "/f", client.LockOptions{}))

	s.arm(false)
	if exclusive.Acquire(ctx, "/f", client.LockOptions{Shared: true}) == nil {
		return
	}
	if reader.NewLock(client.Fcntl).Acquire(ctx, "/f", client.LockOptions{Shared: true}) != nil {
		return
	}
	held := exclusive.Held()
	if len(held) == 0 || !held[0].GetExclusive() {
		return
	}
	if version, err := writer.Put(ctx, "/f", []byte("changed"), client.PutOptions{Replace: true}); err == nil {
		t.Fatalf("one owner has a shared lock, while another holds %v and has changed the file in version %d", held, version)
	}
}
