package server

import (
	"cmp"
	"context"
	"math"
	"path"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// FindSave implements api.TreeServer.
func (s *Server) FindSave(ctx context.Context, req *api.FindSaveRequest) (*api.FoundSave, error) {
	t, err := s.ready()
	if err = cmp.Or(err, api.CheckPath(req.GetPath())); err != nil {
		return nil, err
	}
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	found, err := t.saveIn(ctx, &latest.Version, req)
	if err != nil || found.GetEntry() != nil {
		return found, err
	}
	version, err := t.searchSave(ctx, req, latest.Number)
	if err != nil || version == 0 {
		return found, err
	}
	// A write's version shows what that write left, so the file is still at the path there.
	v, err := t.replica.ResolveFor(ctx, &api.At{Which: &api.At_Number{Number: version}}, req.GetPath())
	if err != nil {
		return nil, err
	}
	return t.saveIn(ctx, v, req)
}

// saveIn returns the file at the path, if the writer has saved that very file.
func (t *core) saveIn(ctx context.Context, v *commitlog.Version, req *api.FindSaveRequest) (*api.FoundSave, error) {
	found := &api.FoundSave{Version: v.Number}
	file, err := t.reader(ctx).Identify(v.Root, req.GetPath())
	if namespace.Absent(err) {
		return found, nil
	}
	if err != nil {
		return nil, t.replica.Explain(ctx, v.Number, err)
	}
	if _, known := file.FindWriter(req.GetWriter(), file.Opened(file.ID)); known {
		found.Entry = access.From(ctx).Entry(req.GetPath(), file.Describe(path.Base(req.GetPath())))
	}
	return found, nil
}

// searchSave returns the first version that has the save, or 0 if there is none up to the latest.
func (t *core) searchSave(ctx context.Context, req *api.FindSaveRequest, latest uint64) (uint64, error) {
	feed := t.replica.Feed(req.GetPath(), req.GetAfter())
	memory := access.From(ctx).NewHolding()
	defer memory.Close()
	feed.Memory = memory
	isSave := func(c namespace.Change) bool { return c.Path == req.GetPath() && c.IsSaveBy(req.GetWriter()) }
	for at := req.GetAfter(); at < latest; {
		commits, through, err := feed.Next(ctx)
		if err != nil {
			return 0, err
		}
		for _, c := range commits {
			if slices.ContainsFunc(c.Changes, isSave) {
				return c.Number, nil
			}
		}
		memory.Release(math.MaxInt64)
		at = through
	}
	return 0, nil
}
