package clustertest

import (
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestATransactionsNamesTakeEffectInOrder(t *testing.T) {
	t.Parallel()
	c, ctx := servertest.Start(t, 1).Client(), t.Context()
	old := must(t)(c.Put(ctx, "/run/result", []byte("old"), client.PutOptions{Parents: true}))
	must(t)(c.Move(ctx, "/run", "/archive", client.MoveOptions{}))
	moved := must(t)(c.NameVersion(ctx, "last", 0))
	from := func(name string) client.CopyOptions { return client.CopyOptions{From: c.AtName(name)} }
	for i, row := range []struct {
		tx   *client.Tx
		want error
	}{
		{c.Begin().NameDirectory("empty", "/archive", old), client.ErrNotFound},
		{c.Begin().NameDirectory("file", "/run/result", old), client.ErrNotDirectory},
		{c.Begin().ReleaseVersion("last").Copy("/archive", "/clone", from("last")), client.ErrNotFound},
		{c.Begin().NameVersion("own", 0).Copy("/archive", "/clone", from("own")), client.ErrInvalid},
		{c.Begin().NameVersion("new", moved).Copy("/archive", "/first", from("new")), nil},
		{c.Begin().ReleaseVersion("last").NameDirectory("last", "/run", old).Copy("/run", "/second", from("last")), nil},
	} {
		if _, err := row.tx.Commit(within(t, time.Minute)); !errors.Is(err, row.want) {
			t.Errorf("transaction %d: got %v, want %v", i, err, row.want)
		}
	}
	ok(t, second(c.Stat(ctx, "/second/result")))
}
