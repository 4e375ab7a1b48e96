// Package cli is the command line of Coppice. Its commands parse and print;
// whatever they do is done by the client package or by a server.
package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// commands lists the product's commands.
func commands() []*cobra.Command {
	return []*cobra.Command{
		mkdirCommand(), putCommand(), catCommand(), getCommand(), lsCommand(), statCommand(), duCommand(),
		mvCommand(), cpCommand(), lnCommand(), rmCommand(),
		versionCommand(), diffCommand(), restoreCommand(), trashCommand(), watchCommand(), mountCommand(),
		quotaCommand(), tokenCommand(), memberCommand(), statusCommand(), gcCommand(), importCommand(), fsckCommand(), recoverCommand(), serveCommand(), initCommand(),
	}
}

// Main runs the command line, with extra commands beside its own, and returns
// the exit code. A command's context ends on SIGINT or SIGTERM.
func Main(extra ...*cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	root := newRoot(append(commands(), extra...))
	started := false
	markStart(root, &started)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !started {
		err = usageError{err}
	}
	report(cmd, err)
	return exitCode(err)
}

func newRoot(commands []*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "coppice",
		Short: "A shared file tree, with versions, in an object store",
		Long: `Coppice is a shared file tree, with versions, in an object store.

Clients read COPPICE_SERVER (addresses, comma-separated), COPPICE_TOKEN, and
for TLS COPPICE_CA (the path of the cluster's ca.pem).

Exit codes: 0 done, 1 other, 2 usage or invalid name, 3 not found, 4 exists,
5 precondition failed, 6 cycle, 7 unavailable (it did not happen), 8 outcome
unknown, 9 denied, 10 corrupt, 11 version expired, 12 over quota.`,
		Example: `  coppice dev --dir /tmp/tree &
  . /tmp/tree/env
  coppice mkdir -p /runs/42
  coppice put reads.bam /runs/42/reads.bam`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object a line")
	root.AddCommand(commands...)
	return root
}

// markStart notes when any command begins to run. Cobra's errors have no type:
// they are known as mistakes of usage by coming before that.
func markStart(cmd *cobra.Command, started *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return run(cmd, args)
		}
	}
	for _, sub := range cmd.Commands() {
		markStart(sub, started)
	}
}
