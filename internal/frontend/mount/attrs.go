//go:build linux

package mount

import (
	"cmp"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

const (
	blockSize   = 4096
	permissions = 0o7777
)

// attrs is what stat tells of a node.
type attrs struct {
	mode   uint32 // type and permissions
	size   uint64
	mtime  int64
	ctime  int64
	owner  fuse.Owner
	rdev   uint32
	target string
	xattrs xattrs
}

func (a attrs) kind() uint32 { return a.mode & syscall.S_IFMT }
func (a attrs) isDir() bool  { return a.kind() == syscall.S_IFDIR }
func (a attrs) isFile() bool { return a.kind() == syscall.S_IFREG }

// attrsOf reads an entry. One that names no owner belongs to whoever mounted it.
func attrsOf(e *api.Entry, mounter fuse.Owner) attrs {
	number := e.NumberAttr
	a := attrs{mode: e.GetMode() & permissions, size: e.GetSize(), mtime: e.GetMtimeNs(), target: e.GetTarget()}
	a.owner = fuse.Owner{Uid: number(api.UIDAttr, mounter.Uid), Gid: number(api.GIDAttr, mounter.Gid)}
	a.ctime = cmp.Or(e.GetCtimeNs(), a.mtime)
	a.xattrs = xattrsOf(e)
	switch kind := number(api.TypeAttr, 0); {
	case e.GetKind() == api.Kind_DIRECTORY:
		a.mode, a.size = a.mode|syscall.S_IFDIR, blockSize
	case e.GetKind() == api.Kind_SYMLINK:
		a.mode |= syscall.S_IFLNK
	case special(kind) && a.size == 0:
		a.mode, a.rdev = a.mode|kind, number(api.RdevAttr, 0)
	default:
		a.mode |= syscall.S_IFREG
	}
	return a
}

func special(kind uint32) bool {
	return kind == syscall.S_IFIFO || kind == syscall.S_IFSOCK || kind == syscall.S_IFCHR || kind == syscall.S_IFBLK
}

// metadata is the reverse of attrsOf, for a new entry. The committer adds what a setgid directory passes on.
func (a attrs) metadata() *api.Metadata {
	m := &api.Metadata{MtimeNs: &a.mtime, Attrs: map[string][]byte{}}
	m.Defaults = &api.Defaults{Mode: new(a.mode & permissions), Uid: &a.owner.Uid, Gid: &a.owner.Gid}
	if special(a.kind()) {
		m.Attrs[api.TypeAttr], m.Attrs[api.RdevAttr] = decimal(a.kind()), decimal(a.rdev)
	}
	return m
}

// unprivileged returns a's mode without the set-id bits that a write or a change of owner takes off.
func (a attrs) unprivileged() uint32 {
	if a.mode&syscall.S_IXGRP != 0 {
		return a.mode &^ (syscall.S_ISUID | syscall.S_ISGID)
	}
	return a.mode &^ syscall.S_ISUID
}

func decimal(n uint32) []byte { return strconv.AppendUint(nil, uint64(n), 10) }

// newAttrs describes what a caller is about to make.
func newAttrs(caller fuse.Owner, mode uint32) attrs {
	return attrs{mode: mode, mtime: time.Now().UnixNano(), owner: caller}
}

// fill gives the kernel all but the inode number. The time of the last change of the bytes stands for the last access.
func (a attrs) fill(out *fuse.Attr) {
	*out = fuse.Attr{
		Mode: a.mode, Size: a.size, Owner: a.owner, Rdev: a.rdev,
		Blocks: (a.size + 511) / 512, Blksize: 128 << 10, Nlink: 1,
	}
	mtime, ctime := time.Unix(0, a.mtime), time.Unix(0, a.ctime)
	out.SetTimes(&mtime, &mtime, &ctime)
}

// equal reports whether stat would tell the same of both.
func (a attrs) equal(b attrs) bool {
	var x, y fuse.Attr
	a.fill(&x)
	b.fill(&y)
	return x == y
}
