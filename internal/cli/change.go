package cli

import (
	"path"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

func mkdirCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "mkdir [-p] PATH...",
		Short:   "Make a directory",
		Example: "  coppice mkdir -p /runs/42/aligned",
		Args:    cobra.MinimumNArgs(1),
	}
	parents := cmd.Flags().BoolP("parents", "p", false, "make missing parents too, and accept a directory that exists")
	return clientCommand(cmd, func(in *invocation) error {
		return each(in.args, func(path string) error {
			o := client.MkdirOptions{Parents: *parents, Metadata: mirror.Own(api.Kind_DIRECTORY)}
			version, err := in.client.Mkdir(in.ctx, path, o)
			return in.wrote(object{"path": path}, version, hint(err, client.ErrNotFound, "-p makes the missing parents"))
		})
	}, treePath)
}

const forceHint = "wait for the writer to finish; --force goes ahead, and sends what it has written to the trash"

func mvCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "mv [--replace [--force]] SRC DST",
		Short:   "Move a file or a directory to a new full path",
		Long:    "Move a file or a directory to a new full path.\n\n" + intoHelp,
		Example: "  coppice mv /runs/42 /archive/2027/42\n  coppice mv /runs/43 /archive/2027/",
		Args:    cobra.ExactArgs(2),
	}
	replace := cmd.Flags().Bool("replace", false, "replace a file with a file, or an empty directory with a directory; what was there goes to the trash")
	force := cmd.Flags().Bool("force", false, "replace a file even if it is being written; it goes to the trash")
	return clientCommand(cmd, func(in *invocation) error {
		if err := in.completeDestination(*replace); err != nil {
			return err
		}
		version, err := in.client.Move(in.ctx, in.args[0], in.args[1], client.MoveOptions{Replace: *replace, Force: *force})
		err = hint(err, client.ErrBusy, forceHint)
		err = hint(err, client.ErrExists, intoHint+"; --replace, with the full new path, replaces a file")
		return in.wrote(object{"from": in.args[0], "path": in.args[1]}, version, err)
	}, treePath)
}

const (
	intoHelp = "If DST is a directory, and only DST ends in a slash, SRC goes into it under its own name, and replaces nothing."
	intoHint = "to put SRC into a directory, end only DST in a slash"
)

// completeDestination adds the name of SRC to a DST that is to hold it. It never does for a command that replaces,
// since /runs/$name comes to such a DST if name is not set. "a/ b/" makes b the counterpart of a, as for rsync(1).
//
// Any other DST that ends in a slash is refused if SRC is no directory: files that were meant to go into it would each take its name.
func (in *invocation) completeDestination(replace bool) error {
	typed := in.cmd.Flags().Args()
	if !strings.HasSuffix(typed[1], "/") {
		return nil
	}
	if !replace && !strings.HasSuffix(typed[0], "/") && !api.Within(in.args[1], in.args[0]) {
		into, err := in.client.Shallow().Stat(in.ctx, in.args[1])
		if err != nil && api.CodeOf(err).Transient() {
			return err
		}
		if into.IsDir() {
			in.args[1] = api.Join(in.args[1], path.Base(in.args[0]))
			return nil
		}
	}
	info, err := in.view.Shallow().Stat(in.ctx, in.args[0])
	switch {
	case err != nil || info.IsDir():
		return err
	case replace:
		return usagef("with --replace, DST must end in the file's new name")
	}
	return usagef("DST must end in the file's new name, or be a directory that exists, after a SRC with no last slash")
}

func cpCommand() *cobra.Command {
	return withUnfinished(withAt(clientCommand(&cobra.Command{
		Use:     "cp SRC DST",
		Short:   "Clone a file or a directory to a new full path; no data is copied",
		Long:    "Clone a file or a directory to a new full path; no data is copied.\n\n" + intoHelp,
		Example: "  coppice cp /runs/42 /scratch/42\n  coppice cp --at before-cleanup /runs/41 /scratch/41",
		Args:    cobra.ExactArgs(2),
	}, func(in *invocation) error {
		if err := in.completeDestination(false); err != nil {
			return err
		}
		if err := in.wantWhole(in.view, in.args[0]); err != nil {
			return err
		}
		version, err := in.client.Copy(in.ctx, in.args[0], in.args[1], client.CopyOptions{From: in.view})
		if err == nil {
			in.warnOfUnfinished(version, in.args[1]) // A file may have been opened since the look.
		}
		err = hint(err, client.ErrExists, intoHint)
		return in.wrote(object{"from": in.args[0], "path": in.args[1]}, version, err)
	}, treePath)))
}

