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
