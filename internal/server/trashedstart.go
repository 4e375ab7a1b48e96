package server

// A writer that is cut off for longer than the history loses the version of its start. But whatever took its file
// away put that in the trash, which is kept for far longer, and the file there still has the writer's record.

import (
	"context"
	"errors"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// maxItemsSearched bounds each search of the trash for a start.
const maxItemsSearched = 100_000

// prepareTrashedStart is prepareStart for a start that has expired. It returns nil if the trash does not have it.
func (c *call) prepareTrashedStart(ctx context.Context, who string, op *api.Op) (*commit.ExternalSubtree, *api.Error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	external, err := c.findTrashedStart(ctx, who, op)
	switch err := api.AsError(err); {
	case err.GetCode().Transient():
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "%s", err.GetDetail())
	case err != nil || external == nil:
		return nil, nil
	}
	return external, c.charge(int64(len(external.GetEntry())))
}

func (c *call) findTrashedStart(ctx context.Context, who string, op *api.Op) (*commit.ExternalSubtree, error) {
	t, save := c.session.tree, op.GetPatch().GetSave()
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	versions := []uint64{save.GetStart().GetVersion() + 1}
	// A file that has replaced the writer's tells when that was, however much has gone to the trash meanwhile.
	if now, err := t.reader(ctx).Lookup(latest.Root, op.GetBase().GetPath()); err == nil {
		w, _ := now.FindWriter(save.GetWriter(), now.Opened(namespace.ID(op.GetBase().GetId())))
		if w.Rested > versions[0] {
			versions = append(versions, w.Rested)
		}
	}
	for _, from := range versions {
		file, err := c.searchTrash(ctx, latest, from, op)
		if err != nil {
			return nil, err
		}
		if file != nil {
			external := &commit.ExternalSubtree{Version: latest.Number, Base: latest.Base}
			return external, t.checkpointExternal(ctx, who, file, external)
		}
	}
	return nil, nil
}

// searchTrash returns the first state of a save's file that went to the trash from some version on, or nil.
func (c *call) searchTrash(ctx context.Context, s *commitlog.State, from uint64, op *api.Op) (*namespace.Entry, error) {
	t, save, id := c.session.tree, op.GetPatch().GetSave(), namespace.ID(op.GetBase().GetId())
	left := maxItemsSearched
	for item, err := range t.trashReader(ctx).Scan(s.Trash, trash.Range{From: trash.ID{Version: from}, To: trash.Newest}) {
		if err != nil || left == 0 {
			return nil, err
		}
		left--
		for _, path := range []string{save.GetStart().GetPath(), op.GetBase().GetPath()} {
			rest, beneath := strings.CutPrefix(path, item.Path+"/")
			if (!beneath && path != item.Path) || access.CheckRead(c.session.pass.Token(), path) != nil {
				continue
			}
			file := namespace.Found{Entry: item.Entry}
			if beneath {
				file, err = t.reader(ctx).Lookup(item.Entry, "/"+rest)
			}
			switch {
			case namespace.Absent(err) || errors.Is(err, api.Code_CORRUPT):
				err = nil
			case err != nil:
				return nil, err
			case file.IsStartOf(save, id):
				return file.Entry, nil
			}
		}
	}
	return nil, nil
}
