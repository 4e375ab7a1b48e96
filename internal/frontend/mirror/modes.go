package mirror

// No copy lets a group or others read what they could not read at its source, or in the file that it replaces.

import (
	"io/fs"
	"strconv"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// narrowed is a local entry with other permission bits.
type narrowed struct {
	fs.FileInfo
	perm    uint32
	fetched bool // Its group is the user's primary one, and has come from the tree.
}

func (n narrowed) Mode() fs.FileMode { return n.FileInfo.Mode()&^fs.ModePerm | fs.FileMode(n.perm) }

func permOf(info fs.FileInfo) uint32 { return uint32(info.Mode().Perm()) }

func statOf(info fs.FileInfo) *syscall.Stat_t {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat
}

// withoutACL describes a local entry with a mode that by itself allows nobody more than its ACL does.
func withoutACL(local string, info fs.FileInfo) (fs.FileInfo, error) {
	if info.Mode()&fs.ModeSymlink != 0 {
		return info, nil
	}
	acl, err := localmode.ReadACL(local)
	if err != nil {
		return nil, err
	}
	return narrowed{info, localmode.WithoutACL(permOf(info), acl), hasFetchedGroup(local, info)}, nil
}

// ownerOf returns the owner of an entry of the tree. Root's entries name none.
func ownerOf(info client.Info) uint32 {
	uid, _ := strconv.ParseUint(string(info.GetAttrs()[api.UIDAttr]), 10, 32)
	return uint32(uid)
}

// groupOf returns the group of an entry of the tree. One that names none counts as the user's, as on a mount.
func (u user) groupOf(info client.Info) uint32 {
	gid, err := strconv.ParseUint(string(info.GetAttrs()[api.GIDAttr]), 10, 32)
	if err != nil {
		return u.gid
	}
	return uint32(gid)
}

// modeOver returns the mode for an entry that exists, and is made like a source. The group and others lose the rights
// that they lack at the source, but that those who may read there keep a right to write here. So a shared directory
// stays shared. All that they can gain is to execute a file which they may read.
func modeOver(old, source uint32, isDir bool) uint32 {
	mode := old
	if !isDir {
		mode = mode&^0o700 | source&0o700
		mode |= mode & 0o044 >> 2
	}
	allowed := source | source&0o044>>1
	return mode &^ (0o077 &^ allowed)
}
