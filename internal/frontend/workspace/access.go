//go:build linux

package workspace

import (
	"math"
	"os"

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
	if a.gid != former.gid {
		former.mode = localmode.InOtherGroup(former.mode)
	}
	return a.mode&^former.mode&0o011 != 0 || a.uid != former.uid && former.mode&0o011 != 0o011
}

// shieldedBy returns a's mode, less the rights of those who could not enter a directory.
func (a access) shieldedBy(dir access) uint32 {
	return a.mode &^ localmode.ShieldOf(dir.mode, dir.gid).ShutIn(a.gid)
}

// noMoreOpenThan returns a's mode, less the rights of those who could not read or write the file that it replaces.
func (a access) noMoreOpenThan(former access) uint32 {
	if a.gid != former.gid {
		former.mode = localmode.InOtherGroup(former.mode)
	}
	denied := ^former.mode & 0o066
	return a.mode &^ (denied | denied&0o044>>2)
}
