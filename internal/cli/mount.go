package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/diskring"
)

// mountHelperName is the name under which mount(8) looks for this program, given `-t coppice`.
const mountHelperName = "mount.coppice"

// runMountHelper returns the exit code that mount(8) expects.
func runMountHelper() int {
	const mountFailure = 32
	if err := mountHelper(os.Args[1:]); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", mountHelperName, err)
		return mountFailure
	}
	return 0
}

// mountFlags are what `coppice mount` is told beside --at.
type mountFlags struct {
	root        string
	readOnly    bool
	source      string
	noLeases    bool
	kernelNames bool
	allowOther  bool
	spool       string
	diskCache   sizeValue
	cacheDir    string
	takeOver    bool
	metrics     string
	selinux     labelsValue
}

// selinuxOptions are those by which mount(8) gives a file system its labels.
var selinuxOptions = []string{"context", "fscontext", "defcontext", "rootcontext"}

// labelsValue has a label for some of selinuxOptions.
type labelsValue map[string]string

func (labelsValue) Type() string { return "OPTION=LABEL" }

func (v labelsValue) String() string {
	var options []string
	for _, option := range slices.Sorted(maps.Keys(v)) {
		options = append(options, option+"="+v[option])
	}
	return strings.Join(options, " ")
}

func (v *labelsValue) Set(text string) error {
	option, label, _ := strings.Cut(text, "=")
	if !slices.Contains(selinuxOptions, option) {
		return fmt.Errorf("the option is one of %s", strings.Join(selinuxOptions, ", "))
	}
	label = strings.Trim(label, `"`)
	if label == "" || strings.Contains(label, `"`) {
		return errors.New("a label is such as system_u:object_r:container_file_t:s0")
	}
	if *v == nil {
		*v = labelsValue{}
	}
	(*v)[option] = label
	return nil
}

func mountCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mount [--at VERSION] [--root PATH] DIR",
		Short: "Show the tree as a file system",
		Long: `Show the tree as a file system on DIR, until it is interrupted or DIR is unmounted.
It outlasts its terminal.

A file that stays open for writing shows elsewhere as being written, and is saved every few seconds.
It is certain to be saved when its close or fsync returns. If that fails, its bytes are
kept under the spool's directory, and a line of the log says where; see 'resave'.
If the spool has no room for them, the command does not end until it has.
Without --timeout, a system call waits through an outage, until its program is stopped.
With --at, the version is pinned and the mount is read-only.
What a killed mount has left on DIR is cleared away first.
With --take-over and its former flags, it replaces the process that serves DIR. Programs keep their files and locks.

What is read of large files is cached on the local disk, in one file that all of
this user's mounts share. Give them the same --disk-cache, or each its own --cache-dir.`,
		Example: "  coppice mount /mnt/lab &\n  coppice mount --at paper-2027 /mnt/paper &",
		Args:    cobra.ExactArgs(1),
	}
	var flags mountFlags
	cmd.Flags().StringVar(&flags.root, "root", "/", "show only the directory at this `PATH` of the tree")
	cmd.Flags().BoolVar(&flags.readOnly, "read-only", false, "refuse every change")
	cmd.Flags().StringVar(&flags.source, "source", "coppice", "the `NAME` that df and the table of mounts show")
	cmd.Flags().BoolVar(&flags.noLeases, "no-leases", false, "ask the servers about every element of a path, and so trust no clock")
	cmd.Flags().BoolVar(&flags.kernelNames, "kernel-names", false,
		"let the kernel keep busy names; faster, and exact unless the mount gets no processor for a second")
	cmd.MarkFlagsMutuallyExclusive("no-leases", "kernel-names")
	cmd.Flags().String("cache", "", "")
	cmd.Flag("cache").Hidden = true
	cmd.Flags().BoolVar(&flags.allowOther, "allow-other", false, "let all users in, subject to owners and modes")
	cmd.Flags().StringVar(&flags.spool, "spool", "", "local `DIR` for files being written (default: coppice in the user's cache)")
	cmd.Flags().Var(&flags.diskCache, "disk-cache", "room for the cache of files' bytes; 0 for none (default: a tenth of its disk, up to 32GiB)")
	cmd.Flags().StringVar(&flags.cacheDir, "cache-dir", "", "local `DIR` for that cache (default: as --spool)")
	cmd.Flags().BoolVar(&flags.takeOver, "take-over", false, "replace the process that serves DIR, under running programs")
	cmd.Flags().StringVar(&flags.metrics, "metrics", "", "serve /metrics for Prometheus at this `ADDRESS`, with no token")
	cmd.Flags().Var(&flags.selinux, "selinux", "label the mount for SELinux, by context, fscontext, defcontext or rootcontext; repeatable")
	timedCommand(withAt(cmd), func(in *invocation) error {
		if cmd.Flags().Changed("cache") {
			return usagef("--cache is gone, since it made lookups stale. Leave it out: leases now give its speed, and are exact")
		}
		// Only the start gives up by default.
		in.config.Timeout, _ = cmd.Flags().GetDuration("timeout")
		starting, cancel := context.WithTimeout(cmd.Context(), cmp.Or(in.config.Timeout, answerTimeout))
		defer cancel()
		in.ctx = starting
		if _, err := os.Stat(in.args[0]); errors.Is(err, fs.ErrNotExist) {
			return hintedError{err, "DIR is a local directory, which must exist"}
		}
		if 0 < flags.diskCache && flags.diskCache < diskring.MinSize {
			return usagef("--disk-cache is 0, or at least 1MiB")
		}
		if flags.diskCache > 0 || !cmd.Flags().Changed("disk-cache") {
			cache, err := flags.openDiskCache()
			if err != nil {
				newLogger(cmd).Warn("going without a disk cache", "error", err)
			} else {
				defer cache.Close()
				in.config.DiskCache = cache
			}
		}
		return in.connected(func(in *invocation) error { return runMount(in, flags) })
	}, localPath)
	cmd.Flag("timeout").Usage = "fail a system call when a request to the servers has had no answer for this long (default: wait)"
	return cmd
}

