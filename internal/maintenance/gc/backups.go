package gc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// Each backup holds collection off by a lease of its own, apart from the operator's switch. All those leases
// share one row, so that a commit of the collector can expect that there is none. A lease ends only by a commit,
// and is never renewed after that. So a renewal proves that nothing has been collected since the lease was taken.
//
// A follower takes a backup every minute or two, and no collection would ever end between them. So its leases are in
// another row, and stop no commit. But between condemning objects and deleting them, the collector waits for the
// followers' leases that it then finds. A backup that begins later starts from a state that does not need the objects.

var errBackupLapsed = api.Errorf(api.Code_EXPIRED, "", "the backup was silent for too long, and collection has resumed")

// BackupLifetime is how long a silent backup holds collection off.
func (g *Collector) BackupLifetime() time.Duration {
	return min(max(g.cfg.History/2, 15*time.Second), time.Minute)
}

// HoldForBackup takes, renews or drops a backup's lease, or records a finished backup.
func (g *Collector) HoldForBackup(ctx context.Context, req *api.HoldCollectionRequest) error {
	key, setting, step := catalog.SingleBackups, catalog.BackedUpKey, req.GetStep()
	if req.GetFollower() {
		key, setting = catalog.FollowedBackups, catalog.FollowedKey
	}
	if step == api.HoldCollectionRequest_FINISH {
		row := catalog.Settings.Set(setting, &catalog.Setting{Value: uint64(max(0, req.GetTimeMs()))})
		_, err := g.cfg.Commit(ctx, &commit.Amendment{Change: commit.RowsOf(row)})
		return err
	}
	for {
		c := &collection{Collector: g}
		if err := c.look(ctx); err != nil {
			return err
		}
		old, err := c.backups(key)
		if err != nil {
			return err
		}
		next := slices.DeleteFunc(slices.Clone(old), hasNonce(req.GetNonce()))
		if step == api.HoldCollectionRequest_RENEW && len(next) == len(old) {
			return errBackupLapsed
		}
		if step != api.HoldCollectionRequest_DROP {
			downtime, err := c.catalog.Downtime()
			if err != nil {
				return err
			}
			expires := c.nowMs() + g.BackupLifetime().Milliseconds()
			lease := &catalog.BackupLease{Nonce: req.GetNonce(), ExpiresMs: expires, DowntimeMs: uint64(downtime)}
			next = append(next, lease)
		}
		if err := c.replaceBackups(ctx, key, old, next); !errors.Is(err, api.Code_CONFLICT) {
			return err
		}
	}
}

func hasNonce(nonce uint64) func(*catalog.BackupLease) bool {
	return func(l *catalog.BackupLease) bool { return l.GetNonce() == nonce }
}

// AwaitingBackup is the step of a collection that waits for a follower.
const AwaitingBackup = "waiting for a backup"

// HeldByFollower reports whether a collection has been waiting for a follower for longer than a routine backup takes.
func (g *Collector) HeldByFollower() bool {
	since := g.awaitingSince.Load()
	return since != nil && time.Since(*since) > 30*time.Second
}

// awaitFollowers returns once no backup can need what has been condemned so far.
func (c *collection) awaitFollowers(ctx context.Context) error {
	if c.DryRun {
		return nil
	}
	awaited, err := c.followers(ctx)
	if err != nil {
		return err
	}
	if len(awaited) == 0 {
		return nil
	}
	defer c.step(c.report.GetStep())
	c.step(AwaitingBackup)
	c.awaitingSince.Store(new(time.Now()))
	defer c.awaitingSince.Store(nil)
	for len(awaited) > 0 {
		if !retry.Sleep(ctx, showPause) {
			return ctx.Err()
		}
		live, err := c.followers(ctx)
		if err != nil {
			return err
		}
		awaited = slices.DeleteFunc(awaited, func(l *catalog.BackupLease) bool {
			return !slices.ContainsFunc(live, hasNonce(l.GetNonce()))
		})
	}
	return nil
}

// followers returns the leases that followers have now.
func (g *Collector) followers(ctx context.Context) ([]*catalog.BackupLease, error) {
	c := &collection{Collector: g}
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	if err := c.endSilentBackups(ctx, catalog.FollowedBackups); err != nil {
		return nil, err
	}
	return c.backups(catalog.FollowedBackups)
}

// endSilentBackups ends the leases in one row whose time is up, and then takes a new snapshot.
func (c *collection) endSilentBackups(ctx context.Context, key string) error {
	old, err := c.backups(key)
	if err != nil {
		return err
	}
	downtime, err := c.catalog.Downtime()
	if err != nil {
		return err
	}
	now := c.nowMs()
	live := slices.DeleteFunc(slices.Clone(old), func(l *catalog.BackupLease) bool { return downtime.EndMs(l) <= now })
	if len(live) == len(old) || c.DryRun {
		return nil
	}
	if err := c.replaceBackups(ctx, key, old, live, downtime.Row()); err != nil && !errors.Is(err, api.Code_CONFLICT) {
		return err
	}
	return c.look(ctx)
}

func (c *collection) backups(key string) ([]*catalog.BackupLease, error) {
	row, err := catalog.Backups.Get(c.catalog, key)
	return row.Value.GetLeases(), err
}

func (c *collection) replaceBackups(
	ctx context.Context, key string, old, next []*catalog.BackupLease, expect ...catalog.Change,
) error {
	expect = append(expect, backupsRow(key, old))
	amendment := &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(backupsRow(key, next))}
	_, err := c.cfg.Commit(ctx, amendment)
	return err
}

func backupsRow(key string, leases []*catalog.BackupLease) catalog.Change {
	if len(leases) == 0 {
		return catalog.Backups.Delete(key)
	}
	return catalog.Backups.Set(key, &catalog.BackupLeases{Leases: leases})
}
