package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server/peer"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// The root says where the tree's objects are, and a server that is set up for another place exits.
// The place is set when the register is made, and changed only by Relocate.

const (
	// farewell is how long a member that must exit keeps its part of the register running. The
	// others, and whoever relocated the tree, may need its vote to learn what it has learned.
	farewell       = 2 * time.Second
	askAgainIn     = 50 * time.Millisecond
	confirmTimeout = time.Second
)

// LocationOf returns a store's settings as the root records them.
func LocationOf(store objstore.S3Config) commitlog.Location {
	return commitlog.NewLocation(store.Endpoints, store.Bucket, store.Prefix)
}

// awaitRoot returns the first root that this server learns of, or fails if the tree is in another store.
func (s *Server) awaitRoot(ctx context.Context) (commitlog.Root, error) {
	for ctx.Err() == nil {
		view, changed := s.cfg.Register.Watch()
		if view.Value == nil {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		root, err := commitlog.DecodeRoot(view.Value)
		if err != nil {
			return root, s.leave(ctx, err)
		}
		if root.Store == s.cfg.Location {
			return root, nil
		}
		if err := s.confirmMisplaced(ctx); err != nil {
			return commitlog.Root{}, err
		}
		retry.Sleep(ctx, askAgainIn)
	}
	return commitlog.Root{}, nil
}

// confirmMisplaced returns an error if a quorum says that the tree is in another store.
// This server's own view cannot settle that, as it may be from before a relocation.
func (s *Server) confirmMisplaced(ctx context.Context) error {
	attempt, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	value, err := s.cfg.Register.Read(attempt)
	if err != nil {
		return nil //nolint:nilerr // without a quorum, nothing is confirmed
	}
	root, err := commitlog.DecodeRoot(value)
	if err != nil {
		return err
	}
	return s.leaveIfMisplaced(ctx, root)
}

func (s *Server) leaveIfMisplaced(ctx context.Context, root commitlog.Root) error {
	err := s.cfg.Location.Match(root.Store)
	if err == nil {
		return nil
	}
	return s.leave(ctx, err)
}

// leave sends clients away, and returns err after the farewell.
func (s *Server) leave(ctx context.Context, err error) error {
	s.drain()
	attempt, cancel := context.WithTimeout(ctx, farewell)
	defer cancel()
	_ = s.resign(attempt) // it only saves the others an election
	<-attempt.Done()
	return err
}

// awaitRelocation returns an error once the root names another store or a later format, or nil when ctx ends.
// Nothing waits for it: the committer and maySign look at the root themselves.
func (s *Server) awaitRelocation(ctx context.Context) error {
	for retry.Sleep(ctx, checkUnfitEvery/4) {
		view, _ := s.cfg.Register.Watch()
		root, err := commitlog.DecodeRoot(view.Value)
		if errors.Is(err, api.Code_TOO_NEW) {
			return s.leave(ctx, err)
		}
		if err == nil && root.Store != s.cfg.Location {
			return s.leaveIfMisplaced(ctx, root)
		}
	}
	return nil
}

// maySign returns nil if the store accepts this server, and is still where the tree is.
func (s *Server) maySign() error {
	view, _ := s.cfg.Register.Watch()
	root, err := commitlog.DecodeRoot(view.Value)
	if err != nil || root.Store != s.cfg.Location {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the tree is no longer in this server's store")
	}
	return s.fitness.Load().refusal()
}

// inspectStore tells whoever makes a register where this server's store is, and whether a tree shows there.
func (s *Server) inspectStore(ctx context.Context, req *peer.InspectRequest) (*peer.Inspection, error) {
	at := s.cfg.Location
	found := &peer.Inspection{Endpoints: at.Endpoints, Bucket: at.Bucket, Prefix: at.Prefix, HasRoot: s.tree.Load() != nil}
	if found.GetHasRoot() {
		return found, nil
	}
	key, err := findOccupant(ctx, objstore.Retry(s.meter))
	switch {
	case errors.Is(err, objstore.ErrRefused):
		found.Denial = explainDenial(err).Error()
	case err != nil:
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "looking at the store: %v", err)
	}
	found.Occupant = key
	if found.Denial == "" {
		switch err := backup.WantNoBackups(ctx, objstore.Retry(s.meter)); {
		case errors.Is(err, api.Code_EXISTS):
			found.Backups = api.AsError(err).GetDetail()
		case err != nil:
			return nil, api.Errorf(api.Code_UNAVAILABLE, "", "looking at the store: %v", err)
		}
	}
	if !req.GetProbe() || s.cfg.Probe == nil || found.Denial != "" {
		return found, nil
	}
	result, err := s.probe(ctx, largestUsualObject)
	if err != nil {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "trying the store: %v", err)
	}
	found.Refuses, found.Versioned = result.refusal, result.Versioned
	return found, nil
}

// findOccupant returns the key of an object of any tree, or "" if none shows. The
// listing finds an old tree, and the marker one that is too young to be listed.
// A miss may make the store hide the marker for longer, but no server ever waits for it.
func findOccupant(ctx context.Context, store objstore.Store) (string, error) {
	key, err := firstKey(ctx, store, block.AllLogs)
	if key != "" || err != nil {
		return key, err
	}
	_, err = store.Get(ctx, markerKey, objstore.Range{})
	if errors.Is(err, objstore.ErrMissing) {
		return firstKey(ctx, store, markerKey)
	}
	if err != nil {
		return "", err
	}
	return markerKey, nil
}

func firstKey(ctx context.Context, store objstore.Store, prefix string) (string, error) {
	for object, err := range store.List(ctx, prefix, "") {
		return object.Key, err
	}
	return "", nil
}

