package cli

import (
	"cmp"
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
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
	return backupStores{objstore.Retry(tree), objstore.Retry(backups), func() {
		tree.Close()
		backups.Close()
	}}, nil
}

func backupCommand() *cobra.Command {
	var f backupFlags
	cmd := clientCommand(&cobra.Command{
		Use:   "backup s3://BUCKET/PREFIX",
		Short: "Copy the newest version, the named ones and the trash to another bucket",
		Long: `Copy the newest version, the named versions and the trash to another bucket,
while writes go on. Only what is not there yet is copied, so the same command
makes the next backup, and resumes one that was cut short. History is left out,
and so are the objects that imported files refer to.

The objects pass through this command, which needs an admin's token and the
credentials of both stores. --store is by default where the servers have it.

Collection is off meanwhile. If the command is killed outright it stays off,
as 'coppice status' says, until 'coppice gc --resume'.`,
		Example: "  coppice backup s3://vault/tree",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error { return in.backup(&f) })
	f.add(cmd.PersistentFlags())
	f.addSettle(cmd.Flags())
	cmd.AddCommand(backupListCommand(&f), backupPruneCommand(&f), backupRestoreCommand(&f))
	return cmd
}

// setCollection is not cancelled with the command, so that an interrupt cannot leave collection off.
func (in *invocation) setCollection(on bool) (answer *api.SwitchCollectionResponse, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(in.ctx), answerTimeout)
	defer cancel()
	err = in.client.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		answer, err = api.NewAdminClient(conn).SwitchCollection(ctx, &api.SwitchCollectionRequest{On: on})
		return err
	})
	return answer, err
}

func (in *invocation) backup(f *backupFlags) error {
	paused, err := in.setCollection(false)
	if err != nil {
		return err
	}
	err = in.backupFrom(f, paused.GetRoot())
	if !paused.GetWasOn() {
		in.warn("collection was off already, and stays off until 'coppice gc --resume'")
		return err
	}
	if _, resumeErr := in.setCollection(true); resumeErr != nil {
		return errors.Join(err, hintedError{resumeErr, "collection may still be off: run 'coppice gc --resume'"})
	}
	return err
}

func (in *invocation) backupFrom(f *backupFlags, encodedRoot []byte) error {
	root, err := commitlog.DecodeRoot(encodedRoot)
	if err != nil {
		return err
	}
	// The root has only a digest of a long setting, which it marks with a '#'.
	if at := root.Store; f.tree.url == "" && !strings.Contains(at.Endpoints+at.Bucket+at.Prefix, "#") {
		f.tree.url = "s3://" + path.Join(at.Bucket, at.Prefix)
		if len(f.tree.config.Endpoints) == 0 && at.Endpoints != "" {
			f.tree.config.Endpoints = strings.Split(at.Endpoints, ",")
		}
	}
	stores, err := f.open(in.ctx, in.args[0])
	if err != nil {
		return err
	}
	defer stores.close()
	if err := server.LocationOf(f.tree.config).Match(root.Store); err != nil {
		return err
	}
	if server.LocationOf(f.backups.config) == root.Store {
		return usagef("a backup needs another place than the tree's own")
	}
	copier := f.newCopier(stores.tree, stores.backups)
	m, err := copier.Take(in.ctx, root, func(d *api.Damage) {
		in.printFinding(&api.CheckReport{Report: &api.CheckReport_Damage{Damage: d}})
	})
	if err != nil {
		return err
	}
	in.printCopy(m, copier)
	return nil
}

func describeBackup(m *backup.Manifest) object {
	return object{"id": m.ID, "tree": m.Tree, "version": m.Version, "time_ms": m.TimeMs, "objects": m.Objects, "bytes": m.Bytes}
}

