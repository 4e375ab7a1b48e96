package clustertest

import (
	"bytes"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A token runs out while a large file is being written, so its save fails. That token can never
// be used again, and most of the file is in the store only. Its successor, or else the admin, must be able to finish the save.
func TestAKeptFileOutlivesTheTokenThatWroteIt(t *testing.T) {
	known.Bug(t)
	cluster := servertest.Start(t, 1, servertest.WithKeys(t))
	admin, ctx := cluster.Client(), within(t, 100*time.Second)
	dial := func(name string, lifetime time.Duration) *client.Client {
		grants := []*client.Grant{{Path: "/", Read: true, Write: true, Delete: true}}
		credential, err := admin.CreateToken(ctx, name, client.TokenOptions{Grants: grants, Lifetime: lifetime})
		ok(t, err)
		c, err := client.Dial(ctx, cluster.Config(credential.Bearer()))
		ok(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	const lifetime = 15 * time.Second
	successor, worker := dial("liver-2", 0), dial("liver", lifetime)
	expired := time.After(lifetime + time.Second)

	w, err := worker.OpenWriter(ctx, "/sorted.bam", client.WriterOptions{Create: true, Spool: t.TempDir()})
	ok(t, err)
	want := random(8<<20 + 1000)
	_, err = w.WriteAt(want, 0)
	ok(t, err)
	<-expired
	_, err = w.Sync()
	wantCode(t, err, client.ErrDenied)
	kept, err := w.Keep(t.TempDir(), "/sorted.bam", client.Metadata{})
	ok(t, err)
	ok(t, w.Close())

	if _, err = successor.Resave(ctx, kept, ""); err != nil {
		t.Log("with the next token:", err)
		_, err = admin.Resave(ctx, kept, "")
	}
	if err != nil {
		t.Fatal("as the admin:", err)
	}
	if got, _, err := admin.ReadFile(ctx, "/sorted.bam"); err != nil || !bytes.Equal(got, want) {
		t.Errorf("%d bytes were saved (%v), want %d", len(got), err, len(want))
	}
}
