package mirror

// This file makes local files and directories that are no more open than their sources.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

const exclusive = os.O_WRONLY | os.O_CREATE | os.O_EXCL

// maker makes local copies for a user.
type maker struct {
	user
	umask    uint32 // New entries lack these rights.
	owners   bool   // New files get the owners of their sources.
	progress *Progress
}

// newMaker is for the top of a copy, which obeys the umask.
func newMaker(progress *Progress) maker {
	return maker{user: currentUser(), umask: currentUmask(), progress: progress}
}

// makerBeneath is for the entries of a copy. They carry their modes as they stand, and root's files their owners, so a
// sync back has nothing to guess. The umask applies to them only if their top is more open than that allows.
func makerBeneath(top fs.FileInfo, progress *Progress) maker {
	m := newMaker(progress)
	if permOf(top)&m.umask == 0 {
		m.umask = 0
	}
	m.owners = m.uid == 0
	return m
}

// localMode returns the mode of an entry of the tree as it counts for a local one of a group, in a directory.
// Whoever copies into a setgid directory asks for its group, but lets no more users read by that.
func (u user) localMode(source client.Info, gid uint32, dir fs.FileInfo) uint32 {
	mode := uint32(source.FileMode().Perm())
	if isSetgid(dir) && gid == statOf(dir).Gid && !localmode.Restricts(mode) {
		return mode
	}
	return localmode.InGroup(mode, u.groupOf(source), gid)
}

func isSetgid(dir fs.FileInfo) bool { return dir.Mode()&fs.ModeSetgid != 0 }

// createFor makes the empty file temporary, which is to get the bytes of source and then the name.
func (m maker) createFor(root *os.Root, temporary, name string, source client.Info) (*os.File, error) {
	dir, err := root.Stat(filepath.Dir(name))
	if err != nil {
		return nil, err
	}
	old, err := root.Lstat(name)
	if err != nil || !old.Mode().IsRegular() {
		return m.createNew(source, dir, func(mode fs.FileMode) (*os.File, error) {
			return root.OpenFile(temporary, exclusive, mode)
		})
	}
	acl, err := localmode.ReadACL(root.Name() + "/" + name)
	if err != nil {
		return nil, err
	}
	out, err := root.OpenFile(temporary, exclusive, 0o600)
	if err != nil {
		return nil, err
	}
	if err := m.takeOver(out, old, acl, source, dir); err != nil {
		return nil, errors.Join(err, out.Close())
	}
	if len(acl) > 0 && !localmode.HasACL(root.Name()+"/"+temporary) {
		m.progress.DroppedACLs.add(filepath.Join(root.Name(), name))
	}
	return out, nil
}

// takeOver gives a private file the owner, group and ACL of the one that it is to replace, as far as the user may.
// The mode makes up for what it cannot give.
func (m maker) takeOver(out *os.File, old fs.FileInfo, acl []byte, source client.Info, dir fs.FileInfo) error {
	group := statOf(old).Gid
	if group == m.gid && m.localMode(source, group, dir)&0o040 < source.Mode&0o040 {
		group = m.groupOf(source) // Nobody chose the user's own group, and it may not read the source.
	}
	gid, err := tryGroup(out, group)
	if err != nil {
		return err
	}
	m.markGroup(out, gid, source)
	sameGroup, limit := gid == group || gid == statOf(old).Gid, m.localMode(source, gid, dir)
	mode := localmode.WithoutACL(permOf(old), acl)
	if !sameGroup {
		mode = localmode.InOtherGroup(mode)
	}
	_ = unix.Fremovexattr(int(out.Fd()), localmode.ACLXattr) // The directory may have passed one on.
	// The users whom an ACL names count as others at the source.
	if len(acl) > 0 && sameGroup && limit&0o044 == 0o044 {
		if err := unix.Fsetxattr(int(out.Fd()), localmode.ACLXattr, acl, 0); err == nil {
			mode = permOf(old)
		}
	}
	_ = out.Chmod(fs.FileMode(modeOver(mode, limit, false))) // If the file system refuses, the file stays private.
	if gid != statOf(old).Gid {
		limit = localmode.InOtherGroup(limit) // The old owner counts as a member of the old file's group, and of no other.
	}
	if statOf(old).Uid == ownerOf(source) || limit&0o040 != 0 { // Any other could not read the source.
		_ = out.Chown(int(statOf(old).Uid), -1) // Only root may give a file away.
	}
	return nil
}

// createNew has create make a new file or directory, with the mode of its source.
// That gets the source's group if the group has rights of its own there, or else loses those rights.
func (m maker) createNew(source client.Info, dir fs.FileInfo, create func(fs.FileMode) (*os.File, error)) (*os.File, error) {
	wanted := uint32(source.FileMode().Perm())
	givesOwner := m.owners && !source.IsDir() && ownerOf(source) != m.uid
	passesGroupOn := source.IsDir() && source.Mode&unix.S_ISGID != 0
	givesGroup := localmode.Restricts(wanted) || !isSetgid(dir) && (localmode.GroupMatters(wanted) || givesOwner || passesGroupOn)
	if givesGroup { // No member of the wrong group may open it meanwhile.
		wanted = wanted&0o700 | 0o200
	}
	out, err := create(fs.FileMode(wanted))
	if err != nil {
		return nil, err
	}
	if givesGroup {
		_ = out.Chown(-1, int(m.groupOf(source))) // The user may be no member.
	}
	made, err := out.Stat()
	if err != nil {
		return nil, errors.Join(err, out.Close())
	}
	mode := m.localMode(source, statOf(made).Gid, dir) &^ m.umask
	if made.IsDir() {
		mode |= 0o700
	}
	if !givesGroup && m.umask != 0 { // A default ACL may have taken the umask's place.
		mode = permOf(made)
	}
	m.markGroup(out, statOf(made).Gid, source)
	next := narrowed{FileInfo: made, perm: mode}.Mode()
	// A sync back leaves a setgid top alone if its copy is not setgid, which is right where the umask has shut that copy.
	if passesGroupOn && statOf(made).Gid == m.groupOf(source) && source.Mode&^mode&0o055 == 0 {
		next |= fs.ModeSetgid
	}
	if source.IsDir() && source.Mode&unix.S_ISVTX != 0 {
		next |= fs.ModeSticky
	}
	if next != made.Mode() {
		_ = out.Chmod(next) // If the file system refuses, it stays as it was made.
	}
	if givesOwner {
		_ = out.Chown(int(ownerOf(source)), -1) // The file system may know no such user.
	}
	return out, nil
}

// tryGroup gives a file a group if the user may, and returns the group that it then has.
func tryGroup(file *os.File, gid uint32) (uint32, error) {
	_ = file.Chown(-1, int(gid))
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return statOf(info).Gid, nil
}

// createDir makes a directory like one of the tree. It stays writable by its owner, who has yet to fill it.
func (m maker) createDir(root *os.Root, name string, source client.Info) error {
	dir, err := root.Stat(filepath.Dir(name))
	if err != nil {
		return err
	}
	made, err := m.createNew(source, dir, func(mode fs.FileMode) (*os.File, error) {
		if err := root.Mkdir(name, mode|0o700); err != nil {
			return nil, err
		}
		return root.Open(name)
	})
	if errors.Is(err, fs.ErrExist) {
		return root.MkdirAll(name, 0o700) // This fails unless it is a directory that is there.
	}
	if err != nil {
		return err
	}
	return made.Close()
}
