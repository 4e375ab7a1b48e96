package server

import (
	"context"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

const (
	// discarder is who a discard's changes are made by.
	discarder = "(discard)"
	// maxListedLosses keeps the answer to a discard within one message.
	maxListedLosses = 1000
)

// Discard implements api.AdminServer.
func (s *Server) Discard(ctx context.Context, req *api.DiscardRequest) (*api.Discarded, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	path := req.GetPath()
	if err := api.CheckPath(path); err != nil {
		return nil, err
	}
	v, err := t.resolve(ctx, nil, "/")
	if err != nil {
		return nil, err
	}
	reader := t.streamingReader(ctx)
	dir, err := reader.Lookup(v.Root, path)
	if err != nil {
		return nil, err
	}
	if !dir.IsDir() {
		return nil, api.Errorf(api.Code_NOT_DIRECTORY, path, "a damaged file is removed like any other")
	}
	salvaged, losses, err := reader.Salvage(dir.Entry)
	if err != nil {
		return nil, t.replica.Explain(ctx, v.Number, err)
	}
	report := &api.Discarded{
		Blocks: uint64(len(losses)), Bytes: dir.Size - salvaged.Size, Files: dir.Files - salvaged.Files, Directories: dir.Dirs - salvaged.Dirs,
	}
	for _, loss := range losses[:min(len(losses), maxListedLosses)] {
		report.Losses = append(report.Losses, &api.Loss{Block: loss.Ref.String(), From: loss.From, Before: loss.Before})
	}
	if len(losses) == 0 || req.GetDryRun() {
		return report, nil
	}
	report.Version, err = t.replaceDirectory(ctx, v, path, salvaged)
	if err != nil {
		return nil, err
	}
	return report, nil
}

// replaceDirectory puts dir, which was made from the one at path in version v, in its place. It is refused if that has changed since.
func (t *core) replaceDirectory(ctx context.Context, v *commitlog.Version, path string, dir *namespace.Entry) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, externalLease*time.Second)
	defer cancel()
	external := &commit.ExternalSubtree{Version: v.Number, Base: v.Base}
	if err := t.checkpointExternal(ctx, discarder, dir, external); err != nil {
		return 0, err
	}
	replace := &api.Copy{From: path, To: path, At: &api.At{Which: &api.At_Number{Number: v.Number}}, Replace: true, Seen: v.Number}
	req := &commit.Request{Who: discarder, Externals: []*commit.ExternalSubtree{external}}
	return t.insist(ctx, req, &api.Op{Op: &api.Op_Copy{Copy: replace}})
}
