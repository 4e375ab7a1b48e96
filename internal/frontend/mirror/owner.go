package mirror

import (
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// user is whom a copy is made for. Its methods give the metadata of new entries. Nearly all of that is in defaults,
// so what exists stays as private as it is, and a setgid directory passes its group on.
type user struct {
	uid, gid uint32
	groups   []int
	single   bool // The copy is of one entry, and not of a directory with all that is in it.
}

func currentUser() user {
	groups, _ := os.Getgroups() // Without them, only the user's own group is kept.
	return user{uid: uint32(os.Geteuid()), gid: uint32(os.Getegid()), groups: groups}
}

func forOneEntry() user {
	u := currentUser()
	u.single = true
	return u
}

// umask is read before the program's own code runs, since to read it is to change it for a moment.
var umask = func() uint32 {
	mask := syscall.Umask(0o077)
	syscall.Umask(mask)
	return uint32(mask)
}()

// umaskMu guards umask against SetUmask.
var umaskMu sync.RWMutex

// SetUmask changes the process's umask.
func SetUmask(mask uint32) {
	umaskMu.Lock()
	defer umaskMu.Unlock()
	syscall.Umask(int(mask))
	umask = mask
}

func currentUmask() uint32 {
	umaskMu.RLock()
	defer umaskMu.RUnlock()
	return umask
}

// Own returns the metadata that makes a new entry of a kind this process's user's.
// Its directory decides the mode, unless the umask keeps somebody from reading.
func Own(kind api.Kind) client.Metadata {
	m, mask := currentUser().own(), currentUmask()
	switch {
	case mask&0o044 == 0:
	case kind == api.Kind_DIRECTORY:
		m.Defaults.Mode = new(0o777 &^ mask)
	default:
		m.Defaults.Mode = new(0o666 &^ mask)
	}
	return m
}

// own makes an entry the user's. Root's entries name no owner, so that each mount shows them as its own user's.
func (u user) own() client.Metadata {
	if u.uid == 0 {
		return client.Metadata{Defaults: new(api.Defaults)}
	}
	return client.Metadata{Defaults: &api.Defaults{Uid: &u.uid, Gid: &u.gid}}
}

// MayGive reports whether this process's user may give a file to a group.
func MayGive(gid uint32) bool { return currentUser().mayGive(gid) }

// mayGive reports whether chown(2) would let the user give a file to a group.
func (u user) mayGive(gid uint32) bool {
	return u.uid == 0 || gid == u.gid || slices.Contains(u.groups, int(gid))
}

// OwnDirectory is Own for a copy of a local directory, and makes that no more open than its source.
func OwnDirectory(local string) (client.Metadata, error) {
	info, err := os.Stat(local)
	if err != nil {
		return client.Metadata{}, err
	}
	info, err = withoutACL(local, info)
	if err != nil {
		return client.Metadata{}, err
	}
	return forOneEntry().fresh(info), nil
}

// choseGroup reports whether a local entry's group means something. The user's primary one does not, since every new file
// has it, unless it has come from the tree. Root syncs whole directories in order to keep them as they are.
func (u user) choseGroup(info fs.FileInfo) bool {
	described, _ := info.(narrowed)
	return u.uid == 0 && !u.single || statOf(info).Gid != u.gid || described.fetched
}

// fresh is own, with the mode and time of a local entry. If that gives a chosen group rights of its own,
// the copy has that group too, or else lacks those rights.
func (u user) fresh(info fs.FileInfo) client.Metadata {
	m, mode := u.own(), permOf(info)
	switch local := statOf(info); {
	case local == nil || !localmode.GroupMatters(mode) || !u.choseGroup(info):
	case !u.mayGive(local.Gid):
		mode = localmode.InOtherGroup(mode)
	case local.Gid != u.gid || localmode.Restricts(mode):
		m.Defaults.Gid, m.Defaults.ChosenGroup = &local.Gid, true
	}
	switch {
	case info.Mode().IsRegular():
		m.Defaults.Mode, m.ModTime = &mode, info.ModTime()
	case info.IsDir():
		if info.Mode()&fs.ModeSetgid != 0 {
			mode |= syscall.S_ISGID
		}
		if info.Mode()&fs.ModeSticky != 0 {
			mode |= syscall.S_ISVTX
		}
		m.Defaults.Mode = &mode
	}
	return m
}

// preserved is fresh, but keeps an owner or a group that is not the user's own, as far as chown(2) would allow.
func (u user) preserved(info fs.FileInfo) client.Metadata {
	m := u.fresh(info)
	local := statOf(info)
	if local == nil {
		return m
	}
	m.Attrs = map[string][]byte{}
	othersFile := u.uid == 0 && local.Uid != 0
	if othersFile {
		m.Attrs[api.UIDAttr] = strconv.AppendUint(nil, uint64(local.Uid), 10)
	}
	if othersFile || local.Gid != u.gid && u.mayGive(local.Gid) {
		m.Attrs[api.GIDAttr] = strconv.AppendUint(nil, uint64(local.Gid), 10)
	}
	return m
}

// preservedIn is preserved for an entry of a local directory. It also names the user's own ids where the copy would
// otherwise inherit others from the copy of that directory.
func (u user) preservedIn(dir, info fs.FileInfo) client.Metadata {
	m, above, local := u.preserved(info), statOf(dir), statOf(info)
	if u.uid == 0 && local.Uid != above.Uid {
		m.Attrs[api.UIDAttr] = strconv.AppendUint(nil, uint64(local.Uid), 10)
	}
	if local.Gid == above.Gid || !u.mayGive(local.Gid) {
		return m
	}
	m.Defaults.Gid = &local.Gid
	if isSetgid(dir) { // Then somebody has chosen the group.
		m.Attrs[api.GIDAttr] = strconv.AppendUint(nil, uint64(local.Gid), 10)
	}
	return m
}
