package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// backupFlags say where the tree is, and how the store of its backups differs from that.
type backupFlags struct {
	tree, backups storeFlags
	settle        time.Duration
}

func (f *backupFlags) add(flags *pflag.FlagSet) {
	f.tree.add(flags)
	b := &f.backups
	flags.StringSliceVar(&b.config.Endpoints, "backup-endpoint", nil, "the `URL`s of the backups' store (default: as for --store)")
	flags.StringVar(&b.config.Region, "backup-region", "", "its region (default: as for --store)")
	flags.StringVar(&b.config.AccessKey, "backup-access-key", "", "its access key (default: as for --store)")
	flags.StringVar(&b.secretFile, "backup-secret-key-file", "", "a `FILE` that holds its secret key (default: as for --store)")
	flags.StringVar(&b.config.EncryptionKey, "backup-sse-kms-key", "", "the `ID` of its KMS key (default: as for --store)")
}

// addSettle is for the commands that copy into a place.
func (f *backupFlags) addSettle(flags *pflag.FlagSet) {
	flags.DurationVar(&f.settle, "settle", backup.DefaultSettle, "how long the store may still show a deleted object, or not list a new one")
}

func (f *backupFlags) newCopier(from, to objstore.Store) *backup.Copier {
	copier := backup.NewCopier(from, to)
	copier.Settle = f.settle
	return copier
}

// openBackups refuses a place that servers use, where a prune would delete their objects.
func (f *backupFlags) openBackups(ctx context.Context, url string) (*objstore.S3, error) {
	b, tree := &f.backups, f.tree.config
	b.url = url
	if len(b.config.Endpoints) == 0 {
		b.config.Endpoints = tree.Endpoints
	}
	b.secretFile = cmp.Or(b.secretFile, f.tree.secretFile)
	b.config.Region = cmp.Or(b.config.Region, tree.Region)
	b.config.AccessKey = cmp.Or(b.config.AccessKey, tree.AccessKey)
	b.config.SecretKey = tree.SecretKey
	b.config.Encryption = tree.Encryption
	b.config.EncryptionKey = cmp.Or(b.config.EncryptionKey, tree.EncryptionKey)
	if _, err := objstore.ParseURL(url); err != nil {
		return nil, usagef("the place of the backups: %v", err)
	}
	s3, err := b.open(ctx)
	if err != nil {
		return nil, err
	}
	if err := wantNoTree(ctx, objstore.Retry(s3), url); err != nil {
		s3.Close()
		return nil, err
	}
	return s3, nil
}

func holdsTree(ctx context.Context, store objstore.Store) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	return server.HoldsTree(ctx, store)
}

func wantNoTree(ctx context.Context, store objstore.Store, url string) error {
	used, err := holdsTree(ctx, store)
	if used {
		return api.Errorf(api.Code_EXISTS, "", "servers keep a tree in %s: choose another place", url)
	}
	return err
}

func wantTree(ctx context.Context, store objstore.Store) error {
	used, err := holdsTree(ctx, store)
	if err == nil && !used {
		return usagef("--store shows no tree: give it the servers' own flags")
	}
	return err
}

// backupStores are the tree's store and that of its backups.
type backupStores struct {
	tree, backups objstore.Store
	close         func()
}

func (f *backupFlags) open(ctx context.Context, url string) (backupStores, error) {
	tree, err := f.tree.open(ctx)
	if err != nil {
		return backupStores{}, err
	}
	backups, err := f.openBackups(ctx, url)
	if err != nil {
		tree.Close()
		return backupStores{}, err
	}
	return backupStores{objstore.Retry(objstore.FailWhenFull(tree, f.tree.url)), objstore.Retry(objstore.FailWhenFull(backups, url)), func() {
		tree.Close()
		backups.Close()
	}}, nil
}

