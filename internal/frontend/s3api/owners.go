package s3api

// S3 has no owners or modes, but a mount shows the same files. So nothing here may open to others what was private.

import (
	"context"
	"strconv"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
)

const setgid = 0o2000

// These fields of a copied part's label say what its source had.
const (
	fieldSourceMode = "source-mode"
	fieldSourceUID  = "source-uid"
	fieldSourceGID  = "source-gid"
)

// partLabel begins the label of a part that is copied from an object.
func partLabel(source excerpt) label {
	l := source.noteModels()
	l[fieldSourceMode] = strconv.Itoa(int(source.object.Mode & 0o777))
	l[fieldSourceUID] = string(source.object.Attrs[api.UIDAttr])
	l[fieldSourceGID] = groupOf(source.object.Entry)
	return l
}

// sourceOf returns the owner, group and mode of what some parts were copied from. They are unset if none was copied.
// If the sources differ, only those may read the result who could read them all.
func sourceOf(parts []part) *api.Defaults {
	var first label
	mode, oneOwner, oneGroup := uint32(0o777), true, true
	for _, p := range parts {
		if p.label.field(fieldSourceMode) == nil {
			continue
		}
		if first == nil {
			first = p.label
		}
		mode &= uint32(p.label.number(fieldSourceMode))
		oneOwner = oneOwner && p.label[fieldSourceUID] == first[fieldSourceUID]
		oneGroup = oneGroup && p.label[fieldSourceGID] == first[fieldSourceGID]
	}
	if first == nil {
		return new(api.Defaults)
	}
	if !oneGroup {
		mode = localmode.InOtherGroup(mode)
	}
	source := &api.Defaults{OfSource: true, Mode: &mode, Uid: parseID(first[fieldSourceUID]), Gid: parseID(first[fieldSourceGID])}
	if !oneOwner && mode&0o044 != 0o044 {
		source.Uid = new(uint32(0))
	}
	return source
}

func parseID(text string) *uint32 {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil
	}
	return new(uint32(id))
}

// isOnlyImplied reports whether the next key that the caller puts would make a directory again just as it is.
func (c *call) isOnlyImplied(ctx context.Context, dir, parent client.Info) bool {
	mode := uint32(0o755)
	if parent.GetMode()&setgid != 0 {
		mode = setgid | 0o700 | parent.Mode&0o075
	}
	if dir.Attrs[impliedAttr] == nil || dir.Quota != nil || dir.Mode != mode {
		return false
	}
	for name := range dir.Attrs {
		if name != impliedAttr && name != intactAttr && name != api.UIDAttr && name != api.GIDAttr {
			return false
		}
	}
	uid, gid := string(parent.GetAttrs()[api.UIDAttr]), string(parent.GetAttrs()[api.GIDAttr])
	ownedSo := func() bool { return string(dir.Attrs[api.UIDAttr]) == uid && string(dir.Attrs[api.GIDAttr]) == gid }
	if ownedSo() {
		return true
	}
	token, err := c.client.Whoami(ctx)
	if err != nil || token.GetOwner() == nil {
		return false
	}
	uid = strconv.FormatUint(uint64(token.Owner.Uid), 10)
	if mode&setgid == 0 {
		gid = strconv.FormatUint(uint64(token.Owner.Gid), 10)
	}
	return ownedSo()
}
