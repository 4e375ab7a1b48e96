package gc

import (
	"cmp"
	"context"
	"errors"
	"sort"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// maxExpiries bounds the leases that are in memory at a time, on their way to being ended.
var maxExpiries = 1 << 16

// overdue returns the edits that end some leases whose time is up, from this key on. If there may be more, it says where.
func (c *collection) overdue(from string) (leases []edit, rest string, err error) {
	now := c.nowMs()
	downtime, err := c.catalog.Downtime()
	if err != nil {
		return nil, "", err
	}
	for lease, err := range catalog.Leases.Scan(c.catalog, from) {
		if err != nil {
			return nil, "", err
		}
		if len(leases) == maxExpiries {
			return leases, lease.Key, nil
		}
		if c.leaseEndMs(lease.Value, downtime) <= now {
			unrenewed := []catalog.Change{catalog.Leases.Set(lease.Key, lease.Value), downtime.Row()}
			if lease.Value.GetLasting() {
				unrenewed = append(unrenewed, c.stated.Rows()...)
			}
			leases = append(leases, edit{expect: unrenewed, change: catalog.EndLease(lease)})
		}
	}
	return leases, "", nil
}

// leaseEndMs returns the time from which a lease may be ended.
func (c *collection) leaseEndMs(lease *catalog.Lease, downtime catalog.Downtime) int64 {
	if lease.GetLasting() {
		return downtime.EndMs(lease) + max(0, c.trashLifetime()-api.MaxLease).Milliseconds()
	}
	return downtime.EndMs(lease)
}

// expire ends all the leases, and all the trash, whose time is up.
func (c *collection) expire(ctx context.Context) error {
	for from, more := "", true; more; more = from != "" {
		leases, rest, err := c.overdue(from)
		if err != nil {
			return err
		}
		c.cfg.AtPoint(ctx, BeforeExpiry)
		switch err := c.amend(ctx, leases...); {
		case err == nil:
			c.report.ExpiredLeases += uint64(len(leases))
		case !errors.Is(err, api.Code_CONFLICT): // one was renewed or used just in time; the others can wait
			return err
		}
		from = rest
	}
	if err := c.expireTrash(ctx); err != nil {
		return err
	}
	if err := c.expireRestores(ctx); err != nil {
		return err
	}
	return c.awaitTrashCheckpoint(ctx)
}

// horizonLimit returns the newest version that the horizon may move to. A state
// that was built on an older checkpoint than the horizon has refs that nothing keeps, so
// the limit is this server's base, or the checkpoint before while others may be behind.
func (c *collection) horizonLimit() uint64 {
	s, announcedMs := c.state, c.state.TimeMs
	for _, commit := range s.Since(s.Base) {
		if commit.Checkpoint.Number >= s.Base {
			announcedMs = commit.TimeMs
			break
		}
	}
	if c.nowMs()-announcedMs < c.cfg.slack().Milliseconds() {
		return s.Base - 1
	}
	return s.Base
}

// nextHorizon returns the horizon's checkpoint, and the newest one up to limit that history
// has no more need to reach behind.
func (c *collection) nextHorizon(limit uint64) (now, next *commitlog.Checkpoint, err error) {
	horizon, err := c.catalog.Horizon()
	if err != nil {
		return nil, nil, err
	}
	if now, err = c.checkpointAt(horizon); err != nil {
		return nil, nil, err
	}
	cutoff := c.nowMs() - c.history().Milliseconds()
	steps := sort.Search(int(max(limit, horizon)-horizon), func(i int) bool {
		checkpoint, checkpointErr := c.checkpointAt(horizon + uint64(i) + 1)
		err = cmp.Or(err, checkpointErr)
		return err != nil || checkpoint.TimeMs > cutoff
	})
	if err == nil {
		next, err = c.checkpointAt(horizon + uint64(steps))
	}
	return now, next, err
}

func (c *collection) checkpointAt(version uint64) (*commitlog.Checkpoint, error) {
	checkpoint, err := commitlog.CheckpointAt(c.catalog, version)
	if err == nil && checkpoint == nil {
		err = api.Errorf(api.Code_CORRUPT, "", "the catalog has no checkpoint for version %d, which is kept", version)
	}
	return checkpoint, err
}

// advanceHorizon commits the horizon, and only then takes the snapshot that says what is kept.
func (c *collection) advanceHorizon(ctx context.Context, limit uint64) (*kept, error) {
	now, next, err := c.nextHorizon(limit)
	if err != nil {
		return nil, err
	}
	c.cfg.AtPoint(ctx, BeforeHorizon)
	if next.Number > now.Number {
		advance := changing(catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: next.Number}))
		advance.expect = c.stated.Rows()
		if err := c.amend(ctx, advance); err != nil {
			return nil, err
		}
	}
	if !c.DryRun {
		c.trimNames(ctx)
	}
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	// With no horizon to commit, nothing above has shown that this collection is still the
	// last. If another has moved the horizon on, this catalog no longer keeps our checkpoint's blocks.
	if horizon, err := c.catalog.Horizon(); err != nil || horizon > next.Number {
		return nil, cmp.Or(err, error(errRevoked))
	}
	if c.state.Base < next.Number {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "", "this server has not adopted the horizon's checkpoint yet")
	}
	return c.keptFrom(next)
}
