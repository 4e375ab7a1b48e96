package server

// Under the rule "replicated" a version may be acknowledged before the bucket has it: see engine/commit/backlog.go.
// Whatever reads such a version from the bucket, or deletes by it, first waits here.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// awaitStored returns once the bucket has a version of a published state.
func (s *Server) awaitStored(ctx context.Context, state *commitlog.State, version uint64) error {
	if !segment.Marked(state.Head.Epoch.Nonce) { // Such an epoch publishes only what is stored.
		return nil
	}
	for {
		view, changed := s.cfg.Register.Watch()
		if root, err := commitlog.DecodeRoot(view.Value); err == nil && root.Stored() >= version {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return api.Errorf(api.Code_UNAVAILABLE, "", "the bucket does not have version %d yet", version)
		}
	}
}

// awaitAllStored returns once the bucket has all that this server has shown so far.
func (s *Server) awaitAllStored(ctx context.Context, t *core) error {
	state := t.replica.Current()
	if state == nil {
		return nil
	}
	return s.awaitStored(ctx, state, state.Number)
}

// storedFirst is a store that deletes nothing until it has the commits that allowed that.
// Otherwise a recovery could go on from a catalog that still needs the objects.
type storedFirst struct {
	objstore.Store
	server *Server
	tree   *core
}

func (s storedFirst) Delete(ctx context.Context, keys ...string) error {
	// The reserve is given up just when the bucket takes no commit.
	ofTree := func(key string) bool { return !strings.HasPrefix(key, reservePrefix) }
	if slices.ContainsFunc(keys, ofTree) && !planted.On(planted.DeleteUnstored) {
		if err := s.server.awaitAllStored(ctx, s.tree); err != nil {
			return err
		}
	}
	return s.Store.Delete(ctx, keys...)
}

// AwaitStored implements api.AdminServer.
func (s *Server) AwaitStored(ctx context.Context, req *api.Stored) (*api.Stored, error) {
	arrived, arrivedMs := time.Now(), s.clock.Now().UnixMilli()
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	latest, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, api.AsError(err)
	}
	version := cmp.Or(req.GetVersion(), latest.Number)
	if version > latest.Number {
		return nil, api.Errorf(api.Code_NOT_FOUND, "", "there is no version %d yet", version)
	}
	if err := t.log.Catalog(ctx, latest).CheckNotSkipped(version); err != nil {
		return nil, api.AsError(err)
	}
	// A recovery is dated by another machine's clock. That is asked only if this server has started during the wait.
	if waitedMs := int64(min(req.GetWaitedMs(), math.MaxInt64)); waitedMs > max(0, arrived.Sub(t.since).Milliseconds()) {
		if err := t.log.Catalog(ctx, latest).CheckNoneUndoneSince(arrivedMs - waitedMs); err != nil {
			return nil, api.AsError(err)
		}
	}
	if err := s.awaitStored(ctx, latest, version); err != nil {
		return nil, err
	}
	return &api.Stored{Version: version}, nil
}

// SetAck implements api.AdminServer.
func (s *Server) SetAck(ctx context.Context, rule *api.AckRule) (*api.AckRule, error) {
	t, err := s.ready()
	if err != nil {
		return nil, err
	}
	if err := s.checkUpgraded(ctx); err != nil {
		return nil, err
	}
	if err := s.supersede(ctx); err != nil {
		return nil, err
	}
	for failure := api.Code_UNAVAILABLE; ; failure = api.Code_UNKNOWN {
		value, err := s.cfg.Register.Read(ctx)
		if err != nil {
			return nil, api.Errorf(failure, "", "reading the root: %v", err)
		}
		root, err := commitlog.DecodeRoot(value)
		if err != nil {
			return nil, api.AsError(err)
		}
		if root.Replicated == rule.GetReplicated() && (root.Replicated || root.Unstored == 0) {
			return rule, nil
		}
		if !t.committer.Accepting() {
			return nil, api.Errorf(failure, "", "this server is not the committer")
		}
		offer, cancel := context.WithTimeout(ctx, askAgainIn)
		t.committer.OfferRule(offer, rule.GetReplicated())
		<-offer.Done()
		cancel()
	}
}
