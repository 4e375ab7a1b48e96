package cli

import (
	"net"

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
