//go:build linux

package mount

// FUSE leaves out of its requests some facts that /proc has, for as long as the caller waits for the answer.
// /proc may deny them to a mount that is not root's, and each use then has a way to do without.

import (
	"fmt"
	"os"
	"strconv"
)

// descriptorsOn returns the paths in /proc of a thread's descriptors that have the inode number of a node.
func descriptorsOn(n *node, thread uint32) (links []string) {
	if !procIsOwn() {
		return nil
	}
	dir := fmt.Sprint("/proc/", thread)
	entries, _ := os.ReadDir(dir + "/fdinfo") // If it fails, there are none.
	for _, entry := range entries {
		info := fieldsIn(dir + "/fdinfo/" + entry.Name())
		if info["ino"] == strconv.FormatUint(n.id.inode(), 10) {
			links = append(links, dir+"/fd/"+entry.Name())
		}
	}
	return links
}
