// Package relay stands in front of a server, and delays all that is sent to it or by it. The server and its clients
// then run as they do across a network, with no switch of their own.
package relay

import (
	"net/netip"
	"time"

	"github.com/spf13/cobra"
)

// Ready is what the command prints once it listens.
const Ready = "relaying"

// Command returns the hidden `coppice relay`, which a cluster starts for each server.
func Command() *cobra.Command {
	cmd := &cobra.Command{Use: "relay LISTEN SERVER", Hidden: true, Args: cobra.ExactArgs(2)}
	rtt := cmd.Flags().Duration("rtt", 4*time.Millisecond, "what is added to each round trip")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		listen, err := netip.ParseAddrPort(args[0])
		if err != nil {
			return err
		}
		server, err := netip.ParseAddrPort(args[1])
		if err != nil {
			return err
		}
		return Serve(cmd.Context(), listen, server, *rtt, func() { cmd.Println(Ready) })
	}
	return cmd
}
