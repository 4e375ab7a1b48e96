package clustertest

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A token runs out while a large file is being written, so its save fails. That token can never be used
// again, and most of the file is in the store only. An admin must be able to finish the save, and no other token.
func TestAKeptFileOutlivesTheTokenThatWroteIt(t *testing.T) {
	t.Parallel()
	var ahead atomic.Int64
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	})
	operator, ctx := cluster.Client(), within(t, 100*time.Second)
	dial := func(name string, lifetime time.Duration) *client.Client {
		grants := []*admin.Grant{{Path: "/", Read: true, Write: true, Delete: true}}
		credential, err := admin.Of(operator).CreateToken(ctx, name, admin.TokenOptions{Grants: grants, Lifetime: lifetime})
		ok(t, err)
		c, err := client.Dial(ctx, cluster.Config(credential.Bearer()))
		ok(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	const lifetime = 4 * time.Minute // The server does not believe a clock that leaps further.
	successor, worker := dial("liver-2", 0), dial("liver", lifetime)

	w, err := worker.OpenWriter(ctx, "/sorted.bam", client.WriterOptions{Create: true, Spool: t.TempDir()})
	ok(t, err)
	want := random(8<<20 + 1000)
	_, err = w.WriteAt(want, 0)
	ok(t, err)
	dir := t.TempDir()
	_, err = w.SaveTo(worker.Begin(), "/missing", client.SaveOptions{}) // This waits for the upload.
	wantCode(t, err, client.ErrNotFound)
	ahead.Store(int64(lifetime))
	_, err = w.Sync()
	wantCode(t, err, client.ErrDenied)
	kept, err := w.Keep(dir, client.Metadata{})
	ok(t, err)
	ok(t, w.Close())

	wantCode(t, second(successor.Resave(ctx, kept, "")), client.ErrDenied)
	ok(t, second(operator.Resave(ctx, kept, "")))
	if got, _, err := operator.ReadFile(ctx, "/sorted.bam"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes were saved (%v), want %d", len(got), err, len(want))
	}
}
