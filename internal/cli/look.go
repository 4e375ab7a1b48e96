package cli

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const humanRows = "with -l, round sizes in a pipe too, and show owners by their names on this machine"

func lsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "ls [-l] [-R] PATH...",
		Short:   "List a directory, all from one version",
		Example: "  coppice ls -l /runs/42\n  coppice ls -R --at before-cleanup /runs",
	}
	long := cmd.Flags().BoolP("long", "l", false, "show mode, size, time and owner too; a directory's size is all that it holds")
	recursive := cmd.Flags().BoolP("recursive", "R", false, "list all that is beneath, depth first")
	withHuman(cmd, humanRows)
	followSlashedLinks(cmd)
	return withAt(clientCommand(cmd, func(in *invocation) error {
		defer runtime.KeepAlive(ballast())
		return in.readEach(func(dir string) error { return in.list(dir, *recursive, *long) })
	}, treePath))
}

// ballast is never touched, so it takes no memory. Without it the heap is so small that a listing is mostly collecting.
func ballast() []byte { return make([]byte, 64<<20) }

// list prints full paths if there are several to list.
func (in *invocation) list(dir string, recursive, long bool) error {
	row := func(path string, info client.Info) {
		if len(in.args) > 1 && in.json == nil {
			info.Name = path
		}
		in.printRow(path, info, long)
	}
	listing := in.view.List(in.ctx, dir, client.ListOptions{})
	if recursive {
		listing = in.view.Walk(in.ctx, dir)
	}
	for info, err := range listing {
		if errors.Is(err, client.ErrNotDirectory) {
			if info, err = in.view.Stat(in.ctx, dir); err == nil {
				row(dir, info)
			}
			return err
		}
		if err != nil {
			return err
		}
		row(api.Join(dir, info.Name), info)
	}
	return nil
}

func statCommand() *cobra.Command {
	return withAt(clientCommand(&cobra.Command{
		Use:   "stat PATH...",
		Short: "Describe entries, all at one version",
		Long: "Describe entries, all at one version. That version is what 'rm --seen' takes.\n" +
			"If a mount with files open in a directory is slow to say whether it has closed them, only --json waits for the version.",
		Example: "  coppice stat /runs/42 /runs/42/reads.bam\n  coppice stat --json /runs/42 | jq .version",
		Args:    cobra.MinimumNArgs(1),
	}, func(in *invocation) error {
		infos, err := in.statSoon()
		failures := []error{err}
		for i, info := range infos {
			if failures = append(failures, info.Err); info.Err == nil {
				in.printDetails(in.args[i], info)
				in.warnOfNoTotals(in.args[i], info)
			}
		}
		return errors.Join(failures...)
	}, treePath))
}

// statWait is how long stat waits for the mounts that have files open beneath a directory.
const statWait = 500 * time.Millisecond

// statSoon leaves out the version of a directory, rather than wait long for a mount.
// Only that needs the mount's answer: a file that has just been closed must be whole in it.
func (in *invocation) statSoon() ([]client.Info, error) {
	if in.json != nil {
		return in.view.StatAll(in.ctx, in.args)
	}
	briefly, cancel := context.WithTimeout(in.ctx, statWait)
	defer cancel()
	infos, err := in.view.StatAll(briefly, in.args)
	if err == nil || briefly.Err() == nil {
		return infos, err
	}
	infos, err = in.view.Shallow().StatAll(in.ctx, in.args)
	for i, info := range infos {
		if info.IsDir() && info.GetOpen() > 0 {
			infos[i].Version = 0
		}
	}
	return infos, err
}

func duCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "du [--children | --trash] PATH...",
		Short:   "Show the totals beneath a path, at once whatever its size",
		Example: "  coppice du /runs\n  coppice du -h --children /projects | sort -h",
	}
	children := cmd.Flags().Bool("children", false, "show each entry of the directory too")
	trash := cmd.Flags().Bool("trash", false, "show instead what the trash holds from there; that reads the whole trash")
	withHuman(cmd, "round sizes in a pipe too, as 'sort -h' takes them")
	followSlashedLinks(cmd)
	rivalFlags(cmd, "trash", "children")
	rivalFlags(cmd, "trash", "at")
	return withAt(clientCommand(cmd, func(in *invocation) error {
		return in.readEach(func(path string) error {
			measure := in.view.Usage
			if *trash {
				measure = in.client.TrashUsage
			}
			total, err := measure(in.ctx, path)
			if err == nil && *children {
				err = in.printChildren(path, total.Version)
			}
			if err == nil {
				in.printUsage(path, total)
			}
			return err
		})
	}, treePath))
}

func (in *invocation) printChildren(dir string, version uint64) error {
	for info, err := range in.client.At(version).List(in.ctx, dir, client.ListOptions{}) {
		if err != nil {
			return err
		}
		in.printUsage(api.Join(dir, info.Name), info.Usage())
	}
	return nil
}

func (p *printer) printUsage(path string, u client.Usage) {
	p.print(object{"path": path, "bytes": u.Bytes, "files": u.Files, "directories": u.Directories, "version": u.Version},
		"%s\t%d files\t%d directories\t%s", p.size(u.Bytes), u.Files, u.Directories, p.name(path))
}
