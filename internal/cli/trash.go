package cli

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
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
		Use:   "list [PATH]",
		Short: "List what can still be restored, or what of that was at or beneath a path",
		Long: `List what can still be restored, or what of that was at or beneath a path.
If the path went to the trash with a directory above it, that directory is listed.
So is the output of a writer that another displaced from it, as PATH.~VERSION~.`,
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
		o := client.TrashOptions{Path: in.arg(0, ""), Since: since(), After: *after, NewestFirst: *newestFirst}
		o.Holders, o.Displaced = true, true
		for item, err := range in.client.ListTrash(in.ctx, o) {
			if err != nil {
				return err
			}
			if item.HiddenPath != "" {
				in.warn("%s has gone to the trash as item %s, which this token may not read", item.HiddenPath, item.Id)
				continue
			}
			if item.Held != nil {
				in.warn("item %s is all of %s: to discard only %s, restore the item elsewhere first", item.Id, item.Path, o.Path)
			}
			when, entry := time.UnixMilli(item.TimeMs), item.Entry
			in.print(object{
				"id": item.Id, "path": item.Path, "version": item.Version, "time": when.UTC(), "who": item.Who,
				"user": item.Origin.GetUser(), "machine": item.Origin.GetMachine(),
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
		Long: `Bring back an item, or what was last removed at or beneath a path. Nothing is replaced.
Missing parents are made again, with the owners and modes that they had. What was in a private directory
does not come back into a more open one of the same name. If neither the history nor the trash has
the former one any more, an item comes back open only to its owner, unless NEW-PATH is given.

An 'rm -rf' on a mount, or a delete by prefix through S3, leaves an item for each file. With --from, those
come back that were at or beneath PATH in that version, to the places that they had then. The version must
still be in the history; after that, use --since. Without either, the last removal is undone: the newest item,
and those that the same token, user and machine removed before it with no pause of a minute or more.
If older items stay, or some that others removed meanwhile, the command says how many, and how to get them.
Items expire one by one. The command says if the start of a removal may have expired. With --from it names
what is no longer in the trash, and exits with 11. What a failed task had staged does not come back.

Of several items from one path, the newest comes back, and a directory that was removed whole comes back
as it was then. Each item that so stays in the trash is named. With --since, the exit code is then 4.
--from also undoes the renames within such a directory, or exits with 4 if a former name is taken.
If PATH went to the trash with a directory above it, nothing comes back, and that directory's item is named.
But if that directory was replaced, as by a large task, a restore without flags takes PATH out of its item,
unless that has unfinished files.`,
		Example: `  coppice trash restore /runs/42
  coppice trash restore /runs/42 /scratch/42
  coppice trash restore --from @2027-01-04T09:00:00Z /runs`,
		Args: cobra.RangeArgs(1, 2),
	}
	since := sinceFlag(cmd, "bring back all that anybody has removed from PATH within this `DURATION`")
	from := versionFlag(cmd, "from", "bring back what was at or beneath PATH in this `VERSION`, and has been removed since")
	rivalFlags(cmd, "since", "from")
	return clientCommand(cmd, func(in *invocation) error {
		what, to := in.args[0], in.arg(1, "")
		if strings.HasSuffix(cmd.Flags().Arg(1), "/") && to != "/" {
			to += "/" // It says that the item is a directory.
		}
		if strings.HasPrefix(what, "/") || !itemID.MatchString(what) && relativeInMount(what) {
			version, err := in.numberOrNewest(*from)
			if err != nil {
				return err
			}
			path, err := in.trashPath(cmp.Or(strings.TrimSuffix(what, "/"), "/"))
			if err != nil {
				return err
			}
			return in.restorePath(path, client.RestoreOptions{To: to, Since: since(), From: version})
		}
		if len(given(cmd.Flags(), []string{"since", "from"})) > 0 {
			return usagef("--since and --from go with a PATH, not an ID")
		}
		done, err := in.client.RestoreItem(in.ctx, what, to)
		in.warnOfRestore(done)
		err = hintIfNoID(what, hint(err, client.ErrExists, restoreElsewhere))
		return in.wrote(object{"id": what, "restored": 1}, done.Version, err)
	}, otherWord, treePath)
}

// itemID matches what api.TrashID makes, and the path of a part that may follow it.
var itemID = regexp.MustCompile(`^[0-9a-f]{16}-[0-9a-f]{8}(/|$)`)

// hintIfNoID explains the refusal of a word that was taken for an item's id, and cannot be one.
func hintIfNoID(word string, refusal error) error {
	if refusal == nil || itemID.MatchString(word) || api.CodeOf(refusal).Transient() {
		return refusal
	}
	return hintedError{refusal, "that was taken for an ID, which 'coppice trash list' shows; give a PATH in full, from /"}
}

const restoreElsewhere = "give a NEW-PATH to restore it somewhere else"

// warnOfRestore tells how the outcome of a restore differs from what was removed.
func (in *invocation) warnOfRestore(done client.Restored) {
	for _, omission := range done.Omissions() {
		in.warn("%s", omission)
	}
	for _, item := range done.Shut {
		in.warn("%s had mode %o, and is now open only to its owner: its former directory may have been private", item.Path, item.Entry.GetMode())
	}
}

func (in *invocation) restorePath(path string, o client.RestoreOptions) error {
	done, err := in.client.RestorePath(in.ctx, path, o)
	in.warnOfRestore(done)
	if len(done.Gone) > 0 && errors.Is(err, client.ErrExpired) {
		return hintedError{err, fmt.Sprintf("'coppice restore --from %d' brings each back from the history", o.From)}
	}
	if err != nil && done.Items > 0 && !errors.Is(err, client.ErrExists) {
		return fmt.Errorf("after %d items came back (--since finds the rest): %w", done.Items, afterCopies(err, true))
	}
	if o.From != 0 {
		err = hint(err, client.ErrExpired, "--since brings back all that was removed, to the places from which it went")
	}
	result := object{"id": done.ID, "restored": done.Items, "from": done.From, "older": done.Older.Items}
	return in.wrote(result, done.Version, hint(err, client.ErrExists, restoreElsewhere))
}

func trashEmptyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "empty ID|PATH|--all",
		Short: "Discard one item, or all of them, for good",
		Long: `Discard one item, or all of them, for good. A PATH stands for its newest item: earlier contents
of a file, and files that were removed one by one, are items of their own. Older versions still have the files until
the history has passed. The next collection then erases their bytes from the bucket, but
for old copies of very small files, which the monthly audit erases. 'coppice gc --audit'
does both at once, and fails if an open file or an upload may still keep them.
A named version, a clone or a backup keeps its own files.`,
		Example: "  coppice trash empty /runs/42\n  coppice trash empty --all",
		Args:    cobra.MaximumNArgs(1),
	}
	all := cmd.Flags().Bool("all", false, "discard everybody's items")
	return clientCommand(cmd, func(in *invocation) error {
		switch {
		case *all && len(in.args) > 0:
			return usagef("--all takes no ID or PATH")
		case in.arg(0, "") == "":
			return in.emptyAll()
		}
		id, err := in.trashID(in.args[0])
		if err != nil {
			return err
		}
		version, err := in.client.EmptyTrash(in.ctx, id)
		if err == nil && id != in.args[0] {
			in.warnOfOtherItems(in.args[0])
		}
		return in.wrote(object{"id": id, "discarded": 1}, version, hintIfNoID(id, err))
	})
}

