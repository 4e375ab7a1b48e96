package server

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/maintenance/ingest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// importer implements api.ImporterServer. The gate has checked the caller's rights.
type importer struct {
	api.UnimplementedImporterServer
	server *Server
}

func (s importer) Import(req *api.ImportRequest, stream api.Importer_ImportServer) error {
	cfg, ctx := s.server.cfg, stream.Context()
	t, err := s.server.ready()
	if err = cmp.Or(err, api.CheckPath(req.GetPath()), api.CheckName(req.GetBucket())); err != nil {
		return err
	}
	if cfg.OpenSource == nil {
		return api.Errorf(api.Code_INVALID, "", "this server's store has no other buckets")
	}
	source, err := cfg.OpenSource(ctx, req)
	if errors.Is(err, objstore.ErrRefused) {
		return api.Errorf(api.Code_INVALID, "", "bucket %q is not there, or the servers may not list it: %v", req.GetBucket(), err)
	}
	if err != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "%v", err)
	}
	last, now := new(api.ImportProgress), rate.NewLimiter(rate.Every(progressEvery), 1)
	err = ingest.Run(ctx, ingest.Config{
		Log: t.log, Latest: t.replica.Latest, Source: source, Full: s.server.full.Load,
		Owner: access.From(ctx).Token().GetOwner(),
		Owned: func(key string) bool { return cfg.Owns != nil && cfg.Owns(req.GetBucket(), key) },
		Commit: func(ctx context.Context, r *commit.Request, ops ...*api.Op) (uint64, error) {
			r.Who = access.From(ctx).Name()
			return t.insist(ctx, r, ops...)
		},
		Report: func(p *api.ImportProgress) {
			if last = p; len(p.GetSkips()) > 0 || now.Allow() {
				_ = stream.Send(p) // a broken stream ends its context, and so the import
			}
		},
	}, req)
	if errors.Is(err, objstore.ErrRefused) {
		return api.Errorf(api.Code_INVALID, "", "the import has stopped, because bucket %q cannot be listed: %v", req.GetBucket(), err)
	}
	if err != nil {
		return api.AsError(err)
	}
	last.Skips, last.Unlisted = nil, source.Unlisted
	return stream.Send(last)
}
