package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestASaveThatWasHeldUpDoesNotLandOnTopOfAnotherTokensResave(t *testing.T) {
	known.Bug(t)
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	credential, err := c.CreateToken(ctx, "another", client.TokenOptions{Grants: []*client.Grant{{Path: "/", Read: true, Write: true, Delete: true, Admin: true}}})
	ok(t, err)
	other, err := client.Dial(ctx, cluster.Config(credential.Bearer()))
	ok(t, err)
	defer other.Close()
	must(t)(c.Put(ctx, "/out", []byte("........"), client.PutOptions{}))
	w := openWriter(t, c, "/out")
	ok(t, second(w.WriteAt([]byte("old"), 0)))
	saveInDoubt(t, w, &s, true)
	ok(t, second(w.WriteAt([]byte("NEW BODY"), 0)))
	kept, err := w.Keep(t.TempDir(), "/out", client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	ok(t, second(other.Resave(ctx, kept, "")))
	s.deliver(t, cluster)
	wantFile(t, other, "/out", []byte("NEW BODY"))
}
