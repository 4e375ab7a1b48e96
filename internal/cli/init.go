package cli

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
)

func initCommand() *cobra.Command {
	var (
		members []string
		keys    keyFlags
		timeout time.Duration
		options server.InitOptions
		ack     api.Ack
	)
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Make a cluster's keys, and then its tree",
		Long: `With --keys alone, make a new cluster's keys: server.key for every server, ca.pem
for every client, and admin.token, the first token, for you.

With --peers, make a new, empty tree on running servers that have none. The
root records their --store and --store-endpoint, which must all be the same. If
a tree shows in that place, nothing is made: 'coppice recover' brings it back.
Each server first tries every kind of request on the store.`,
		Example: `  coppice init --keys ./keys
  # copy server.key to the servers, and start them
  coppice init --keys ./keys --peers a:7300,b:7300,c:7300`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			switch {
			case len(members) > 0:
				ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
				defer cancel()
				options.Replicated = ack == api.AckReplicated
				return makeTree(ctx, newPrinter(cmd), keys, members, options)
			case keys.dir != "" && ack == "":
				return makeKeys(newPrinter(cmd), keys.dir)
			}
			return usagef("init needs --keys to make keys, or --peers to make a tree")
		},
	}
	keys.add(cmd.Flags())
	cmd.Flags().StringSliceVar(&members, "peers", nil, "the `ADDRESS`es of the register's members: one, three or five")
	cmd.Flags().DurationVar(&timeout, "timeout", answerTimeout, "how long to wait for them")
	cmd.Flags().BoolVar(&options.Beside, "beside", false,
		"make the tree even if the place holds another, which stays as it is")
	cmd.Flags().Var(&ack, "ack", api.AckUsage)
	return cmd
}

func makeTree(ctx context.Context, p *printer, flags keyFlags, members []string, options server.InitOptions) error {
	if err := checkAddresses("--peers", members); err != nil {
		return err
	}
	keys, err := flags.load()
	if err != nil {
		return err
	}
	dial := server.Dialer(keys.DialOptions()...)
	versioned, err := server.ProbeStore(ctx, dial, members)
	if err != nil {
		return explainInit(err)
	}
	if err := server.InitWith(ctx, dial, members, options); err != nil {
		return explainInit(err)
	}
	text := "The tree is made. To use it, set COPPICE_SERVER=" + strings.Join(members, ",")
	if versioned {
		text += "\n\n! " + health.Versioned.Problem + "\n  " + health.Versioned.Advice
	}
	p.print(object{"members": members, "versioned": versioned}, "%s", text)
	return p.flush()
}

func explainInit(err error) error {
	if errors.Is(err, register.ErrExists) {
		return api.Errorf(api.Code_EXISTS, "", "these servers already have a tree")
	}
	if errors.Is(err, register.ErrUnknown) {
		return hintedError{midway(err), "run it again: that finishes the tree, and may then say that the servers have one"}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return hintedError{err, "the servers must be running, with the same --keys as this command"}
	}
	return hint(err, api.Code_DENIED, "no tree was made; mend that, and run this again")
}

func makeKeys(p *printer, dir string) error {
	if err := access.NewKeys().Save(dir); errors.Is(err, fs.ErrExist) {
		return api.Errorf(api.Code_EXISTS, dir, "it holds keys, which stay as they are; to make the tree, add --peers")
	} else if err != nil {
		return err
	}
	key, ca, token := filepath.Join(dir, access.KeyFile), filepath.Join(dir, access.CAFile), filepath.Join(dir, access.TokenFile)
	p.print(object{"key": key, "ca": ca, "token": token}, strings.TrimSpace(`
The keys are made. Next:

  1. Copy %[2]s to each server, and to nobody else.
  2. Start each one: coppice serve --keys DIR --peers A,B,C ...
  3. Make the tree:  coppice init --keys %[1]s --peers A,B,C
  4. Use it:         export COPPICE_SERVER=A,B,C COPPICE_CA=%[3]s COPPICE_TOKEN=$(cat %[4]s)
`), dir, key, ca, token)
	return p.flush()
}
