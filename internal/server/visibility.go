package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server/handover"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// Copies of fresh chunks are worth their cost only on a store that hides fresh objects. A server finds that out
// without writing anything: now and then it asks the store for a commit that has just been published.

const (
	// The first eagerLooks commits that a server sees are all looked for, and after that one in each lookEvery.
	eagerLooks  = 8
	lookEvery   = 5 * time.Second
	lookTimeout = 5 * time.Second
	// A store that has hidden a commit is trusted again once it has shown this many in a row.
	looksToTrust = 60
)

// visibility says which chunks the store may be hiding.
type visibility struct {
	hides     atomic.Bool
	freshFrom atomic.Uint64 // A file that last changed before this version has no copies any more.
}

// watchHiding keeps visibility.hides up to date until ctx ends.
func (s *Server) watchHiding(ctx context.Context, t *core) {
	const firstCommit = 2 // Version 1 is the empty tree, which has no object.
	next := uint64(firstCommit)
	shown := 0
	for looks := 1; ; looks++ {
		state, err := t.replica.AtLeast(ctx, next)
		if err != nil || s.awaitStored(ctx, state, state.Number) != nil {
			return
		}
		look, cancel := context.WithTimeout(ctx, lookTimeout)
		for _, key := range t.log.BlockStore.Layout.Copies(state.Head.Pack()) { // Only one is sure to be stored by now.
			_, err = s.meter.Head(look, key)
			if !errors.Is(err, objstore.ErrMissing) {
				break
			}
		}
		cancel()
		switch {
		case errors.Is(err, objstore.ErrMissing):
			shown = 0
			s.visibility.hides.Store(true)
		case err == nil:
			shown++
			if shown >= looksToTrust {
				s.visibility.hides.Store(false)
			}
		}
		next = state.Number + 1
		if looks < eagerLooks {
			continue
		}
		if !retry.Sleep(ctx, lookEvery) {
			return
		}
		next = t.replica.Current().Number + 1
	}
}

// trackFreshVersions keeps visibility.freshFrom between one and two lifetimes of a copy in the past, until ctx ends.
func (s *Server) trackFreshVersions(ctx context.Context, t *core) {
	var next uint64
	for retry.Sleep(ctx, s.cfg.HandoverFor) {
		s.visibility.freshFrom.Store(next)
		if state := t.replica.Current(); state != nil {
			next = state.Number + 1
		}
	}
}

// grants returns the signer of the caller's grants, which signs none if copies are not in use.
func (s *Server) grants(ctx context.Context) handover.Grants {
	grants := handover.Grants{Keys: s.cfg.Keys, Token: access.From(ctx).Name()}
	if s.cfg.HandoverBytes < 0 || !s.visibility.hides.Load() {
		return grants
	}
	hello := s.hello()
	view, _ := s.cfg.Register.Watch()
	grants.Servers = hello.GetServers()
	grants.Avoid = slices.Concat(hello.GetAbsent(), handover.Spared(*s.serverList.Servers(), s.memberList(), view.Leader))
	return grants
}