func backupCommand() *cobra.Command {
	var f backupFlags
	take := takeFlags{backupFlags: &f}
	cmd := timedCommand(&cobra.Command{
		Use:   "backup s3://BUCKET/PREFIX",
		Short: "Copy the newest version, the named ones and the trash to another bucket",
		Long: `Copy the newest version, the named versions and the trash to another bucket,
while writes go on. Only what has changed since the last backup is read and
copied, so the same command makes the next backup, and resumes one that was cut
short. History is left out, and so are the objects that imported files refer to.
Each run also lists the place, and copies again what that has lost. It reads a
share of the older objects, and replaces those that have rotted.

With --follow it runs until it is interrupted, and keeps the place within minutes
of the tree. Of these backups it keeps the newest, one for each hour of the last
day, and one for each of --keep-days days. It never deletes any other.

The objects pass through this command, which needs an admin's token and the
credentials of both stores. --store is by default where the servers have it.

Collection is off until the command has copied what is new; with --follow, only
its deletes wait. It resumes within a few minutes if the command dies. A place
takes the backups of one tree only, so a tree that was restored needs a new one.

If the tree is damaged, the command names the damage, backs up all the rest, and
exits with code 10. Such a backup does not count towards 'prune --keep'.`,
		Example: "  coppice backup s3://vault/tree\n  coppice backup --follow s3://vault/tree",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error { return in.backup(&take) })
	take.add(cmd.Flags())
	f.add(cmd.PersistentFlags())
	f.addSettle(cmd.Flags())
	cmd.AddCommand(backupListCommand(&f), backupPruneCommand(&f), backupRestoreCommand(&f), backupGetCommand(&f))
	return cmd
}

func describeBackup(m *backup.Manifest) object {
	return object{"id": m.ID, "tree": m.Tree, "version": m.Version, "time_ms": m.TimeMs, "objects": m.Objects, "bytes": m.Bytes, "damaged": m.Damaged}
}

// flawsOf is what follows the description of a backup of a damaged tree.
func flawsOf(m *backup.Manifest) string {
	if m.Damaged == 0 {
		return ""
	}
	return fmt.Sprintf("; INCOMPLETE, since the tree was damaged in %d places", m.Damaged)
}

func (p *printer) printCopy(m *backup.Manifest, c *backup.Copier) {
	fields := describeBackup(m)
	fields["copied_objects"] = c.Objects.Load()
	fields["copied_bytes"] = c.Bytes.Load()
	fields["reread_objects"], fields["rotten_objects"] = c.Reread.Load(), c.Rotten.Load()
	fields["vanished_objects"], fields["full"] = c.Vanished.Load(), c.Full
	fields["imported_files"], fields["imported_bytes"] = m.Imported.References, m.Imported.Bytes
	p.print(fields, "backup   %s: version %d, of %s%s\ncopied   %d objects, %s; %d were there already",
		m.ID, m.Version, clock(time.UnixMilli(m.TimeMs)), flawsOf(m), c.Objects.Load(), humanize.IBytes(c.Bytes.Load()),
		max(c.Skipped.Load(), c.Inherited))
	if p.json != nil {
		return
	}
	if bad := c.Rotten.Load() + c.Vanished.Load(); c.Reread.Load()+bad > 0 {
		p.print(nil, "checked  %d of those; %d had rotted or gone, and were copied again", max(c.Reread.Load(), bad), bad)
	}
	if m.Imported.References > 0 {
		p.print(nil, "left out the objects of %d imported files, %s: their own buckets need a backup too",
			m.Imported.References, humanize.IBytes(m.Imported.Bytes))
	}
}

func (p *printer) printBackups(all []*backup.Manifest) {
	for _, m := range all {
		p.print(describeBackup(m), "%s  version %d, %d objects, %s%s", m.ID, m.Version, m.Objects, humanize.IBytes(m.Bytes), flawsOf(m))
	}
}

// onBackups makes cmd one that needs only the place of the backups, which is its argument.
func onBackups(cmd *cobra.Command, f *backupFlags, run func(context.Context, *printer, objstore.Store) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s3, err := f.openBackups(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		defer s3.Close()
		p := newPrinter(cmd)
		return errors.Join(run(cmd.Context(), p, objstore.Retry(s3)), p.flush())
	}
	return cmd
}

func backupListCommand(f *backupFlags) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list s3://BUCKET/PREFIX",
		Short:   "List the finished backups, the oldest first",
		Example: "  coppice backup list s3://vault/tree",
	}
	return onBackups(cmd, f, func(ctx context.Context, p *printer, store objstore.Store) error {
		all, err := backup.List(ctx, store)
		p.printBackups(all)
		if err != nil {
			return err
		}
		orphans, err := backup.Orphans(ctx, store)
		for _, id := range orphans {
			fmt.Fprintf(cmd.ErrOrStderr(), "backup %s has no manifest: a restore reads the spare, until a prune gives it up\n", id)
		}
		return err
	})
}

