package cli

import (
	"cmp"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

func ackCommand() *cobra.Command {
	var wait bool
	cmd := timedCommand(&cobra.Command{
		Use:   "ack [stored|replicated]",
		Short: "Show or change when writes are answered, or wait until the bucket has them",
		Long: `Show the tree's rule for when a write is answered, or change it while it runs.

  stored      once the bucket has it. This is the default.
  replicated  once most of the members have it on disk. The bucket has it within
              2 s, or else writes wait.

With replicated, a write takes a few milliseconds and not one PUT. But if most of
the members' disks are lost at once, so are the last 2 s of writes. Choose it if
programs wait for one write after another, and the members have lasting disks
that do not fail together.

Naming a version, changing a token and all maintenance always wait for the
bucket. A change of the rule needs the admin of /.

--wait exits 11 if a recovery may have undone writes since the command began.`,
		Example: "  coppice ack replicated\n  ./job && coppice ack --wait && echo the bucket has it all",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *invocation) error {
		var rule api.Ack
		if len(in.args) > 0 {
			if err := rule.Set(in.args[0]); err != nil {
				return usagef("%v", err)
			}
		}
		began := time.Now() // The wait for a server may last through a recovery.
		return in.connected(func(in *invocation) error { return in.ack(rule, wait, began) })
	})
	cmd.Flags().BoolVar(&wait, "wait", false, "wait until the bucket has every write that has been answered so far")
	return cmd
}

// ack changes the rule, unless that is empty, and prints it.
func (in *invocation) ack(rule api.Ack, wait bool, began time.Time) error {
	if rule != "" {
		if err := in.setAck(rule); err != nil {
			return hint(err, api.Code_UNKNOWN, "run it again")
		}
	}
	var stored uint64
	if wait {
		newest, err := in.client.Shallow().Version(in.ctx)
		if err != nil {
			return err
		}
		stored, err = in.client.Internal().Conn.AwaitStored(in.ctx, newest, began)
		if err != nil {
			return err
		}
	}
	status, err := admin.Of(in.client).Status(in.ctx)
	if err != nil {
		return err
	}
	rule, stored = cmp.Or(rule, api.AckOf(status.GetReplicated())), max(stored, status.GetStored())
	in.print(object{"ack": rule, "stored": stored},
		"Writes are answered once %s. The bucket has version %d.", rule, stored)
	return nil
}

// setAck follows the committer, if that changes meanwhile.
func (in *invocation) setAck(rule api.Ack) error {
	ctx, cancel := in.forOneAnswer()
	defer cancel()
	var doubt error
	var attempts conn.Attempts
	for {
		status, err := admin.Of(in.client).Status(ctx)
		if err != nil {
			return cmp.Or(doubt, err)
		}
		try := attempts.Next(ctx, status.GetVersion())
		answer := admin.Servers(in.config).SetAck(try, cmp.Or(status.GetCommitter(), status.GetAddress()), rule)
		if answer != nil && doubt != nil && !errors.Is(answer, api.Code_UNKNOWN) {
			return doubt // The refusal of a repeat says nothing of the earlier tries.
		}
		doubt = answer
		if !errors.Is(doubt, api.Code_UNKNOWN) || !retry.Sleep(ctx, statusPoll) {
			return doubt
		}
	}
}
