package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// recoverFlags are the flags of the recover command.
type recoverFlags struct {
	recovery.Config
	store   storeFlags
	keys    keyFlags
	members []string
	dryRun  bool
	timeout time.Duration
}

func recoverCommand() *cobra.Command {
	var f recoverFlags
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the root from the bucket, when the register is lost for good",
		Long: `Rebuild the root from the bucket, when the register's disks are lost for good.
Every acknowledged write comes back. So may some whose outcome was unknown.

  1. Stop every server of the tree, followers too, and make sure that none can
     come back with its old disk: two registers on one bucket destroy the tree.
  2. Start the members with empty --data directories.
  3. Run this command. It waits until the bucket's listing has settled.
  4. Run 'coppice fsck', and look at the tree.
  5. Run 'coppice gc --resume'. Until then nothing is collected.`,
		Example: `  coppice recover --store s3://lab/tree --dry-run
  coppice recover --store s3://lab/tree --peers a:7300,b:7300,c:7300`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(f.members) == 0 && !f.dryRun || f.Settle <= 0 {
				return usagef("recover needs --peers or --dry-run, and some time to --settle")
			}
			p := newPrinter(cmd)
			if p.json == nil {
				f.Progress = func(step string) { fmt.Fprintln(cmd.ErrOrStderr(), step) }
			}
			return errors.Join(f.run(cmd.Context(), p), p.flush())
		},
	}
	flags := cmd.Flags()
	f.store.add(flags)
	f.keys.add(flags)
	flags.StringSliceVar(&f.members, "peers", nil, "the `ADDRESS`es of the new register's members, running and blank")
	flags.StringVar((*string)(&f.Tree), "tree", "", "the tree's `ID`, if the bucket holds several")
	flags.DurationVar(&f.Settle, "settle", recovery.DefaultSettle, "how long the listing must stay the same; longer than the store's listings lag")
	flags.BoolVar(&f.AcceptLoss, "accept-loss", false, "go on even if acknowledged commits are missing from the bucket")
	flags.BoolVar(&f.dryRun, "dry-run", false, "say which version would come back, and change nothing")
	flags.DurationVar(&f.timeout, "timeout", 2*time.Minute, "how long to wait for the store and the members, once the version is found")
	return cmd
}

var errNotBlank = api.Errorf(api.Code_EXISTS, "", "these servers have a register; recover needs members with empty disks")

func (f *recoverFlags) run(ctx context.Context, p *printer) error {
	keys, err := f.keys.load()
	if err != nil {
		return err
	}
	dial := server.Dialer(keys.DialOptions()...)
	if !f.dryRun && hasLeader(ctx, dial, f.members) {
		return errNotBlank
	}
	s3, err := f.store.open(ctx)
	if err != nil {
		return err
	}
	defer s3.Close()
	f.Store = objstore.Retry(s3)
	plan, err := recovery.Survey(ctx, f.Config)
	if errors.Is(err, recovery.ErrLoss) {
		return hintedError{err, "put the missing objects back if you can; a longer --settle may show them; or else --accept-loss"}
	}
	if err == nil && !f.dryRun {
		err = f.found(ctx, dial, plan)
	}
	if err != nil {
		return err
	}
	next := "collection is off: check with 'coppice fsck', and then run 'coppice gc --resume'"
	if f.dryRun {
		next = "a dry run: nothing was changed"
	}
	p.print(object{"tree": plan.Tree, "version": plan.Head.Number, "time_ms": plan.TimeMs, "stranded": plan.Stranded, "dry_run": f.dryRun},
		"tree %s goes on from version %d, of %s\n%d later commits lie beyond a gap, and are left out\n%s",
		plan.Tree, plan.Head.Number, clock(time.UnixMilli(plan.TimeMs)), plan.Stranded, next)
	return nil
}

// hasLeader only saves the operator a wait: register.Init refuses such members anyway.
func hasLeader(ctx context.Context, dial register.Dial, members []string) bool {
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	remote := register.NewRemote(register.RemoteConfig{Peers: members, Dial: dial})
	defer remote.Close()
	return remote.Status(ctx).Leader != ""
}

func (f *recoverFlags) found(ctx context.Context, dial register.Dial, plan *recovery.Plan) error {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	root, err := plan.Root(ctx, f.Store)
	if err == nil {
		root.Store = server.LocationOf(f.store.config)
		err = server.InitAt(ctx, dial, f.members, root)
	}
	if errors.Is(err, register.ErrExists) {
		return errNotBlank
	}
	return err
}
