package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func logCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "log [-n N] PATH",
		Short: "Show who changed, moved or removed a path, or anything beneath it",
		Long: `Show who changed, moved or removed a path, or anything beneath it, the oldest first.
It follows what was moved there back to where it came from, and what was moved away to where it went.

Each change has the name of its token, which is proven, and the user and machine that the client gave.
The log is as long as the history, by default a day. A removal is known for as long as the trash keeps it.
It is slow for a path that is always busy, or that was made lately in a directory whose names change all the time.`,
		Example: "  coppice log /runs/42/calls.vcf\n  coppice log --json -n 1 /runs/42 | jq .user",
		Args:    cobra.ExactArgs(1),
	}
	limit := cmd.Flags().IntP("limit", "n", 1000, "show only the last `N` changes")
	return clientCommand(cmd, func(in *invocation) error {
		events, err := in.client.Log(in.ctx, in.args[0], *limit)
		if err != nil {
			return hint(err, client.ErrNotFound, "neither the history nor the trash knows of it")
		}
		if len(events) == 0 {
			in.warn("%s has not changed for as long as the history goes back", in.args[0])
			return nil
		}
		if len(events) == *limit && !cmd.Flags().Changed("limit") {
			in.warn("these are the last %d changes; -n shows more", *limit)
		}
		defer in.table("VERSION\tTIME\tTOKEN\tUSER\tCHANGE\tPATH")()
		for _, e := range events {
			in.printEvent(e)
		}
		return nil
	}, treePath)
}

// userAt says who made a change and where, which the client may have left out.
func userAt(origin *api.Origin) string {
	if origin == nil {
		return "-"
	}
	return printable(cmp.Or(origin.GetUser(), "?") + "@" + origin.GetMachine())
}
