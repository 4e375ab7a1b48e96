package cli

import (
	"cmp"
	"path"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

func expireCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "expire",
		Short:   "Send what has not changed for some time to the trash",
		Example: "  coppice expire set --after 30d /scratch\n  coppice expire dry-run --within 7d /scratch",
	}, expireSetCommand(), expireClearCommand(), expireListCommand(), expireDryRunCommand())
}

func expireSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set --after DURATION PATH",
		Short: "Give a directory a rule, in place of any that it has",
		Long: `Have whatever is beneath a directory go to the trash once it has not changed for some time.

That time counts from now at the earliest, and starts again when something is moved, copied or restored there.
To set the time that PATH has already does not start it again.
Reading does not count, nor does a file's mtime. A file that is open for writing stays.

The rule belongs to the path: it does not follow a move or a copy. A rule on a deeper directory overrides it.
It takes the admin right on PATH.`,
		Example: "  coppice expire set --after 30d /scratch",
		Args:    cobra.ExactArgs(1),
	}
	after := cmd.Flags().Duration("after", 0, "how long something may stay unchanged, such as 12h or 30d")
	needFlag(cmd, "it says how long things are kept, as in --after 30d", "after")
	return clientCommand(cmd, func(in *invocation) error {
		if err := refuseOpenEnd(cmd.Flags().Arg(0)); err != nil {
			return err
		}
		if err := admin.Of(in.client).SetExpiry(in.ctx, in.args[0], *after); err != nil {
			return err
		}
		in.print(object{"path": in.args[0], "after_s": after.Seconds()},
			"what stays unchanged in %s for %s will go to the trash", in.name(in.args[0]), inDays(*after))
		return nil
	}, treePath)
}

func expireClearCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "clear PATH",
		Short:   "Take a directory's rule away",
		Example: "  coppice expire clear /scratch",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error {
		dir := in.args[0]
		rules, err := admin.Of(in.client).ExpiryRules(in.ctx, dir)
		if err != nil {
			return err
		}
		if len(rules) == 0 || rules[0].GetPath() != dir {
			return hintedError{
				api.Errorf(api.Code_NOT_FOUND, dir, "it has no rule of its own"),
				"'coppice expire list PATH' shows the rule that holds there; a longer one on PATH overrides that",
			}
		}
		if err := admin.Of(in.client).ClearExpiry(in.ctx, dir); err != nil {
			return err
		}
		in.print(object{"path": dir}, "")
		return nil
	}, treePath)
}

func expireListCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "list [PATH]",
		Short:   "List the rules that hold at or beneath a path",
		Example: "  coppice expire list /scratch/liver",
		Args:    cobra.MaximumNArgs(1),
	}, func(in *invocation) error {
		rules, err := admin.Of(in.client).ExpiryRules(in.ctx, in.arg(0, "/"))
		if err != nil {
			return err
		}
		defer in.table("AFTER\tSET BY\tPATH")()
		for _, r := range rules {
			after := time.Duration(r.GetAfterMs()) * time.Millisecond
			in.print(object{"path": r.GetPath(), "after_s": after.Seconds(), "who": r.GetWho()},
				"%s\t%s\t%s", inDays(after), cmp.Or(r.GetWho(), "-"), in.name(r.GetPath()))
		}
		return nil
	}, treePath)
}

func expireDryRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "dry-run [--within DURATION] [PATH]",
		Short:   "List what is old enough to expire, and change nothing",
		Long:    "List what is old enough to expire, and change nothing. A directory that will go whole is one line.",
		Example: "  coppice expire dry-run --within 7d /scratch/liver",
		Args:    cobra.MaximumNArgs(1),
	}
	within := cmd.Flags().Duration("within", 0, "also what will be old enough within this time, unless it changes")
	return clientCommand(cmd, func(in *invocation) error {
		if *within < 0 {
			return usagef("--within cannot be negative")
		}
		if _, err := in.view.Shallow().Stat(in.ctx, in.arg(0, "/")); err != nil {
			return err
		}
		return admin.Of(in.client).PreviewExpiry(in.ctx, in.arg(0, "/"), *within, func(e *api.Expiring) {
			e.Entry.Name = path.Base(e.Path)
			in.print(describe(e.Path, client.Info{Entry: e.Entry}), "%s\t%s", in.size(e.Entry.Size), in.name(e.Path))
		})
	}, treePath)
}
