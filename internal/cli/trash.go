package cli

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/client"
)

func trashCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "trash",
		Short:   "See, restore or discard what has been removed",
		Example: "  coppice trash list\n  coppice trash restore /runs/42",
	}, trashListCommand(), trashRestoreCommand(), trashEmptyCommand())
}

func trashListCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "list",
		Short:   "List what can still be restored",
		Example: "  coppice trash list",
		Args:    cobra.NoArgs,
	}, func(in *invocation) error {
		defer in.table("ID\tREMOVED\tBY\tSIZE\tPATH")()
		for item, err := range in.client.Trash(in.ctx) {
			if err != nil {
				return err
			}
			when, entry := time.UnixMilli(item.TimeMs), item.Entry
			in.print(object{
				"id": item.Id, "path": item.Path, "version": item.Version, "time": when.UTC(), "who": item.Who,
				"kind": word(entry.GetKind()), "size": entry.GetSize(), "files": entry.GetFiles(),
			}, "%s\t%s\t%s\t%s\t%s", item.Id, clock(when), cmp.Or(item.Who, "-"), in.size(entry.GetSize()), in.name(item.Path))
		}
		return nil
	})
}

func trashRestoreCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "restore ID|PATH [NEW-PATH]",
		Short:   "Bring back an item, or what was last removed from a path",
		Example: "  coppice trash restore /runs/42\n  coppice trash restore /runs/42 /scratch/42",
		Args:    cobra.RangeArgs(1, 2),
	}, func(in *invocation) error {
		id, err := in.trashID(in.args[0])
		if err != nil {
			return err
		}
		version, err := in.client.RestoreTrash(in.ctx, id, in.arg(1, ""))
		return in.wrote(object{"id": id}, version, hint(err, client.ErrExists, "give a NEW-PATH to restore it somewhere else"))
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
	return in.wrote(object{"discarded": n}, in.client.Seen(), err)
}

func (in *invocation) trashID(idOrPath string) (string, error) {
	if !strings.HasPrefix(idOrPath, "/") {
		return idOrPath, nil
	}
	item, err := in.client.FindTrash(in.ctx, strings.TrimSuffix(idOrPath, "/"))
	return item.GetId(), err
}
