package cli

import (
	"errors"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func lsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ls [-l] [-R] PATH",
		Short:   "List a directory, all from one version",
		Example: "  coppice ls -l /runs/42\n  coppice ls -R --at before-cleanup /runs",
		Args:    cobra.MaximumNArgs(1),
	}
	long := cmd.Flags().BoolP("long", "l", false, "show mode, size and time too; a directory's size is all that it holds")
	recursive := cmd.Flags().BoolP("recursive", "R", false, "list all that is beneath, depth first")
	return withAt(clientCommand(cmd, func(in *invocation) error {
		// Never touched, so it takes no memory. Without it the heap is so small that a long listing is mostly collecting.
		defer runtime.KeepAlive(make([]byte, 64<<20))
		dir := in.arg(0, "/")
		for info, err := range in.view.List(in.ctx, dir, client.ListOptions{Recursive: *recursive}) {
			if errors.Is(err, client.ErrNotDirectory) {
				if info, err = in.view.Stat(in.ctx, dir); err == nil {
					in.printRow(dir, info, *long)
				}
				return err
			}
			if err != nil {
				return err
			}
			in.printRow(api.Join(dir, info.Name), info, *long)
		}
		return nil
	}, treePath))
}

func statCommand() *cobra.Command {
	return withAt(clientCommand(&cobra.Command{
		Use:     "stat PATH...",
		Short:   "Describe entries, all at one version",
		Long:    "Describe entries, all at one version. That version is what 'rm --seen' takes.",
		Example: "  coppice stat /runs/42 /runs/42/reads.bam\n  coppice stat --json /runs/42 | jq .version",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *invocation) error {
		infos, err := in.view.StatAll(in.ctx, in.args)
		failures := []error{err}
		for i, info := range infos {
			if failures = append(failures, info.Err); info.Err == nil {
				in.printDetails(in.args[i], info)
			}
		}
		return errors.Join(failures...)
	}, treePath))
}

func duCommand() *cobra.Command {
	return withAt(clientCommand(&cobra.Command{
		Use:     "du PATH",
		Short:   "Show the totals beneath a path, at once whatever its size",
		Example: "  coppice du /runs",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *invocation) error {
		path := in.arg(0, "/")
		u, err := in.view.Usage(in.ctx, path)
		if err == nil {
			in.print(object{"path": path, "bytes": u.Bytes, "files": u.Files, "directories": u.Directories, "version": u.Version},
				"%s\t%d files\t%d directories\t%s", in.size(u.Bytes), u.Files, u.Directories, in.name(path))
		}
		return err
	}, treePath))
}
