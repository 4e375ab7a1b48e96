package api

import (
	"fmt"
	"slices"
)

const (
	// MaxWriters is how many named writers one file can have, alive or dead.
	MaxWriters = 4096
	// MaxAfter is how many earlier writes one can wait for.
	MaxAfter = 64
)

// Appends reports whether any edit of p goes at the end of the file.
func (p *Patch) Appends() bool { return slices.ContainsFunc(p.GetEdits(), (*Edit).GetAppend) }

// ForgottenWriter is the detail of the refusal that Save.since describes.
var ForgottenWriter = fmt.Sprintf(
	"over %d others have written it since, so it no longer tells whether an earlier try was applied", MaxWriters)

// OnlyAppends reports whether p has edits, and all of them go at the end of the file.
func (p *Patch) OnlyAppends() bool {
	return len(p.GetEdits()) > 0 && !slices.ContainsFunc(p.GetEdits(), func(edit *Edit) bool {
		return edit.Resizes() || !edit.GetAppend()
	})
}

// Resizes reports whether e sets the size, and so writes no bytes.
func (e *Edit) Resizes() bool {
	_, resizes := e.GetContent().(*Edit_Size)
	return resizes
}

// Empties reports whether p leaves none of the bytes that its file had. An edit that has been sent before does not count.
func (p *Patch) Empties() bool {
	if p.GetSave().GetRewrite() {
		return true
	}
	for i, edit := range p.GetEdits() {
		if !edit.Resizes() {
			break
		}
		if edit.GetSize() == 0 && !p.IsOld(i) {
			return true
		}
	}
	return false
}

// IsOfFormat7 reports whether a mount or a Writer of that format has made s.
func (s *Save) IsOfFormat7() bool { return s != nil && (s.OldOutput != nil || s.OldInPlace) }

// IsOutdated reports whether a mount or a Writer of an earlier format has made s. Those of format 6 share no homes.
func (s *Save) IsOutdated() bool { return s.IsOfFormat7() || (s.GetSettle() && s.GetSent() == nil) }

// IsOld reports whether an earlier save has had the edit with this index, as Sent says.
func (p *Patch) IsOld(index int) bool {
	_, old := slices.BinarySearch(p.GetSave().GetSent().GetEdits(), uint32(index))
	return old
}

// FollowsName reports whether a save that settles is made to whatever content its file has by now.
func (p *Patch) FollowsName() bool {
	save := p.GetSave()
	return p.Empties() || (p.OnlyAppends() && !save.GetStays() && len(save.GetSent().GetEdits()) == 0)
}

// At returns the version that f is of.
func (f *FileAt) At() *At { return &At{Which: &At_Number{Number: f.GetVersion()}} }

// Fields returns what m sets, by the names that Sent.metadata uses.
func (m *Metadata) Fields() map[string]string {
	fields := map[string]string{}
	for name, value := range m.GetAttrs() {
		fields[name] = string(value)
	}
	if m != nil && m.Mode != nil {
		fields["mode"] = fmt.Sprint(m.GetMode())
	}
	if m != nil && m.MtimeNs != nil {
		fields["mtime"] = fmt.Sprint(m.GetMtimeNs())
	}
	return fields
}

// Drop takes one of its Fields out of m.
func (m *Metadata) Drop(name string) {
	switch {
	case m == nil:
	case name == "mode":
		m.Mode = nil
	case name == "mtime":
		m.MtimeNs = nil
	default:
		delete(m.Attrs, name)
	}
}