// Init makes a new, empty tree on a set of running, blank members. It refuses a place where any of them sees a tree.
func Init(ctx context.Context, dial register.Dial, members []string) error {
	return InitWith(ctx, dial, members, InitOptions{})
}

// InitOptions are the choices for a new tree.
type InitOptions struct {
	Beside     bool // The place may hold other trees.
	Replicated bool // See commitlog.Root.
}

// InitWith is Init with options.
func InitWith(ctx context.Context, dial register.Dial, members []string, o InitOptions) error {
	all, err := inspectMembers(ctx, dial, members, new(peer.InspectRequest))
	if err != nil {
		return err
	}
	for i, found := range all {
		if found.GetBackups() != "" {
			return api.Errorf(api.Code_EXISTS, "", "%s: %s", members[i], found.GetBackups())
		}
		if found.GetOccupant() != "" && !o.Beside {
			return api.Errorf(api.Code_EXISTS, "", "the store already holds a tree (%s sees %q): start its members, or if their disks "+
				"are gone run 'coppice recover'; --beside makes another tree all the same", members[i], found.GetOccupant())
		}
	}
	root := commitlog.NewRoot()
	root.Store, root.Replicated = locationIn(all[0]), o.Replicated
	return register.Init(ctx, dial, members, root.Encode())
}

// InitAt makes a register with this root on a set of running, blank members, if their store is the root's.
func InitAt(ctx context.Context, dial register.Dial, members []string, root commitlog.Root) error {
	if err := WantBlankAt(ctx, dial, members, root.Store); err != nil {
		return err
	}
	return register.Init(ctx, dial, members, root.Encode())
}

// WantBlankAt waits for every member, and fails unless all are blank and have their store at one location. It changes nothing.
func WantBlankAt(ctx context.Context, dial register.Dial, members []string, at commitlog.Location) error {
	all, err := inspectMembers(ctx, dial, members, new(peer.InspectRequest))
	if err != nil {
		return err
	}
	if theirs := locationIn(all[0]); theirs != at {
		return api.Errorf(api.Code_INVALID, "", "the servers have another store than this command: on them, %s", theirs.Differences(at))
	}
	return nil
}

func locationIn(found *peer.Inspection) commitlog.Location {
	return commitlog.Location{Endpoints: found.GetEndpoints(), Bucket: found.GetBucket(), Prefix: found.GetPrefix()}
}

// inspectMembers waits for every member, and fails unless all are blank and are accepted by the same store.
func inspectMembers(
	ctx context.Context, dial register.Dial, members []string, req *peer.InspectRequest,
) ([]*peer.Inspection, error) {
	if len(members) == 0 {
		return nil, register.ErrInvalid
	}
	all := make([]*peer.Inspection, len(members))
	group, ctx := errgroup.WithContext(ctx)
	for i, address := range members {
		group.Go(func() (err error) {
			all[i], err = inspectMember(ctx, dial, address, req)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, found := range all {
		switch theirs, first := locationIn(found), locationIn(all[0]); {
		case found.GetHasRoot():
			return nil, fmt.Errorf("%w: %s has a tree", register.ErrExists, members[i])
		case theirs != first:
			return nil, api.Errorf(api.Code_INVALID, "", "%s has another store than %s: %s", members[i], members[0], theirs.Differences(first))
		case found.GetDenial() != "":
			return nil, api.Errorf(api.Code_DENIED, "", "%s: %s", members[i], found.GetDenial())
		}
	}
	return all, nil
}

func inspectMember(
	ctx context.Context, dial register.Dial, address string, req *peer.InspectRequest,
) (*peer.Inspection, error) {
	conn, err := dial(address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	for {
		found, err := peer.NewPeerClient(conn).Inspect(ctx, req)
		if err == nil {
			return found, nil
		}
		if !retry.Sleep(ctx, askAgainIn) {
			return nil, fmt.Errorf("no answer from %s, or from its store (%v): %w", address, err, ctx.Err())
		}
	}
}

// Relocate records that the tree is now in store, whose location is to. Every server that is set up for
// the old place then exits. It copies nothing, and refuses a store that shows no commit of the tree.
// Its caller should first look closer, with recovery.CheckCopy.
// The register goes on carrying the commits that the old place may lack, and the next committer stores them in the new.
// It waits out an election, or a register that is slow to answer, until ctx ends.
func Relocate(ctx context.Context, reg register.Register, store objstore.Store, to commitlog.Location) error {
	var doubt error // Once a swap's outcome is unknown, no later failure means that nothing happened.
	for {
		err := relocate(ctx, reg, store, to)
		switch {
		case err == nil:
			return nil
		case errors.Is(err, register.ErrUnknown):
			doubt = err
		case !errors.Is(err, register.ErrUnavailable):
			return cmp.Or(doubt, err)
		}
		if !retry.Sleep(ctx, 100*time.Millisecond) {
			return cmp.Or(doubt, err)
		}
	}
}

func relocate(ctx context.Context, reg register.Register, store objstore.Store, to commitlog.Location) error {
	copied := false
	for {
		old, err := reg.Read(ctx)
		if err != nil {
			return err
		}
		root, err := commitlog.DecodeRoot(old)
		if err != nil || root.Store == to {
			return err
		}
		if !copied && root.Head.Number > 1 { // version 1 has no objects
			key, err := firstKey(ctx, store, root.Tree.LogPrefix())
			if err != nil {
				return err
			}
			if key == "" {
				return api.Errorf(api.Code_NOT_FOUND, "", "the new place shows no commit of tree %s: copy the objects there first", root.Tree)
			}
			copied = true
			continue // the root has probably moved meanwhile
		}
		root.Store = to
		root.Epoch = root.Epoch.Next()
		if err := reg.Swap(ctx, old, root.Encode()); !errors.Is(err, register.ErrConflict) {
			return err
		}
	}
}
