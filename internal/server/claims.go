package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

// lockWait is how long an AwaitLock is held. The next one starts with a read index, and so finds out if this server is cut off.
const lockWait = 2 * time.Second

func (c *call) answerLock(read func(context.Context) (*api.LockState, error)) {
	c.spawn(func() {
		ctx, cancel := context.WithTimeout(c.session.ctx, readTimeout)
		defer cancel()
		state, err := read(ctx)
		if err != nil {
			c.fail(err)
			return
		}
		c.response.Response = &api.Response_LockState{LockState: state}
		c.finish()
	})
}

// awaitLock looks again at each change of the owner's row, until it no longer waits.
func (se *session) awaitLock(ctx context.Context, req *api.AwaitLock) (*api.LockState, error) {
	changed, remove := se.tree.lockWaiters.add(se.tree.replica, claims.RowKey(req.GetLease(), req.GetClaim()))
	defer remove()
	s, err := se.tree.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	wait, cancel := context.WithTimeout(ctx, lockWait)
	defer cancel()
	for asked := false; ; asked = true {
		rows := se.tree.log.Catalog(ctx, s)
		waiting, err := claims.Waiting(rows, req, se.pass.Name())
		if err != nil {
			return nil, err
		}
		state := &api.LockState{Version: s.Number, Waiting: waiting}
		if !waiting {
			return state, nil
		}
		if !asked { // A mount keeps a lock that has been released until it hears that another wants it.
			se.tree.tellHolders(wait, s, func(search *leases.Search) {
				search.Blockers(req.GetLease(), &api.Lock{Claim: req.GetClaim()})
			})
		}
		select {
		case <-changed:
			s = se.tree.replica.Current()
		case <-wait.Done():
			return state, nil // The client will ask again.
		}
	}
}

func (se *session) testLock(ctx context.Context, req *api.TestLock) (*api.LockState, error) {
	s, err := se.tree.replica.Latest(ctx)
	if err != nil {
		return nil, err
	}
	first := proto.CloneOf(req)
	state, err := se.testLockIn(ctx, s, first)
	if err != nil || state.GetBlocker() == nil {
		return state, err
	}
	s, err = se.tree.askHolders(ctx, s, func(search *leases.Search) { search.Blockers(req.GetLease(), first.GetLock()) })
	if err != nil {
		return nil, err
	}
	return se.testLockIn(ctx, s, req)
}

// testLockIn leaves the file's full path in req.
func (se *session) testLockIn(ctx context.Context, s *commitlog.State, req *api.TestLock) (_ *api.LockState, err error) {
	if lock := req.GetLock(); lock != nil {
		if lock.Path, err = se.tree.awaitFullPath(ctx, &s.Version, req.GetBase(), lock.GetPath()); err != nil {
			return nil, err
		}
	}
	blocker, blockedBy, err := claims.Test(se.tree.log.Catalog(ctx, s), req)
	return &api.LockState{Version: s.Number, Blocker: blocker, BlockedBy: blockedBy}, err
}

// resolveWithState is resolve, and for a linearizable read also returns the state that holds the version.
func (t *core) resolveWithState(ctx context.Context, at *api.At, dir string) (*commitlog.Version, *commitlog.State, error) {
	if at.GetWhich() != nil {
		v, err := t.resolve(ctx, at, dir)
		if api.CodeOf(err) != api.Code_UNAVAILABLE {
			return v, nil, err
		}
		if aside := t.resolveAside(ctx, at); aside != nil {
			return aside, nil, nil
		}
		return nil, nil, err
	}
	s, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, nil, api.AsError(err)
	}
	return &s.Version, s, nil
}

// catalogOf returns nil if there is no state. The result keeps nothing else of the state alive.
func catalogOf(latest *commitlog.State) *catalog.Tree {
	if latest == nil {
		return nil
	}
	return new(latest.Catalog)
}

// addWriter counts the writers of an unfinished file, or the tasks of a directory. Its Name is its path.
// Unless latest is nil, it also tells who is writing it and how many have died.
func addWriter(src block.Source, latest *catalog.Tree, file namespace.Named, e *api.Entry) error {
	if e == nil || !file.Unfinished() {
		return nil
	}
	e.Writers = file.Writers()
	for w := range file.Named() {
		if !w.Resting {
			e.Writers++
		}
	}
	if latest == nil {
		return nil
	}
	rows := catalog.Open(src, *latest)
	e.DeadWriters = e.GetWriters()
	for open, err := range claims.WritersOf(rows, file) {
		if err != nil {
			return err
		}
		e.Writer = open.Holder
		e.DeadWriters--
	}
	return nil
}
