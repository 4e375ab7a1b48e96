package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// All was saved when the lease ended, so nothing depended on it.
func TestAWriterOutlivesAWriteLeaseThatHeldNothing(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	c, ctx := servertest.Start(t, 1, servertest.WithKeys(t)).Client(), t.Context()
	want := random(200_000)
	w := openWriter(t, c, "/f")
	ok(t, second(w.Append(want[:100_000])))
	ok(t, second(w.Sync()))
	ok(t, second(c.DropLeases(ctx, &client.LeaseFilter{Token: "admin"})))

	ok(t, second(w.Append(want[100_000:])))
	var err error
	for range 3 {
		if _, err = w.Sync(); err == nil {
			wantFile(t, c, "/f", want)
			return
		}
	}
	t.Fatal("the Writer has all the bytes, and can never save them:", err)
}
