package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/health"
)

const (
	// statusWait is how long one server may take to describe itself.
	statusWait = 2 * time.Second
	// statusLongWait takes its place in a second try if none has, as it may be this machine that is slow.
	statusLongWait = 10 * time.Second
	statusPoll     = 250 * time.Millisecond
)

func statusCommand() *cobra.Command {
	var wait time.Duration
	cmd := timedCommand(&cobra.Command{
		Use:   "status",
		Short: "Show how the cluster is, and what to do about it",
		Long: `Show who commits, who lags, whether there is a quorum, how the store behaves,
and what to do about whatever is amiss. Servers answer this without a quorum.
The exit code is 7 if none of them is ready and knows of a committer.

With --json there is a line for each server, and a last one for the cluster.`,
		Example: "  coppice status\n  coppice status --wait 1m && echo the next server may be restarted\n  coppice status --json | jq 'select(.committing).address'",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		in.config.Timeout = statusWait
		cluster := health.Survey(in.ctx, in.config)
		if !slices.ContainsFunc(cluster.Servers, func(s health.Server) bool { return !api.CodeOf(s.Err).Transient() }) {
			patient := in.config
			patient.Timeout = statusLongWait
			cluster = health.Survey(in.ctx, patient)
		}
		for end := time.Now().Add(wait); !cluster.Whole() && time.Now().Before(end) && retry.Sleep(in.ctx, statusPoll); {
			cluster = health.Survey(in.ctx, in.config)
		}
		in.printServers(cluster)
		in.printSummary(cluster)
		return verdict(cluster, wait)
	})
	cmd.Flags().DurationVar(&wait, "wait", 0, "wait this long for every server to serve and every member to vote; exit code 7 if they do not")
	return cmd
}

func verdict(c health.Cluster, wait time.Duration) error {
	if c.Serving() {
		if wait > 0 && !c.Whole() {
			return hintedError{api.Errorf(api.Code_UNAVAILABLE, "", "the cluster is not whole after %v", wait), "stop no other server until it is"}
		}
		return nil
	}
	for _, s := range c.Servers {
		if api.CodeOf(s.Err) == api.Code_DENIED {
			return s.Err
		}
	}
	return hintedError{api.Errorf(api.Code_UNAVAILABLE, "", "no server is ready and knows of a committer"), "docs/operate/troubleshooting.md has the procedures"}
}

func (p *printer) printServers(c health.Cluster) {
	defer p.table("SERVER\tSTATE\tREGISTER\tVERSION\tLAG\tSTORE PUT\tSTORE GET\tSTORE ERRORS\tBUILD")()
	for _, r := range c.Servers {
		if r.Err != nil {
			p.print(object{"address": r.Address, "state": r.State(), "register": r.Role(), "error": r.Err.Error()},
				"%s\t%s\t%s\t-\t-\t-\t-\t-\t-\t%v", r.Address, r.State(), r.Role(), r.Err)
			continue
		}
		s := r.Status
		requests, failed := r.StoreTraffic()
		p.print(object{
			"address": r.Address, "state": r.State(), "register": r.Role(), "ready": s.Ready, "committing": s.Committing, "committer": s.Committer,
			"version": s.Version, "lag": r.Lag, "epoch": s.Epoch, "checkpointed": s.Checkpointed, "horizon": s.Horizon, "counters": s.Counters, "store": s.Store,
			"build": s.Build, "writes_format": s.WritesFormat, "stored": s.Stored,
			"round_trip_us": r.Member.GetRoundTripUs(), "sync_us": r.Member.GetSyncUs(),
		}, "%s\t%s\t%s\t%d\t%d\t%s\t%s\t%d of %d\t%s", r.Address, r.State(), r.Role(), s.Version, r.Lag,
			milliseconds(s.Store.GetPutUs()), milliseconds(s.Store.GetGetUs()), failed, requests, cmp.Or(printable(s.Build), "-"))
	}
}

func milliseconds(us uint64) string {
	if us == 0 {
		return "-"
	}
	return fmt.Sprintf("%.0f ms", float64(us)/1000)
}

func (p *printer) printSummary(c health.Cluster) {
	quorum := "No quorum"
	if c.Quorum {
		quorum = "Quorum"
	}
	text := ""
	if c.Members > 0 {
		text = fmt.Sprintf("%s: %d of %d members vote. Committer: %s.", quorum, c.Voters, c.Members, cmp.Or(c.Committer, "none"))
	}
	if c.Format() != 0 {
		text += fmt.Sprintf(" Format: %d.", c.Format())
	}
	rule, stored := c.Ack()
	if rule == api.AckReplicated {
		text += fmt.Sprintf(" Writes are answered once replicated, and the bucket has version %d.", stored)
	}
	if len(c.Findings) == 0 {
		text += " All is well."
	}
	for _, f := range c.Findings {
		text += fmt.Sprintf("\n\n! %s\n  %s", printable(f.Problem), f.Advice)
	}
	p.print(object{
		"quorum": c.Quorum, "members": c.Members, "voters": c.Voters, "whole": c.Whole(), "findings": append([]health.Finding{}, c.Findings...),
		"format": c.Format(), "ack": rule, "stored": stored,
	}, "\n%s", strings.TrimSpace(text))
}
