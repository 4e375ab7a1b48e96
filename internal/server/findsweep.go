package server

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// FindSweep implements api.TreeServer.
func (s *Server) FindSweep(ctx context.Context, req *api.FindSweepRequest) (*api.FoundSweep, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	found, err := t.log.Catalog(ctx, latest).FindSweep(access.From(ctx).Name(), req.GetSlot(), latest.TimeMs, time.Now().UnixMilli())
	if err != nil {
		return nil, err
	}
	found.Version = latest.Number
	return found, nil
}
