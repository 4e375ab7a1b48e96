package cli

import (
	"errors"
	"fmt"
	"path"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func quotaCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "quota",
		Short:   "Bound the bytes and entries beneath a directory",
		Example: "  coppice quota set --bytes 50TiB /projects/liver\n  coppice quota get /projects/liver",
	}, quotaGetCommand(), quotaListCommand(), quotaSetCommand(), quotaClearCommand())
}

func quotaGetCommand() *cobra.Command {
	return withAt(clientCommand(&cobra.Command{
		Use:     "get PATH",
		Short:   "Show a directory's quota and those above it, and how much of each is used",
		Example: "  coppice quota get /projects/liver",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error {
		u, err := in.view.Shallow().Usage(in.ctx, in.args[0])
		if err != nil {
			return err
		}
		var dirs []string
		for dir := in.args[0]; dir != "/"; dirs = append(dirs, dir) {
			dir = path.Dir(dir)
		}
		infos, err := in.client.At(u.Version).StatAll(in.ctx, dirs)
		if err != nil {
			return err
		}
		value, above := describeQuota(in.args[0], u), []object{}
		text := fmt.Sprintf("bytes:   %d of %s\nentries: %d of %s", quotaFigures(u)...)
		for i, info := range infos {
			if u := info.Usage(); u.Quota != (client.Quota{}) {
				above = append(above, describeQuota(dirs[i], u))
				text += "\nabove it, " + in.name(dirs[i])
				text += fmt.Sprintf(" has %d of %s bytes, and %d of %s entries", quotaFigures(u)...)
			}
		}
		value["above"] = above
		in.print(value, "%s", text)
		return nil
	}, treePath))
}

func describeQuota(path string, u client.Usage) object {
	return object{
		"path": path, "version": u.Version, "bytes": u.Bytes, "max_bytes": u.Quota.Bytes,
		"entries": u.Files + u.Directories, "max_entries": u.Quota.Entries,
	}
}

func quotaFigures(u client.Usage) []any {
	return []any{u.Bytes, limit(u.Quota.Bytes), u.Files + u.Directories, limit(u.Quota.Entries)}
}

func quotaListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [--depth N] [PATH]",
		Short:   "List the quotas at or beneath a path",
		Long:    "List the quotas at or beneath a path. That is a search, so in a large tree give --depth.",
		Example: "  coppice quota list --depth 1 /projects",
		Args:    cobra.MaximumNArgs(1),
	}
	depth := depthFlag(cmd)
	return withAt(clientCommand(cmd, func(in *invocation) error {
		defer in.table("BYTES\tOF\tENTRIES\tOF\tPATH")()
		o := client.FindOptions{Kind: api.Kind_DIRECTORY, Depth: *depth}
		for info, err := range in.view.Find(in.ctx, in.arg(0, "/"), o) {
			if err != nil {
				return err
			}
			if u := info.Usage(); u.Quota != (client.Quota{}) {
				in.print(describeQuota(info.Name, u), "%d\t%s\t%d\t%s\t%s", append(quotaFigures(u), in.name(info.Name))...)
			}
		}
		return nil
	}, treePath))
}

func quotaSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set [--bytes SIZE] [--entries N] PATH",
		Short:   "Give a directory a quota, in place of any that it has",
		Example: "  coppice quota set --bytes 50TiB --entries 10000000 /projects/liver",
		Args:    cobra.ExactArgs(1),
	}
	var quota client.Quota
	cmd.Flags().Var((*sizeValue)(&quota.Bytes), "bytes", "the most that the files beneath may total, such as 500GB or 2TiB")
	cmd.Flags().Uint64Var(&quota.Entries, "entries", 0, "the most files and directories that may be beneath")
	needFlag(cmd, "to take a quota away, use 'coppice quota clear'", "bytes", "entries")
	checkFlags(cmd, func(flags *pflag.FlagSet) error {
		if flags.Changed("bytes") && quota.Bytes == 0 || flags.Changed("entries") && quota.Entries == 0 {
			return errors.New("a limit must be at least 1: leave its flag out to have none, or use 'coppice quota clear'")
		}
		return nil
	})
	return clientCommand(cmd, func(in *invocation) error { return setQuota(in, quota) }, treePath)
}

func quotaClearCommand() *cobra.Command {
	return clientCommand(&cobra.Command{
		Use:     "clear PATH",
		Short:   "Take a directory's quota away",
		Example: "  coppice quota clear /projects/liver",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error { return setQuota(in, client.Quota{}) }, treePath)
}

func setQuota(in *invocation, q client.Quota) error {
	version, err := in.client.SetQuota(in.ctx, in.args[0], q)
	return in.wrote(object{"path": in.args[0], "max_bytes": q.Bytes, "max_entries": q.Entries}, version, err)
}

func limit(n uint64) string {
	if n == 0 {
		return "unlimited"
	}
	return strconv.FormatUint(n, 10)
}
