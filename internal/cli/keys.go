package cli

import (
	"net"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/internal/engine/access"
)

const openFlag = "insecure-open-to-the-network"

// keyFlags say where the servers' keys are, for the commands that speak as a server.
type keyFlags struct {
	dir       string
	plaintext bool
}

func (f *keyFlags) add(flags *pflag.FlagSet) {
	flags.StringVar(&f.dir, "keys", "", "the `DIR` with the "+access.KeyFile+" that 'coppice init' made; it turns tokens and TLS on")
	flags.BoolVar(&f.plaintext, "plaintext", false, "with --keys: tokens, but no TLS; for loopback")
}

// load returns nil if no keys are given.
func (f *keyFlags) load() (*access.Keys, error) {
	if f.dir == "" {
		return nil, nil //nolint:nilnil // nil keys are valid
	}
	keys, err := access.LoadKeys(f.dir)
	if err != nil {
		return nil, err
	}
	keys.Plaintext = f.plaintext
	return keys, nil
}

// checkExposure refuses to listen beyond loopback without tokens and TLS, unless that is what was asked for.
func checkExposure(keys *access.Keys, open bool, addresses ...string) error {
	if open || keys != nil && !keys.Plaintext {
		return nil
	}
	for _, address := range addresses {
		resolved, err := net.ResolveTCPAddr("tcp", address)
		if err != nil {
			return usagef("%v", err)
		}
		if !resolved.IP.IsLoopback() {
			return usagef("other machines can reach %s, so it needs tokens and TLS: give --keys, without --plaintext, or else --%s", address, openFlag)
		}
	}
	return nil
}

func keysCommand() *cobra.Command {
	const restart = "Copy " + access.KeyFile + " to every server, and restart them one at a time."
	return group(&cobra.Command{
		Use:   "keys",
		Short: "Change the servers' keys without a stop; tokens keep working",
		Long: `Change the servers' keys in three steps, with a rolling restart after each.
These commands only rewrite the files in DIR. Tokens keep working.`,
		Example: "  coppice keys add ./keys\n  coppice keys switch ./keys\n  coppice keys retire ./keys",
	},
		keyStepCommand("add", "Make new keys, which are trusted but not yet used", (*access.Keys).Add,
			restart+" Give every client the new "+access.CAFile+". Then run 'coppice keys switch'."),
		keyStepCommand("switch", "Use the new keys, and still trust the old", (*access.Keys).Switch,
			restart+" Then run 'coppice keys retire'."),
		keyStepCommand("retire", "Stop trusting the old keys", (*access.Keys).Retire,
			restart+" Give every client the new "+access.CAFile+". If the old keys were stolen, replace the tokens from before the switch."),
	)
}

func keyStepCommand(name, short string, step func(*access.Keys) (*access.Keys, error), next string) *cobra.Command {
	return &cobra.Command{
		Use: name + " DIR", Short: short, Example: "  coppice keys " + name + " ./keys", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			keys, err := access.LoadKeys(args[0])
			if err != nil {
				return err
			}
			keys, err = step(keys)
			if err != nil {
				return err
			}
			if err := keys.Replace(args[0]); err != nil {
				return err
			}
			out := newPrinter(cmd)
			out.print(object{"keys": args[0], "next": next}, "%s", next)
			return out.flush()
		},
	}
}
