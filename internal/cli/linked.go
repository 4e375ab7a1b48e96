package cli

// A path may reach a mount through local symlinks, as ~/lab/runs does if ~/lab leads to /mnt/lab.
// A symlink of the tree itself is followed only if it ends the path, with a slash, in a command that only looks.

import (
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	maxLinks = 40 // Linux follows no more either.
	// localTimeout bounds the wait for a local file system that happens to have a path of the tree.
	localTimeout = 5 * time.Second
)

// mountLink is the start of a local path, and the place in a mount to which symlinks make that lead.
type mountLink struct{ from, to string }

// followLinks returns where the symlinks of a local path lead. It follows none within a mount, and so enters none.
func followLinks(local string) string {
	at, names := "/", strings.Split(local, "/")
	for links := 0; len(names) > 0 && links < maxLinks && mountPointOf(at) == ""; {
		next := filepath.Join(at, names[0])
		names = names[1:]
		target, err := os.Readlink(next)
		if err != nil {
			at = next
			continue
		}
		links++
		names = append(strings.Split(target, "/"), names...)
		if filepath.IsAbs(target) {
			at = "/"
		}
	}
	return filepath.Join(at, filepath.Join(names...))
}

// findMountLink returns the zero value if an absolute path leads into no mount.
func findMountLink(arg string) mountLink {
	from := "/"
	for name := range strings.SplitSeq(arg, "/") {
		from = filepath.Join(from, name)
		info, err := os.Lstat(from)
		if err != nil {
			break
		}
		if info.Mode()&os.ModeSymlink == 0 {
			continue
		}
		if to := followLinks(from); mountPointOf(to) != "" {
			return mountLink{from, to}
		}
	}
	return mountLink{}
}

// throughLink returns the path in a mount to which an absolute one leads, and any other as it is.
// If the tree has an entry at the link's own path, the argument means that of the tree.
func (in *invocation) throughLink(arg string) (string, error) {
	hasMounts := slices.Contains(slices.Collect(maps.Values(mountPoints())), true)
	if !hasMounts || !filepath.IsAbs(arg) || mountPointOf(arg) != "" {
		return arg, nil
	}
	found := make(chan mountLink, 1)
	go func() { found <- findMountLink(arg) }()
	var link mountLink
	select {
	case link = <-found:
	case <-time.After(localTimeout):
	}
	if link.to == "" {
		return arg, nil
	}
	if has, err := in.treeHas(link.from); has || err != nil {
		return arg, err
	}
	if arg != link.from {
		return link.to + strings.TrimPrefix(arg, link.from), nil
	}
	// To rm and mv, such a name means the link and not its target. So it is taken only if the two agree.
	if target, err := in.inTree(link.to); target == arg || err != nil {
		return arg, err
	}
	return "", usagef("%s is a link into a mount: give %s, or a path beneath the link", arg, link.to)
}

const followsLinks = "follows-links"

// followSlashedLinks makes a command take "latest/" for the directory that the symlink leads to.
func followSlashedLinks(cmd *cobra.Command) { cmd.Annotations = map[string]string{followsLinks: "yes"} }

// checkSlashes follows or refuses each symlink of the tree that was given with a last slash, by which a shell means its target.
func (in *invocation) checkSlashes(kinds []argument) (err error) {
	for i, given := range in.cmd.Flags().Args() {
		if kindOf(kinds, i, given) != treePath || given == "/" || !strings.HasSuffix(given, "/") {
			continue
		}
		if in.args[i], err = in.pastLinks(in.args[i], given); err != nil {
			return err
		}
	}
	return nil
}

func (in *invocation) pastLinks(at, given string) (string, error) {
	for range maxLinks {
		info, err := in.view.Shallow().Stat(in.ctx, at)
		if err != nil && api.CodeOf(err).Transient() { // The command itself reports any other.
			return "", err
		}
		if info.GetKind() != api.Kind_SYMLINK {
			return at, nil
		}
		// An absolute target, or one that climbs out of the tree, is a path of some machine.
		next := path.Join(path.Dir(at)[1:], info.Target)
		if in.cmd.Annotations[followsLinks] == "" || path.IsAbs(info.Target) || !isPlain(info.Target) || !filepath.IsLocal(next) {
			return "", api.Errorf(client.ErrNotDirectory, given, "it is a symlink to %q: name its target, or leave the slash out", info.Target)
		}
		at = path.Join("/", next)
	}
	return "", api.Errorf(client.ErrNotDirectory, given, "it leads through %d symlinks or more", maxLinks)
}
