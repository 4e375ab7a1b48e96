package server

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

// progressEvery spaces the reports of a collection within one step.
const progressEvery = 250 * time.Millisecond

func (s *Server) newCollector(t *core) *gc.Collector {
	options := s.cfg.Collect
	options.Now = s.clock.Now
	return gc.New(gc.Config{
		Options: options, History: cmp.Or(s.cfg.History, DefaultHistory), Trash: cmp.Or(s.cfg.Trash, DefaultTrash),
		Usual: usualRetention(), Log: t.log, Logger: s.cfg.Logger,
		Latest: t.replica.Latest, OnDuty: s.collects, LacksStore: s.lacksStore, Full: s.full.Load,
		AskMounts: func(ctx context.Context, q *api.Question) error {
			return t.ask(ctx, leases.Questions{leases.Everybody: q})
		},
		Commit: func(ctx context.Context, a *commit.Amendment, ops ...*api.Op) (uint64, error) {
			return t.commit(ctx, commitlog.Collector, a, ops...)
		},
	})
}

// collects reports whether routine collections fall to this server. They go to the
// first member in reach that can use the store and is not the committer, which has enough to do.
func (s *Server) collects(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	status := s.cfg.Register.Status(ctx)
	var others []string
	for _, m := range status.Members {
		if m.Reachable && m.Votes && !m.Leads {
			others = append(others, m.Address)
		}
	}
	slices.Sort(others)
	candidates := slices.Concat(others, []string{status.Leader})
	hasStore := func(address string) bool {
		if address == s.cfg.Address {
			return !s.lacksStore()
		}
		return !s.tree.Load().peers.LacksStore(ctx, address)
	}
	return candidates[max(0, slices.IndexFunc(candidates, hasStore))] == s.cfg.Address
}

// Collect implements api.AdminServer.
func (s *Server) Collect(req *api.CollectRequest, stream api.Admin_CollectServer) error {
	t, err := s.ready()
	if err != nil {
		return err
	}
	step, now := "", rate.NewLimiter(rate.Every(progressEvery), 1)
	request := gc.Request{DryRun: req.GetDryRun(), Audit: req.GetAudit(), Recount: req.GetRecount()}
	request.Progress = func(c *api.Collection) {
		if now.Allow() || c.GetStep() != step {
			step, _ = c.GetStep(), stream.Send(c) // a broken stream ends its context, and so the collection
		}
	}
	if err := t.collector.CollectFor(stream.Context(), request); err != nil {
		return api.AsError(err)
	}
	return nil
}

// SwitchCollection implements api.AdminServer.
func (s *Server) SwitchCollection(ctx context.Context, req *api.SwitchCollectionRequest) (*api.SwitchCollectionResponse, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	before, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	wasOff, err := catalog.Settings.Has(t.log.Catalog(ctx, before), catalog.CollectionOffKey)
	if err != nil {
		return nil, err
	}
	if err := t.collector.Switch(ctx, req.GetOn()); err != nil {
		return nil, err
	}
	root, err := s.latestRoot(ctx, t)
	if err != nil {
		return nil, err
	}
	return &api.SwitchCollectionResponse{WasOn: !wasOff, Root: root}, nil
}

// HoldCollection implements api.AdminServer.
func (s *Server) HoldCollection(ctx context.Context, req *api.HoldCollectionRequest) (*api.HoldCollectionResponse, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	if err := t.holdForBackup(ctx, req); err != nil {
		return nil, err
	}
	if req.GetStep() == api.HoldCollectionRequest_TAKE { // A file that has been closed must be whole in the backup.
		latest, err := t.replica.Latest(ctx)
		if err != nil {
			return nil, err
		}
		if _, err := t.askHolders(ctx, latest, (*leases.Search).Everybody); err != nil {
			return nil, err
		}
	}
	root, err := s.latestRoot(ctx, t)
	if err != nil {
		return nil, err
	}
	return &api.HoldCollectionResponse{Root: root, LifetimeMs: uint64(t.collector.BackupLifetime().Milliseconds())}, nil
}

// holdWithin leaves a backup the time to try another server, if this one loses its quorum meanwhile.
const holdWithin = 15 * time.Second

func (t *core) holdForBackup(ctx context.Context, req *api.HoldCollectionRequest) error {
	if _, err := t.replica.Latest(ctx); err != nil { // The collector would wait for a quorum.
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, holdWithin)
	defer cancel()
	return t.collector.HoldForBackup(ctx, req)
}

// latestRoot returns an encoded root that has every commit acknowledged so far, once the bucket has them.
func (s *Server) latestRoot(ctx context.Context, t *core) ([]byte, error) {
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.awaitStored(ctx, latest, latest.Number); err != nil {
		return nil, err
	}
	return commitlog.Root{Tree: t.log.BlockStore.Layout, Epoch: latest.Head.Epoch, Head: latest.Head, Store: s.cfg.Location}.Encode(), nil
}