// warnOfOtherItems keeps a user who means to erase a path from overlooking its earlier contents.
func (in *invocation) warnOfOtherItems(arg string) {
	path, _ := in.trashPath(arg) // It has been checked.
	for _, err := range in.client.ListTrash(in.ctx, client.TrashOptions{Path: path, Holders: true, Displaced: true}) {
		if err == nil {
			in.warn("other items from %s stay in the trash: 'coppice trash list' with that path shows them", path)
		}
		return
	}
}

func (in *invocation) emptyAll() error {
	if err := in.unless("all", "discards everybody's items, for good", usagef("no ID or PATH was given")); err != nil {
		return err
	}
	n, err := in.client.EmptyAllTrash(in.ctx)
	if err != nil && n > 0 {
		return fmt.Errorf("after %d items were discarded for good: %w", n, afterWrites(err))
	}
	return in.wrote(object{"discarded": n}, in.client.Seen(), err)
}

func (in *invocation) trashID(idOrPath string) (string, error) {
	if !strings.HasPrefix(idOrPath, "/") {
		return idOrPath, nil
	}
	if err := refuseOpenEnd(idOrPath); err != nil {
		return "", err
	}
	path, err := in.trashPath(idOrPath)
	if err != nil {
		return "", err
	}
	item, err := in.client.FindTrash(in.ctx, path)
	return item.GetId(), err
}

// trashPath is for an argument that could have been an id, and so has not been treated as a path yet.
func (in *invocation) trashPath(arg string) (string, error) {
	if err := api.CheckPath(arg); err != nil && !relativeInMount(arg) {
		return "", err
	}
	return in.inTree(arg)
}
