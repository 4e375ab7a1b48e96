package cli

import (
	"cmp"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
)

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch [--from VERSION] PATH",
		Short: "Print the changes at or beneath a path as they are committed",
		Long: `Print the changes at or beneath a path as they are committed: in order, each once,
whichever servers fail. It runs until it is interrupted, or for --timeout.`,
		Example: "  coppice watch /runs\n  coppice watch --json --from 1200 /runs/42",
		Args:    cobra.ExactArgs(1),
	}
	from := versionFlag(cmd, "from", "start with the changes made after this `VERSION`")
	clientCommand(cmd, func(in *invocation) error {
		after, err := in.numberOrNewest(*from)
		if err != nil {
			return err
		}
		return in.watch(after, func(after uint64) iter.Seq2[*api.Events, error] {
			return in.client.WatchPages(in.ctx, in.args[0], after)
		})
	}, treePath)
	cmd.Flag("timeout").Usage = "stop after this long (default: never, unless no server answers within " + answerTimeout.String() + " of the start)"
	return cmd
}

// watch prints the pages of a feed. Once that has begun, it is opened again after an outage of any length.
func (in *invocation) watch(after uint64, open func(after uint64) iter.Seq2[*api.Events, error]) error {
	started := false
	for {
		var failure error
		for page, err := range open(after) {
			if err != nil {
				failure = err
				break
			}
			started = true
			after = max(after, page.GetThrough())
			for _, event := range page.GetEvents() {
				in.printEvent(event)
			}
			if err := in.flush(); err != nil {
				return err
			}
		}
		if started && in.over() {
			return nil
		}
		if !started || !api.CodeOf(failure).Transient() {
			return failure
		}
		in.warn("still waiting for the changes after version %d: %v", after, failure)
		retry.Sleep(in.ctx, statusPoll)
	}
}

// over reports whether the command has been interrupted or is out of time.
func (in *invocation) over() bool {
	deadline, ok := in.ctx.Deadline()
	return in.ctx.Err() != nil || ok && !time.Now().Before(deadline)
}

func (p *printer) printEvent(e *client.Event) {
	when := time.UnixMilli(e.TimeMs)
	value := object{"version": e.Version, "time": when.UTC(), "who": e.Who, "type": word(e.Type), "path": e.Path}
	what := p.name(e.Path)
	if e.From != "" {
		value["from"], what = e.From, p.name(e.From)+" -> "+what
	}
	if e.Kind != api.Kind_KIND_UNSPECIFIED {
		value["kind"] = word(e.Kind)
	}
	value["user"], value["machine"] = e.Origin.GetUser(), e.Origin.GetMachine()
	p.print(value, "%d\t%s\t%s\t%s\t%s\t%s",
		e.Version, clock(when), cmp.Or(e.Who, "-"), userAt(e.Origin), word(e.Type), what)
}
