//go:build linux

package mount

// FUSE leaves out of its requests some facts that /proc has, for as long as the caller waits for the answer.
// /proc may deny them to a mount that is not root's, and each use then has a way to do without.

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// descriptor is one that a caller has open.
type descriptor struct {
	link      string // This is its path in /proc.
	inherited bool   // It stays open through an exec.
}

// mountsSeenBy returns the places at which a thread has this file system.
func (f *fileCalls) mountsSeenBy(thread uint32) []*mountinfo.Info {
	table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", thread)) // If it fails, there are none.
	device := deviceOf(f.dir)
	return slices.DeleteFunc(parseMounts(table), func(m *mountinfo.Info) bool {
		return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) != device
	})
}

// descriptorsOn returns those of a thread that have the inode number of a node.
func descriptorsOn(n *node, thread uint32) (found []descriptor) {
	if !procIsOwn() {
		return nil
	}
	dir := fmt.Sprint("/proc/", thread)
	entries, _ := os.ReadDir(dir + "/fdinfo") // If it fails, there are none.
	for _, entry := range entries {
		info := fieldsIn(dir + "/fdinfo/" + entry.Name())
		flags, err := strconv.ParseUint(info["flags"], 8, 64)
		if err == nil && info["ino"] == strconv.FormatUint(n.id.inode(), 10) {
			found = append(found, descriptor{dir + "/fd/" + entry.Name(), flags&unix.O_CLOEXEC == 0})
		}
	}
	return found
}

// reopensInherited is for an open that no lookup has led to. It reports whether that can only be by /dev/stdin or the
// like: the thread has inherited a descriptor of the file, and has that bound nowhere.
func (f *fileCalls) reopensInherited(n *node, thread uint32) bool {
	mounts := f.mountsSeenBy(thread)
	return len(mounts) > 0 && slices.ContainsFunc(descriptorsOn(n, thread), func(d descriptor) bool {
		name, err := os.Readlink(d.link)
		name = strings.TrimSuffix(name, " (deleted)")
		binds := func(m *mountinfo.Info) bool {
			point, root := strings.TrimSuffix(m.Mountpoint, "//deleted"), strings.TrimSuffix(m.Root, "//deleted")
			return point == name || path.Base(root) == path.Base(name)
		}
		return d.inherited && err == nil && !slices.ContainsFunc(mounts, binds)
	})
}
