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

// WritesBytes reports whether p has an edit that does more than change the size.
func (p *Patch) WritesBytes() bool {
	return slices.ContainsFunc(p.GetEdits(), func(edit *Edit) bool { return !edit.Resizes() && !edit.GetExtend() })
}

// CutsAll reports whether p's first edit cuts the file to 0 bytes.
func (p *Patch) CutsAll() bool {
	edits := p.GetEdits()
	return len(edits) > 0 && edits[0].Resizes() && edits[0].GetSize() == 0
}

// Empties reports whether p leaves none of the bytes that its file had.
func (p *Patch) Empties() bool { return p.GetSave().GetRewrite() || p.CutsAll() }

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
