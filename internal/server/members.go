package server

import (
	"context"
	"errors"
	"net"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/register"
)

// members implements api.MembersServer. The gate has checked the caller's rights.
type members struct {
	api.UnimplementedMembersServer
	server *Server
}

// changeable is a Register whose members can be changed.
type changeable interface {
	Add(ctx context.Context, address string) error
	Remove(ctx context.Context, address string, force bool) error
}

func (s members) ListMembers(ctx context.Context, _ *api.ListMembersRequest) (*api.Membership, error) {
	status := s.server.cfg.Register.Status(ctx)
	membership := &api.Membership{Waiting: status.Waiting}
	for _, m := range status.Members {
		membership.Members = append(membership.Members, &api.Member{Address: m.Address, Reachable: m.Reachable, Votes: m.Votes, Leads: m.Leads})
	}
	return membership, nil
}

func (s members) AddMember(ctx context.Context, req *api.MemberRequest) (*api.Membership, error) {
	return s.change(ctx, "added a member", changeable.Add, req.GetAddress())
}

func (s members) RemoveMember(ctx context.Context, req *api.MemberRequest) (*api.Membership, error) {
	remove := func(r changeable, ctx context.Context, address string) error {
		return r.Remove(ctx, address, req.GetForce())
	}
	return s.change(ctx, "removed a member", remove, req.GetAddress())
}

func (s members) change(ctx context.Context, what string, do func(changeable, context.Context, string) error, address string) (*api.Membership, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return nil, api.Errorf(api.Code_INVALID, "", "a member's address is HOST:PORT")
	}
	r, ok := s.server.cfg.Register.(changeable)
	if !ok {
		return nil, api.Errorf(api.Code_INVALID, "", "this server's register has no members to change")
	}
	switch err := do(r, ctx, address); {
	case errors.Is(err, register.ErrInvalid):
		return nil, api.Errorf(api.Code_INVALID, "", "%s", strings.TrimPrefix(err.Error(), register.ErrInvalid.Error()+": "))
	case errors.Is(err, register.ErrUnavailable):
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "%v", err)
	case err != nil:
		return nil, api.Errorf(api.Code_UNKNOWN, "", "%v", err)
	}
	s.server.cfg.Logger.Info(what, "address", address, "by", access.From(ctx).Name())
	return s.ListMembers(ctx, nil)
}
