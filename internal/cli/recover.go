package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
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
	disks   []string
	timeout time.Duration
}

func recoverCommand() *cobra.Command {
	var f recoverFlags
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Rebuild the root from the bucket, when the register is lost for good",
		Long: `Rebuild the root from the bucket, when the register's disks are lost for good.
Every acknowledged write comes back. So may some whose outcome was unknown.
But if the tree's rule was 'coppice ack replicated', the bucket may lack the last
2 s: give each old --data directory that is left, or a copy, as a --disk.

  1. Stop every server of the tree, followers too. If one is out of reach,
     revoke the store's credentials that it has, and give the members new ones.
  2. Start the members with empty --data directories.
  3. Run this command.
  4. Run 'coppice fsck', and look at the tree.
  5. Run 'coppice gc --resume'. Until then nothing is collected.

It leaves a marker in the bucket, which STOPS THE OLD SERVERS FOR GOOD, also
those that are only paused or come back later. That rests on their clocks and
on the store's delay: only revoking their credentials is certain.

It also raises the tree to this release's format, as 'coppice upgrade' does.
To keep an older format, recover with the release that the servers had.

It then waits until the log stands still, finds its end, and checks the tree.
If something is missing it names that, and exits with code 10.
If it is cut short, run it again, unless 'coppice status' shows the tree.`,
		Example: `  coppice recover --store s3://lab/tree --dry-run
  coppice recover --store s3://lab/tree --peers a:7300,b:7300,c:7300`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(f.members) == 0 && !f.DryRun || f.Settle <= 0 || f.CheckFor <= 0 {
				return usagef("recover needs --peers or --dry-run, and some time to --settle and to --check-for")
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
	flags.StringArrayVar(&f.disks, "disk", nil,
		"an old member's --data `DIR`, which may have the last writes; can be repeated")
	flags.StringVar((*string)(&f.Tree), "tree", "", "the tree's `ID`, if the bucket holds several")
	flags.DurationVar(&f.Settle, "settle", recovery.DefaultSettle, "how long the log must stand still; well over the time that the store hides a new object")
	flags.DurationVar(&f.CheckFor, "check-for", recovery.DefaultCheckFor, "the most time to spend on checking the recovered tree")
	flags.BoolVar(&f.AcceptLoss, "accept-loss", false, "go on even if acknowledged writes are missing from the bucket")
	flags.BoolVar(&f.DryRun, "dry-run", false, "say which version would come back, and change nothing")
	flags.DurationVar(&f.timeout, "timeout", 2*time.Minute, "how long to wait for the members, and for the store once the version is found")
	return cmd
}

var errNotBlank = api.Errorf(api.Code_EXISTS, "", "these servers have a register; this needs members with empty disks")

func (f *recoverFlags) run(ctx context.Context, p *printer) error {
	keys, err := f.keys.load()
	if err != nil {
		return err
	}
	for _, dir := range f.disks {
		remains, err := register.SalvageDir(dir)
		if err != nil {
			return api.Errorf(api.Code_INVALID, "", "--disk %s: %v", dir, err)
		}
		f.Disks = append(f.Disks, remains)
	}
	dial := server.Dialer(keys.DialOptions()...)
	s3, err := f.store.open(ctx)
	if err != nil {
		return err
	}
	defer s3.Close()
	var begun *commitlog.Root
	if !f.DryRun {
		begun, err = awaitBlank(ctx, dial, f.members, server.LocationOf(f.store.config), f.timeout)
		if err != nil {
			return err
		}
	}
	hedged := objstore.Hedge(s3, objstore.HedgeConfig{})
	defer hedged.Close()
	f.Store = objstore.Retry(objstore.FailWhenFull(hedged, "the bucket"))
	f.Damage = p.printDamage
	survey := f.Config
	survey.DryRun = f.DryRun || begun != nil // The earlier run has left its marker, and another would stop the register that it began.
	plan, err := recovery.Survey(ctx, survey)
	if errors.Is(err, recovery.ErrLoss) {
		return hintedError{err, "put the missing objects back if you can; a longer --settle may show them; or else --accept-loss"}
	}
	if err == nil && !f.DryRun {
		err = f.found(ctx, dial, plan, begun)
	}
	if !f.DryRun {
		err = midway(err) // The marker may have been left.
	}
	if err != nil {
		return err
	}
	next := "collection is off: check with 'coppice fsck', and then run 'coppice gc --resume'"
	next += "\nthe old servers stop when they see the marker; to be certain, revoke their credentials for the store"
	if f.DryRun {
		next = "a dry run: nothing was changed"
	}
	next = fmt.Sprintf("a recovered tree is in format %d, whatever it was in, and releases from before that cannot use it\n", commitlog.Format) + next
	if plan.Growing {
		next = "servers are still writing, so a real recovery would find later versions\n" + next
	}
	if plan.Replicated {
		next = "writes were answered once replicated, so up to 2 s of them are lost, unless a --disk had them\n" +
			"a recovered tree answers once stored, until you run 'coppice ack replicated'\n" + next
	}
	checked := describeCoverage(plan.Unchecked)
	p.print(object{
		"tree": plan.Tree, "version": plan.Head.Number, "time_ms": plan.TimeMs, "stranded": plan.Stranded,
		"damaged": plan.Damaged, "unchecked": append([]string{}, plan.Unchecked...), "dry_run": f.DryRun,
		"was_replicated": plan.Replicated, "growing": plan.Growing, "format": commitlog.Format,
	}, "tree %s goes on from version %d, of %s\n%d later commits lie beyond a gap, and are left out\n%d things are missing or damaged; %s\n%s",
		plan.Tree, plan.Head.Number, clock(time.UnixMilli(plan.TimeMs)), plan.Stranded, plan.Damaged, checked, next)
	if plan.LostWrites && keys != nil && !f.DryRun {
		p.printSuspension()
	}
	return nil
}

func describeCoverage(unchecked []string) string {
	if len(unchecked) > 0 {
		return "the check ran out of time, and did not cover all of: " + strings.Join(unchecked, ", ")
	}
	return "the check was complete"
}

// awaitBlank comes before the work that is slow or cannot be taken back. The members must also have their store at this location.
// If an earlier command was cut short when it had given only some of them its root, awaitBlank returns that.
func awaitBlank(ctx context.Context, dial register.Dial, members []string, at commitlog.Location, timeout time.Duration) (*commitlog.Root, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	value, err := register.AwaitBlank(ctx, dial, members)
	if err == nil {
		err = server.WantBlankAt(ctx, dial, members, at)
	}
	if errors.Is(err, register.ErrExists) {
		return nil, errNotBlank
	}
	if err != nil || value == nil {
		return nil, err
	}
	begun, err := commitlog.DecodeRoot(value)
	if err != nil || begun.Store != at {
		return nil, errNotBlank
	}
	return &begun, nil
}

// root returns a new root for a plan, or the one that an earlier run began with, if that still follows the end of the log.
func (f *recoverFlags) root(ctx context.Context, plan *recovery.Plan, begun *commitlog.Root) (commitlog.Root, error) {
	if begun == nil {
		return plan.Root(ctx, f.Store)
	}
	admitted, err := plan.Admits(ctx, f.Store, *begun)
	if err != nil {
		return commitlog.Root{}, err
	}
	if !admitted {
		return commitlog.Root{}, errNotBlank
	}
	return *begun, nil
}

func (f *recoverFlags) found(ctx context.Context, dial register.Dial, plan *recovery.Plan, begun *commitlog.Root) error {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	root, err := f.root(ctx, plan, begun)
	if err == nil {
		root.Store = server.LocationOf(f.store.config)
		err = server.InitAt(ctx, dial, f.members, root)
	}
	if errors.Is(err, register.ErrExists) {
		return errNotBlank
	}
	return err
}
