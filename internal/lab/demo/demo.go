// Package demo is `coppice demo`: the main job on a throw-away cluster, told as it happens.
package demo

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/bench"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// Command returns `coppice demo`.
func Command() *cobra.Command {
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a lab's day on a throw-away cluster",
		Long: `Start three servers and a misbehaving object store, and run a genomics lab's day
on them, at a rate that suits this machine. On the way a delete is refused because
a file has just moved in, and the committer is killed. Every answer is checked,
and at the end all servers are killed and the tree is audited. Nothing is left behind.`,
		Example: "  coppice demo --duration 1m",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return bench.Verdict(cmd.Context(), run(cmd, duration)) },
	}
	cmd.Flags().DurationVar(&duration, "duration", 24*time.Second, "how long the lab works")
	return cmd
}

// options scales the lab to the machine. From 16 cores on it has its 4,000 workers.
func options(duration time.Duration) bench.Options {
	cores := runtime.GOMAXPROCS(0)
	workers := min(250*cores, bench.MaxConnections)
	if cores <= 4 {
		workers = 150 * cores // five processes share them
	}
	return bench.Options{
		Workload: "lab",
		Config:   workload.Config{Seed: 1, Workers: workers, Entries: uint64(50 * workers), LargeRun: 5 * workers},
		Rate:     5 * workers, Connections: workers,
		WarmUp: 2 * time.Second, Duration: duration, Fault: bench.Kill,
	}
}

func run(cmd *cobra.Command, duration time.Duration) (err error) {
	if duration < time.Second {
		return api.Errorf(api.Code_INVALID, "", "the duration must be at least a second")
	}
	ctx, o := cmd.Context(), options(duration)
	asJSON, _ := cmd.Flags().GetBool("json")
	d := newDisplay(cmd.OutOrStdout(), asJSON, o)
	d.say("starting three servers, and an object store that is slow, hides new objects for up to 10 s, and now and then fails")
	t, err := bench.Launch(ctx, cluster.Config{Seed: o.Seed})
	if err != nil {
		return err
	}
	defer t.Close(false)

	var scene sync.WaitGroup
	var sceneErr error
	o.Say = d.say
	o.Each = func(s bench.Second) {
		d.second(s)
		if s.Second == max(int(duration.Seconds())/5, 1) {
			scene.Go(func() { sceneErr = refusedDelete(ctx, t.Client(), d.say) })
		}
	}
	report, err := bench.Run(ctx, t, o)
	scene.Wait()
	d.finish(report)
	if report != nil {
		err = errors.Join(err, report.Err())
	}
	return errors.Join(err, sceneErr, t.Crashed())
}
