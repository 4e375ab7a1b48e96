package clustertest

import (
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The first try is made by mistake with another token, whose write lease the chunks are not under.
func TestAResaveThatWasRefusedToOneTokenCanBeMadeByTheRightOne(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	admin := cluster.Client()
	credential, err := admin.CreateToken(ctx, "worker", client.TokenOptions{Grants: []*client.Grant{{Path: "/", Read: true, Write: true}}})
	ok(t, err)
	worker := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	want := random(chunkSize + 5)
	w := openWriter(t, worker, "/run/log")
	ok(t, second(w.Append(want)))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	kept, err := w.Keep(t.TempDir(), "/run/log", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	must(t)(admin.Mkdir(ctx, "/run", client.MkdirOptions{}))

	if _, refusal := admin.Resave(ctx, kept, ""); refusal != nil {
		if _, err := worker.Resave(ctx, kept, ""); err != nil {
			t.Fatalf("after the refusal %q, the token that wrote the bytes cannot save them: %v", refusal, err)
		}
	}
	wantFile(t, admin, "/run/log", want)
}

// Somebody is told that the directory has gone, and takes longer to bring it back than outcomes are remembered.
func TestAResaveThatWasRefusedCanBeMadeMuchLater(t *testing.T) {
	known.Bug(t)
	t.Parallel()
	const memory = time.Second
	cluster := servertest.Start(t, 1, func(_ int, cfg *server.NodeConfig) {
		cfg.Commit.Memory, cfg.Commit.CheckpointEvery = memory, memory/10
	})
	c, ctx := cluster.Client(), t.Context()
	w := openWriter(t, c, "/run/log")
	ok(t, second(w.Append([]byte("results"))))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	kept, err := w.Keep(t.TempDir(), "/run/log", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrNotFound)

	for start := time.Now(); time.Since(start) < 8*memory; time.Sleep(memory / 10) {
		must(t)(c.Put(ctx, "/other work", nil, client.PutOptions{Replace: true}))
	}
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	if _, err := c.Resave(ctx, kept, ""); err != nil {
		t.Fatal("every earlier save was refused, and yet:", err)
	}
	wantFile(t, c, "/run/log", []byte("results"))
}
