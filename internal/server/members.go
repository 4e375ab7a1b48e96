package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server/peer"
)

// inspectTimeout is how long a newcomer may take to look at its store.
const inspectTimeout = 20 * time.Second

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
		membership.Members = append(membership.Members, &api.Member{
			Address: m.Address, Reachable: m.Reachable, Votes: m.Votes, Leads: m.Leads, GaveWay: m.GaveWay,
			RoundTripUs: uint64(m.RoundTrip.Microseconds()), SyncUs: uint64(m.Sync.Microseconds()),
		})
	}
	return membership, nil
}

func (s members) AddMember(ctx context.Context, req *api.MemberRequest) (*api.Membership, error) {
	add := func(r changeable, ctx context.Context, address string) error {
		if err := s.checkStore(ctx, address); err != nil {
			return err
		}
		return r.Add(ctx, address)
	}
	return s.change(ctx, "added a member", add, req.GetAddress())
}

// checkStore refuses a newcomer that could not use the tree's store. It would exit, or never be ready, and yet count towards the quorum.
func (s members) checkStore(ctx context.Context, address string) error {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	cfg := &s.server.cfg
	if slices.ContainsFunc(cfg.Register.Status(ctx).Members, func(m register.Member) bool { return m.Address == address }) {
		return nil // This is a repeat, which succeeds even if the member is down.
	}
	conn, err := cfg.Dial(address)
	if err != nil {
		return fmt.Errorf("%w: %s: %w", register.ErrInvalid, address, err)
	}
	defer conn.Close()
	found, err := peer.NewPeerClient(conn).Inspect(ctx, new(peer.InspectRequest))
	switch theirs := locationIn(found); {
	case err != nil:
		return fmt.Errorf("%w: %s does not answer, or its store does not: %v", register.ErrInvalid, address, api.AsError(err).GetDetail())
	case theirs != cfg.Location:
		return fmt.Errorf("%w: %s has another store than the tree: there, %s", register.ErrInvalid, address, theirs.Differences(cfg.Location))
	case found.GetDenial() != "":
		return fmt.Errorf("%w: %s: %s", register.ErrInvalid, address, found.GetDenial())
	}
	return nil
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
	if err := s.server.supersede(ctx); err != nil {
		return nil, err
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
