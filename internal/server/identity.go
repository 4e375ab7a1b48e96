package server

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// identify returns api.Hello.identity. That is empty if the catalog is damaged: an operator must still get in.
func (t *core) identify(ctx context.Context) (string, error) {
	if known := t.identity.Load(); known != nil {
		return *known, nil
	}
	id, err := t.log.Catalog(ctx, t.replica.Current()).RestoreID()
	if errors.Is(err, api.Code_CORRUPT) {
		return "", nil
	}
	if err != nil {
		return "", api.Errorf(api.Code_UNAVAILABLE, "", "reading the tree's identity: %v", err)
	}
	identity := catalog.Identity(t.id, id)
	t.restored.Store(catalog.WasDrawn(id))
	t.identity.Store(&identity)
	return identity, nil
}

// checkIdentity refuses a call that is meant for another tree. A client checks the hello of its session, but its
// other calls go over a connection that gRPC opens again by itself, to whatever then has the address.
func (s *Server) checkIdentity(ctx context.Context) error {
	meant := metadata.ValueFromIncomingContext(ctx, api.IdentityHeader)
	if len(meant) == 0 {
		return nil
	}
	t := s.tree.Load()
	if t == nil || t.replica.Current() == nil {
		return errStarting
	}
	identity, err := t.identify(ctx)
	if err == nil && identity != "" && identity != meant[0] {
		return api.Errorf(api.Code_UNAVAILABLE, "", "this server has another tree now")
	}
	return err
}

// identityChecks put checkIdentity before all of a node's services.
func (n *Node) identityChecks() []grpc.ServerOption {
	unary := func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if err := n.checkIdentity(ctx); err != nil {
			return nil, err
		}
		return handle(ctx, req)
	}
	stream := func(service any, s grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if err := n.checkIdentity(s.Context()); err != nil {
			return err
		}
		return handle(service, s)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(unary), grpc.ChainStreamInterceptor(stream)}
}
