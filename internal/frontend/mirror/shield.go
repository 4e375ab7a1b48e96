package mirror

// This file works out whom a copy must be shut to, because its directories let in somebody whom its source's keep out.

import (
	"maps"
	"strconv"
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

// A shield says who may have rights besides the owner: anybody, which is the zero value, one group, or nobody.
// The bits of a mode cannot say that, since a directory's group may be others to its files.
type shield struct {
	shuts uint32 // An entry of the group must lack these rights.
	gid   uint32
}

var ownerOnly = shield{shuts: 0o077}

// shieldOf returns who can enter a directory. To keep out only a group counts as to keep out all.
func shieldOf(mode, gid uint32) shield {
	switch mode & 0o011 {
	case 0o011:
		return shield{}
	case 0o010:
		return shield{shuts: 0o007, gid: gid}
	}
	return ownerOnly
}

// and returns who gets past both shields.
func (s shield) and(other shield) shield {
	switch {
	case s.shuts == 0:
		return other
	case other.shuts == 0, other == s:
		return s
	}
	return ownerOnly
}

// within returns the shield for copies into a directory, given that for the one that holds it.
// They need none if the directory itself keeps out all who cannot reach the source.
func (s shield) within(m modes) shield {
	if m.gid != m.sourceGID || m.next&^m.source&0o011 != 0 {
		s = s.and(shieldOf(m.source, m.sourceGID))
	}
	if m.next&0o011&s.shutIn(m.gid) == 0 {
		return shield{}
	}
	return s
}

// shutIn returns the rights that an entry of a group must lack.
func (s shield) shutIn(gid uint32) uint32 {
	if s.shuts != 0 && gid != s.gid {
		return ownerOnly.shuts
	}
	return s.shuts
}

// shields are those for the entries of one directory.
type shields struct {
	all shield
	// This leaves out the top, which mktemp may have made, and what the umask explains. So it stems from a chmod.
	chosen shield
	// This leaves out the directories that are as they were fetched.
	changed shield
	dir     modes
}

func (s shields) within(dir pair, m modes) shields {
	s.all, s.dir = s.all.within(m), m
	if !dir.fetched {
		s.changed = s.changed.within(m)
	}
	if dir.name != "" {
		m.source |= shutByUmask()
		s.chosen = s.chosen.within(m)
	}
	return s
}

// groupInTree returns the group that the copy of the local side of a pair will have.
func (s *syncing) groupInTree(p pair) uint32 {
	m, dir := s.user.preservedIn(p.parent.local, p.local), p.parent.tree
	switch {
	case m.Attrs[api.GIDAttr] != nil:
		return statOf(p.local).Gid
	case p.replacesFile():
		return s.user.groupOf(p.tree)
	case dir.GetMode()&syscall.S_ISGID != 0, m.Defaults.Gid == nil:
		return s.user.groupOf(dir)
	}
	return m.Defaults.GetGid()
}

// shutInTree returns the rights that a shield takes from the copy of the local side of a pair.
func (s *syncing) shutInTree(p pair, by shield) uint32 {
	if by.shuts == 0 {
		return 0
	}
	if p.replacesFile() && s.groupStandsFor(p, by.gid) {
		by.gid = s.user.groupOf(p.tree)
	}
	return by.shutIn(s.groupInTree(p))
}

// shieldSource makes the tree's side of a pair say by its own mode and group who may read its local copy.
func (s *syncing) shieldSource(p pair) {
	by := p.shields.all
	if by.shuts == 0 {
		return
	}
	if dir := p.shields.dir; dir.next&syscall.S_ISGID != 0 && dir.gid != by.gid {
		by = ownerOnly
	}
	if by != ownerOnly && s.user.groupOf(p.tree) != by.gid {
		attrs := map[string][]byte{}
		maps.Copy(attrs, p.tree.Attrs)
		attrs[api.GIDAttr] = strconv.AppendUint(nil, uint64(by.gid), 10)
		p.tree.Attrs = attrs
		p.tree.Mode = localmode.InOtherGroup(p.tree.Mode)
	}
	p.tree.Mode &^= by.shuts
}
