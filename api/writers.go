package api

import "slices"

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
		_, resizes := edit.GetContent().(*Edit_Size)
		return resizes || !edit.GetAppend()
	})
}

// At returns the version that f is of.
func (f *FileAt) At() *At { return &At{Which: &At_Number{Number: f.GetVersion()}} }
