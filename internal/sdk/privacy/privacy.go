// Package privacy says which directory keeps a path private.
//
// A file with the usual mode may be private only because of a directory above it. A write that makes missing parents
// would make that one again, open to all, if it was moved while the write was under way. So every such write that takes
// time notes the path's keeper when it begins, and is refused if that has left its place.
package privacy

import (
	"bytes"

	"github.com/coppicefs/coppice/api"
)

// These bits let a directory's group, and all others, enter it, or enter and list it.
const allEnter, allSee = 0o011, 0o055

// IsPrivate reports whether an entry is a directory that somebody may not enter or list.
func IsPrivate(e *api.Entry) bool {
	return e.GetKind() == api.Kind_DIRECTORY && e.GetMode()&allSee != allSee
}

// Keeper returns the index of the deepest directory that shuts out somebody whom those above it let in, or -1.
// It is given those on the way to a path, from the top. Any of them may be nil.
func Keeper(dirs []*api.Entry) int {
	keeper := -1
	for i, dir := range dirs {
		if IsPrivate(dir) && (keeper < 0 || !admitsAllOf(dir, dirs[keeper])) {
			keeper = i
		}
	}
	return keeper
}

// admitsAllOf reports whether a private directory lets in all whom another does.
func admitsAllOf(dir, above *api.Entry) bool {
	same := func(attr string) bool { return bytes.Equal(dir.Attrs[attr], above.Attrs[attr]) }
	if above.Mode&allEnter == 0 {
		return same(api.UIDAttr)
	}
	return above.Mode&allSee&^dir.Mode == 0 && same(api.GIDAttr)
}
