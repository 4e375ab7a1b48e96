package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"
)

// runFlags are what `coppice run` is told.
type runFlags struct {
	spool         string
	publishFailed bool
	stopsDaemons  bool
	unfinished    bool
	group         string
	publish       string
	force         bool
	drop          string
	list          bool
}

// exitWith makes a command exit with another program's code. The error, if there is one, is reported first.
type exitWith struct {
	code int
	err  error
}

func (e exitWith) Error() string { return "the command has failed" }

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run PATH -- COMMAND...",
		Short: "Run a command at the speed of the local disk, and publish all that it did, or nothing",
		Long: `Run COMMAND in the directory PATH of the tree. It sees one version of the tree, with its own
changes, which go to the local disk. It can change only what is in PATH. If the tree is mounted
on this machine, it has the paths of that mount. Its locks bind only itself. It needs root, or user
namespaces and /dev/fuse.

When COMMAND succeeds, all that it did is published in one commit. Exit 0 means that it is saved.
Others' changes are kept, and PATH is followed if it has moved. If another has changed something
that COMMAND changed or removed, nothing is published, the paths are named, and the exit code is 5.
If COMMAND fails, nothing is published, and the exit code is its own. Processes that it leaves in
the background are waited for, and each must exit 0 or end by SIGPIPE. So a script should wait for
a helper that it kills, or else needs --stops-daemons.

Work that is not published is kept on this machine, until you give it to --publish or --drop.
It is never published twice, however often that is tried. --list shows it, after a kill too.
All that a failed task wrote is published as unfinished, and so is a file that a process had open
when SIGKILL ended it.`,
		Example: `  coppice run /runs/42 -- tar -xf /tmp/src.tar
  coppice run --publish-failed /runs/42 -- sh -c 'make >make.log 2>&1'
  coppice run --list
  coppice run --publish ~/.cache/coppice/task-5f0c1d2e3a4b6c7d`,
	}
	var flags runFlags
	set := cmd.Flags()
	set.StringVar(&flags.spool, "spool", "", "local `DIR` for the work (default: coppice in the user's cache)")
	set.BoolVar(&flags.publishFailed, "publish-failed", false, "publish even if the command fails, as for its logs; all that it wrote is then unfinished")
	set.BoolVar(&flags.stopsDaemons, "stops-daemons", false,
		"publish even if a signal stops a background process; files that it had open, or that had just changed, are unfinished")
	set.BoolVar(&flags.unfinished, "unfinished", false, "let the command read files that are being written, or whose writer died")
	set.StringVar(&flags.group, "group", "",
		"give new entries this `GROUP`, in setgid directories too; outside those, a user's otherwise get no rights for their group")
	set.StringVar(&flags.publish, "publish", "", "run nothing, and publish the `WORK` that was kept")
	set.BoolVar(&flags.force, "force", false,
		"with --publish: win every conflict but with a live writer, and trash what loses; a PATH may name another directory")
	set.StringVar(&flags.drop, "drop", "", "run nothing, and discard the `WORK` that was kept, for good")
	set.BoolVar(&flags.list, "list", false, "run nothing, and list the work on this machine")
	rivalFlags(cmd, "publish-failed", "publish", "drop", "list")
	cmd.Args = func(cmd *cobra.Command, args []string) error { return flags.check(args, cmd.ArgsLenAtDash()) }
	timedCommand(cmd, func(in *invocation) error {
		// Only the start gives up by default.
		in.config.Timeout, _ = set.GetDuration("timeout")
		starting, cancel := context.WithTimeout(cmd.Context(), cmp.Or(in.config.Timeout, answerTimeout))
		defer cancel()
		in.ctx = starting
		return runTask(in, flags)
	}, treePath, localPath)
	cmd.Flag("timeout").Usage = "give up when the start, or a later request, has taken this long " +
		"(default: " + answerTimeout.String() + " for the start, and then wait)"
	return cmd
}

func (f runFlags) check(args []string, dash int) error {
	runs := f.publish == "" && f.drop == "" && !f.list
	switch {
	case f.force && f.publish == "":
		return usagef("--force goes with --publish")
	case !runs && (f.stopsDaemons || f.unfinished || f.group != ""):
		return usagef("--stops-daemons, --unfinished and --group go with a COMMAND")
	case runs && (dash != 1 || len(args) < 2):
		return usagef("usage: coppice run PATH -- COMMAND...")
	case !runs && (len(args) > 1 || len(args) == 1 && !f.force):
		return usagef("there is no COMMAND with --publish, --drop or --list, and a PATH only with --force")
	}
	return nil
}
