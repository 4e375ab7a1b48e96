//go:build linux

package mount

import (
	"context"
	"encoding/hex"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/lease"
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

// isUnfinished reports whether a file is unfinished, or its node still has bytes from when it was.
// If the servers do not tell, it goes by what the node was last told.
func (f *fileSystem) isUnfinished(signal <-chan struct{}, in *fuse.InHeader) bool {
	n := f.table.node(in.NodeId)
	held := f.table.stateOf(n).at
	if f.at != nil || n.kind != syscall.S_IFREG {
		return held.GetUnfinished()
	}
	// Unlike a lookup, this has the writer's mount asked, so a file that has just been closed is whole.
	settled := func(ctx context.Context, ref *api.Ref, _ string) (lease.Answer, error) {
		return f.askServer(ctx, &api.Stat{Base: ref, Paths: []string{"/"}})
	}
	c := f.looking(signal, in.Pid)
	answer, err := f.find(c, n, "", settled)
	if status := c.end(err); !status.Ok() {
		return held.GetUnfinished()
	}
	now := sightOf(answer)
	return now.GetUnfinished() || held.GetUnfinished() && now.compareBytes(held) != 0
}
