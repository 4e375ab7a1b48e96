package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/bridge"
)

func bridgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "bridge",
		Short:   "Serve the SDK to the Python package, over the Unix socket that is standard input",
		Example: "  coppice bridge --timeout 30s <&3",
		Args:    cobra.NoArgs,
		Hidden:  true,
	}
	timeout := cmd.Flags().Duration("timeout", answerTimeout, "give up when a request has had no answer for so long")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config := client.FromEnv()
		config.Timeout = *timeout
		return bridge.Serve(cmd.Context(), os.Stdin, config)
	}
	return cmd
}
