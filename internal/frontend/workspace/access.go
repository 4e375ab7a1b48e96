//go:build linux

package workspace

import (
	"fmt"
	"math"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// noID is the owner or group of an entry that names none, and that each mount shows as its own user's.
const noID = math.MaxUint32

// access is who may use an entry, as a mount of this user would show it.
type access struct{ uid, gid, mode uint32 }

func accessOf(e *api.Entry) access {
	return access{uint32(ownerOf(e, api.UIDAttr)), uint32(ownerOf(e, api.GIDAttr)), e.GetMode()}
}

func (n *node) access() access {
	a := access{n.uid, n.gid, n.mode}
	if a.uid == noID {
		a.uid = uint32(os.Getuid())
	}
	if a.gid == noID {
		a.gid = uint32(os.Getgid())
	}
	return a
}

// mayJoin reports whether a task's new directory can be one with a directory that another has made, as after mkdir -p.
// Another user's will do if the group has all of an owner's rights, and the task has given its own to nobody.
func (a access) mayJoin(theirs access) bool {
	ownerIsMember := a.mode>>6&7 == a.mode>>3&7 && a.mode&unix.S_ISVTX == 0 && a.uid == uint32(os.Getuid())
	return a.mode&0o7777 == theirs.mode && a.gid == theirs.gid && (a.uid == theirs.uid || ownerIsMember)
}

// admitsMoreThan reports whether somebody may be able to enter a directory who could not enter another.
func (a access) admitsMoreThan(former access) bool {
	former.mode = localmode.InGroup(former.mode, former.gid, a.gid)
	return a.mode&^former.mode&0o011 != 0 || a.uid != former.uid && former.mode&0o011 != 0o011
}

// shieldedBy returns a's mode, less the rights of those who could not enter a directory.
func (a access) shieldedBy(dir access) uint32 {
	return a.mode &^ localmode.ShieldOf(dir.mode, dir.gid).ShutIn(a.gid)
}

// noMoreOpenThan returns a's mode, less the rights of those who could not read or write the file that it replaces.
func (a access) noMoreOpenThan(former access) uint32 {
	former.mode = localmode.InGroup(former.mode, former.gid, a.gid)
	denied := ^former.mode & 0o066
	return a.mode &^ (denied | denied&0o044>>2)
}

// warnOfACLs names the entries whose ACLs the tree cannot store. Their modes make up for that: see readNode.
func (t *task) warnOfACLs(top *node) {
	with := top.where(func(n *node) bool { return n.xattrs[localmode.ACLXattr]+n.xattrs[localmode.DefaultACLXattr] != "" })
	t.warnOf(with, "the ACLs of these entries are not published, so those whom they name may lack their rights")
}

// warnOf counts some entries, and names the first few with their modes.
func (t *task) warnOf(nodes []*node, text string) {
	const maxNamed = 10
	var first []string
	for _, n := range nodes[:min(len(nodes), maxNamed)] {
		first = append(first, fmt.Sprintf("%s (%04o)", n.path, n.mode&0o7777))
	}
	if len(first) > 0 {
		t.Logger.Warn(text, "count", len(nodes), "first", strings.Join(first, ", "))
	}
}
