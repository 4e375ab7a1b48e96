package server_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/known"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Three servers outlast the loss of any one, also after one of them has been offered as a member under a second name.
func TestAMemberIsNotAddedAgainUnderAnotherName(t *testing.T) {
	known.Bug(t)
	c := servertest.Start(t, 3, servertest.RealTick)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
	defer cancel()
	admin := c.Client()
	alias := strings.Replace(c.Addresses[0], "127.0.0.1", "localhost", 1)
	if alias == c.Addresses[0] {
		t.Skip("the servers are not on 127.0.0.1")
	}
	_, added := admin.AddMember(ctx, alias)
	_, err := admin.Mkdir(ctx, "/before", client.MkdirOptions{})
	membership, _ := c.Config(c.Admin).Members(ctx)
	t.Logf("adding %s: %v; a write: %v; the members: %v", alias, added, err, membership.GetMembers())

	c.Kill(2)
	survivors := c.Client(0, 1)
	writing, cancel := context.WithTimeout(ctx, 45*time.Second)
	defer cancel()
	if _, err := survivors.Mkdir(writing, "/after", client.MkdirOptions{}); err != nil {
		removing, cancel := context.WithTimeout(ctx, 15*time.Second)
		defer cancel()
		_, undone := survivors.RemoveMember(removing, alias, client.RemoveMemberOptions{Force: true})
		t.Errorf("with two of three servers running, a write fails: %v; removing the second name: %v", err, undone)
	}
}
