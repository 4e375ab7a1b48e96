package api

import "fmt"

const (
	// LinkAttr marks a clone that link(2) made on a mount. It is stored as [LinkMark] of the source, but its readers are
	// shown only [BareLinkMark], since they may have no right to know that path. They ask with Stat.link_sources.
	LinkAttr = "posix.link"
	// BareLinkMark names no source.
	BareLinkMark = "1"

	linkFormat = "%x %d %q"
)

// LinkMark returns the value of [LinkAttr] that names a source.
func LinkMark(source *Ref) []byte {
	return fmt.Appendf(nil, linkFormat, source.GetId(), source.GetVersion(), source.GetPath())
}

// LinkSource returns the source that a stored value of [LinkAttr] names, or nil.
func LinkSource(mark []byte) *Ref {
	source := &Ref{}
	if _, err := fmt.Sscanf(string(mark), linkFormat, &source.Id, &source.Version, &source.Path); err != nil {
		return nil
	}
	return source
}
