package server_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// A dead member is replaced as docs/operate/routine.md says. The operator names the new machine by its host name,
// and it advertises its IP address. That name is refused, and the cluster goes on serving.
func TestAddingAMemberByAnotherNameDoesNotStopTheCluster(t *testing.T) {
	c := servertest.Start(t, 3, servertest.RealTick)
	c.Kill(2)
	operator := c.Client(0, 1)
	write := func(path string) error {
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		_, err := operator.Mkdir(ctx, path, client.MkdirOptions{})
		return err
	}
	if err := write("/before"); err != nil {
		t.Fatal("the cluster does not work to begin with:", err)
	}
	name := strings.Replace(c.Addresses[c.AddServer()], "127.0.0.1", "localhost", 1)
	_, added := admin.Of(operator).AddMember(t.Context(), name)

	if !errors.Is(added, client.ErrInvalid) {
		t.Errorf("adding it as %s: %v", name, added)
	}
	if err := write("/after"); err != nil {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, removed := admin.Of(operator).RemoveMember(ctx, name, admin.RemoveMemberOptions{})
		t.Errorf("adding %s returned %v; then a write: %v; removing it again: %v", name, added, err, removed)
	}
}
