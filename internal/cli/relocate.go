package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// errThereAlready is no failure, since the command is repeated when its outcome is unknown.
var errThereAlready = errors.New("it was there already, so nothing was checked or changed")

// relocateFlags are the flags of the relocate command.
type relocateFlags struct {
	check   recovery.Config
	store   storeFlags
	keys    keyFlags
	members []string
	timeout time.Duration
}

func relocateCommand() *cobra.Command {
	var f relocateFlags
	cmd := &cobra.Command{
		Use:   "relocate",
		Short: "Record that the tree has another endpoint, bucket or prefix",
		Long: `Record that the tree has another endpoint, bucket or prefix. It copies nothing.

  1. Run 'coppice gc --pause', unless the servers have lost the old store. If the
     objects move, stop whatever writes, and the mounts. Wait a minute, since
     listings may lag, and copy the objects to an empty place.
  2. Run this command with the new settings, while the members run with the old.
     They need not reach the old store. Every server then exits.
  3. If the objects move, revoke the servers' old credentials. Wait a minute
     again, and copy what is new.
  4. Start the servers with the new settings, and run 'coppice fsck'. Keep the
     old place until that has passed, and then run 'coppice gc --resume'.

It refuses a place that lacks the newest version, or holds backups, or that a
restored copy of the tree has used. Nothing has changed then.

Imported files name only a bucket and a key, so their objects are looked for at
the new endpoint too. Copy those as well, and check them with 'coppice fsck --imports'.`,
		Example: `  coppice relocate --keys ./keys --peers a:7300,b:7300,c:7300 --store s3://lab/tree --store-endpoint https://s3.new.example`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p := newPrinter(cmd)
			return errors.Join(f.run(cmd.Context(), p), p.flush())
		},
	}
	f.store.add(cmd.Flags())
	f.keys.add(cmd.Flags())
	cmd.Flags().StringSliceVar(&f.members, "peers", nil, "the `ADDRESS`es of the register's members")
	cmd.Flags().DurationVar(&f.timeout, "timeout", answerTimeout, "how long to wait for them")
	cmd.Flags().DurationVar(&f.check.Settle, "settle", backup.DefaultSettle, "how long the new store may hide what has been copied")
	cmd.Flags().DurationVar(&f.check.CheckFor, "check-for", recovery.DefaultCheckFor, "the most time to spend on checking the copy")
	cmd.Flags().BoolVar(&f.check.AcceptLoss, "accept-loss", false, "go on even if the copy is damaged, as it is if the tree was")
	return cmd
}

func (f *relocateFlags) run(ctx context.Context, p *printer) error {
	if len(f.members) == 0 {
		return usagef("relocate needs --peers")
	}
	if err := checkAddresses("--peers", f.members); err != nil {
		return err
	}
	if f.check.Settle <= 0 || f.check.CheckFor <= 0 {
		return usagef("relocate needs some time to --settle and to --check-for")
	}
	keys, err := f.keys.load()
	if err != nil {
		return err
	}
	s3, err := f.store.open(ctx)
	if err != nil {
		return err
	}
	defer s3.Close()
	remote := register.NewRemote(register.RemoteConfig{Peers: f.members, Dial: server.Dialer(keys.DialOptions()...)})
	defer remote.Close()

	f.check.Store = objstore.Retry(objstore.FailWhenFull(s3, "the bucket"))
	f.check.Damage = p.printDamage
	unchecked, err := f.relocate(ctx, remote)
	coverage := describeCoverage(unchecked)
	switch {
	case errors.Is(err, errThereAlready):
		coverage = err.Error()
	case errors.Is(err, recovery.ErrLoss), errors.Is(err, api.Code_NOT_FOUND):
		return hintedError{err, "nothing was changed: stop whatever writes, run 'coppice gc --pause', wait a minute, copy what is new, and run it again; " +
			"--accept-loss passes over damage that the old place has too"}
	case errors.Is(err, register.ErrUnavailable):
		return hintedError{api.Errorf(api.Code_UNAVAILABLE, "", "%v", err), "the members must be running, with the same --keys as this command"}
	case errors.Is(err, register.ErrUnknown):
		return hintedError{api.Errorf(api.Code_UNKNOWN, "", "%v", err), "if the servers have exited, it is done; if not, run it again"}
	case err != nil:
		return err
	}
	p.print(object{"store": f.store.url, "endpoints": f.store.config.Endpoints, "unchecked": append([]string{}, unchecked...)},
		`The tree is at %s; %s.
If the objects moved, wait a minute and copy what is new. Then start the servers with these settings.
The objects that imported files refer to were not checked, and are now looked for in this store.`, f.store.url, coverage)
	return nil
}

// relocate checks the new place, and then records it. It returns the parts whose check ran out of time.
func (f *relocateFlags) relocate(ctx context.Context, reg *register.Remote) (unchecked []string, err error) {
	root, err := f.readRoot(ctx, reg)
	if err != nil {
		return nil, err
	}
	to := server.LocationOf(f.store.config)
	if root.Store == to {
		return []string{"the tree"}, errThereAlready
	}
	// A store that fails is tried again for ever, so the check as a whole needs a bound.
	checking, cancel := context.WithTimeout(ctx, f.timeout+f.check.Settle+2*f.check.CheckFor)
	defer cancel()
	unchecked, err = recovery.CheckCopy(checking, f.check, root)
	if err != nil {
		return nil, err
	}
	swapping, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	return unchecked, server.Relocate(swapping, reg, f.check.Store, to)
}

// readRoot waits out an election.
func (f *relocateFlags) readRoot(ctx context.Context, reg *register.Remote) (commitlog.Root, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	for {
		root, err := f.readRootOnce(ctx, reg)
		if !errors.Is(err, register.ErrUnavailable) || !retry.Sleep(ctx, statusPoll) {
			return root, err
		}
	}
}

// readRootOnce also gives the check the commits that only the members have.
func (f *relocateFlags) readRootOnce(ctx context.Context, reg *register.Remote) (commitlog.Root, error) {
	value, err := reg.Read(ctx)
	if err != nil {
		return commitlog.Root{}, err
	}
	if root, err := commitlog.DecodeRoot(value); err != nil || root.Unstored == 0 {
		return root, err
	}
	carried, err := reg.ReadCarried(ctx)
	if err != nil {
		return commitlog.Root{}, err
	}
	f.check.Disks = []register.Remains{carried}
	return commitlog.DecodeRoot(carried.Value)
}
