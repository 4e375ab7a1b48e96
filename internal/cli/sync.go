package cli

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

func syncCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sync [--delete] LOCAL PATH | --get [--delete] PATH LOCAL",
		Short: "Make a directory like another, copying only what differs",
		Long: `Make PATH hold what LOCAL holds or, with --get, the reverse. Only files that differ are copied, each whole
or not at all. So after an interruption, run it again. In the tree, what is replaced or deleted goes to the trash.
On the local disk it is gone for good. A different file that is put into PATH while the sync runs is not replaced: the sync fails.

Files of one size and mtime are compared byte by byte, unless an earlier sync left them equal and neither has changed
or moved since. That is remembered in coppice/sync, in the user's cache directory.

A new entry has its source's mode, and a local top obeys the umask. On a file that is replaced, and on the caller's own
entries, the group and others lose their rights if they cannot read the source, and a file is executable if its source is.
No right to read is ever added to what exists. The tree stores no ACLs: each that is dropped is named, by --dry-run too.

A file that is still being written, a FIFO or a socket is left out and named, and the command fails once it has copied the rest.

--delete removes only what it saw. It refuses if the two sides have no file in common, if something was moved
into PATH during the last minute, or if the destination ends in a slash, as /runs/$id does if id is not set.
Without --force, an upload through S3 that is under way stays, with the directories that lead to it.`,
		Example: "  coppice sync /data/sequencer/run42 /runs/42\n  coppice sync --get --delete /reference reference",
		Args:    cobra.ExactArgs(2),
	}
	var s mirror.Syncer
	get := cmd.Flags().Bool("get", false, "copy from the tree to the local disk")
	cmd.Flags().BoolVar(&s.Delete, "delete", false, "first remove from the destination what the source lacks")
	cmd.Flags().BoolVar(&s.Force, "force", false, "skip the refusals of --delete, and replace files that are open or have just come")
	cmd.Flags().BoolVarP(&s.DryRun, "dry-run", "n", false, "print what would be copied or deleted, and change nothing")
	verbose := cmd.Flags().BoolP("verbose", "v", false, "print what is copied or deleted")
	kinds := []argument{localPath, treePath}
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if *get {
			kinds[0], kinds[1] = treePath, localPath
		} else if flags.Changed("at") {
			return usagef("--at needs --get, since a version cannot be changed")
		}
		return nil
	})
	return withAt(clientCommand(cmd, func(in *invocation) error {
		if err := refuseOpenEnd(cmd.Flags().Arg(1)); err != nil && s.Delete && !s.Force {
			return err
		}
		s.Client, s.View = in.client, in.view
		s.Cache = mirror.DefaultCache()
		s.Tell = func(action, path string) {
			if s.DryRun || *verbose {
				in.print(object{"action": action, "path": path}, "%s\t%s", action, in.name(path))
			}
		}
		err := in.withProgress(in.args[1], func(progress *mirror.Progress) error {
			if s.Progress = progress; *get {
				return s.Get(in.ctx, in.args[0], in.args[1])
			}
			err := s.Put(in.ctx, in.args[0], in.args[1])
			return afterCopies(err, progress.Files.Load()+progress.Batches.Load() > 0)
		})
		err = hint(err, client.ErrConflict, "--dry-run --force shows what would be deleted, and --force goes ahead")
		err = hint(err, client.ErrExists, "--delete removes what is in the way")
		err = hint(err, client.ErrUnfinished, "the other files were copied")
		return hint(err, client.ErrBusy, forceHint)
	}, kinds...))
}
