// Package cli is the command line of Coppice. Its commands parse and print.
// Whatever they do is done by the SDK, by a server, or by the server that serve starts.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/release"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// commands lists the product's commands, under their headings in the help.
func commands() []*cobra.Command {
	all := slices.Concat(
		under(files, mkdirCommand(), putCommand(), catCommand(), getCommand(), lsCommand(), statCommand(), duCommand(),
			mvCommand(), cpCommand(), lnCommand(), rmCommand(), finishCommand(), importCommand(), mountCommand(), resaveCommand(),
			runCommand(), findCommand(), syncCommand(), chownCommand(), bridgeCommand()),
		under(history, versionCommand(), diffCommand(), restoreCommand(), trashCommand(), expireCommand(), logCommand(),
			watchCommand()),
		under(operation, initCommand(), serveCommand(), statusCommand(), memberCommand(), tokenCommand(), leaseCommand(), keysCommand(), quotaCommand(),
			gcCommand(), fsckCommand(), discardCommand(), backupCommand(), recoverCommand(), relocateCommand(),
			upgradeCommand(), ackCommand()),
	)
	for _, cmd := range all {
		refuseVoidFlags(cmd)
	}
	return all
}

const (
	trials    = "Trying it out:"
	files     = "Files and directories:"
	history   = "History:"
	operation = "Running a cluster:"
)

func under(heading string, commands ...*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		cmd.GroupID = heading
	}
	return commands
}

// Main runs the command line, with extra commands beside its own, and returns
// the exit code. A command's context ends on SIGINT or SIGTERM.
func Main(extra ...*cobra.Command) int {
	launchTask()
	if filepath.Base(os.Args[0]) == mountHelperName {
		return runMountHelper()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once

	root := newRoot(append(commands(), under(trials, extra...)...))
	started := false
	watchUsage(root, &started)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	asJSON := wantsJSON(cmd)
	if exit, ok := errors.AsType[exitWith](err); ok {
		if exit.err != nil {
			report(cmd, exit.err, asJSON)
		}
		return exit.code
	}
	if !started {
		// The mistake may have come before the flag was reached.
		err, asJSON = usageError{err}, asJSON || slices.Contains(os.Args, "--json")
	}
	report(cmd, err, asJSON)
	return api.ExitCode(err)
}

func newRoot(commands []*cobra.Command) *cobra.Command {
	root := &cobra.Command{
		Use:   "coppice",
		Short: "A shared file tree, with versions, in an object store",
		Long: `Coppice is a shared file tree, with versions, in an object store.

Clients read COPPICE_SERVER (addresses, comma-separated), COPPICE_TOKEN, and
for TLS COPPICE_CA (the path of the cluster's ca.pem). In place of the token,
COPPICE_TOKEN_FILE may name a file, which is read again when its token ends.

To get a flag's default, leave the flag out: an empty value is refused. With
--json, a path or name that is not UTF-8 also comes as a field NAME_base64.

Exit codes: 0 done, 1 other, 2 usage or invalid name, 3 not found, 4 exists,
5 precondition failed, 6 cycle, 7 unavailable (it did not happen), 8 outcome
unknown, 9 denied, 10 corrupt, 11 version expired, 12 over quota.`,
		Example: `  coppice dev --dir /tmp/tree &
  until [ -e /tmp/tree/env ]; do sleep 1; done; . /tmp/tree/env
  coppice mkdir -p /runs/42
  coppice put reads.bam /runs/42/reads.bam`,
		Version:       fmt.Sprintf("%s, stored format %d, %s", release.Build(), commitlog.Format, runtime.Version()),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().Bool("json", false, "print one JSON object a line")
	root.Flags().Bool("version", false, "print which build of coppice this is")
	for _, heading := range []string{trials, files, history, operation} {
		root.AddGroup(&cobra.Group{ID: heading, Title: heading})
	}
	root.AddCommand(commands...)
	parseAsPeopleWrite(root)
	addCompletion(root)
	return root
}
