package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/lab/age"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

const ageHelp = `Let a tree grow old, and report by day what grows with it.

At --scale 1 a day is 30 million files, written in batches at depth 12. Half are over
64 KiB: the store gets the keys of their chunks, but no bytes. One in 15 of those has 16
chunks, as a slow writer leaves. A million of the others come from clients that live for
one write, and 1% of uploads are abandoned. A third of the files are deleted one by one,
an hour later. Every run is moved, one an hour is cloned, and one in ten is soon deleted.
A version is named each hour. The last of each day, and the other runs, go after --keep-days.

It starts a cluster of its own under $TMPDIR, with tokens on. History lasts a day, and
collections come every hour of that day. Checkpoints are asked for as often, for each file,
as at the lab's own pace. --gc-rate is raised as the load exceeds four labs'.
A day that the cluster cannot write within --day takes longer, and says so.

At the end every server is killed and started again, the tree and the kept versions are
audited, and an audit of the reference counts is timed. The exit code is 1 if a write or
either audit failed.

The store takes about 1 GiB of memory for each 2 million files that it holds.`

type ageFlags struct {
	age.Config
	cluster   cluster.Config
	trashDays int
	keep      bool
}

func ageCommand() *cobra.Command {
	var f ageFlags
	cmd := &cobra.Command{
		Use:     "age",
		Short:   "Let a tree grow old, and report by day what grows with it",
		Long:    ageHelp,
		Example: "  coppice bench age --scale 0.02 --days 10 --day 30s --trash-days 2",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return Verdict(cmd.Context(), f.run(cmd)) },
	}
	set := cmd.Flags()
	set.SortFlags = false
	set.Float64Var(&f.Scale, "scale", 0.02, "the share of the lab's 30 million files that a day has")
	set.IntVar(&f.Days, "days", 10, "days to run for")
	set.DurationVar(&f.Day, "day", time.Minute, "how long a day lasts, and so history")
	set.IntVar(&f.trashDays, "trash-days", 7, "days for which the trash is kept")
	set.IntVar(&f.KeepDays, "keep-days", 4, "days after which a run is deleted, and a daily version released")
	set.Uint64Var(&f.Seed, "seed", 0, "seed of the workload and of the store's faults (default: a new one)")
	set.IntVar(&f.cluster.Servers, "servers", 3, "servers in its cluster")
	set.StringArrayVar(&f.cluster.ServerFlags, "server-flag", nil, "one more argument for every server")
	set.StringVar(&f.cluster.Store, "store", "hostile", "how the fake store behaves: hostile or calm")
	set.BoolVar(&f.keep, "keep", false, "keep the cluster's data and logs, as it does after a failure")
	return cmd
}

func (f *ageFlags) run(cmd *cobra.Command) (err error) {
	ctx := cmd.Context()
	if !cmd.Flags().Changed("seed") {
		f.Seed = 1 + rand.Uint64N(1e9)
	}
	f.Trash = time.Duration(f.trashDays) * f.Day
	if err := f.Check(); err != nil {
		return err
	}
	labs := f.Scale * float64(24*time.Hour) / float64(f.Day)
	f.cluster.Seed = f.Seed
	f.cluster.History = f.Day
	f.cluster.Trash = f.Trash
	f.cluster.ServerFlags = append([]string{
		fmt.Sprint("--checkpoint-every=", time.Duration(float64(commit.QuietCheckpointEvery)/labs)),
		fmt.Sprint("--gc-every=", f.Day/24),
		fmt.Sprint("--gc-rate=", int(math.Ceil(labs/4))*(gc.DefaultRate>>20)),
	}, f.cluster.ServerFlags...)
	t, err := Launch(ctx, f.cluster)
	if err != nil {
		return err
	}
	defer func() {
		if dir := t.Close(f.keep || err != nil && ctx.Err() == nil); dir != "" {
			cmd.PrintErrf("the cluster's data and logs are in %s\n", dir)
		}
	}()
	f.Each = func(d age.Day) { _ = show(cmd, d) } // The report will fail the same way.
	report, err := age.Run(ctx, f.Config, age.Cluster{
		Client: t.client, Store: *t.store, Prefix: cluster.Prefix, Restart: t.restart,
		AddServer: func(ctx context.Context) (client.Config, func(), error) {
			config, _, remove, err := t.auditor(ctx)
			return config, remove, err
		},
	})
	if err != nil {
		return errors.Join(err, t.Crashed())
	}
	return errors.Join(show(cmd, report), t.Crashed())
}
