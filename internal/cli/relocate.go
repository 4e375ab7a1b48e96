package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// relocateFlags are the flags of the relocate command.
type relocateFlags struct {
	store   storeFlags
	keys    keyFlags
	members []string
	timeout time.Duration
}

func relocateCommand() *cobra.Command {
	var f relocateFlags
	cmd := &cobra.Command{
		Use:   "relocate",
		Short: "Record that the tree has another endpoint, bucket or prefix",
		Long: `Record that the tree has another endpoint, bucket or prefix. It copies nothing.

  1. If the objects move, stop whatever writes, and copy them to the new place.
  2. Run this command with the new settings, while the members run with the old.
     They need not reach the old store. Every server then exits.
  3. If the objects move, revoke the old credentials, and copy what is new.
  4. Start the servers with the new settings, and run 'coppice fsck'.`,
		Example: `  coppice relocate --keys ./keys --peers a:7300,b:7300,c:7300 --store s3://lab/tree --store-endpoint https://s3.new.example`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return f.run(cmd.Context(), newPrinter(cmd)) },
	}
	f.store.add(cmd.Flags())
	f.keys.add(cmd.Flags())
	cmd.Flags().StringSliceVar(&f.members, "peers", nil, "the `ADDRESS`es of the register's members")
	cmd.Flags().DurationVar(&f.timeout, "timeout", answerTimeout, "how long to wait for them and for the new store")
	return cmd
}

func (f *relocateFlags) run(ctx context.Context, p *printer) error {
	if len(f.members) == 0 {
		return usagef("relocate needs --peers")
	}
	if err := checkAddresses("--peers", f.members); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	keys, err := f.keys.load()
	if err != nil {
		return err
	}
	s3, err := f.store.open(ctx)
	if err != nil {
		return err
	}
	defer s3.Close()
	remote := register.NewRemote(register.RemoteConfig{Peers: f.members, Dial: server.Dialer(keys.DialOptions()...)})
	defer remote.Close()

	switch err := server.Relocate(ctx, remote, objstore.Retry(s3), server.LocationOf(f.store.config)); {
	case errors.Is(err, register.ErrUnavailable):
		return hintedError{api.Errorf(api.Code_UNAVAILABLE, "", "%v", err), "the members must be running, with the same --keys as this command"}
	case errors.Is(err, register.ErrUnknown):
		return hintedError{api.Errorf(api.Code_UNKNOWN, "", "%v", err), "if the servers have exited, it is done; if not, run it again"}
	case err != nil:
		return err
	}
	p.print(object{"store": f.store.url, "endpoints": f.store.config.Endpoints}, "The tree is at %s. Start the servers with these settings.", f.store.url)
	return p.flush()
}
