//go:build linux

package mount

import (
	"encoding/hex"
	"fmt"
	"strings"
	"syscall"

	"github.com/coppicefs/coppice/api"
)

// OwnerXattr is an extended attribute that has what Config.OwnAll hides: an entry's id, owner and group.
// The files and directories within Config.Overlaid have it, and so do any of another group.
const OwnerXattr = "user.coppice.owner"

// hiddenOwner returns n's OwnerXattr, or "" if it has none.
func (f *fileNames) hiddenOwner(n *node) string {
	if !f.OwnAll || f.Overlaid == "" || n.kind != syscall.S_IFREG && n.kind != syscall.S_IFDIR {
		return ""
	}
	at := f.table.stateOf(n).at
	if !api.Within(at.path, f.Overlaid) && at.NumberAttr(api.GIDAttr, f.owner.Gid) == f.owner.Gid {
		return ""
	}
	return fmt.Sprintf("%x:%s:%s", at.GetId(), at.GetAttrs()[api.UIDAttr], at.GetAttrs()[api.GIDAttr])
}

// ParseOwnerXattr returns an entry with the id, owner and group that an OwnerXattr tells of.
func ParseOwnerXattr(value string) (*api.Entry, bool) {
	fields := strings.Split(value, ":")
	id, err := hex.DecodeString(fields[0])
	if err != nil || len(fields) != 3 {
		return nil, false
	}
	attrs := map[string][]byte{api.UIDAttr: []byte(fields[1]), api.GIDAttr: []byte(fields[2])}
	return &api.Entry{Id: id, Attrs: attrs}, true
}
