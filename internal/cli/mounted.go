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

// mountPointOf returns the Coppice mount that a local path is in, or "". It touches no file system, which might hang.
func mountPointOf(local string) (point string) {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // Without it there are no mounts.
	isOurs := false
	for line := range strings.Lines(string(mounts)) {
		fields := strings.Fields(line)
		separator := slices.Index(fields, "-")
		if separator < 5 {
			continue
		}
		if dir := unescapeMountInfo.Replace(fields[4]); api.Within(local, dir) && len(dir) >= len(point) {
			point, isOurs = dir, fields[separator+1] == "fuse.coppice"
		}
	}
	if !isOurs { // Another file system may hide a part of the mount.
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

// resolveMounted replaces the arguments that are paths in a mount. If the tree has an entry at the
// mount point's own path, an absolute one could mean either, and means that of the tree.
func (in *invocation) resolveMounted(kinds []argument) error {
	for i, arg := range in.args {
		if kindOf(kinds, i) != treePath {
			continue
		}
		point, rest := inMount(arg)
		if point == "" {
			continue
		}
		if filepath.IsAbs(arg) {
			_, err := in.client.Shallow().Stat(in.ctx, point)
			if err == nil {
				continue
			} else if !client.Absent(err) && !errors.Is(err, client.ErrDenied) {
				return err
			}
		} else if !isPlain(arg) {
			return usagef("%s must be given by a plain path, with no empty name, and dots only at its start", arg)
		}
		tree, root, _ := strings.Cut(placeOf(point), "\x00")
		if tree != in.client.Internal().Conn.Tree() {
			return usagef("%s is not a live mount of the tree that %s names", point, client.EnvServer)
		}
		in.args[i] = path.Join(root, rest)
	}
	return nil
}