func backupPruneCommand(f *backupFlags) *cobra.Command {
	var o backup.PruneOptions
	cmd := onBackups(&cobra.Command{
		Use:   "prune --keep N s3://BUCKET/PREFIX",
		Short: "Delete all but the newest backups",
		Long: `Delete all but the newest backups, and the objects that only they need.
A backup of a damaged tree does not count towards --keep. Nothing is deleted if
the place has the backups of two trees, or if the oldest backup that stays has lost
an object that is newer than those that go: it reads each of those.
'backup --follow' prunes by itself.
Do not run it while a backup is being taken to the same place. One that it finds
under way fails, and it then starts again. One that begins while it is deleting
makes it stop.`,
		Example: "  coppice backup prune --keep 7 s3://vault/tree",
	}, f, func(ctx context.Context, p *printer, store objstore.Store) error {
		if o.Keep < 1 {
			return usagef("prune needs --keep, of 1 or more")
		}
		pruned, err := backup.Prune(ctx, store, o)
		if err != nil {
			return hint(midway(err), api.Code_CORRUPT, "'coppice backup --full' copies again what is missing or damaged, if the tree still has it; "+
				"to give a backup up, delete its object under backups/, and prune again")
		}
		p.printBackups(pruned.Backups)
		p.printPruned(pruned, o.DryRun)
		return nil
	})
	cmd.Flags().IntVar(&o.Keep, "keep", 0, "how many backups to keep")
	cmd.Flags().DurationVar(&o.Settle, "settle", recovery.DefaultSettle, "how long to wait, twice before deleting and once after; well over the time that the store's listings lag")
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "say what would be deleted, and change nothing")
	return cmd
}

func (p *printer) printPruned(pruned *backup.Pruned, dryRun bool) {
	verb := "deleted"
	if dryRun {
		verb = "would delete"
	}
	fields := object{"backups": len(pruned.Backups), "objects": pruned.Objects, "bytes": pruned.Bytes, "dry_run": dryRun}
	var others string
	if len(pruned.Orphans) > 0 {
		fields["without_manifest"] = pruned.Orphans
		others = "; given up for lack of a manifest: " + strings.Join(pruned.Orphans, " ")
	}
	p.print(fields, "%s %d backups: %d objects, %s%s", verb, len(pruned.Backups), pruned.Objects, humanize.IBytes(pruned.Bytes), others)
}

// restoreFlags are the flags of the backup restore command.
type restoreFlags struct {
	*backupFlags
	id         string
	acceptLoss bool
	keys       keyFlags
	members    []string
	timeout    time.Duration
}

func backupRestoreCommand(places *backupFlags) *cobra.Command {
	f := restoreFlags{backupFlags: places}
	cmd := &cobra.Command{
		Use:   "restore s3://BUCKET/PREFIX",
		Short: "Start a new cluster from a backup",
		Long: `Copy a backup into --store, an empty place, and give its tree to running servers
that have none. They need that --store, and the keys of the old cluster. If the
command is cut short, run it again, unless 'coppice status' shows the tree.
Collection is off until 'coppice gc --resume'.
Every token is suspended until 'coppice token confirm' names it.
The new cluster needs a new place for its own backups.

It refuses a place that holds a tree, backups, or part of another backup. But
without --id or --accept-loss it goes on from its own run on an earlier backup.`,
		Example: "  coppice backup restore s3://vault/tree --store s3://new/tree --keys keys --peers a:7300,b:7300,c:7300",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(f.members) == 0 {
				return usagef("restore needs --peers")
			}
			p := newPrinter(cmd)
			return errors.Join(f.run(cmd.Context(), p, args[0]), p.flush())
		},
	}
	f.keys.add(cmd.Flags())
	f.addSettle(cmd.Flags())
	cmd.Flags().StringVar(&f.id, "id", "", "which backup (default: the newest, if it is complete)")
	cmd.Flags().BoolVar(&f.acceptLoss, "accept-loss", false, "take an incomplete backup, and go on without its missing or damaged objects")
	cmd.Flags().StringSliceVar(&f.members, "peers", nil, "the `ADDRESS`es of the new register's members, running and blank")
	cmd.Flags().DurationVar(&f.timeout, "timeout", 2*time.Minute, "how long to wait for the members")
	return cmd
}

