package server_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// Every member is replaced in turn, the leader too, until none of the first is left.
func TestReplaceEveryMember(t *testing.T) {
	ctx, c := t.Context(), servertest.Start(t, 3, servertest.RealTick, servertest.WithKeys(t))
	operator := c.Client()
	if _, err := admin.Of(operator).AddMember(ctx, "127.0.0.1:1"); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("adding a server that is not there: %v", err)
	}
	for old := range 3 {
		if _, err := operator.Put(ctx, "/"+c.Addresses[old], nil, client.PutOptions{}); err != nil {
			t.Fatal(err)
		}
		added := c.AddServer()
		if _, err := admin.Of(operator).AddMember(ctx, c.Addresses[added]); err != nil {
			t.Fatal(err)
		}
		if _, err := admin.Of(operator).RemoveMember(ctx, c.Addresses[old], admin.RemoveMemberOptions{}); err != nil {
			t.Fatal(err)
		}
		c.Kill(old)
		operator = c.Client()
	}

	if usage, err := operator.Usage(ctx, "/"); err != nil || usage.Files != 3 {
		t.Errorf("the tree holds %+v (%v), want 3 files", usage, err)
	}
	if _, err := operator.Mkdir(ctx, "/after", client.MkdirOptions{}); err != nil {
		t.Error(err)
	}
	membership, err := admin.Servers(c.Config(c.Admin)).Members(ctx)
	var got []string
	for _, m := range membership.GetMembers() {
		got = append(got, m.GetAddress())
	}
	if want := slices.Sorted(slices.Values(c.Addresses[3:])); err != nil || !slices.Equal(got, want) {
		t.Errorf("the members are %v (%v), want %v", got, err, want)
	}
}
