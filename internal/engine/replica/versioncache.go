package replica

// A version between two checkpoints keeps its changes since the first in memory, with every node that they have copied.
// One can weigh as much as the tail. So the versions that are held and those that are being rebuilt share one limit:
// a rebuild takes room for the most that it may need, and the versions used longest ago make way.

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

var maxPublished = 64 // the newest: a client often comes back for the version that it was just told

const (
	// Each of those holds the nodes that the next one replaced, and Go's collector
	// must mark them all. So they may span only this many changes.
	maxPublishedChanges = 10_000
	maxOpened           = 64 // of those asked for by number
	maxBuilders         = 4  // versions being rebuilt at once
	openedLifetimeMs    = 10_000
	// defaultVersionBytes is the usual bound on the tail.
	defaultVersionBytes = 1280 << 20
	// A rebuild that needs less than the limit divided by lightShare takes no room, and so never waits behind a heavy one.
	lightShare = 16
)

// versionCache holds the older versions that are in memory.
type versionCache struct {
	builders chan struct{}
	limit    int
	room     *semaphore.Weighted // Rebuilds take from it.

	mu       sync.Mutex
	building int         // So much of the room is taken.
	newest   []published // the oldest first
	opened   []opened    // the last used last
	nowMs    int64       // by the commit log's clock
}

func newVersionCache(limit int) *versionCache {
	return &versionCache{builders: make(chan struct{}, maxBuilders), limit: limit, room: semaphore.NewWeighted(int64(limit))}
}

// LimitVersions bounds the memory of the older versions that are held, or being rebuilt. It must come before Run.
func (r *Replica) LimitVersions(bytes int) { r.versionCache = newVersionCache(bytes) }

type opened struct {
	*commitlog.Version
	usedMs int64
}

type published struct {
	*commitlog.Version
	changes int // of all versions published up to this one
}

func (s *versionCache) publish(state *commitlog.State) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := published{Version: new(state.Version)}
	if len(s.newest) > 0 {
		last := s.newest[len(s.newest)-1]
		now.changes = last.changes
		for _, c := range state.Since(max(last.Number, state.Base)) {
			now.changes += len(c.Changes)
		}
	}
	s.newest, s.nowMs = append(s.newest, now), now.TimeMs
	for len(s.newest) > maxPublished || now.changes-s.newest[0].changes > maxPublishedChanges {
		s.newest = slices.Delete(s.newest, 0, 1)
	}
	s.opened = slices.DeleteFunc(s.opened, func(o opened) bool { return o.usedMs < s.nowMs-openedLifetimeMs })
}

// keep holds a version, unless it is only a part of one.
func (s *versionCache) keep(v *commitlog.Version) {
	if v.Partial || len(v.Scope) > 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.opened = slices.DeleteFunc(s.opened, func(o opened) bool { return o.Number == v.Number })
	s.opened = append(s.opened, opened{v, s.nowMs})
	s.shrink(1) // Its reader holds it anyway, and may come back for the next page.
}

// shrink drops the versions that were used longest ago until the rest fit, but leaves at least so many.
func (s *versionCache) shrink(least int) {
	weight := s.building
	for _, o := range s.opened {
		weight += o.TailWeight
	}
	for len(s.opened) > maxOpened || len(s.opened) > least && weight > s.limit {
		weight -= s.opened[0].TailWeight
		s.opened = slices.Delete(s.opened, 0, 1)
	}
}

var errCrowded = errors.New("other versions are being rebuilt")

// rebuild calls build, and holds what that returns. Build must pass its weight to admit before it takes that much.
// If there is no room it must fail, so that it holds nothing while it waits, and it is then called again.
func (s *versionCache) rebuild(
	ctx context.Context, build func(admit func(weight int) error) (*commitlog.Version, error),
) (*commitlog.Version, error) {
	var wanted int
	var admitted bool
	enter := func() {
		admitted = true
		s.mu.Lock()
		defer s.mu.Unlock()
		s.building += wanted
		s.shrink(0)
	}
	admit := func(weight int) error {
		if admitted || weight < s.limit/lightShare {
			return nil
		}
		wanted = min(weight, s.limit)
		if !s.room.TryAcquire(int64(wanted)) {
			return errCrowded
		}
		enter()
		return nil
	}
	inTurn := func() (*commitlog.Version, error) {
		select {
		case s.builders <- struct{}{}:
			defer func() { <-s.builders }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		return build(admit)
	}
	v, err := inTurn()
	if errors.Is(err, errCrowded) {
		if err := s.room.Acquire(ctx, int64(wanted)); err != nil {
			return nil, err
		}
		enter()
		v, err = inTurn()
	}
	if admitted {
		s.mu.Lock()
		s.building -= wanted
		s.mu.Unlock()
		defer s.room.Release(int64(wanted))
	}
	if err == nil {
		s.keep(v) // One that has waited for the same version finds it here.
	}
	return v, err
}

// nearest returns the newest version at or before number, built on the newest checkpoint; or nil.
func (s *versionCache) nearest(number uint64) (best *commitlog.Version) {
	s.mu.Lock()
	defer s.mu.Unlock()
	consider := func(v *commitlog.Version) {
		if v.Number <= number && (best == nil || v.Number > best.Number || v.Number == best.Number && v.Base > best.Base) {
			best = v
		}
	}
	for _, p := range s.newest {
		consider(p.Version)
	}
	for _, o := range s.opened {
		consider(o.Version)
	}
	return best
}
