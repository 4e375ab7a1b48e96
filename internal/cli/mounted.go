package cli

// A command takes the path of an entry in a local mount in place of its path in the tree.

import (
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

var unescapeMountInfo = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// mountPoints returns the machine's, with true for those of Coppice. It touches no file system, which might hang.
func mountPoints() map[string]bool {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // Without it there are no mounts.
	points := map[string]bool{}
	for line := range strings.Lines(string(mounts)) {
		fields := strings.Fields(line)
		if separator := slices.Index(fields, "-"); separator >= 5 {
			points[unescapeMountInfo.Replace(fields[4])] = fields[separator+1] == "fuse.coppice"
		}
	}
	return points
}

// mountPointOf returns the Coppice mount that a local path is in, or "".
func mountPointOf(local string) (point string) {
	points := mountPoints()
	for dir := range points {
		if api.Within(local, dir) && len(dir) > len(point) {
			point = dir
		}
	}
	if !points[point] { // Another file system may hide a part of the mount.
		return ""
	}
	return point
}

// inMount splits an argument into a mount point and the path beneath that. Both are empty if it is in no mount.
func inMount(arg string) (point, rest string) {
	if arg != "" && !filepath.IsAbs(arg) {
		here, _ := os.Readlink("/proc/self/cwd")
		arg = filepath.Join(here, arg)
	}
	if point = mountPointOf(arg); point == "" || arg == "" {
		return "", ""
	}
	return point, arg[len(point):]
}

func relativeInMount(arg string) bool {
	point, _ := inMount(arg)
	return point != "" && !filepath.IsAbs(arg)
}

// isPlain refuses a relative path that cleaning could lead elsewhere: link/../a, or runs/$id/a if id is not set.
func isPlain(arg string) bool {
	return path.Clean(arg) == strings.TrimPrefix(strings.TrimSuffix(arg, "/"), "./")
}

// startOf splits a plain path into a directory in a mount that it starts from, and the rest. It reports false if
// that directory is outside. The kernel's name for it is out of date if another client has moved it.
func startOf(arg, point string) (start, rest string, ok bool) {
	start, rest = ".", path.Clean(arg)
	for rest == ".." || strings.HasPrefix(rest, "../") {
		start, rest = start+"/..", strings.TrimPrefix(rest[len(".."):], "/")
	}
	in, _ := inMount(start)
	return start, rest, in == point && !filepath.IsAbs(arg)
}

// resolveMounted replaces the arguments that are paths in a mount.
func (in *invocation) resolveMounted(kinds []argument) (err error) {
	for i, arg := range in.args {
		if kindOf(kinds, i, arg) != treePath {
			continue
		}
		in.args[i], err = in.inTree(arg)
		if err != nil {
			return err
		}
	}
	return nil
}

// treeHas reports whether the tree is known to have an entry at a path.
func (in *invocation) treeHas(path string) (bool, error) {
	_, err := in.client.Shallow().Stat(in.ctx, path)
	if client.Absent(err) || errors.Is(err, client.ErrDenied) {
		return false, nil
	}
	return err == nil, err
}

// inTree returns the tree's path for one in a mount, and any other as it is. If the tree has an entry at the
// mount point's own path, an absolute one could mean either, and means that of the tree.
func (in *invocation) inTree(arg string) (string, error) {
	arg, err := in.throughLink(arg)
	if err != nil {
		return "", err
	}
	point, rest := inMount(arg)
	if point == "" {
		return arg, nil
	}
	if filepath.IsAbs(arg) {
		if has, err := in.treeHas(point); has || err != nil {
			return arg, err
		}
	} else if !isPlain(arg) {
		return "", usagef("%s must be given by a plain path, with no empty name, and dots only at its start", arg)
	}
	tree, from, _ := strings.Cut(placeOf(point), "\x00")
	if tree != in.client.Internal().Conn.TreeIdentity() {
		return "", usagef("%s is not a live mount of the tree that %s names", point, client.EnvServer)
	}
	start, below, ok := startOf(arg, point)
	if !ok {
		return path.Join(from, rest), nil
	}
	from, found := strings.CutPrefix(placeOf(start), tree+"\x00")
	if !found {
		return "", api.Errorf(client.ErrNotFound, arg, "the directory that it starts from is no longer in the tree")
	}
	return path.Join(from, below), nil
}
