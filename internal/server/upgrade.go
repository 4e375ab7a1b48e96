package server

// A server writes one format. While the root names an older one, it answers reads and changes nothing, so the
// operator can still go back to the binary that wrote the tree. Upgrade ends that with one swing of the root.
//
// Invariant: until the root names this binary's format, this server neither stores nor deletes an object, signs no
// upload, and leaves the root as it is.

import (
	"cmp"
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var errOldMount = api.Errorf(api.Code_NEEDS_UPGRADE, "",
	"this mount is from a release before format 6: unmount it, and mount again with the servers' release of coppice")

// readsRoot reports whether a server that has told the register of a format may be able to read a root.
func readsRoot(format uint32, root []byte) bool {
	const newestUntold = 6 // The releases up to this format tell of none.
	return len(root) == 0 || uint32(root[0]) <= max(format, newestUntold)
}

// treeFormat returns the format in the newest root that this server has heard of, or 0 if there is none.
func (s *Server) treeFormat() byte {
	if s.upgraded.Load() {
		return commitlog.Format
	}
	view, _ := s.cfg.Register.Watch()
	return s.formatOf(view.Value)
}

func (s *Server) formatOf(value []byte) byte {
	root, err := commitlog.DecodeRoot(value)
	if err != nil {
		return 0
	}
	if root.OldFormat == 0 {
		s.upgraded.Store(true)
	}
	return cmp.Or(root.OldFormat, commitlog.Format)
}

func (s *Server) mayWrite() bool { return s.treeFormat() == commitlog.Format }

// checkUpgraded returns nil if the tree may be written. Before it refuses it asks a quorum, since the caller may
// just have upgraded the tree through another server.
func (s *Server) checkUpgraded(ctx context.Context) error {
	if s.mayWrite() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	value, err := s.cfg.Register.Read(ctx)
	if err != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "", "reading the root: %v", err)
	}
	if format := s.formatOf(value); format != commitlog.Format {
		return api.Errorf(api.Code_NEEDS_UPGRADE, "",
			"an older release wrote this tree, so it can only be read until an admin runs 'coppice upgrade'")
	}
	return nil
}

// awaitUpgrade returns true once the tree may be written, or false if ctx ends first.
func (s *Server) awaitUpgrade(ctx context.Context) bool {
	for {
		_, changed := s.cfg.Register.Watch()
		if s.mayWrite() {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// Upgrade implements api.AdminServer.
func (s *Server) Upgrade(ctx context.Context, _ *api.UpgradeRequest) (*api.Upgraded, error) {
	if _, err := s.ready(); err != nil { // A binary that cannot load the tree must not shut out the one that can.
		return nil, err
	}
	answer := &api.Upgraded{From: commitlog.Format, To: commitlog.Format}
	for {
		err := s.raiseFormat(ctx, answer)
		if err == nil {
			return answer, nil
		}
		again := errors.Is(err, register.ErrConflict) || errors.Is(err, register.ErrUnavailable) ||
			errors.Is(err, register.ErrUnknown)
		if !again {
			return nil, api.AsError(err)
		}
		if !retry.Sleep(ctx, askAgainIn) {
			return nil, api.Errorf(api.Code_UNKNOWN, "", "%v", err)
		}
	}
}

func (s *Server) raiseFormat(ctx context.Context, answer *api.Upgraded) error {
	old, err := s.cfg.Register.Read(ctx)
	if err != nil {
		return err
	}
	root, err := commitlog.DecodeRoot(old)
	if err != nil || root.OldFormat == 0 {
		return err
	}
	answer.From, root.OldFormat = uint32(root.OldFormat), 0
	return s.cfg.Register.Swap(ctx, old, root.Encode())
}

// upgradedOnly is a store that can only be read until the tree has been upgraded.
type upgradedOnly struct {
	objstore.Store
	server *Server
}

func (u upgradedOnly) Put(ctx context.Context, key string, data []byte) error {
	if err := u.server.checkUpgraded(ctx); err != nil {
		return err
	}
	return u.Store.Put(ctx, key, data)
}

func (u upgradedOnly) Delete(ctx context.Context, keys ...string) error {
	if err := u.server.checkUpgraded(ctx); err != nil {
		return err
	}
	return u.Store.Delete(ctx, keys...)
}
