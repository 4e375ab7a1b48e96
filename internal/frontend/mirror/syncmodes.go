package mirror

// This file keeps a sync from showing new bytes to anybody who could not read them at their source.
//
// It takes rights away from the caller's own entries. Another user's entry stays as it is unless its bytes are
// replaced. Where a directory thus stays more open than its source, what is copied into it is shut instead.

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// modes are those of a pair whose sides have the same content.
type modes struct {
	old, next uint32 // The destination has the one, and is to have the other.
	source    uint32
	gid       uint32 // The destination is to have this group.
	sourceGID uint32 // This is the source's group, or the one that stands for it.
}

func (s *syncing) modesOf(p pair) (modes, error) {
	stat := statOf(p.local)
	m := modes{old: uint32(stat.Mode) & 0o7777, source: p.tree.Mode} //nolint:unconvert // It has 16 bits on macOS.
	m.gid, m.sourceGID = stat.Gid, s.user.groupOf(p.tree)
	var byUmask uint32
	if s.up {
		local, err := withoutACL(filepath.Join(s.local, p.name), p.local)
		if errors.Is(err, fs.ErrNotExist) {
			local, err = p.local, nil
		}
		if err != nil {
			return m, err
		}
		m = modes{old: p.tree.Mode, source: m.old&^0o777 | permOf(local)}
		if p.name == "" { // A local top obeys the umask, so what that has taken from it shuts only new entries.
			byUmask = m.old & currentUmask() &^ permOf(p.local)
		}
		m.gid, m.sourceGID = s.user.groupOf(p.tree), stat.Gid
		if !s.user.choseGroup(local) && p.tree.Mode&syscall.S_ISGID != 0 {
			m.sourceGID = m.gid // See groupStandsFor.
		}
		if p.name == "" {
			if mode, gid, ok := fetchedTop(s.local, p.local); ok {
				m.source, m.sourceGID = m.source&^0o777|mode, gid
			}
		}
	}
	m.next = m.old
	if s.mayChmod(p, m) {
		m.next = modeOver(m.old, m.source|byUmask, p.tree.IsDir())
	}
	if s.takesSourcesGroup(p, m) {
		m.gid = m.sourceGID
		m.next &= localmode.InOtherGroup(m.old)
	}
	return m, nil
}

// takesSourcesGroup reports whether a local directory that was open to all is being left to a group that nobody chose.
func (s *syncing) takesSourcesGroup(p pair, m modes) bool {
	return !s.up && p.tree.IsDir() && m.old&0o011 == 0o011 && m.next&0o011 == 0o010 &&
		m.gid == s.user.gid && m.gid != m.sourceGID && m.old&syscall.S_ISGID == 0 && s.user.mayGive(m.sourceGID)
}

// mayChmod reports whether the destination's mode is the caller's to change. Root acts for one who owns both sides.
// The root, and a top such as /tmp or a group's shared directory, are there for others too.
func (s *syncing) mayChmod(p pair, m modes) bool {
	const shared = syscall.S_ISGID | syscall.S_ISVTX
	if p.tree.Kind == api.Kind_SYMLINK || s.destination(p.name) == "/" || p.name == "" && m.old&^m.source&shared != 0 {
		return false
	}
	owner, sourcesOwner := statOf(p.local).Uid, ownerOf(p.tree)
	if s.up {
		owner, sourcesOwner = sourcesOwner, owner
	}
	return owner == s.user.uid || s.user.uid == 0 && owner == sourcesOwner
}

// ruleFor returns what makes the copy of a local file no more open than that is, at the tree's side of a pair.
func (s *syncing) ruleFor(p pair) modeRule {
	return func(local fs.FileInfo, m *client.Metadata) {
		m.Defaults.Mode = new(m.Defaults.GetMode() &^ s.shutInTree(p, p.shields.all))
		if !p.replacesFile() {
			return
		}
		stat, source := statOf(local), permOf(local)&^s.shutInTree(p, p.shields.beneathTop)
		inOldGroup := source // The old owner counts as a member of the old file's group, and of no other.
		if !s.groupStandsFor(p, stat.Gid) {
			inOldGroup = localmode.InOtherGroup(source)
		}
		if m.Attrs[api.GIDAttr] == nil {
			source = inOldGroup
		}
		anothers := ownerOf(p.tree) != stat.Uid && ownerOf(p.tree) != s.user.uid
		if anothers && inOldGroup&0o040 == 0 && m.Attrs[api.UIDAttr] == nil {
			m.Attrs[api.UIDAttr] = strconv.AppendUint(nil, uint64(s.user.uid), 10)
		}
		setMode(m, modeOver(p.tree.Mode, source, false), p.tree.Mode)
	}
}

// setMode sets none if it is the listed one, so that a chmod since the listing stands.
func setMode(m *client.Metadata, mode, listed uint32) {
	if mode != listed {
		m.Mode = new(mode &^ (syscall.S_ISUID | syscall.S_ISGID))
	}
}

// groupStandsFor reports whether the group of the tree's side of a pair may have the rights of a local one.
// Whoever copies into a setgid directory asks for its group in place of one that nobody has chosen.
func (s *syncing) groupStandsFor(p pair, local uint32) bool {
	gid, dir := s.user.groupOf(p.tree), p.parent.tree
	chosen := s.user.uid == 0 || hasFetchedGroup(filepath.Join(s.local, p.name), p.local)
	isDirsGroup := dir.Mode&syscall.S_ISGID != 0 && gid == s.user.groupOf(dir)
	return gid == local || local == s.user.gid && isDirsGroup && !chosen
}

// described returns the local side of a pair, with what choseGroup needs to know.
func (s *syncing) described(p pair) fs.FileInfo {
	return narrowed{p.local, permOf(p.local), hasFetchedGroup(filepath.Join(s.local, p.name), p.local)}
}

// chmodLocally changes the mode and group of an entry of the caller's, unless its disk has no modes.
func (s *syncing) chmodLocally(p pair, m modes) error {
	root, err := os.OpenRoot(s.local)
	if err != nil {
		return err
	}
	defer root.Close()
	name, mode := cmp.Or(p.name, "."), m.next
	if m.gid != statOf(p.local).Gid {
		if err := root.Lchown(name, -1, int(m.gid)); err != nil {
			mode = localmode.InOtherGroup(mode)
		}
	}
	err = root.Chmod(name, narrowed{FileInfo: p.local, perm: mode & 0o777}.Mode())
	if errors.Is(err, syscall.EPERM) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return err
}
