package cli

// All commands follow one rule: what cannot be undone, or is probably not what was asked for, is refused unless a
// flag names it. That holds with or without a terminal, so a script is as safe as the command that was tried by hand.
// A terminal adds only one question, about a recent arrival, since the flag for that takes a version that was seen.

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// unless returns a refusal with the advice to add a flag, or nil if that flag was given. The refusal may be nil.
func (in *invocation) unless(flag, effect string, refusal error) error {
	if given, _ := in.cmd.Flags().GetBool(flag); given || refusal == nil {
		return nil
	}
	return hintedError{refusal, fmt.Sprintf("nothing was changed; --%s %s", flag, effect)}
}

// refuseOpenEnd refuses to destroy a path that ends in a slash, which is what /runs/$id comes to if id is not set.
// Like rm(1), it also refuses "." and "..".
func refuseOpenEnd(path string) error {
	if last := path[strings.LastIndexByte(path, '/')+1:]; last == "." || last == ".." {
		return usagef("%s must be given by its name here", path)
	}
	if !strings.HasSuffix(path, "/") || path == "/" {
		return nil
	}
	return hintedError{
		usagef("%s ends in a slash, as if its last name were missing", path),
		"nothing was changed; leave the slash out if the whole directory is meant",
	}
}

// guarded makes a write that sends a path to the trash. If that is refused for a recent arrival, a person may agree.
func (in *invocation) guarded(g client.Guarded, write func(client.Guarded) (uint64, error)) (uint64, error) {
	g.LookFirst = g == client.Guarded{}
	version, err := write(g)
	arrival, ok := errors.AsType[*client.ArrivalError](err)
	if !ok {
		return version, hint(
			hint(err, client.ErrBusy, forceHint),
			client.ErrConflict,
			"nothing was changed; look at it again",
		)
	}
	if in.interactive() &&
		in.confirm("%s. Send %s to the trash all the same?", printable(arrival.What()), printable(arrival.Path)) {
		return in.guarded(client.Guarded{Seen: arrival.Seen}, write)
	}
	return 0, hint(err, client.ErrConflict, "nothing was changed; if that is to go too, add --seen %d", arrival.Seen)
}

// withUnfinished gives a command that clones the flag that wantWhole reads.
func withUnfinished(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().
		Bool("unfinished", false, "also take what there is of files that were being written, or whose writer died")
	return cmd
}

// wantWhole refuses to clone a path that has unfinished files, since a mount would read each part as a whole file.
func (in *invocation) wantWhole(view client.View, path string) error {
	if allowed, _ := in.cmd.Flags().GetBool("unfinished"); allowed {
		return nil
	}
	err := in.findUnfinished(view, path)
	if errors.Is(err, client.ErrUnfinished) && in.readsWhole(view, api.AsError(err).GetPath()) {
		err = in.findUnfinished(view, path)
	}
	return hint(err, client.ErrUnfinished, "nothing was changed; --unfinished takes what there is of such files")
}

// readsWhole reports whether a file can be opened. That waits for the finish of one that has only just been closed.
func (in *invocation) readsWhole(view client.View, path string) bool {
	file, err := view.Open(in.ctx, path)
	return err == nil && file.Close() == nil
}

// findUnfinished returns an error that names the first few unfinished files at or beneath a path, if there are any.
func (in *invocation) findUnfinished(view client.View, path string) error {
	const most = 10
	var paths []string
	for found, err := range view.UnfinishedFiles(in.ctx, path) {
		if err != nil {
			return err
		}
		if len(paths) == most {
			paths = append(paths, "and more")
			break
		}
		paths = append(paths, found)
	}
	switch len(paths) {
	case 0:
		return nil
	case 1:
		return api.Errorf(api.Code_UNFINISHED, paths[0], "this may be only a part of the file")
	}
	return api.Errorf(api.Code_UNFINISHED, paths[0], "so are %s", strings.Join(paths[1:], ", "))
}

// warnOfUnfinished names the unfinished files that a write which has succeeded has kept.
func (in *invocation) warnOfUnfinished(version uint64, path string) {
	if err := in.findUnfinished(in.client.At(version), path); errors.Is(err, client.ErrUnfinished) {
		_ = in.flush() // The result comes first. A failure is kept for the last flush.
		in.warn("in version %d, %v", version, err)
	}
}
