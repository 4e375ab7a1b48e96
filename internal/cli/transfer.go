package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
)

// catPiece is how many bytes of a file one line of 'cat --json' holds.
const catPiece = 1 << 20

func putCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "put [-r] [--replace [--force]] LOCAL|- PATH [-- COMMAND...]",
		Short: "Copy a local file, standard input, or a directory into the tree",
		Long: `Copy a local file, standard input, or a directory into the tree. PATH is the full new path.
Without --replace, a local file keeps its name in a PATH that ends in a slash.

Each file appears whole or not at all: one that changes while it is read fails the command.
With -r, the files appear one after another; to publish them all at once, put them somewhere else and then 'mv' the directory.

What exists keeps its owner, group and mode. With -r, new entries keep their groups, and for root their owners.

Standard input or a pipe is taken for whole when it ends, unless an interrupt follows within 0.1 s. A pipe does
not tell whether its producer failed. So give the producer as COMMAND: its output is saved only if it exits with 0.`,
		Example: `  coppice put reads.bam /runs/42/reads.bam
  coppice put - /runs/42/sorted.bam -- samtools sort in.bam
  coppice put -r results /runs/42/results`,
	}
	recursive := cmd.Flags().BoolP("recursive", "r", false, "copy a directory with all that is in it")
	replace := cmd.Flags().Bool("replace", false, "replace files that exist; they go to the trash")
	force := cmd.Flags().Bool("force", false, "replace a file even if it is being written; it goes to the trash")
	empty := cmd.Flags().Bool("empty", false, "let a stream that has no bytes replace a file that has some")
	goesInto := false // PATH is the directory for a file that keeps its name.
	cmd.Args = cobra.MatchAll(cobra.MinimumNArgs(2), func(_ *cobra.Command, args []string) error {
		if hasCommand := cmd.ArgsLenAtDash() == 2; !hasCommand && len(args) > 2 {
			return cobra.ExactArgs(2)(cmd, args)
		} else if hasCommand && (len(args) == 2 || args[0] != "-") {
			return errors.New("to save a command's output, write: coppice put - PATH -- COMMAND")
		}
		if *recursive && args[0] == "-" {
			return errors.New("-r needs a directory, not standard input")
		}
		local, err := os.Stat(args[0])
		switch {
		case !strings.HasSuffix(args[1], "/") || *recursive && (err != nil || local.IsDir()):
			return nil
		case *replace:
			return errors.New("with --replace, PATH must end in the new file's name")
		case args[0] == "-" || err == nil && !local.Mode().IsRegular():
			return errors.New("PATH must end in the new file's name")
		}
		goesInto = true
		return err
	})
	return clientCommand(cmd, func(in *invocation) error {
		local, path := in.args[0], in.args[1]
		if goesInto {
			path = api.Join(path, filepath.Base(local))
		}
		err := in.withProgress(path, func(progress *mirror.Progress) error {
			putter := mirror.Putter{Client: in.client, Replace: *replace, Force: *force, Empty: *empty, Progress: progress}
			switch {
			case len(in.args) > 2:
				return putter.Output(in.ctx, in.args[2:], path)
			case local == "-":
				return putter.Stream(in.ctx, cmd.InOrStdin(), path)
			case *recursive:
				err := putter.Tree(in.ctx, local, path)
				return afterCopies(err, progress.Files.Load()+progress.Batches.Load() > 0)
			}
			return putter.File(in.ctx, local, path)
		})
		if errors.Is(err, mirror.ErrEmptyStream) {
			return in.unless("empty", "empties the file", err)
		}
		err = hint(err, client.ErrNotFound, "'coppice mkdir -p' makes the missing parents")
		err = hint(err, client.ErrBusy, forceHint)
		err = hint(err, client.ErrExists, "PATH is the full new path; --replace replaces a file")
		return hint(err, client.ErrIsDirectory, "PATH is the full new path; -r copies a directory")
	}, localPath, treePath, otherWord)
}

func getCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "get [-r [--merge]] PATH LOCAL",
		Short:   "Copy a file or a directory out of the tree, all from one version",
		Example: "  coppice get /runs/42/reads.bam .\n  coppice get -r --at submitted /runs/42 run42",
		Args:    cobra.ExactArgs(2),
	}
	recursive := cmd.Flags().BoolP("recursive", "r", false, "copy a directory, so that LOCAL holds what it holds")
	merge := cmd.Flags().Bool("merge", false, "copy into a directory that is not empty: replace its files, and leave its others")
	unfinished := unfinishedFlag(cmd)
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if *recursive && flags.Arg(1) == "-" {
			return errors.New("-r needs a directory, not standard output")
		}
		return nil
	})
	return withAt(clientCommand(cmd, func(in *invocation) error {
		path, local := in.args[0], in.args[1]
		if local == "-" {
			return cat(in, path, *unfinished)
		}
		err := in.withProgress(path, func(progress *mirror.Progress) error {
			getter := mirror.Getter{View: in.view, Progress: progress, Unfinished: *unfinished, Merge: *merge}
			if *recursive {
				err := getter.Tree(in.ctx, path, local)
				err = hint(err, client.ErrUnfinished, "the other files were copied; --unfinished takes what there is")
				return hint(err, client.ErrUnavailable, "LOCAL may have some of the files; run the command again, with --merge")
			}
			return getter.File(in.ctx, path, local)
		})
		err = hint(err, client.ErrExists, "nothing was changed; --merge replaces the files there, and leaves any others")
		return hint(err, client.ErrIsDirectory, "-r copies a directory")
	}, treePath, localPath))
}

func catCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cat PATH...",
		Short:   "Write a file to standard output",
		Long:    "Write a file to standard output. With --json it comes in pieces, each with its offset and its data in base64.",
		Example: "  coppice cat /runs/42/reads.bam | samtools view -",
		Args:    cobra.MinimumNArgs(1),
	}
	unfinished := unfinishedFlag(cmd)
	return withAt(clientCommand(cmd, func(in *invocation) error {
		return in.readEach(func(path string) error { return cat(in, path, *unfinished) })
	}, treePath))
}

func unfinishedFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("unfinished", false, "read what there is of a file that is being written, or whose writer died")
}

func finishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish [-r] PATH...",
		Short: "Declare whole a file whose writer died",
		Long: `Declare whole a file whose writer died, such as a log, or a database that has recovered.
Its bytes stay as they are. While a live writer has it open, it is still unfinished.`,
		Example: "  coppice finish /runs/42/pipeline.log",
		Args:    cobra.MinimumNArgs(1),
	}
	recursive := cmd.Flags().BoolP("recursive", "r", false, "all those beneath, which 'find --unfinished' lists")
	return clientCommand(cmd, func(in *invocation) error {
		if *recursive {
			return each(in.args, in.finishAll)
		}
		return each(in.args, in.finish)
	}, treePath)
}

func (in *invocation) finish(path string) error {
	version, err := in.client.DeclareWhole(in.ctx, path)
	return in.wrote(object{"path": path}, version, err)
}

func (in *invocation) finishAll(dir string) error {
	failure := midway
	for file, err := range in.client.Find(in.ctx, dir, client.FindOptions{Unfinished: true}) {
		if err != nil {
			return failure(err)
		}
		if err := in.finish(file.Name); err != nil {
			return failure(err)
		}
		failure = afterWrites
	}
	return nil
}

func cat(in *invocation, path string, unfinished bool) error {
	view := in.view
	if unfinished {
		view = view.WithUnfinished()
	}
	f, err := view.Open(in.ctx, path)
	if err != nil {
		return err
	}
	defer f.Close()
	if in.json == nil {
		_, err = f.WriteTo(in.out)
		return err
	}
	for offset := int64(0); offset == 0 || offset < f.Size(); offset += catPiece {
		data := make([]byte, min(catPiece, f.Size()-offset))
		if _, err := io.ReadFull(f, data); err != nil {
			return err
		}
		in.print(object{"path": path, "version": f.Info().Version, "size": f.Size(), "offset": offset, "data": data}, "")
	}
	return nil
}
