package cli

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
)

func memberCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:   "member",
		Short: "See or change which servers hold the register",
		Long: `See or change which servers hold the register. To replace one, add the new one
and remove the old. A new machine at the old address needs neither: just start it.`,
		Example: "  coppice member add d:7300\n  coppice member remove a:7300",
	}, memberListCommand(), memberAddCommand(), memberRemoveCommand(), memberVouchCommand())
}

func memberListCommand() *cobra.Command {
	return timedCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the members, and what each is doing; it needs no quorum",
		Example: "  coppice member list",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error { return in.printMembers(admin.Servers(in.config).Members(in.ctx)) })
}

func memberAddCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "add ADDRESS",
		Short:   "Make a member of a server that is running, with an empty --data",
		Example: "  coppice serve --listen d:7300 --peers a:7300,b:7300,c:7300 ... &\n  coppice member add d:7300",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error { return in.printChanged(admin.Of(in.client).AddMember(in.ctx, in.args[0])) })
}

func memberRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove ADDRESS",
		Short: "End the membership of a server, which need not be running",
		Long: `End the membership of a server, which need not be running. It refuses to leave fewer
than three: with two, writes stop when either does; with one, a lost or old disk loses writes.`,
		Example: "  coppice member remove a:7300",
		Args:    cobra.ExactArgs(1),
	}
	var options admin.RemoveMemberOptions
	cmd.Flags().BoolVar(&options.Force, "force", false, "even if that leaves fewer than three members")
	return clientCommand(cmd, func(in *invocation) error {
		// To the register this is a repeat, and succeeds. From a person it is more likely a slip.
		named := func(m *api.Member) bool { return m.GetAddress() == in.args[0] }
		if before, err := admin.Of(in.client).Members(in.ctx); err == nil && !slices.ContainsFunc(before.GetMembers(), named) {
			in.warn("%s is not among the members", in.args[0])
		}
		return in.printChanged(admin.Of(in.client).RemoveMember(in.ctx, in.args[0], options))
	})
}

func memberVouchCommand() *cobra.Command {
	var (
		keys    keyFlags
		stopped []string
		timeout time.Duration
	)
	cmd := &cobra.Command{
		Use:   "vouch ADDRESS...",
		Short: "Give your word that the disks of members which lost power have lost nothing",
		Long: `Give your word that the disks of these running members have lost nothing, so that
they serve without a member that is gone. 'coppice status' says when this is needed.
A member whose machine has stayed up does not need it.

First make sure that the missing member is stopped, and that none of these disks was
restored from a backup or a snapshot, or ignores fsync. If one was, acknowledged writes
can be lost. No token can be checked without a quorum, so this takes the servers' keys.
If a member was moved to another machine, restart the old one, or delete its data there.

A member that was stopped cleanly has left its last state in another's memory. If that
other is the missing one, vouching is refused until you name it with --stopped. It is not
enough that it cannot be reached: its process must have ended, or it could bring that state back.`,
		Example: "  coppice member vouch --keys ./keys a:7300 b:7300",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, addresses []string) error {
			ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
			defer cancel()
			return vouch(ctx, newPrinter(cmd), keys, addresses, stopped)
		},
	}
	keys.add(cmd.Flags())
	cmd.Flags().StringSliceVar(&stopped, "stopped", nil, "the `addresses` of missing members whose processes you know to have ended")
	cmd.Flags().DurationVar(&timeout, "timeout", answerTimeout, "how long to wait for the members")
	return cmd
}

func vouch(ctx context.Context, p *printer, flags keyFlags, addresses, stopped []string) error {
	if err := checkAddresses("member vouch", addresses); err != nil {
		return err
	}
	keys, err := flags.load()
	if err != nil {
		return err
	}
	for _, address := range addresses {
		err := register.Vouch(ctx, server.Dialer(keys.DialOptions()...), address, stopped...)
		if errors.Is(err, register.ErrUnavailable) {
			return hintedError{api.Errorf(api.Code_UNAVAILABLE, "", "%v", err), "bring that member back, or make sure that its process has ended and name it with --stopped"}
		}
		if errors.Is(err, register.ErrInvalid) {
			return api.Errorf(api.Code_INVALID, address, "its disk is empty, so there is nothing to vouch for")
		}
		if err != nil {
			return hintedError{err, "the member must be running, with the same --keys as this command"}
		}
		p.print(object{"vouched": address}, "%s now trusts its disk.", address)
	}
	return p.flush()
}

// printChanged prints the members after a change.
func (in *invocation) printChanged(membership *api.Membership, err error) error {
	if err != nil {
		return err
	}
	return in.printMembers(settled(in.ctx, membership, func() (*api.Membership, error) { return admin.Of(in.client).Members(in.ctx) }), nil)
}

// settled gives the members a moment to hear from each other after a change, until when healthy ones look troubled.
func settled(ctx context.Context, membership *api.Membership, ask func() (*api.Membership, error)) *api.Membership {
	for end := time.Now().Add(statusWait); membership.GetWaiting() != "" && time.Now().Before(end) && retry.Sleep(ctx, statusPoll); {
		if later, err := ask(); err == nil {
			membership = later
		}
	}
	return membership
}

func (in *invocation) printMembers(membership *api.Membership, err error) error {
	if err != nil {
		return err
	}
	if waiting := membership.GetWaiting(); waiting != "" {
		in.warn("%s", waiting)
	}
	defer in.table("ADDRESS\tSTATE")()
	for _, m := range membership.GetMembers() {
		in.print(object{"address": m.GetAddress(), "reachable": m.GetReachable(), "votes": m.GetVotes(), "leads": m.GetLeads()},
			"%s\t%s", m.GetAddress(), health.Role(m))
	}
	return nil
}
