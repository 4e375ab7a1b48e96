package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The first try is made by mistake with another token, whose write lease the chunks are not under.
func TestAResaveThatWasRefusedToOneTokenCanBeMadeByTheRightOne(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	operator := cluster.Client()
	dial := func(name string) *client.Client {
		credential, err := admin.Of(operator).CreateToken(ctx, name, admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true}}})
		ok(t, err)
		return dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
	}
	worker, other := dial("worker"), dial("other")
	want := random(chunkSize + 5)
	w := openWriter(t, worker, "/run/log")
	ok(t, second(w.Append(want)))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	kept, err := w.Keep(t.TempDir(), client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	must(t)(operator.Mkdir(ctx, "/run", client.MkdirOptions{}))

	wantCode(t, second(other.Resave(ctx, kept, "")), client.ErrDenied)
	ok(t, second(worker.Resave(ctx, kept, "")))
	wantFile(t, operator, "/run/log", want)
}

// Somebody is told that the directory has gone, and takes longer to bring it back than outcomes are remembered.
func TestAResaveThatWasRefusedCanBeMadeMuchLater(t *testing.T) {
	t.Parallel()
	var outcomes memory
	cluster := servertest.Start(t, 1, servertest.WithKeys(t), outcomes.use)
	c, ctx := cluster.Client(), t.Context()
	w := openWriter(t, c, "/run/log")
	ok(t, second(w.Append([]byte("results"))))
	wantCode(t, second(w.Sync()), client.ErrNotFound)
	kept, err := w.Keep(t.TempDir(), client.Metadata{})
	ok(t, errors.Join(err, w.Close()))
	wantCode(t, second(c.Resave(ctx, kept, "")), client.ErrNotFound)

	outcomes.forget(t, cluster)
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{}))
	if _, err := c.Resave(ctx, kept, ""); err != nil {
		t.Fatal("every earlier save was refused, and yet:", err)
	}
	wantFile(t, c, "/run/log", []byte("results"))
}
