package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// statusWait is how long one server may take to describe itself.
const statusWait = 2 * time.Second

func statusCommand() *cobra.Command {
	return timedCommand(&cobra.Command{
		Use:   "status",
		Short: "Show what each server is doing",
		Long: `Show what each server is doing. Servers answer this without a quorum.
The exit code is 7 if none of them is ready and knows of a committer.`,
		Example: "  coppice status\n  coppice status --json | jq 'select(.committing).address'",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		defer in.table("SERVER\tSTATE\tVERSION\tEPOCH\tHORIZON")()
		in.config.Timeout = statusWait
		var verdict error = api.Errorf(api.Code_UNAVAILABLE, "", "no server is ready and knows of a committer")
		for _, report := range in.config.Survey(in.ctx) {
			in.printReport(report)
			if report.Status.GetReady() && report.Status.Committer != "" {
				verdict = nil
			} else if verdict != nil && api.CodeOf(report.Err) == api.Code_DENIED {
				verdict = report.Err
			}
		}
		return verdict
	})
}

func (p *printer) printReport(r client.Report) {
	if r.Err != nil {
		p.print(object{"address": r.Address, "state": "down", "error": r.Err.Error()}, "%s\tdown\t-\t-\t-\t%v", r.Address, r.Err)
		return
	}
	s, state := r.Status, "following"
	switch {
	case !s.Ready:
		state = "starting"
	case s.Committing:
		state = "committing"
	case s.Committer == "":
		state = "no committer"
	}
	p.print(object{
		"address": r.Address, "state": state, "ready": s.Ready, "committing": s.Committing, "committer": s.Committer,
		"version": s.Version, "epoch": s.Epoch, "folded": s.Folded, "horizon": s.Horizon, "counters": s.Counters,
	}, "%s\t%s\t%d\t%d\t%d", r.Address, state, s.Version, s.Epoch, s.Horizon)
}
