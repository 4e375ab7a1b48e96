package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client/admin"
)

func leaseCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "lease",
		Short:   "See who holds uploads, pins and locks, and take them away",
		Example: "  coppice lease list\n  coppice lease drop --token liver",
	}, leaseListCommand(), leaseDropCommand())
}

func leaseListCommand() *cobra.Command {
	var filter admin.LeaseFilter
	cmd := clientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the leases of uploads, pins and locks",
		Example: "  coppice lease list --token liver",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		leases, err := admin.Of(in.client).Leases(in.ctx, &filter)
		if err != nil {
			return err
		}
		defer in.table("ID\tKIND\tTOKEN\tHOLDS")()
		for _, l := range leases {
			in.printLease(l)
		}
		return nil
	})
	cmd.Flags().StringVar(&filter.Token, "token", "", "only those of the token with this `NAME`")
	return cmd
}

func (p *printer) printLease(l *admin.HeldLease) {
	kind := strings.ToLower(l.GetKind().String())
	o := object{"id": l.GetId(), "kind": kind, "token": l.GetToken()}
	expires := time.UnixMilli(l.GetExpiresMs())
	var holds string
	switch l.GetKind() {
	case api.HeldLease_LOCKS:
		o["machine"] = l.GetMachine()
		o["claims"] = l.GetClaims()
		o["paths"] = append([]string{}, l.GetPaths()...)
		holds = fmt.Sprintf("%d from %s: %s", l.GetClaims(), l.GetMachine(), strings.Join(l.GetPaths(), " "))
	case api.HeldLease_PIN:
		o["version"] = l.GetPinned()
		o["expires"] = expires.UTC()
		holds = fmt.Sprintf("version %d until %s", l.GetPinned(), clock(expires))
	default:
		o["expires"] = expires.UTC()
		holds = "its chunks until " + clock(expires)
	}
	p.print(o, "%s\t%s\t%s\t%s", l.GetId(), kind, cmp.Or(l.GetToken(), "-"), printable(holds))
}

func leaseDropCommand() *cobra.Command {
	var filter admin.LeaseFilter
	cmd := clientCommand(&cobra.Command{
		Use:   "drop {ID | --token NAME}",
		Short: "End one lease, or all of a token's",
		Long: `End one lease, or all of a token's, as if they had expired. An upload then fails,
a pinned version may be collected, and a client loses all of its locks and can
write nothing more under them.`,
		Example: "  coppice lease drop --token liver",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *invocation) error {
		if len(in.args) > 0 {
			filter.Id = in.args[0]
		}
		count, err := admin.Of(in.client).DropLeases(in.ctx, &filter)
		if err != nil {
			return err
		}
		if count == 0 && filter.GetId() != "" {
			return api.Errorf(api.Code_NOT_FOUND, "", "there is no such lease")
		}
		in.print(object{"dropped": count}, "dropped %d", count)
		return nil
	})
	cmd.Flags().StringVar(&filter.Token, "token", "", "drop all those of the token with this `NAME`")
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if flags.NArg() > 0 && flags.Arg(0) == "" { // With --token, that would mean all of the token's.
			return errors.New("a lease's ID cannot be empty")
		}
		return nil
	})
	return cmd
}
