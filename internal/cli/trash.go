package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/client"
)

func trashCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "trash",
		Short:   "See, restore or discard what has been removed",
		Example: "  coppice trash list\n  coppice trash restore /runs/42",
	}, trashListCommand(), trashRestoreCommand(), trashEmptyCommand())
}

// sinceFlag adds --since, and returns the means to read it as a time, which is zero if it was not given.
func sinceFlag(cmd *cobra.Command, usage string) func() time.Time {
	ago := cmd.Flags().Duration("since", 0, usage)
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if flags.Changed("since") && *ago <= 0 {
			return errors.New("--since takes a length of time that is over zero, such as 2h")
		}
		return nil
	})
	return func() time.Time {
		if *ago == 0 {
			return time.Time{}
		}
		return time.Now().Add(-*ago)
	}
}

func trashListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [PATH]",
		Short:   "List what can still be restored, or what of that was at or beneath a path",
		Example: "  coppice trash list\n  coppice trash list --newest-first --limit 20 /runs/42",
		Args:    cobra.MaximumNArgs(1),
	}
	since := sinceFlag(cmd, "only what was removed within this `DURATION`")
	limit := cmd.Flags().Uint64("limit", 0, "stop after `N` items")
	after := cmd.Flags().String("after", "", "start after this `ID`, such as the last of the previous page")
	newestFirst := cmd.Flags().Bool("newest-first", false, "start with what was removed last")
	return clientCommand(cmd, func(in *invocation) error {
		defer in.table("ID\tREMOVED\tBY\tSIZE\tPATH")()
		var listed uint64
		for item, err := range in.client.ListTrash(in.ctx, client.TrashOptions{Path: in.arg(0, ""), Since: since(), After: *after, NewestFirst: *newestFirst}) {
			if err != nil {
				return err
			}
			when, entry := time.UnixMilli(item.TimeMs), item.Entry
			in.print(object{
				"id": item.Id, "path": item.Path, "version": item.Version, "time": when.UTC(), "who": item.Who,
				"kind": word(entry.GetKind()), "size": entry.GetSize(), "files": entry.GetFiles(), "replaced": item.Replaced,
			}, "%s\t%s\t%s\t%s\t%s", item.Id, clock(when), cmp.Or(item.Who, "-"), in.size(entry.GetSize()), in.name(item.Path))
			listed++
			if listed == *limit {
				break
			}
		}
		return nil
	}, treePath)
}

func trashRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore ID|PATH [NEW-PATH]",
		Short: "Bring back an item, or what was last removed at or beneath a path",
		Long: `Bring back an item, or what was last removed at or beneath a path. Missing parents are made, and nothing is replaced.

An 'rm -rf' on a mount, or a delete by prefix through S3, leaves an item for each file. They all come back:
the newest beneath PATH, and those that the same token removed before it with no pause of a minute or more.
Of several items from one path, the newest comes back, and a directory that was removed whole comes back as it was then.
Each item beneath PATH that so stays in the trash is named, with its ID. With --since, the exit code is then 4.
If PATH went to the trash with a directory above it, nothing comes back, and that directory's item is named.`,
		Example: "  coppice trash restore /runs/42\n  coppice trash restore /runs/42 /scratch/42\n  coppice trash restore --since 2h /runs",
		Args:    cobra.RangeArgs(1, 2),
	}
	since := sinceFlag(cmd, "bring back all that anybody has removed from PATH within this `DURATION`")
	return clientCommand(cmd, func(in *invocation) error {
		const elsewhere = "give a NEW-PATH to restore it somewhere else"
		what, to := in.args[0], cmd.Flags().Arg(1) // A last slash says that the item is a directory.
		if !strings.HasPrefix(what, "/") {
			version, err := in.client.RestoreWithParents(in.ctx, what, to)
			return in.wrote(object{"id": what, "restored": 1}, version, hint(err, client.ErrExists, elsewhere))
		}
		from := cmp.Or(strings.TrimSuffix(what, "/"), "/")
		done, err := in.client.RestorePath(in.ctx, from, client.RestoreOptions{To: to, Since: since()})
		for _, item := range done.Left {
			in.warn("item %s, from %s, stays in the trash", item.Id, item.Path)
		}
		if err != nil && done.Items > 0 && !errors.Is(err, client.ErrExists) {
			return fmt.Errorf("after %d items came back (--since finds the rest): %w", done.Items, midway(err))
		}
		return in.wrote(object{"id": done.ID, "restored": done.Items}, done.Version, hint(err, client.ErrExists, elsewhere))
	}, otherWord, treePath)
}

func trashEmptyCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "empty [ID|PATH]",
		Short:   "Discard one item, or all of them, for good",
		Example: "  coppice trash empty /runs/42\n  coppice trash empty",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *invocation) error {
		if len(in.args) == 0 {
			return emptyAll(in)
		}
		id, err := in.trashID(in.args[0])
		if err != nil {
			return err
		}
		version, err := in.client.EmptyTrash(in.ctx, id)
		return in.wrote(object{"id": id, "discarded": 1}, version, err)
	})
}

func emptyAll(in *invocation) error {
	if in.interactive() && !in.confirm("Discard all that is in the trash, for good?") {
		return errors.New("nothing was discarded")
	}
	n, err := in.client.EmptyAllTrash(in.ctx)
	if err != nil && n > 0 {
		return fmt.Errorf("after %d items were discarded for good: %w", n, midway(err))
	}
	return in.wrote(object{"discarded": n}, in.client.Seen(), err)
}

func (in *invocation) trashID(idOrPath string) (string, error) {
	if !strings.HasPrefix(idOrPath, "/") {
		return idOrPath, nil
	}
	item, err := in.client.FindTrash(in.ctx, strings.TrimSuffix(idOrPath, "/"))
	return item.GetId(), err
}