func (p *printer) printCopy(m *backup.Manifest, c *backup.Copier) {
	fields := describeBackup(m)
	fields["copied_objects"] = c.Objects.Load()
	fields["copied_bytes"] = c.Bytes.Load()
	p.print(fields, "backup   %s: version %d, of %s\ncopied   %d objects, %s; %d were there already",
		m.ID, m.Version, clock(time.UnixMilli(m.TimeMs)), c.Objects.Load(), humanize.IBytes(c.Bytes.Load()), c.Skipped.Load())
}

func (p *printer) printBackups(all []*backup.Manifest) {
	for _, m := range all {
		p.print(describeBackup(m), "%s  version %d, %d objects, %s", m.ID, m.Version, m.Objects, humanize.IBytes(m.Bytes))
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
	return onBackups(&cobra.Command{
		Use:     "list s3://BUCKET/PREFIX",
		Short:   "List the finished backups, the oldest first",
		Example: "  coppice backup list s3://vault/tree",
	}, f, func(ctx context.Context, p *printer, store objstore.Store) error {
		all, err := backup.List(ctx, store)
		p.printBackups(all)
		return err
	})
}

func backupPruneCommand(f *backupFlags) *cobra.Command {
	var o backup.PruneOptions
	cmd := onBackups(&cobra.Command{
		Use:   "prune --keep N s3://BUCKET/PREFIX",
		Short: "Delete all but the newest backups",
		Long: `Delete all but the newest backups, and the objects that only they need.
Do not run it while a backup is being taken to the same place.`,
		Example: "  coppice backup prune --keep 7 s3://vault/tree",
	}, f, func(ctx context.Context, p *printer, store objstore.Store) error {
		if o.Keep < 1 {
			return usagef("prune needs --keep, of 1 or more")
		}
		pruned, err := backup.Prune(ctx, store, o)
		if err != nil {
			return err
		}
		p.printBackups(pruned.Backups)
		verb := "deleted"
		if o.DryRun {
			verb = "would delete"
		}
		p.print(object{"backups": len(pruned.Backups), "objects": pruned.Objects, "bytes": pruned.Bytes, "dry_run": o.DryRun},
			"%s %d backups: %d objects, %s", verb, len(pruned.Backups), pruned.Objects, humanize.IBytes(pruned.Bytes))
		return nil
	})
	cmd.Flags().IntVar(&o.Keep, "keep", 0, "how many backups to keep")
	cmd.Flags().DurationVar(&o.Settle, "settle", recovery.DefaultSettle, "how long to wait before and after; well over the time that the store's listings lag")
	cmd.Flags().BoolVar(&o.DryRun, "dry-run", false, "say what would be deleted, and change nothing")
	return cmd
}

// restoreFlags are the flags of the backup restore command.
type restoreFlags struct {
	*backupFlags
	id      string
	keys    keyFlags
	members []string
	timeout time.Duration
}

func backupRestoreCommand(places *backupFlags) *cobra.Command {
	f := restoreFlags{backupFlags: places}
	cmd := &cobra.Command{
		Use:   "restore s3://BUCKET/PREFIX",
		Short: "Start a new cluster from a backup",
		Long: `Copy a backup into --store, an empty place, and give its tree to running servers
that have none. They need that --store, and the keys of the old cluster. If the
command is cut short, run it again. Collection is off until 'coppice gc --resume'.`,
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
	cmd.Flags().StringVar(&f.id, "id", "", "which backup (default: the newest that is listed)")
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
	if err := awaitBlank(ctx, dial, f.members, f.timeout); err != nil {
		return err
	}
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
	m, err := backup.Open(ctx, stores.backups, f.id)
	if err != nil {
		return err
	}
	copier := f.newCopier(stores.backups, stores.tree)
	root, err := copier.Restore(ctx, m)
	if err != nil {
		return err
	}
	root.Store = location
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if err := server.InitAt(ctx, dial, f.members, root); err != nil {
		return err
	}
	p.printCopy(m, copier)
	p.print(object{"collecting": false}, "collection is off: check with 'coppice fsck --data', and then run 'coppice gc --resume'")
	return nil
}
