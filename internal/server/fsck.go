package server

import (
	"cmp"
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

// fsckService runs one check at a time, since each may take the better part of a gigabyte.
type fsckService struct {
	api.UnimplementedFsckServer
	server *Server
	turn   chan struct{}
}

// Check implements api.FsckServer.
func (f fsckService) Check(req *api.CheckRequest, stream api.Fsck_CheckServer) error {
	t, err := f.server.ready()
	if err != nil {
		return err
	}
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	default:
		return api.Errorf(api.Code_OVERLOADED, "", "this server is making a check already")
	}
	ctx := stream.Context()
	cfg := fsck.Config{
		Layout: t.log.BlockStore.Layout, Store: t.log.BlockStore.Bulk, Replica: t.replica, Catalog: t.streamingReader(ctx).Source,
		Rate:   cmp.Or(f.server.cfg.Collect.Rate, gc.DefaultRate),
		Commit: func(ctx context.Context, ops ...*api.Op) (uint64, error) { return t.commit(ctx, "(fsck)", nil, ops...) },
	}
	// A broken stream ends its context, and so the check.
	if err := fsck.Check(ctx, cfg, req, func(r *api.CheckReport) { _ = stream.Send(r) }); err != nil {
		return api.AsError(err)
	}
	return nil
}