// openDiskCache opens the cache where the flags say, or else in the user's cache directory.
func (f mountFlags) openDiskCache() (*client.DiskCache, error) {
	const maxDefault = 32 << 30
	dir := cmp.Or(f.cacheDir, f.spool)
	if dir == "" {
		home, err := os.UserCacheDir()
		if err != nil {
			return nil, err
		}
		dir = filepath.Join(home, "coppice")
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprint("cache-", os.Getuid())) // Users may share a spool, but never a cache.
	_, total, _ := diskring.Space(dir)
	size := cmp.Or(int64(f.diskCache), min(total/10>>20<<20, maxDefault))
	return client.OpenDiskCache(path, size)
}

func resaveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resave [--drop] KEPT [PATH]",
		Short: "Finish a save that failed in a mount",
		Long: `Finish a save that failed in a mount. KEPT is the local file that the mount's log, and 'status', name.

The changes go where they were meant for, or to PATH, and KEPT is then removed. What they overwrite
or replace goes to the trash. If nothing is at PATH, the whole file is made there. If the file has been
removed, it is made in the trash. Lines are never appended twice, however often this is tried.

A mount sends most kept saves again by itself. This is for those that were refused, that depended
on a lock, or that would overwrite what others have written since.

Use the mount's token or, if that has expired, an admin's. The part of a large file that is in the
store already is kept for five days, unless the mount's token is revoked.`,
		Example: "  coppice resave ~/.cache/coppice/kept/sorted.bam.2816\n  coppice resave ~/.cache/coppice/kept/sorted.bam.2816 /rescued/sorted.bam",
		Args:    cobra.RangeArgs(1, 2),
	}
	drop := cmd.Flags().Bool("drop", false, "discard KEPT for good instead")
	return clientCommand(cmd, func(in *invocation) error {
		if *drop && len(in.args) > 1 {
			return usagef("--drop takes no PATH")
		}
		if strings.HasSuffix(cmd.Flags().Arg(1), "/") {
			return usagef("PATH must end in the file's name")
		}
		if *drop {
			return in.dropKept(in.args[0])
		}
		saved, err := in.client.Resave(in.ctx, in.args[0], in.arg(1, ""))
		if err != nil {
			err = hint(err, client.ErrConflict, "if another file has taken the name, give the PATH of the one to change, or a new one")
			err = hint(err, client.ErrUnknown, "try again; if KEPT is from an older coppice, give a new PATH, and compare")
			err = hint(err, client.ErrExpired, "if it is the rest of the file that has expired, give the PATH of an empty file, to get just the changes")
			err = hint(err, client.ErrDenied, "use the mount's token or, if that has expired, an admin's")
			return hint(err, client.ErrNotFound, "if the file or its directory has gone, restore it from the trash and give its PATH, or give a new one")
		}
		in.reportKept(in.args[0])
		in.printResaved(saved)
		return nil
	}, localPath, treePath)
}

func (in *invocation) printResaved(saved client.Saved) {
	fields := object{"path": saved.Path, "version": saved.Version}
	switch {
	case saved.TrashID != "" && saved.Unfinished:
		fields["trash_id"], fields["unfinished"] = saved.TrashID, true
		const text = "the earlier bytes of %s are lost, so only its last changes were saved, to the trash as %s"
		in.print(fields, text, saved.Path, saved.TrashID)
	case saved.TrashID != "":
		fields["trash_id"] = saved.TrashID
		const text = "%s has been removed or replaced, so it was saved to the trash as %s"
		in.print(fields, text, saved.Path, saved.TrashID)
	case saved.Unfinished:
		fields["unfinished"] = true
		const text = "saved %s in version %d; it is unfinished: if nothing is missing, run 'coppice finish'"
		in.print(fields, text, saved.Path, saved.Version)
	default:
		in.print(fields, "saved %s in version %d", saved.Path, saved.Version)
	}
}

func (in *invocation) dropKept(name string) error {
	if err := client.DropKept(name); err != nil {
		return err
	}
	in.reportKept(name)
	in.print(object{"dropped": name}, "dropped %s", name)
	return nil
}

// reportKept tells the servers what is left beside a kept file that has gone. If that fails, their old report only lasts longer.
func (in *invocation) reportKept(name string) {
	if report, err := client.FailedSaves(filepath.Dir(name)); err == nil {
		_ = admin.Of(in.client).ReportFailedSaves(in.ctx, report)
	}
}
