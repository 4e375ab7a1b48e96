package cli

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
)

func gcCommand() *cobra.Command {
	var req api.CollectRequest
	var pause, resume bool
	var history, trash time.Duration
	cmd := repeatableJobCommand(&cobra.Command{
		Use:   "gc",
		Short: "Collect garbage now",
		Long: `Collect garbage now. Servers collect by themselves, so this is seldom needed. It keeps
whatever --history, --trash, a name or a pin keeps, and never touches an object that a
file only refers to.

A collection goes by reference counts, and reads only what has changed since the last.
With --audit or --recount it reads every directory. If anything has been discarded from
the trash, --audit also rewrites every pack that holds dead bytes. It then exits with 5
if the history, a pin, an upload or damage may still keep what was discarded, and
names each. 'coppice lease' lists and drops pins and uploads.

The tree records how long history and trash are kept. A server's flags can lengthen
that, and only this command's --history and --trash can shorten it. That
discards what is older for good, so it takes --shorten. 1m is a minute, and 30d a month.`,
		Example: "  coppice gc --dry-run\n  coppice gc",
		Args:    cobra.NoArgs,
	}, func(in *invocation, conn *grpc.ClientConn) error {
		admin := api.NewAdminClient(conn)
		if pause || resume {
			return in.switchCollection(admin, resume)
		}
		if flags := in.cmd.Flags(); flags.Changed("history") || flags.Changed("trash") {
			if flags.Changed("history") && history < time.Millisecond || flags.Changed("trash") && trash < time.Millisecond {
				return usagef("--history and --trash are at least 1ms")
			}
			return in.setRetention(admin, history, trash)
		}
		return in.collect(admin, &req)
	})
	cmd.Flags().BoolVar(&req.DryRun, "dry-run", false, "print the plan, and change nothing")
	cmd.Flags().BoolVar(&req.Audit, "audit", false, "first check every reference count, and list the whole bucket for garbage")
	cmd.Flags().BoolVar(&req.Recount, "recount", false, "throw the reference counts away, and count the whole tree again")
	cmd.Flags().BoolVar(&pause, "pause", false, "turn all collection off")
	cmd.Flags().BoolVar(&resume, "resume", false, "turn collection on again, after --pause or 'coppice recover'")
	cmd.Flags().DurationVar(&history, "history", 0, "only set how long the tree keeps every version readable")
	cmd.Flags().DurationVar(&trash, "trash", 0, "only set how long the tree keeps what is deleted in the trash")
	cmd.Flags().Bool("shorten", false, "let --history or --trash be shorter than it is, which discards what is older")
	rivalFlags(cmd, "dry-run", "pause", "resume", "history")
	rivalFlags(cmd, "dry-run", "pause", "resume", "trash")
	rivalFlags(cmd, "audit", "recount", "pause", "resume", "history")
	rivalFlags(cmd, "audit", "recount", "pause", "resume", "trash")
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if flags.Changed("pause") && !pause || flags.Changed("resume") && !resume {
			return errors.New("give --pause or --resume, without a value")
		}
		return nil
	})
	return cmd
}

func (in *invocation) switchCollection(admin api.AdminClient, on bool) error {
	ctx, cancel := in.forOneAnswer()
	defer cancel()
	if _, err := admin.SwitchCollection(ctx, &api.SwitchCollectionRequest{On: on}); err != nil {
		return midway(api.AsError(err))
	}
	in.print(object{"collecting": on}, "")
	return nil
}

func (in *invocation) setRetention(admin api.AdminClient, history, trash time.Duration) error {
	ctx, cancel := in.forOneAnswer()
	defer cancel()
	old, err := admin.SetRetention(ctx, new(api.Retention)) // This changes nothing.
	if err != nil {
		return api.AsError(err)
	}
	loss := errors.Join(
		shortening("versions", cmp.Or(time.Duration(old.GetHistoryMs())*time.Millisecond, api.DefaultHistory), history),
		shortening("items of the trash", cmp.Or(time.Duration(old.GetTrashMs())*time.Millisecond, api.DefaultTrash), trash),
	)
	if err := in.unless("shorten", "goes ahead", loss); err != nil {
		return err
	}
	wanted := &api.Retention{HistoryMs: uint64(history.Milliseconds()), TrashMs: uint64(trash.Milliseconds()), Shorten: loss != nil}
	kept, err := admin.SetRetention(ctx, wanted)
	if err != nil {
		return midway(api.AsError(err))
	}
	// A tree from an early release may state no times.
	kept.HistoryMs = cmp.Or(kept.GetHistoryMs(), uint64(api.DefaultHistory.Milliseconds()))
	kept.TrashMs = cmp.Or(kept.GetTrashMs(), uint64(api.DefaultTrash.Milliseconds()))
	in.print(fieldsOf(kept.ProtoReflect()), "history  %v\ntrash    %v",
		time.Duration(kept.GetHistoryMs())*time.Millisecond, time.Duration(kept.GetTrashMs())*time.Millisecond)
	return nil
}

// shortening says what a new retention would cost, if anything. A wanted time of 0 leaves it as it is.
func shortening(what string, kept, wanted time.Duration) error {
	if wanted == 0 || wanted >= kept {
		return nil
	}
	return api.Errorf(api.Code_CONFLICT, "", "%s are kept for %v; with %v, those from before %s would be gone for good",
		what, kept, wanted, clock(time.Now().Add(-wanted)))
}

func (in *invocation) collect(admin api.AdminClient, req *api.CollectRequest) error {
	stream, err := admin.Collect(in.ctx, req)
	if err != nil {
		return api.AsError(err)
	}
	var last *api.Collection
	sayWaiting := sync.OnceFunc(func() { in.warn("deletes wait until 'coppice backup --follow' has ended the backup that it is taking") })
	err = follow(in, stream, func(c *api.Collection) error {
		if c.GetStep() == gc.AwaitingBackup {
			sayWaiting()
		}
		last = c
		in.showProgress("%s: traced %s, copied %s, deleted %s",
			c.GetStep(), humanize.IBytes(c.GetTracedBytes()), humanize.IBytes(c.GetCopiedBytes()), humanize.IBytes(c.GetDeletedBytes()))
		return nil
	})
	if last.GetStep() == "done" { // An audit may fail after that, for what it could not erase.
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
