package torture

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/history"
)

const (
	// leastGap is the shortest wait between acknowledged writes that is worth a line.
	leastGap = 250 * time.Millisecond
	gapTick  = 10 * time.Millisecond
	// longestHidden is as for `coppice fsck`: this store cannot be calmed for the audit.
	longestHidden = 30 * time.Second
)

// attachment is what a run is told of a cluster that it did not start.
type attachment struct {
	conditions history.Conditions
	auditor    string
}

func attachCommand() *cobra.Command {
	var c config
	var a attachment
	cmd := &cobra.Command{
		Use:   "attach",
		Short: "Check every answer of a running cluster, while you harm it",
		Long: `Run torture's load, checks, audit and fsck on the cluster at COPPICE_SERVER, with
no faults of its own: pull the plugs and cables yourself, and put them back
before --duration ends. With -v it tells of each gap between acknowledged writes.

It needs an admin token, and leaves files, named versions and pins behind: use a
tree that you can throw away, and a new seed for each run on it.`,
		Example: `  coppice torture attach --duration 10m --history 30s --trash 30s --audit-server d:7300 -v`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(client.FromEnv().Servers) == 0 {
				return api.Errorf(api.Code_INVALID, "", "no server is given: set %s", client.EnvServer)
			}
			return execute(cmd, c, a.check)
		},
	}
	c.define(cmd)
	flags := cmd.Flags()
	flags.DurationVar(&a.conditions.History, "history", 0, "the servers' --history, to check that no version expires early; not if their clocks may jump")
	flags.DurationVar(&a.conditions.Trash, "trash", 0, "the same for their --trash")
	flags.StringVar(&a.auditor, "audit-server", "", "the `ADDRESS` of a server with nothing cached, which the audit waits for (default: the first server)")
	return cmd
}

// check offers the load, and audits what it left.
func (a attachment) check(r *run) error {
	r.client = client.FromEnv()
	r.gauged = r.client.Servers
	r.setup = setup{Servers: len(r.gauged), History: a.conditions.History, Trash: a.conditions.Trash}
	r.report.Setup = r.setup
	r.repeat = fmt.Sprintf("coppice torture attach --seed %d --duration %v --tracks %d --rate %d --history %v --trash %v",
		r.config.Seed, r.config.Duration, r.config.Tracks, r.config.Rate, a.conditions.History, a.conditions.Trash)
	connections, err := r.connect()
	if err != nil {
		return err
	}
	r.offer(connections, a.conditions, func(_ context.Context, tasks *sync.WaitGroup) { tasks.Go(r.logGaps) })
	if r.ctx.Err() != nil {
		return nil
	}
	r.log("audit")
	ctx, cancel := context.WithTimeout(r.ctx, r.config.Timeout)
	defer cancel()
	return r.auditThrough(ctx, cmp.Or(a.auditor, r.client.Servers[0]), longestHidden)
}

// logGaps tells what each fault cost, more finely than the gauge can.
func (r *run) logGaps() {
	ticker := time.NewTicker(gapTick)
	defer ticker.Stop()
	last, acknowledged := time.Now(), uint64(0)
	for r.faulty.Err() == nil {
		<-ticker.C
		if n := r.load.Acknowledged.Load(); n > acknowledged {
			if gap := time.Since(last); gap >= leastGap {
				r.log("gap of %v between acknowledged writes", gap.Round(gapTick))
			}
			last, acknowledged = time.Now(), n
		}
	}
}
