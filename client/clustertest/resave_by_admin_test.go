package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestASaveThatWasHeldUpDoesNotLandOnTopOfAnotherTokensResave(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	credential, err := admin.Of(c).CreateToken(ctx, "another", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/", Read: true, Write: true, Delete: true, Admin: true}}})
	ok(t, err)
	other, err := client.Dial(ctx, cluster.Config(credential.Bearer()))
	ok(t, err)
	defer other.Close()
	must(t)(c.Put(ctx, "/out", []byte("........"), client.PutOptions{}))
	w := openWriter(t, c, "/out")
	ok(t, second(w.WriteAt([]byte("old"), 0)))
	saveInDoubt(t, w, &s, true)
	ok(t, second(w.WriteAt([]byte("NEW BODY"), 0)))
	kept, err := w.Keep(t.TempDir(), client.Metadata{})
	ok(t, errors.Join(err, w.Close()))

	ok(t, second(other.Resave(ctx, kept, "")))
	s.deliver(t, cluster)
	wantFile(t, other, "/out", []byte("NEW BODY"))
}

// dialAs connects with a new token that may read, write and delete everywhere.
func dialAs(t *testing.T, cluster *servertest.Cluster, name string, isAdmin bool) *client.Client {
	grant := &admin.Grant{Path: "/", Read: true, Write: true, Delete: true, Admin: isAdmin}
	credential, err := admin.Of(cluster.Client()).CreateToken(t.Context(), name, admin.TokenOptions{Grants: []*admin.Grant{grant}})
	ok(t, err)
	return dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
}

// sendRaw sends a write once, as it is.
func sendRaw(t *testing.T, cluster *servertest.Cluster, bearer string, write *api.Write) *api.Outcome {
	conn, err := cluster.Config(bearer).Connect(cluster.Addresses[0])
	ok(t, err)
	defer conn.Close()
	session, err := api.NewTreeClient(conn).Session(t.Context())
	ok(t, err)
	ok(t, session.Send(&api.Requests{Requests: []*api.Request{{Id: 1, Request: &api.Request_Write{Write: write}}}}))
	var frame *api.Responses
	for len(frame.GetResponses()) == 0 {
		frame, err = session.Recv()
		ok(t, err)
	}
	return frame.GetResponses()[0].GetOutcome()
}
