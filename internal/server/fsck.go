package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

// maxSpared bounds the findings of one check that lead to a repair. The next check finds the rest.
const maxSpared = 1 << 16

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
	if place := req.GetRepairsInto(); place != nil {
		given := commitlog.Location{Endpoints: place.GetEndpoints(), Bucket: place.GetBucket(), Prefix: place.GetPrefix()}
		if err := given.Match(t.location); err != nil {
			return err
		}
	}
	select {
	case f.turn <- struct{}{}:
		defer func() { <-f.turn }()
	default:
		return api.Errorf(api.Code_OVERLOADED, "", "this server is making a check already")
	}
	ctx := stream.Context()
	var spared []*api.Damage // These are repaired afterwards, so that the check reports all that it would have found.
	defer func() {
		for _, d := range spared {
			if pack, ok := t.log.BlockStore.Layout.ParsePack(d.GetObject()); ok {
				t.log.BlockStore.Suspect(pack, fsck.BlockOf(d))
			}
		}
	}()
	report := func(r *api.CheckReport) {
		if d := r.GetDamage(); d.GetSpared() && len(spared) < maxSpared {
			spared = append(spared, &api.Damage{Object: d.GetObject(), Block: d.GetBlock()})
		}
		if ref := fsck.BlockOf(r.GetDamage()); ref != nil {
			t.log.BlockStore.NoteDamage(ref, r.GetDamage().GetSpared())
		}
		_ = stream.Send(r) // A broken stream ends its context, and so the check.
	}
	began := time.Now()
	cfg := f.server.checkConfig(ctx, t)
	sum := sha256.Sum256(fmt.Append(nil, t.location, t.replica.Current().Head.Epoch.Era()))
	cfg.Copy = sum[:8]
	if err := fsck.Check(ctx, cfg, req, report); err != nil {
		return api.AsError(err)
	}
	if len(req.GetPassed()) == 0 { // The check has found again whatever is still damaged.
		t.log.BlockStore.ForgetDamageBefore(began)
	}
	return nil
}

func (s *Server) checkConfig(ctx context.Context, t *core) fsck.Config {
	return fsck.Config{
		Layout: t.log.BlockStore.Layout, Store: t.log.BlockStore.Bulk, Replica: t.replica, Catalog: t.streamingReader(ctx).Source,
		Counts: t.collector.CheckCounts, ReadOnly: !s.mayWrite(), HeadForeign: s.cfg.HeadForeign,
		AwaitStored: func(ctx context.Context, state *commitlog.State) error {
			return s.awaitStored(ctx, state, state.Number)
		},
		Carried: func(ctx context.Context, id commitlog.ID) (c *commitlog.Commit, err error) {
			view, _ := s.cfg.Register.Watch()
			root, err := commitlog.DecodeRoot(view.Value)
			if err == nil && id.Number > root.Stored() {
				ctx, cancel := context.WithTimeout(ctx, fsck.DefaultTimeout)
				defer cancel()
				c, err = t.log.Commit(ctx, id)
			}
			return c, err
		},
		Rate:   cmp.Or(s.cfg.Collect.Rate, gc.DefaultRate),
		Commit: func(ctx context.Context, ops ...*api.Op) (uint64, error) { return t.commit(ctx, "(fsck)", nil, ops...) },
	}
}
