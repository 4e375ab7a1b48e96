package admin

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// Membership is who holds the register, and how each of them is.
type Membership = api.Membership

// Members asks the servers in turn until one answers. It needs neither a quorum nor a tree.
func (c Servers) Members(ctx context.Context) (membership *Membership, err error) {
	err = api.Errorf(client.ErrInvalid, "", "no server is given: set %s", client.EnvServer)
	for _, address := range c.Servers {
		request := &api.ListMembersRequest{}
		membership, err = unaryAt(ctx, c.at(address), api.NewMembersClient, api.MembersClient.ListMembers, request)
		if !api.CodeOf(err).Transient() {
			break
		}
	}
	return membership, err
}

// Members asks the server that the client is connected to.
func (c Client) Members(ctx context.Context) (*Membership, error) {
	return conn.Unary(ctx, c.conn, api.NewMembersClient, api.MembersClient.ListMembers, &api.ListMembersRequest{})
}

// AddMember makes a running server with an empty disk a member of the register. It needs the admin right on "/".
func (c Client) AddMember(ctx context.Context, address string) (*Membership, error) {
	request := &api.MemberRequest{Address: address}
	return change(ctx, c.conn, api.NewMembersClient, api.MembersClient.AddMember, request)
}

// RemoveMemberOptions are the options of RemoveMember.
type RemoveMemberOptions struct {
	Force bool // even if that leaves fewer than three, which cannot outlast the loss of one
}

// RemoveMember ends the membership of a server, which need not be running. It needs the admin right on "/".
func (c Client) RemoveMember(ctx context.Context, address string, o RemoveMemberOptions) (*Membership, error) {
	request := &api.MemberRequest{Address: address, Force: o.Force}
	return change(ctx, c.conn, api.NewMembersClient, api.MembersClient.RemoveMember, request)
}
