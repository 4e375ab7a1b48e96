//go:build linux

package mount

import (
	"context"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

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

// tellOfReading is called before a file is opened, or a directory listed.
func (f *fileNames) tellOfReading(n *node) {
	if f.Reading != nil {
		f.Reading(f.table.stateOf(n).at.Entry)
	}
}

// refusePart tells a task of an open, and fails that of an unfinished file if Config.RefusesPart says so.
func (f *fileNames) refusePart(ctx context.Context, n *node, in *fuse.OpenIn) error {
	if f.RefusesPart == nil && f.Reading == nil {
		return nil
	}
	held := f.table.stateOf(n).at
	// Overlayfs opens a file to ask for its flags, even before a rewrite. Each of its opens for the bytes has O_NOATIME.
	asksForFlags := api.Within(held.path, f.Overlaid) && in.Flags&syscall.O_NOATIME == 0
	if asksForFlags {
		return nil
	}
	f.tellOfReading(n)
	if f.RefusesPart == nil || !held.GetUnfinished() {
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
	if f.RefusesPart(held.path, opensOnlyToWrite(f.syscalls.waitingIn(in.Pid))) {
		return syscall.EBUSY
	}
	return nil
}

// opensOnlyToWrite reports whether a call, as /proc shows it, is an open with O_WRONLY.
func opensOnlyToWrite(call string) bool {
	const open = "2" // Where there is no open, no call with that number takes a path.
	fields := strings.Fields(call)
	flagsField := map[string]int{open: 2, strconv.Itoa(unix.SYS_OPENAT): 3}
	if len(fields) <= 3 || flagsField[fields[0]] == 0 {
		return false
	}
	flags, err := strconv.ParseUint(fields[flagsField[fields[0]]], 0, 64)
	return err == nil && flags&unix.O_ACCMODE == unix.O_WRONLY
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
