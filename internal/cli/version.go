package cli

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func versionCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "version",
		Short:   "Name versions of the tree, which keeps them readable",
		Example: "  coppice version create before-cleanup\n  coppice ls --at before-cleanup /runs\n  coppice version release before-cleanup",
	}, versionCreateCommand(), versionReleaseCommand(), versionListCommand())
}

func versionCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME [PATH]",
		Short: "Keep the tree or one directory as it is now, under a name, until that is released",
		Long: `Keep the tree or one directory as it is now, under a name, until that is released.

A name for a PATH needs the right to write there, and keeps nothing outside it. Its files are read by their
full paths. All projects share one set of names.`,
		Example: `  coppice version create before-cleanup
  coppice version create liver-paper /runs/42
  coppice cat --at liver-paper /runs/42/calls.vcf`,
		Args: cobra.RangeArgs(1, 2),
	}
	at := versionFlag(cmd, "at", "name this earlier `VERSION` instead")
	return clientCommand(cmd, func(in *invocation) error {
		named, err := in.numberOrNewest(*at)
		if err != nil {
			return err
		}
		path := in.arg(1, "/")
		version, err := in.client.NameDirectory(in.ctx, in.args[0], path, named)
		if err != nil {
			return err
		}
		if named == 0 {
			named = version
		}
		in.print(object{"name": in.args[0], "version": named, "path": path},
			"%s is version %d", in.name(in.args[0]), named)
		in.warnOfUnfinished(named, path)
		return nil
	}, otherWord, treePath)
}

func versionReleaseCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "release NAME",
		Short:   "Give up a name, so that what only its version holds can be collected",
		Example: "  coppice version release before-cleanup",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error {
		version, err := in.client.ReleaseVersion(in.ctx, in.args[0])
		return in.wrote(object{"name": in.args[0]}, version, err)
	}, versionName)
}

func versionListCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List the names, each with the directory that it keeps, and the size of that",
		Example: "  coppice version list",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		var names []*client.NamedVersion
		for v, err := range in.client.ReadableVersions(in.ctx) {
			if err != nil {
				return err
			}
			names = append(names, v)
		}
		defer in.table("NAME\tVERSION\tNAMED\tBY\tSIZE\tPATH")()
		for i, top := range in.topsOf(names) {
			v, size := names[i], "?"
			when := time.UnixMilli(v.TimeMs)
			value := object{"name": v.Name, "version": v.Version, "time": when.UTC(), "who": v.Who, "path": v.Path}
			if top.Entry != nil {
				value["bytes"], value["files"], size = top.Size, top.Files, in.size(top.Size)
			}
			in.print(value, "%s\t%d\t%s\t%s\t%s\t%s",
				in.name(v.Name), v.Version, clock(when), v.Who, size, in.name(v.Path))
		}
		return nil
	})
}

// topsOf returns the directory that each name keeps. One that is damaged, slow to open or released by now has no Entry.
func (in *invocation) topsOf(names []*client.NamedVersion) []client.Info {
	ctx, cancel := context.WithTimeout(in.ctx, answerTimeout/3)
	defer cancel()
	tops := make([]client.Info, len(names))
	var lookups errgroup.Group
	lookups.SetLimit(32)
	for i, v := range names {
		lookups.Go(func() error {
			tops[i], _ = in.client.At(v.Version).Stat(ctx, v.Path)
			return nil
		})
	}
	_ = lookups.Wait()
	return tops
}

func diffCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:   "diff V1 [V2] [PATH]",
		Short: "Show what differs between two versions",
		Long: `Show what differs between two versions: A for added, R for removed, M for modified.
A directory that is on one side only is one line.

V2 is by default the newest version, which is also called @now. Without V2, PATH must hold a slash, as ./run7 does.
PATH is by default the whole tree, or the directory that a name keeps.`,
		Example: "  coppice diff before-cleanup after-cleanup /runs\n  coppice diff monday /runs   # since monday",
		Args:    cobra.RangeArgs(1, 3),
	}, func(in *invocation) error {
		versions, path := in.args, ""
		if last := in.args[len(in.args)-1]; strings.HasPrefix(last, "/") {
			versions, path = in.args[:len(in.args)-1], last
		}
		views := []client.View{in.view, in.view}
		for i, version := range versions {
			if strings.HasPrefix(version, "/") {
				return usagef("%s is a path, where a version belongs", version)
			}
			var err error
			if views[i], err = in.parseView(version); err != nil {
				return err
			}
		}
		if path == "" {
			return in.diffWhatIsKept(views[0], views[1], versions)
		}
		return in.diff(views[0], views[1], path)
	}, versionName, versionOrPath, treePath)
}

