package gc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
)

// Each backup holds collection off by a lease of its own, apart from the operator's switch. All those leases
// share one row, so that a commit of the collector can expect that there is none. A lease ends only by a commit,
// and is never renewed after that. So a renewal proves that nothing has been collected since the lease was taken.

var errBackupLapsed = api.Errorf(api.Code_EXPIRED, "", "the backup was silent for too long, and collection has resumed")

// BackupLifetime is how long a silent backup holds collection off.
func (g *Collector) BackupLifetime() time.Duration {
	return min(max(g.cfg.History/2, 15*time.Second), time.Minute)
}

// HoldForBackup takes, renews or drops a backup's lease. A collection under way commits nothing more once there is one.
func (g *Collector) HoldForBackup(ctx context.Context, nonce uint64, step api.HoldCollectionRequest_Step) error {
	for {
		c := &collection{Collector: g}
		if err := c.look(ctx); err != nil {
			return err
		}
		old, err := c.backups()
		if err != nil {
			return err
		}
		next := slices.DeleteFunc(slices.Clone(old), func(l *catalog.BackupLease) bool { return l.GetNonce() == nonce })
		if step == api.HoldCollectionRequest_RENEW && len(next) == len(old) {
			return errBackupLapsed
		}
		if step != api.HoldCollectionRequest_DROP {
			downtime, err := c.catalog.Downtime()
			if err != nil {
				return err
			}
			expires := c.nowMs() + g.BackupLifetime().Milliseconds()
			next = append(next, &catalog.BackupLease{Nonce: nonce, ExpiresMs: expires, DowntimeMs: uint64(downtime)})
		}
		if err := c.replaceBackups(ctx, old, next); !errors.Is(err, api.Code_CONFLICT) {
			return err
		}
	}
}

// endSilentBackups ends the backups' leases whose time is up, and then takes a new snapshot.
func (c *collection) endSilentBackups(ctx context.Context) error {
	old, err := c.backups()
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
	if err := c.replaceBackups(ctx, old, live, downtime.Row()); err != nil && !errors.Is(err, api.Code_CONFLICT) {
		return err
	}
	return c.look(ctx)
}

func (c *collection) backups() ([]*catalog.BackupLease, error) {
	row, err := catalog.Backups.Get(c.catalog, "")
	return row.Value.GetLeases(), err
}

func (c *collection) replaceBackups(ctx context.Context, old, next []*catalog.BackupLease, expect ...catalog.Change) error {
	expect = append(expect, backupsRow(old))
	_, err := c.cfg.Commit(ctx, &commit.Amendment{Expect: commit.RowsOf(expect...), Change: commit.RowsOf(backupsRow(next))})
	return err
}

func backupsRow(leases []*catalog.BackupLease) catalog.Change {
	if len(leases) == 0 {
		return catalog.Backups.Delete("")
	}
	return catalog.Backups.Set("", &catalog.BackupLeases{Leases: leases})
}
