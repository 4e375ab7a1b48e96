package cli

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// takeFlags are the flags of the backup command itself.
type takeFlags struct {
	*backupFlags
	full, quick, follow bool
	pause               time.Duration
	keepDays            int
	set                 *pflag.FlagSet
}

func (f *takeFlags) add(flags *pflag.FlagSet) {
	f.set = flags
	flags.BoolVar(&f.full, "full", false, "read the whole tree, and every object in the place")
	flags.BoolVar(&f.quick, "quick", false, "list only a share of the place, as --follow does, and trust that it has the rest")
	flags.BoolVar(&f.follow, "follow", false, "go on taking backups, and prune the older ones of those")
	flags.DurationVar(&f.pause, "pause", time.Minute, "with --follow, the time between two backups")
	flags.IntVar(&f.keepDays, "keep-days", 7, "with --follow, for how many days to keep one backup of each")
}

func (f *takeFlags) check() error {
	switch {
	case !f.follow && (f.set.Changed("pause") || f.set.Changed("keep-days")):
		return usagef("--pause and --keep-days need --follow")
	case f.quick && f.full:
		return usagef("give --quick or --full, not both")
	case f.pause <= 0 || f.keepDays < 1:
		return usagef("--pause and --keep-days must be above 0")
	}
	return nil
}

// backupRun is one run of the backup command.
type backupRun struct {
	*invocation
	flags    *takeFlags
	stores   *backupStores // They are opened once a root has said where the tree is.
	printing sync.Mutex    // A follower prunes beside its backups.
}

func (in *invocation) backup(f *takeFlags) error {
	if err := f.check(); err != nil {
		return err
	}
	r := &backupRun{invocation: in, flags: f}
	for {
		err := in.connected(func(*invocation) error { return r.run() })
		if err == nil || !f.follow || !api.CodeOf(err).Transient() {
			return err
		}
		if err := r.unlessPassing(err); err != nil || !retry.Sleep(in.ctx, f.pause) {
			return err
		}
	}
}

// run returns a follower's passing error only if no server has yet said where the tree is.
func (r *backupRun) run() error {
	f := r.flags
	err := r.take(nil)
	if r.stores == nil {
		return err
	}
	defer r.stores.close()
	if !f.follow {
		return err
	}
	if err := r.unlessPassing(err); err != nil {
		return err
	}
	follower := backup.Follower{
		Store: r.stores.backups, Settle: f.settle, Pause: f.pause, KeepDays: f.keepDays, Pruned: r.pruned,
		Take: func(_ context.Context, to objstore.Store) error { return r.unlessPassing(r.take(to)) },
	}
	if err := follower.Run(r.ctx); r.ctx.Err() == nil {
		return err
	}
	return nil
}

// unlessPassing returns an error that ends a follower. It only prints one that another try may get past.
func (r *backupRun) unlessPassing(err error) error {
	for _, lasting := range []error{api.Code_EXISTS, api.Code_DENIED, codec.ErrTooNew, objstore.ErrRefused, errRelocated} {
		if errors.Is(err, lasting) {
			return err
		}
	}
	if err != nil && r.ctx.Err() == nil {
		r.say(func() { r.warn("the backup has failed, and another will follow: %v", err) })
	}
	return nil
}

func (r *backupRun) pruned(pruned *backup.Pruned, err error) {
	r.say(func() {
		if err != nil {
			r.warn("the prune has failed, and another will follow: %v", err)
			return
		}
		r.printPruned(pruned, false)
	})
}

// say prints at once. The backups matter more than the report of them, so it ignores a failure.
func (r *backupRun) say(print func()) {
	r.printing.Lock()
	defer r.printing.Unlock()
	print()
	_ = r.flush()
}

// take makes one backup. If to is not nil, it stands for the place of the backups.
func (r *backupRun) take(to objstore.Store) error {
	var first *backup.Copier
	m, err := r.try(to, func(c *backup.Copier) {
		first = c
		c.Full, c.Quick = r.flags.full, r.flags.quick || r.flags.follow
	})
	if errors.Is(err, backup.ErrReleasedTooSoon) {
		r.say(func() { r.warn("%v: starting again, with collection off to the end", err) })
		m, err = r.try(to, func(c *backup.Copier) { c.Full, c.Release, c.Unsound = true, nil, first.Unsound })
	}
	if err != nil {
		return err
	}
	r.flags.full = false // A follower takes full backups until one has succeeded.
	ctx, cancel := r.forOneAnswer()
	defer cancel()
	record := backupLease{client: r.client, follower: r.flags.follow, timeMs: m.TimeMs}
	if _, err := record.send(ctx, api.HoldCollectionRequest_FINISH); err != nil {
		r.say(func() { r.warn("the backup is complete, but the servers' metrics may not show it: %v", err) })
	}
	return nil
}

func (r *backupRun) try(to objstore.Store, adjust func(*backup.Copier)) (m *backup.Manifest, err error) {
	work := func(ctx context.Context, root commitlog.Root, confirm func() error, release func()) (err error) {
		if err := r.openStores(root.Store); err != nil {
			return err
		}
		if to == nil {
			to = r.stores.backups
		}
		copier := r.flags.newCopier(r.stores.tree, to)
		copier.Confirm, copier.Release, copier.Followed = confirm, release, r.flags.follow
		copier.ReadBack = r.flags.full
		adjust(copier)
		m, err = copier.Take(ctx, root, func(d *api.Damage) { r.say(func() { r.printDamage(d) }) })
		if m != nil {
			r.say(func() { r.printCopy(m, copier) })
		}
		return midway(err)
	}
	err = r.withoutCollection(r.flags.follow, work)
	return m, err
}

// errRelocated ends a follower, which cannot know whether its credentials, and the place of the backups, have moved too.
var errRelocated = errors.New("the tree has been relocated since this command began: start it again")

// openStores opens the stores unless they are open, and checks that the tree is in the one.
func (r *backupRun) openStores(at commitlog.Location) error {
	f := r.flags.backupFlags
	if r.stores != nil {
		if server.LocationOf(f.tree.config) != at {
			return errRelocated
		}
		return nil
	}
	// The root has only a digest of a long setting, which it marks with a '#'.
	if f.tree.url == "" && !strings.Contains(at.Endpoints+at.Bucket+at.Prefix, "#") {
		f.tree.url = "s3://" + path.Join(at.Bucket, at.Prefix)
		f.tree.defaultTo(r.ctx, at)
	}
	stores, err := f.open(r.ctx, r.args[0])
	if err != nil {
		return err
	}
	err = server.LocationOf(f.tree.config).Match(at)
	if err == nil && server.LocationOf(f.backups.config) == at {
		err = usagef("a backup needs another place than the tree's own")
	}
	if err != nil {
		stores.close()
		return err
	}
	r.stores = &stores
	return nil
}
