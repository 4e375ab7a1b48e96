package cli

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
)

func discardCommand() *cobra.Command {
	var dryRun bool
	var timeout time.Duration
	cmd := jobCommand(&cobra.Command{
		Use:   "discard DIR",
		Short: "Give up the damaged blocks of a directory, and keep the rest",
		Long: `Replace a directory by one without the entries that its damaged blocks held. It
names each block, the range of names that it covered, and the totals that are
lost. 'coppice fsck' says which directories are damaged.

It reads the store as fsck does, and waits as long for a block that is missing.
A block that some server still has is stored anew, and nothing of it is lost.

The directory as it was goes to the trash, so its objects can still be put back
from a copy of the bucket. If anything in or beneath the directory changes
meanwhile, nothing is done.`,
		Example: "  coppice discard --dry-run /runs/42\n  coppice discard /runs/42",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation, conn *grpc.ClientConn) error {
		if timeout < time.Millisecond || timeout > 24*time.Hour {
			return usagef("--visibility-timeout is from 1ms to 24h")
		}
		req := &api.DiscardRequest{Path: in.arg(0, ""), DryRun: dryRun, TimeoutMs: uint32(timeout.Milliseconds())}
		report, err := api.NewAdminClient(conn).Discard(in.ctx, req)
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
	cmd.Flags().DurationVar(&timeout, "visibility-timeout", fsck.DefaultTimeout, "how long the store may hide a fresh object")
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
	switch {
	case d.GetVersion() == 0:
	case d.GetFiles()+d.GetDirectories() == 0:
		end = "the directory is whole again"
	default:
		end = "the directory as it was is in the trash"
	}
	if d.GetRescued() > 0 {
		end = fmt.Sprintf("a server still had %d more damaged blocks; %s", d.GetRescued(), end)
	}
	totals := object{"rescued": d.GetRescued(), "blocks": d.GetBlocks(), "files": d.GetFiles(), "directories": d.GetDirectories(), "bytes": d.GetBytes(), "version": d.GetVersion()}
	p.print(totals, "lost     %d files and %d directories, %s, in %d blocks; %s", d.GetFiles(), d.GetDirectories(), humanize.IBytes(d.GetBytes()), d.GetBlocks(), end)
}
