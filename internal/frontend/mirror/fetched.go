package mirror

// A local mode and group do not say who has chosen them. Where a copy back into the tree must know that, a fetch
// leaves an extended attribute. On a disk that has none, a setgid bit is the only evidence.

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

const (
	// groupXattr has the user's primary group, on an entry that was restricted to that group in the tree.
	groupXattr = "user.coppice.group"
	// topXattr is on a directory that was empty when a fetch began to fill it. It has topFormat.
	topXattr = "user.coppice.top"
	// topFormat has the directory's own permissions at that time, and then its source's, with the group of that.
	topFormat = "%o %o %d"
)

func readXattr(local, name string) string {
	var room [64]byte
	n, _ := unix.Getxattr(local, name, room[:]) // Most entries have none.
	return string(room[:max(n, 0)])
}

// markGroup is given a new copy that its owner may still write, and the group that it has.
func (u user) markGroup(copied *os.File, gid uint32, source client.Info) {
	named := source.GetAttrs()[api.GIDAttr]
	if u.uid != 0 && gid == u.gid && named != nil && u.groupOf(source) == gid && localmode.Restricts(source.Mode) {
		_ = unix.Fsetxattr(int(copied.Fd()), groupXattr, named, 0)
	}
}

// hasFetchedGroup reports whether a local entry, or its directory, has its group from the tree.
func hasFetchedGroup(local string, info fs.FileInfo) bool {
	stat := statOf(info)
	if stat == nil || int(stat.Gid) != os.Getegid() || !localmode.Restricts(permOf(info)) {
		return false
	}
	gid := strconv.FormatUint(uint64(stat.Gid), 10)
	return readXattr(local, groupXattr) == gid || readXattr(filepath.Join(local, ".."), groupXattr) == gid
}

// markTop is given a directory that exists before a fetch. If that is empty, as one of mktemp is, its mode was not
// chosen for what it will hold.
func markTop(local string, info fs.FileInfo, source client.Info) {
	if mode := source.Mode & 0o777; mode&^permOf(info)&0o055 != 0 && info.IsDir() && !hasEntries(local) {
		mark := fmt.Appendf(nil, topFormat, permOf(info), mode, currentUser().groupOf(source))
		_ = unix.Setxattr(local, topXattr, mark, 0)
	}
}

// fetchedTop returns the permissions and the group that a directory stands for, unless it has been given another mode.
func fetchedTop(local string, info fs.FileInfo) (mode, gid uint32, ok bool) {
	var own uint32
	_, err := fmt.Sscanf(readXattr(local, topXattr), topFormat, &own, &mode, &gid)
	return mode, gid, err == nil && own == permOf(info)
}
