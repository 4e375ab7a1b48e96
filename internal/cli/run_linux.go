package cli

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/mirror"
	"github.com/coppicefs/coppice/internal/frontend/workspace"
)

func launchTask() { workspace.Launch() }

func runTask(in *invocation, flags runFlags) error {
	if flags.spool == "" {
		cache, err := os.UserCacheDir()
		if err != nil {
			return usagef("--spool is needed: %v", err)
		}
		flags.spool = filepath.Join(cache, "coppice")
	}
	if flags.list {
		return in.listWork(flags.spool)
	}
	flags.publish, flags.drop = inSpool(flags.spool, flags.publish), inSpool(flags.spool, flags.drop)
	group, err := parseGroup(flags.group)
	if err != nil {
		return err
	}
	if !workspace.Isolated() {
		if group != nil && !mirror.MayGive(*group) { // A user namespace does not show the user's groups.
			return usagef("you are no member of the group %s", flags.group)
		}
		if flags.publish != "" || flags.drop != "" {
			return taskError(workspace.Isolate(0))
		}
		start := cmp.Or(in.config.Timeout, answerTimeout) // A silent mount must not use all of that up.
		return taskError(workspace.Isolate(min(workspace.AskFor, start/2)))
	}
	return taskError(in.connected(func(in *invocation) error {
		if err := in.resolveMounted([]argument{treePath, localPath}); err != nil {
			return err
		}
		config := workspace.Config{Client: in.client, Spool: flags.spool, Logger: newLogger(in.cmd)}
		switch {
		case flags.publish != "":
			return in.publishWork(config, flags)
		case flags.drop != "":
			return in.dropWork(config, flags.drop)
		}
		command := workspace.Command{
			Path: in.args[0], Args: in.args[1:], PublishFailed: flags.publishFailed, StopsDaemons: flags.stopsDaemons,
			Unfinished: flags.unfinished, Group: group,
		}
		result, err := workspace.Run(in.ctx, config, command)
		if result.Path != "" && in.json != nil { // Otherwise the output is the command's alone.
			in.print(object{"path": result.Path, "version": result.Version}, "")
		}
		return err
	}))
}

// parseGroup returns nil for an empty name.
func parseGroup(name string) (gid *uint32, err error) {
	if g, err := user.LookupGroup(name); err == nil {
		name = g.Gid
	}
	if number, err := strconv.ParseUint(name, 10, 32); err == nil && number != math.MaxUint32 {
		gid = new(uint32(number))
	} else if name != "" {
		return nil, usagef("%q is neither a number nor a group that this machine knows", name)
	}
	return gid, nil
}

// inSpool lets work be given by its name alone.
func inSpool(spool, work string) string {
	if _, err := os.Lstat(work); err == nil || work != filepath.Base(work) {
		return work
	}
	return filepath.Join(spool, work)
}

// taskError says what to do with work that is kept, and passes a command's exit code on.
func taskError(err error) error {
	var said error
	if kept, ok := errors.AsType[*workspace.KeptError](err); ok {
		said = hintedError{err, adviceFor(kept)}
	}
	if code, ok := errors.AsType[workspace.ExitError](err); ok {
		return exitWith{int(code), said}
	}
	if said != nil {
		return said
	}
	return err
}

func adviceFor(kept *workspace.KeptError) string {
	publish := "nothing was published; 'coppice run --publish %s' publishes it"
	switch code := api.CodeOf(kept); {
	case kept.Forgotten:
		publish = "if 'coppice log' shows that it has not landed, 'coppice run --publish %s --force' publishes it"
	case kept.Untraced:
		publish = "'coppice run --publish %s --force PATH' publishes it in PATH, unless that directory has it already"
	case errors.Is(kept, workspace.ErrDamaged):
		publish = "nothing was published; 'coppice run --publish %s --force' publishes its files as unfinished"
	case code == api.Code_CONFLICT || code == api.Code_EXPIRED:
		publish = "nothing was published; 'coppice run --publish %s --force [PATH]' publishes it over what is there now"
	case code.Transient():
		publish = "'coppice run --publish %s' publishes it, unless that has happened"
	}
	if kept.Cut && !errors.Is(kept, workspace.ErrDamaged) {
		publish += " (as unfinished files, until 'coppice finish' accepts them)"
	}
	if errors.Is(kept, workspace.ErrStopped) {
		publish = "a script that stops a process must wait for it, or be run with --stops-daemons; " + publish
	}
	const rest = ", and 'coppice run --drop %s' discards it; the files that it wrote are in %s"
	return fmt.Sprintf(publish+rest, kept.Work, kept.Work, kept.Files)
}

func (in *invocation) publishWork(config workspace.Config, flags runFlags) error {
	again := workspace.Again{Force: flags.force, Path: in.arg(0, "")}
	result, err := workspace.Publish(in.cmd.Context(), config, flags.publish, again)
	switch {
	case err != nil:
		return err
	case result.Version == 0:
		in.print(object{"path": result.Path, "already": true}, "it had been published already")
	default:
		fields := object{"path": result.Path, "version": result.Version}
		in.print(fields, "published in %s, in version %d", result.Path, result.Version)
	}
	return nil
}

func (in *invocation) dropWork(config workspace.Config, work string) error {
	published, err := workspace.Drop(in.ctx, config, work)
	if err != nil {
		return err
	}
	if published {
		in.warn("the work had been published already, and stays in the tree")
	}
	in.print(object{"dropped": work}, "dropped %s", work)
	return nil
}

func (in *invocation) listWork(spool string) error {
	all, err := workspace.List(spool)
	defer in.table("WORK\tSTATE\tPATH\tCOMMAND")()
	for _, w := range all {
		fields := object{"work": w.Work, "state": w.State, "path": w.Path, "command": w.Command}
		in.print(fields, "%s\t%s\t%s\t%s", w.Work, w.State, in.name(w.Path), printable(strings.Join(w.Command, " ")))
	}
	return err
}
