package server_test

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Such a server exits once it has seen the root, and its seat then counts against the quorum.
func TestAServerWithAnotherStoreIsNotMadeAMember(t *testing.T) {
	c := servertest.Start(t, 3, servertest.RealTick)
	operator, added := c.Client(), c.AddServer()
	prefix, secret := c.Store.Config, c.Store.Config
	prefix.Prefix, secret.SecretKey = "elsewhere", "mistyped"
	for _, store := range []servertest.Option{servertest.On(t, prefix), servertest.On(t, secret)} {
		c.Configure(added, store)
		c.Restart(added)
		if _, err := admin.Of(operator).AddMember(t.Context(), c.Addresses[added]); !errors.Is(err, client.ErrInvalid) {
			t.Fatalf("got %v, want a refusal", err)
		}
	}
	c.Configure(added, servertest.On(t, c.Store.Config))
	c.Restart(added)
	if _, err := admin.Of(operator).AddMember(t.Context(), c.Addresses[added]); err != nil {
		t.Errorf("with the right store: %v", err)
	}
}