func lnCommand() *cobra.Command {
	cmd := clientCommand(&cobra.Command{
		Use:     "ln -s TARGET PATH",
		Short:   "Make a symlink",
		Example: "  coppice ln -s 42 /runs/latest",
		Args:    cobra.ExactArgs(2),
	}, func(in *invocation) error {
		if strings.HasSuffix(in.cmd.Flags().Arg(1), "/") {
			return usagef("PATH must end in the link's name")
		}
		o := client.PutOptions{Metadata: mirror.Own(api.Kind_SYMLINK)}
		version, err := in.client.Symlink(in.ctx, in.args[0], in.args[1], o)
		return in.wrote(object{"path": in.args[1], "target": in.args[0]}, version, err)
	}, otherWord, treePath)
	cmd.Flags().BoolP("symbolic", "s", false, "required: there are no hard links, but 'cp' is as cheap")
	needFlag(cmd, "there are no hard links, but 'coppice cp' costs as little as one", "symbolic")
	return cmd
}

func rmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rm [-r] [--seen VERSION | --force] PATH...",
		Short: "Remove a file or a directory",
		Long: `Send a file, a symlink or an empty directory to the trash; with -r, a whole directory.
Without --force, it names any files that are being written, and refuses.

Without --seen, -r looks first and removes only what it saw. If the directory, or
something in it, was moved there during the last minute, it names that, and then
asks on a terminal and refuses elsewhere. It refuses a PATH that ends in a slash,
which is what /runs/$id comes to if id is not set.`,
		Example: "  coppice rm /runs/42/tmp.sam\n  coppice rm -r --seen \"$(coppice stat --json /runs/42 | jq .version)\" /runs/42",
		Args:    cobra.MinimumNArgs(1),
	}
	recursive := cmd.Flags().BoolP("recursive", "r", false, "remove a directory with all that is in it, into the trash")
	seen := versionFlag(cmd, "seen", "only if nothing at or beneath the path has changed since this `VERSION`")
	force := cmd.Flags().Bool("force", false, "skip the guard, and take files that are being written; it all still goes to the trash")
	rivalFlags(cmd, "seen", "force")
	return clientCommand(cmd, func(in *invocation) error {
		looked, err := in.number(*seen)
		if err != nil {
			return err
		}
		for _, typed := range cmd.Flags().Args() {
			if err := refuseOpenEnd(typed); err != nil && *recursive && !*force {
				return err
			}
		}
		return each(in.args, func(path string) error { return in.remove(path, *recursive, looked, *force) })
	}, treePath)
}

func (in *invocation) remove(path string, recursive bool, seen uint64, force bool) (err error) {
	var version uint64
	if recursive {
		version, err = in.guarded(client.Guarded{Seen: seen, Force: force}, func(g client.Guarded) (uint64, error) {
			return in.client.RemoveAll(in.ctx, path, g)
		})
	} else {
		o := client.RemoveOptions{Force: force}
		if seen != 0 {
			o.Seen = &seen
		}
		version, err = in.client.Remove(in.ctx, path, o)
	}
	err = hint(err, client.ErrBusy, forceHint)
	return in.wrote(object{"path": path}, version, hint(err, client.ErrNotEmpty, "-r sends it to the trash with all that is in it"))
}

// number returns the number of a version as a flag gives it, or 0 if it gives none.
// A plain number is not looked up: it may well have expired and still be of use.
func (in *invocation) number(version string) (uint64, error) {
	if version == "" {
		return 0, nil
	}
	number, err := strconv.ParseUint(version, 10, 64)
	if err != nil {
		return in.client.ParseView(version).Version(in.ctx)
	}
	if number == 0 {
		return 0, usagef("versions are numbered from 1")
	}
	return number, nil
}
