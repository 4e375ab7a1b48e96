package namespace

// Owners, groups and modes follow one set of rules, by whatever route an entry comes: see api.Defaults.
// The servers do not enforce them. They are what keeps the users of a shared mount apart.

import (
	"strconv"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const setgid = 0o2000

// ownership is who may use an entry. The ids are in decimal, and empty if they are not set.
type ownership struct {
	uid, gid string
	mode     uint16
}

func (e *Entry) ownership() ownership {
	o := ownership{mode: e.Mode}
	if e.Extra == nil || e.Extra.Attrs == "" {
		return o
	}
	in := codec.NewReader(e.Extra.Attrs)
	for range in.Count(2) {
		name, value := in.Text(), in.Text()
		switch name {
		case api.UIDAttr:
			o.uid = value
		case api.GIDAttr:
			o.gid = value
		}
	}
	return o
}

// setOwnership is for an entry that is not yet shared.
func (e *Entry) setOwnership(o ownership) {
	e.Mode = o.mode
	if e.ownership() == o {
		return
	}
	x := e.extra()
	if x.Attrs == "" && o.uid != "" && o.gid != "" { // Every new file of a mount comes here, and needs no map.
		b := codec.AppendUint(make([]byte, 0, 48), 2)
		for _, text := range [...]string{api.GIDAttr, o.gid, api.UIDAttr, o.uid} {
			b = codec.AppendString(b, text)
		}
		x.Attrs = codec.Freeze(b)
	} else {
		ids := map[string][]byte{api.UIDAttr: []byte(o.uid), api.GIDAttr: []byte(o.gid)}
		x.Attrs = encodeAttrs(mergeAttrs(x.Attrs, ids))
	}
	e.setExtra(x)
}

// dir returns the ownership of the last directory on the way to p.
func (p place) dir() ownership {
	if len(p.dirs) == 0 {
		return ownership{}
	}
	return p.dirs[len(p.dirs)-1].ownership()
}

// ofNew returns the ownership of a new entry in a directory that has this one.
func (dir ownership) ofNew(form Form, defaults *api.Defaults) ownership {
	o := ownership{uid: dir.uid, gid: dir.gid, mode: 0o755}
	if dir.mode&setgid != 0 {
		o.mode = 0o700 | dir.mode&0o075
	}
	if form != Directory {
		o.mode &^= 0o111
	}
	if defaults != nil && defaults.Mode != nil {
		o.mode = uint16(defaults.GetMode())
	}
	if defaults != nil && defaults.Uid != nil {
		o.uid = strconv.FormatUint(uint64(defaults.GetUid()), 10)
	}
	if defaults != nil && defaults.Gid != nil {
		o.gid = strconv.FormatUint(uint64(defaults.GetGid()), 10)
	}
	if form == Symlink {
		o.mode = 0o777
	}
	if defaults.GetChosenGroup() {
		return dir.passOnToCopy(o, form)
	}
	return dir.passOn(o, form)
}

// passOnToCopy is passOn for the copy of an entry that has o. No copy lets a group read what it could not read before.
func (dir ownership) passOnToCopy(o ownership, form Form) ownership {
	if o.gid != dir.gid && localmode.Restricts(uint32(o.mode)) {
		return o
	}
	return dir.passOn(o, form)
}

// passOn returns o with what a setgid directory that has this ownership passes on.
func (dir ownership) passOn(o ownership, form Form) ownership {
	if dir.mode&setgid == 0 {
		return o
	}
	o.gid = dir.gid
	if form == Directory {
		o.mode |= setgid
	}
	return o
}

// newEntryAt returns an entry for p. A file has the ownership of a file that it replaces, less the set-id bits.
func (e *Editor) newEntryAt(p place, form Form, defaults *api.Defaults) *Entry {
	entry := e.newEntry(form)
	switch {
	case defaults.GetOfSource():
		entry.setOwnership(ownership{}.ofNew(form, defaults))
		entry.setOwnership(copiedOwnership(p, entry))
	case isRewrite(p.entry, entry):
		entry.setOwnership(p.entry.rewrittenOwnership())
	default:
		entry.setOwnership(p.dir().ofNew(form, defaults))
	}
	return entry
}

// rewrittenOwnership is what new content gets in e's place. As after a write, it must not run with the owner's rights.
func (e *Entry) rewrittenOwnership() ownership {
	o := e.ownership()
	o.mode &^= 0o6000
	return o
}

// isRewrite reports whether entry, in the place of former, is the same file with new content.
func isRewrite(former, entry *Entry) bool {
	return former != nil && entry != nil && former.Kind() == api.Kind_FILE && entry.Kind() == api.Kind_FILE
}

// parentsOwnership returns that of the directories which are made at p on the way to leaf. They have its owner
// and group. A replay works this out too, so it must stay as it is for as long as the format does.
func (e *Editor) parentsOwnership(p place, leaf *Entry) ownership {
	if e.BeforeFormat6 {
		return ownership{mode: 0o755}
	}
	o := leaf.ownership()
	o.mode = p.dir().ofNew(Directory, nil).mode
	return p.dir().passOn(o, Directory)
}

// InheritFrom gives an entry that is not yet shared the owner, group and mode of a new one in dir.
func (e *Entry) InheritFrom(dir *Entry) { e.setOwnership(dir.ownership().ofNew(e.Form, nil)) }

// copiedOwnership returns that of the top of a copy, when it comes to p from another path.
func copiedOwnership(p place, top *Entry) ownership {
	if !isRewrite(p.entry, top) {
		return p.dir().passOnToCopy(top.ownership(), top.Form)
	}
	o := p.entry.rewrittenOwnership()
	source := top.ownership()
	if source.gid != o.gid {
		source.mode = uint16(localmode.InOtherGroup(uint32(source.mode)))
	}
	if source.mode&0o040 == 0 { // The old owner counts as a member of the old file's group, and of no other.
		o.uid = source.uid
	}
	for _, class := range [...]uint16{0o070, 0o007} { // Those who could not read the source get no rights.
		if source.mode&class&0o044 == 0 {
			o.mode &^= class
		}
	}
	return o
}
