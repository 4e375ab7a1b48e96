package cli

import (
	"errors"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/coppicefs/coppice/client"
)

func quotaCommand() *cobra.Command {
	return group(&cobra.Command{
		Use:     "quota",
		Short:   "Bound the bytes and entries beneath a directory",
		Example: "  coppice quota set --bytes 50TiB /projects/liver\n  coppice quota get /projects/liver",
	}, quotaGetCommand(), quotaSetCommand(), quotaClearCommand())
}

func quotaGetCommand() *cobra.Command {
	return withAt(clientCommand(&cobra.Command{
		Use:     "get PATH",
		Short:   "Show a directory's quota, and how much of it is used",
		Example: "  coppice quota get /projects/liver",
		Args:    cobra.ExactArgs(1),
	}, func(in *invocation) error {
		u, err := in.view.Usage(in.ctx, in.args[0])
		if err != nil {
			return err
		}
		entries := u.Files + u.Directories
		in.print(object{
			"path": in.args[0], "version": u.Version,
			"bytes": u.Bytes, "max_bytes": u.Quota.Bytes, "entries": entries, "max_entries": u.Quota.Entries,
		}, "bytes:   %d of %s\nentries: %d of %s", u.Bytes, limit(u.Quota.Bytes), entries, limit(u.Quota.Entries))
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

// sizeValue is a flag that takes a number of bytes, with or without a unit.
type sizeValue uint64

func (s *sizeValue) String() string { return strconv.FormatUint(uint64(*s), 10) }
func (s *sizeValue) Type() string   { return "SIZE" }

func (s *sizeValue) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || strings.Contains(text, ",") { // The parser drops commas, and would take 1,5GB for 15GB.
		return errors.New("a size is a number of bytes, with or without a unit, such as 500GB or 1.5TiB")
	}
	*s = sizeValue(n)
	return nil
}