func (f *restoreFlags) run(ctx context.Context, p *printer, url string) error {
	keys, err := f.keys.load()
	if err != nil {
		return err
	}
	dial := server.Dialer(keys.DialOptions()...)
	stores, err := f.open(ctx, url)
	if err != nil {
		return err
	}
	defer stores.close()
	location := server.LocationOf(f.tree.config)
	if location == server.LocationOf(f.backups.config) {
		return usagef("--store must be another place than that of the backups, which collection would ruin")
	}
	if err := wantNoTree(ctx, stores.tree, f.tree.url); err != nil {
		return err
	}
	if err := backup.WantNoBackups(ctx, stores.tree); err != nil {
		return err
	}
	begun, err := awaitBlank(ctx, dial, f.members, location, f.timeout)
	if err != nil {
		return err
	}
	copier := f.newCopier(stores.backups, stores.tree)
	m, err := copier.Choose(ctx, f.id)
	if err != nil {
		return err
	}
	if m.Damaged > 0 && f.id == "" && !f.acceptLoss {
		return refuseIncomplete(ctx, stores.backups, m)
	}
	if begun != nil && !m.RestoresTo(*begun) {
		return errNotBlank
	}
	if f.acceptLoss {
		var printing sync.Mutex
		copier.AcceptLoss = true
		copier.Lost = func(err error) error {
			printing.Lock()
			defer printing.Unlock()
			p.printDamage(&api.Damage{Holder: "the backup", Detail: api.AsError(err).GetDetail()})
			return nil
		}
	}
	copier.Begun = begun != nil
	copier.Start = func(ctx context.Context, root commitlog.Root) error {
		root.Store = location
		ctx, cancel := context.WithTimeout(ctx, f.timeout)
		defer cancel()
		err := server.InitAt(ctx, dial, f.members, *cmp.Or(begun, &root))
		if errors.Is(err, register.ErrExists) {
			return errNotBlank
		}
		return err
	}
	m, _, err = copier.RestoreKept(ctx, m, f.id == "" && begun == nil)
	if errors.Is(err, api.Code_EXPIRED) {
		return hintedError{err, "another backup needs another place; without --id, a restore goes on with the newest complete one"}
	}
	if err != nil {
		return hint(midway(err), api.Code_CORRUPT, "--accept-loss restores the rest of this backup; another --id needs another place")
	}
	p.printCopy(m, copier)
	if keys != nil {
		p.printSuspension()
	}
	p.print(object{"collecting": false}, "collection is off: check with 'coppice fsck --data', and then run 'coppice gc --resume'")
	return nil
}

// refuseIncomplete refuses a backup of a damaged tree, and names the newest sound one.
func refuseIncomplete(ctx context.Context, backups objstore.Store, m *backup.Manifest) error {
	advice := "no backup there is complete"
	all, _ := backup.List(ctx, backups) // After an error too, it has those that could be read.
	for _, other := range all {
		if other.Damaged == 0 {
			advice = fmt.Sprintf("--id %s is the newest complete one", other.ID)
		}
	}
	return hintedError{
		api.Errorf(api.Code_CORRUPT, "", "the newest backup is %s%s", m.ID, flawsOf(m)),
		"nothing was changed; " + advice + ", and --accept-loss takes this one",
	}
}
