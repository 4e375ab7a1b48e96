package cli

import (
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/frontend/health"
)

func upgradeCommand() *cobra.Command {
	return jobCommand(&cobra.Command{
		Use:   "upgrade",
		Short: "Raise the tree to this release's format, so that it can be written again",
		Long: `Raise the tree to this release's stored format. Servers that start on a tree of
an older format answer reads, and change nothing. So until this command is run,
you can go back to the older binary. Afterwards that refuses to start.

It changes only the root, and so takes a moment at any size. It needs the admin
of /, and every server that is running must be of this release. It can be repeated.`,
		Example: "  coppice status --wait 1m && coppice upgrade",
		Args:    cobra.NoArgs,
	}, func(in *invocation, conn *grpc.ClientConn) error {
		survey := in.config
		survey.Timeout = statusLongWait
		for _, s := range health.Survey(in.ctx, survey).Servers {
			if s.Err != nil {
				in.warn("%s does not answer: give it this release before it comes back", s.Address)
			} else if s.Status.GetWritesFormat() != commitlog.Format {
				refusal := api.Errorf(api.Code_CONFLICT, "", "%s does not write format %d", s.Address, commitlog.Format)
				return hintedError{refusal, "run the same release of coppice on every server, and here"}
			}
		}
		ctx, cancel := in.forOneAnswer()
		defer cancel()
		done, err := api.NewAdminClient(conn).Upgrade(ctx, new(api.UpgradeRequest))
		if err != nil {
			return hint(midway(api.AsError(err)), api.Code_UNKNOWN, "run it again")
		}
		text := "The tree is now in format %d."
		if done.GetFrom() == done.GetTo() {
			text = "The tree is in format %d already."
		}
		in.print(object{"from": done.GetFrom(), "to": done.GetTo()}, text, done.GetTo())
		return nil
	})
}
