//go:build linux

package mount

import (
	"context"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// PartXattr is an extended attribute of the unfinished files within Config.Overlaid. Before a task may change such a
// file, overlayfs copies it to the local disk with its attributes. By this one the task knows the copy for a part.
// Its value is the size of the file, in decimal.
const PartXattr = "user.coppice.unfinished"

// partSize returns n's PartXattr, or "" if it has none.
func (f *fileNames) partSize(n *node) string {
	if f.Overlaid == "" {
		return ""
	}
	at := f.table.stateOf(n).at
	if at.GetKind() != api.Kind_FILE || !at.GetUnfinished() || !api.Within(at.path, f.Overlaid) {
		return ""
	}
	return strconv.FormatUint(at.GetSize(), 10)
}

// refusePart fails the open of an unfinished file, if Config.RefusingPart is set.
func (f *fileNames) refusePart(ctx context.Context, n *node, flags uint32) error {
	if f.RefusingPart == nil {
		return nil
	}
	held := f.table.stateOf(n).at
	// Overlayfs opens a file to ask for its flags, even before a rewrite. Each of its opens for the bytes has O_NOATIME.
	asksForFlags := api.Within(held.path, f.Overlaid) && flags&syscall.O_NOATIME == 0
	if !held.GetUnfinished() || asksForFlags {
		return nil
	}
	// The pinned version may fall between the file's last close and its finish.
	answer, err := f.askServer(ctx, &api.Stat{Base: held.ref(), Paths: []string{"/"}})
	if err != nil {
		return err
	}
	if now := sightOf(answer); now.Entry != nil && !now.GetUnfinished() && now.compareBytes(held) == 0 {
		return nil
	}
	f.RefusingPart(held.path)
	return syscall.EBUSY
}

// isUnfinished reports whether a file is unfinished, or its node still has bytes from when it was.
// If the servers do not tell, it goes by what the node was last told.
func (f *fileNames) isUnfinished(signal <-chan struct{}, in *fuse.InHeader) bool {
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
