package clustertest

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// atItsEnd is an empty source that does something when it is read.
type atItsEnd func()

func (do atItsEnd) Read([]byte) (int, error) {
	do()
	return 0, io.EOF
}

func TestAPutDoesNotMakeAMovedPrivateDirectoryAgain(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), servertest.Start(t, 1).Client()
	must(t)(c.Mkdir(ctx, "/run", client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o700))}}))
	move := atItsEnd(func() { must(t)(c.Move(ctx, "/run", "/done", client.MoveOptions{})) })
	source := io.MultiReader(bytes.NewReader(make([]byte, 2*api.MaxInline)), move)
	if _, err := c.PutFrom(ctx, "/run/out/calls", source, client.PutOptions{Parents: true}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("the put gave %v", err)
	}
}

func TestATokenThatOnlyPassesAPrivateDirectoryStillPutsBeneathIt(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), servertest.Start(t, 1, servertest.WithKeys(t))
	c := cluster.Client()
	must(t)(c.Mkdir(ctx, "/lab", client.MkdirOptions{Metadata: client.Metadata{Mode: new(uint32(0o2770))}}))
	for name, reads := range map[string]bool{"ana": true, "drop": false} {
		grant := &admin.Grant{Path: "/lab/" + name, Read: reads, Write: true}
		credential, err := admin.Of(c).CreateToken(ctx, name, admin.TokenOptions{Grants: []*admin.Grant{grant}})
		ok(t, err)
		user := dialWith(t, cluster, func(c *client.Config) { c.Token = credential.Bearer() })
		must(t)(user.Put(ctx, grant.Path+"/out/calls", make([]byte, 2*api.MaxInline), client.PutOptions{Parents: true}))
	}
}
