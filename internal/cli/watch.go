package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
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
	return clientCommand(cmd, func(in *invocation) error {
		after, err := in.number(*from)
		if err != nil {
			return err
		}
		started := false
		for page, err := range in.client.WatchPages(in.ctx, in.args[0], after) {
			if err != nil && (!started || !in.over()) {
				return err
			}
			started = true
			for _, event := range page.GetEvents() {
				in.printEvent(event)
			}
			if err := in.flush(); err != nil {
				return err
			}
		}
		return nil
	}, treePath)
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
	p.print(value, "%d\t%s\t%s\t%s", e.Version, clock(when), word(e.Type), what)
}
