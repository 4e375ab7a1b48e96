package cli

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"
)

// mountFlags are what `coppice mount` is told beside --at.
type mountFlags struct {
	cache      time.Duration
	allowOther bool
	spool      string
}

func mountCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mount [--at VERSION] DIR",
		Short: "Show the tree as a file system",
		Long: `Show the tree as a file system on DIR, until it is interrupted or DIR is unmounted.

A file is saved when its close or fsync returns. If that fails, its bytes are
kept under the spool's directory, and a line of the log says where. With --at,
the version is pinned and the mount is read-only.`,
		Example: "  coppice mount /mnt/lab &\n  coppice mount --at paper-2027 /mnt/paper &",
		Args:    cobra.ExactArgs(1),
	}
	var flags mountFlags
	cmd.Flags().DurationVar(&flags.cache, "cache", 0, "let lookups be this stale; opening a file still is not")
	cmd.Flags().BoolVar(&flags.allowOther, "allow-other", false, "let all users in, subject to owners and modes")
	cmd.Flags().StringVar(&flags.spool, "spool", "", "local `DIR` for files being written (default: coppice in the user's cache)")
	timedCommand(withAt(cmd), func(in *invocation) error {
		if timeout, _ := cmd.Flags().GetDuration("timeout"); timeout > 0 {
			in.ctx, in.config.Timeout = cmd.Context(), timeout
		}
		if _, err := os.Stat(in.args[0]); errors.Is(err, fs.ErrNotExist) {
			return hintedError{err, "DIR is a local directory, which must exist"}
		}
		return in.connected(func(in *invocation) error { return runMount(in, flags) })
	}, localPath)
	cmd.Flag("timeout").Usage = "fail a system call when a request has had no answer for this long (default " + answerTimeout.String() + ")"
	return cmd
}
