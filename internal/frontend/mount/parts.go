//go:build linux

package mount

import (
	"encoding/hex"

	"github.com/coppicefs/coppice/api"
)

// Under "coppice run", overlayfs copies a file from the pinned mount to the local disk before a program may change it.
// The copy of an unfinished file must not pass for a whole one, but a file that was truncated by its open is a new one.
// Overlayfs does not record which it was, so the mount leaves two clues:
//
//   - An unfinished file has PartXattr, which every such copy takes along, through any renames.
//   - To copy the bytes, overlayfs opens the file. Unlike a program, it sends no FLUSH when it has done. Nor does
//     FUSE when it opens a file to ask for its flags, but only the opens of overlayfs have O_NOATIME.

// PartXattr is an extended attribute of the unfinished files within Config.TraceParts. Its value names the file.
const PartXattr = "user.coppice.unfinished"

// partName returns n's PartXattr, or "" if it has none.
func (f *fileSystem) partName(n *node) string {
	if f.TraceParts == "" {
		return ""
	}
	at := f.table.stateOf(n).at
	if at.GetKind() != api.Kind_FILE || !at.GetUnfinished() || !api.Within(at.path, f.TraceParts) {
		return ""
	}
	return hex.EncodeToString(at.GetId())
}

// CopiedParts returns the PartXattr of each file whose bytes the kernel has copied. It is never nil.
func (m *Mount) CopiedParts() map[string]bool {
	names := map[string]bool{}
	for _, name := range m.fs.unflushed.Range {
		names[name.(string)] = true
	}
	return names
}
