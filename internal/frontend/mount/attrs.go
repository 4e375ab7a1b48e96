//go:build linux

package mount

import (
	"context"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// What POSIX has and an entry lacks is kept among the entry's attributes, in decimal.
const (
	uidAttr  = "posix.uid"
	gidAttr  = "posix.gid"
	typeAttr = "posix.type" // of a FIFO, socket or device, which is an empty file to other clients
	rdevAttr = "posix.rdev"
	linkAttr = "posix.link" // It is 1 on a clone that link(2) made.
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
	owner  fuse.Owner
	rdev   uint32
	target string
	linked bool // It was made by link(2), and cannot be written.
	xattrs xattrs
}

func (a attrs) kind() uint32 { return a.mode & syscall.S_IFMT }
func (a attrs) isDir() bool  { return a.kind() == syscall.S_IFDIR }
func (a attrs) isFile() bool { return a.kind() == syscall.S_IFREG }

// mayShareContent tells two puts to one path apart even if they fell into the same version.
func (a attrs) mayShareContent(b attrs) bool {
	return a.kind() == b.kind() && a.target == b.target && (!a.isFile() || a.size == b.size && a.mtime == b.mtime)
}

// attrsOf reads an entry. One that names no owner belongs to whoever mounted it.
func attrsOf(e *client.Entry, mounter fuse.Owner) attrs {
	number := func(name string, otherwise uint32) uint32 {
		if n, err := strconv.ParseUint(string(e.GetAttrs()[name]), 10, 32); err == nil {
			return uint32(n)
		}
		return otherwise
	}
	a := attrs{mode: e.GetMode() & permissions, size: e.GetSize(), mtime: e.GetMtimeNs(), target: e.GetTarget()}
	a.owner = fuse.Owner{Uid: number(uidAttr, mounter.Uid), Gid: number(gidAttr, mounter.Gid)}
	a.linked = number(linkAttr, 0) == 1
	a.xattrs = xattrsOf(e)
	switch kind := number(typeAttr, 0); {
	case e.GetKind() == api.Kind_DIRECTORY:
		a.mode, a.size = a.mode|syscall.S_IFDIR, blockSize
	case e.GetKind() == api.Kind_SYMLINK:
		a.mode |= syscall.S_IFLNK
	case special(kind) && a.size == 0:
		a.mode, a.rdev = a.mode|kind, number(rdevAttr, 0)
	default:
		a.mode |= syscall.S_IFREG
	}
	return a
}

func special(kind uint32) bool {
	return kind == syscall.S_IFIFO || kind == syscall.S_IFSOCK || kind == syscall.S_IFCHR || kind == syscall.S_IFBLK
}

// metadata is the reverse of attrsOf, for a new entry.
func (a attrs) metadata() client.Metadata {
	m := client.Metadata{Mode: new(a.mode & permissions), ModTime: time.Unix(0, a.mtime), Attrs: map[string][]byte{}}
	m.Attrs[uidAttr], m.Attrs[gidAttr] = decimal(a.owner.Uid), decimal(a.owner.Gid)
	if special(a.kind()) {
		m.Attrs[typeAttr], m.Attrs[rdevAttr] = decimal(a.kind()), decimal(a.rdev)
	}
	for name, value := range a.xattrs {
		m.Attrs[xattrPrefix+name] = []byte(xattrLead + value)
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

// newAttrs describes what a caller is about to make in dir.
func (f *fileSystem) newAttrs(dir *node, caller fuse.Owner, mode uint32) attrs {
	a := attrs{mode: mode, mtime: time.Now().UnixNano(), owner: caller}
	if parent := f.nodes.stateOf(dir).attrs(); parent.mode&syscall.S_ISGID != 0 {
		a.owner.Gid = parent.owner.Gid
		if a.isDir() {
			a.mode |= syscall.S_ISGID
		}
	}
	return a
}

// describe fills in n for the kernel. An entry has one time, which stands for all three.
func (f *fileSystem) describe(n *node, out *fuse.Attr) {
	at := f.nodes.stateOf(n)
	a := at.attrs()
	*out = fuse.Attr{
		Ino: n.ino, Mode: a.mode, Size: a.size, Owner: a.owner, Rdev: a.rdev,
		Blocks: (a.size + 511) / 512, Blksize: 128 << 10, Nlink: 1,
	}
	if at.gone != nil {
		out.Nlink = 0
	}
	n.toldTime.Store(a.mtime)
	setTimes(out, a.mtime)
}

func setTimes(out *fuse.Attr, nanoseconds int64) {
	t := time.Unix(0, nanoseconds)
	out.SetTimes(&t, &t, &t)
}

func (f *fileSystem) answerEntry(n *node, err error, out *fuse.EntryOut) fuse.Status {
	if err != nil {
		return f.status(err)
	}
	out.NodeId = n.id
	f.describe(n, &out.Attr)
	f.allowCaching(n, out, f.Cache)
	return fuse.OK
}

// allowCaching lets the kernel remember an entry for a while, but not the name of a symlink that can change.
// Any other name is remembered in the kernel's place, if the mount can see who asks for it (recheck.go).
// If not, the kernel is still not to remember the name of a node that has another, or may get one (moved.go).
func (f *fileSystem) allowCaching(n *node, out *fuse.EntryOut, while time.Duration) {
	out.SetAttrTimeout(while)
	switch kind := out.Mode & syscall.S_IFMT; {
	case !f.cachesNames():
		out.SetEntryTimeout(while)
	case kind == syscall.S_IFLNK:
	case f.seesCallers:
		f.nodes.locked(func() { n.remembered = time.Now().Add(while) })
	default:
		f.nodes.locked(func() {
			if !f.nodes.writing[n] && len(n.formerNames) == 0 && !n.mayBeRenumbered() {
				n.remembered = time.Now().Add(while)
				out.SetEntryTimeout(while)
			}
		})
	}
}

// GetAttr asks a server only about directories, unfinished files and appends (tail.go). Anything else was either
// looked up by this very system call, or is open, and close-to-open.
func (f *fileSystem) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := f.nodes.get(in.NodeId)
	forRead := in.Flags()&fuse.FUSE_GETATTR_FH != 0 // The kernel names a handle only when it wants the size for itself.
	if forRead && f.nodes.superseded(n, in.Fh()) {
		return f.status(errSuperseded)
	}
	if f.nodes.stateOf(n).saved.isDir() {
		ctx, answered := f.untilKilled(interrupt, in.Pid)
		defer answered()
		if err := f.renewDirectory(ctx, in.Pid, n); err != nil && f.nodes.stateOf(n).gone == nil {
			return f.status(err)
		}
	}
	if at := f.nodes.stateOf(n); f.growing(at) && at.shared {
		f.followGrowth(n)
	} else {
		f.awaitAppends(n)
	}
	told := n.toldTime.Load()
	f.describe(n, &out.Attr)
	switch at := f.nodes.stateOf(n); {
	case forRead && at.writers > 0:
		// Another time would have the kernel drop all the file's pages after each write. No program sees this answer, and it is not kept.
		n.toldTime.Store(told)
		setTimes(&out.Attr, told)
	case at.shared:
	case forRead:
		out.SetTimeout(max(f.Cache, readersCache))
	default:
		out.SetTimeout(f.Cache)
	}
	return fuse.OK
}

func (f *fileSystem) renewDirectory(ctx context.Context, thread uint32, dir *node) error {
	described, err := f.walkDescribes(ctx, thread, dir)
	if err != nil || described {
		return err
	}
	_, err = f.locateWithin(ctx, dir)
	return err
}

// Access is asked only of a mount for one user, who may do all but run what is not a program.
func (f *fileSystem) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	a := f.nodes.stateOf(f.nodes.get(in.NodeId)).attrs()
	if in.Mask&fuse.X_OK != 0 && !a.isDir() && a.mode&0o111 == 0 {
		return fuse.EACCES
	}
	return fuse.OK
}

// Readlink needs no server: a symlink with another target is another node.
func (f *fileSystem) Readlink(_ <-chan struct{}, in *fuse.InHeader) ([]byte, fuse.Status) {
	return []byte(f.nodes.stateOf(f.nodes.get(in.NodeId)).saved.target), fuse.OK
}