// diffWhatIsKept compares the whole tree or, if that is refused, the deepest directory that the versions' names keep.
func (in *invocation) diffWhatIsKept(from, to client.View, versions []string) error {
	dir := "/"
	err := in.diff(from, to, dir)
	if !errors.Is(err, client.ErrDenied) && !errors.Is(err, client.ErrExpired) {
		return err
	}
	for _, name := range in.namesAmong(versions) {
		if api.Within(name.Path, dir) {
			dir = name.Path
		}
	}
	if dir != "/" {
		return in.diff(from, to, dir)
	}
	return hint(err, client.ErrDenied, "end the command with a PATH that the token may read, as in /runs or ./run7")
}

func (in *invocation) diff(from, to client.View, path string) error {
	for d, err := range in.client.Diff(in.ctx, from, to, path) {
		if err != nil {
			return err
		}
		letter, change := "M", "modified"
		if d.Before == nil {
			letter, change = "A", "added"
		} else if d.After == nil {
			letter, change = "R", "removed"
		}
		before, after := describe(d.Path, client.Info{Entry: d.Before}), describe(d.Path, client.Info{Entry: d.After})
		in.print(object{"path": d.Path, "change": change, "before": before, "after": after}, "%s\t%s", letter, in.name(d.Path))
	}
	return nil
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore --from VERSION [--was FORMER-PATH] [--seen VERSION | --force] PATH",
		Short: "Put a path back as it was in a version",
		Long: `Put a path back as it was in a version. What is there now goes to the trash.

Without --seen, it looks first and replaces only what it saw. If something was moved
there during the last minute, it names that, and then asks on a terminal and refuses elsewhere.

A version has the paths of its time. If PATH has been moved since, --was says where it was.`,
		Example: "  coppice restore --from before-cleanup /runs/42\n  coppice restore --from paper --was /runs/42 /archive/42",
		Args:    cobra.ExactArgs(1),
	}
	from := versionFlag(cmd, "from", "the `VERSION` to take it from")
	was := cmd.Flags().String("was", "", "the `FORMER-PATH` that it had in that version, as a full path of the tree")
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if !flags.Changed("was") {
			return nil
		}
		if *was == "/" { // /$name comes to this if name is not set.
			return usagef("--was cannot be /, which is never moved")
		}
		return cmp.Or(refuseOpenEnd(*was), api.CheckPath(*was))
	})
	seen := versionFlag(cmd, "seen", "only if nothing at or beneath the path has changed since this `VERSION`")
	force := cmd.Flags().Bool("force", false, "skip the guard, and replace files that are being written; it all goes to the trash")
	rivalFlags(cmd, "seen", "force")
	needFlag(cmd, "it says which version to go back to; 'coppice trash restore' undoes a delete", "from")
	return clientCommand(withUnfinished(cmd), func(in *invocation) error {
		path := in.args[0]
		view, err := in.parseView(*from)
		if err != nil {
			return err
		}
		if err := refuseOpenEnd(cmd.Flags().Arg(0)); err != nil && (!*force || *was != "") {
			return err
		}
		former := cmp.Or(*was, path)
		if err := in.wantWhole(view, former); err != nil {
			return hint(err, client.ErrNotFound, "PATH must exist in that version; if it has been moved since, --was gives its former path")
		}
		looked, err := in.number(*seen)
		if err != nil {
			return err
		}
		version, err := in.guarded(client.Guarded{Seen: looked, Force: *force}, func(g client.Guarded) (uint64, error) {
			return in.client.RestoreMoved(in.ctx, view, former, path, g)
		})
		err = hint(err, client.ErrNotFound, "PATH must exist in that version, and its parent must exist now")
		return in.wrote(object{"path": path}, version, err)
	}, treePath)
}
