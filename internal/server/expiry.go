package server

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// expiryService implements api.ExpiryServer. The gate has checked the caller's rights.
type expiryService struct {
	api.UnimplementedExpiryServer
	server *Server
}

func (s expiryService) SetRule(ctx context.Context, rule *api.ExpiryRule) (*api.ExpiryRule, error) {
	t, err := s.server.ready()
	if err = cmp.Or(err, api.CheckPath(rule.GetPath())); err != nil {
		return nil, err
	}
	rule.Who = access.From(ctx).Name()
	return rule, t.once(ctx, func(ctx context.Context) error { return t.collector.SetRule(ctx, rule) })
}

func (s expiryService) ListRules(ctx context.Context, req *api.ListRulesRequest) (*api.ExpiryRules, error) {
	t, err := s.server.ready()
	if err = cmp.Or(err, api.CheckPath(req.GetPath())); err != nil {
		return nil, err
	}
	return t.collector.Rules(ctx, req.GetPath())
}

func (s expiryService) Preview(req *api.PreviewRequest, stream api.Expiry_PreviewServer) error {
	t, err := s.server.ready()
	if err = cmp.Or(err, api.CheckPath(req.GetPath())); err != nil {
		return err
	}
	return t.collector.Preview(stream.Context(), req, stream.Send)
}
