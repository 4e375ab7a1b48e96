package cli

import (
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
)

func gcCommand() *cobra.Command {
	var dryRun, pause, resume bool
	cmd := jobCommand(&cobra.Command{
		Use:   "gc",
		Short: "Collect garbage now",
		Long: `Collect garbage now, tracing the whole tree. Servers collect by themselves, so
this is seldom needed. It keeps whatever --history, --trash, a name or a pin keeps,
and never touches an object that a file only refers to.`,
		Example: "  coppice gc --dry-run\n  coppice gc",
		Args:    cobra.NoArgs,
	}, func(in *invocation, conn *grpc.ClientConn) error {
		admin := api.NewAdminClient(conn)
		if pause || resume {
			return in.switchCollection(admin, resume)
		}
		return in.collect(admin, dryRun)
	})
	cmd.Flags().BoolVar(&dryRun, "dry-run", false, "print the plan, and change nothing")
	cmd.Flags().BoolVar(&pause, "pause", false, "turn all collection off")
	cmd.Flags().BoolVar(&resume, "resume", false, "turn collection on again, after --pause or 'coppice recover'")
	rivalFlags(cmd, "dry-run", "pause", "resume")
	return cmd
}

func (in *invocation) switchCollection(admin api.AdminClient, on bool) error {
	ctx, cancel := in.forOneAnswer()
	defer cancel()
	if _, err := admin.SwitchCollection(ctx, &api.SwitchCollectionRequest{On: on}); err != nil {
		return api.AsError(err)
	}
	in.print(object{"collecting": on}, "")
	return nil
}

func (in *invocation) collect(admin api.AdminClient, dryRun bool) error {
	stream, err := admin.Collect(in.ctx, &api.CollectRequest{DryRun: dryRun})
	if err != nil {
		return api.AsError(err)
	}
	var last *api.Collection
	err = follow(in, stream, func(c *api.Collection) error {
		last = c
		in.showProgress("%s: traced %s, copied %s, deleted %s",
			c.GetStep(), humanize.IBytes(c.GetTracedBytes()), humanize.IBytes(c.GetCopiedBytes()), humanize.IBytes(c.GetDeletedBytes()))
		return nil
	})
	if err == nil {
		in.printCollection(last)
	}
	return midway(err)
}

func (p *printer) printCollection(c *api.Collection) {
	would := ""
	if c.GetDryRun() {
		would = "a dry run: nothing was changed\n"
	}
	p.print(fieldsOf(c.ProtoReflect()), `%shorizon  version %d
expire   %d leases, %d items of trash
keep     %s, found by tracing %d blocks
compact  %d packs, into %s
drop     %d packs, %d chunks
delete   %d objects, %s, with old commits and orphans`,
		would, c.GetHorizon(), c.GetExpiredLeases(), c.GetExpiredTrash(), humanize.IBytes(c.GetLiveBytes()), c.GetTracedBlocks(),
		c.GetCompactedPacks(), humanize.IBytes(c.GetCopiedBytes()), c.GetDeadPacks(), c.GetDeadChunks(),
		c.GetDeletedObjects(), humanize.IBytes(c.GetDeletedBytes()))
}
