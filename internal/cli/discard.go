package cli

import (
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

func discardCommand() *cobra.Command {
	var dryRun bool
	cmd := jobCommand(&cobra.Command{
		Use:   "discard DIR",
		Short: "Give up the damaged blocks of a directory, and keep the rest",
		Long: `Replace a directory by one without the entries that its damaged blocks held. It
names each block, the range of names that it covered, and the totals that are
lost. 'coppice fsck' says which directories are damaged.

The directory as it was goes to the trash, so its objects can still be put back
from a copy of the bucket. If anything in or beneath the directory changes
meanwhile, nothing is done.`,
		Example: "  coppice discard --dry-run /runs/42\n  coppice discard /runs/42",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation, conn *grpc.ClientConn) error {
		report, err := api.NewAdminClient(conn).Discard(in.ctx, &api.DiscardRequest{Path: in.arg(0, ""), DryRun: dryRun})
		if err != nil && dryRun {
			return api.AsError(err)
		}
		if err != nil {
			return midway(api.AsError(err))
		}
		in.printDiscarded(report)
		return nil
	}, treePath)
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print what would be lost, and change nothing")
	return cmd
}

func (p *printer) printDiscarded(d *api.Discarded) {
	for _, loss := range d.GetLosses() {
		from, before := "the first", "the last"
		if loss.GetFrom() != "" {
			from = p.name(loss.GetFrom())
		}
		if loss.GetBefore() != "" {
			before = "before " + p.name(loss.GetBefore())
		}
		p.print(fieldsOf(loss.ProtoReflect()), "damaged  %s, with names from %s to %s", loss.GetBlock(), from, before)
	}
	end := "nothing was changed"
	if d.GetVersion() != 0 {
		end = "the directory as it was is in the trash"
	}
	totals := object{"blocks": d.GetBlocks(), "files": d.GetFiles(), "directories": d.GetDirectories(), "bytes": d.GetBytes(), "version": d.GetVersion()}
	p.print(totals, "lost     %d files and %d directories, %s, in %d blocks; %s", d.GetFiles(), d.GetDirectories(), humanize.IBytes(d.GetBytes()), d.GetBlocks(), end)
}
