package write

// A save whose Destination is Whole first puts the handle's base there, in the same transaction.

import (
	"bytes"
	"context"
	"errors"
	"strconv"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/sdk/conn"
)

// placeBase returns the operations that put the base at a destination.
func (h *Handle) placeBase(ctx context.Context, to *Destination) ([]*api.Op, error) {
	if h.baseEnd() == 0 {
		defaults, err := h.baseDefaults(ctx)
		put := &api.Put{Path: to.Path, Content: &api.Put_Data{}, Replace: !to.Exclusive, Force: to.Force}
		if defaults != nil {
			put.Metadata = &api.Metadata{Defaults: defaults}
		}
		return []*api.Op{{Op: &api.Op_Put{Put: put}}}, err
	}
	if err := h.openBase(ctx); err != nil {
		return nil, err
	}
	copied := &api.Copy{
		From: h.base.Path, At: conn.At(h.base.Version), To: to.Path,
		Replace: !to.Exclusive, Force: to.Force, SpareDirectory: true,
	}
	// A copy to its own path would count as a restore, and bring the old owner and mode back.
	if source := defaultsOf(h.base.file.Entry()); source != nil && to.Path == h.base.Path {
		source.OfSource = true
		copied.AsPut = source
	}
	ops := []*api.Op{{Op: &api.Op_Copy{Copy: copied}}}
	if h.base.file.Entry().GetUnfinished() { // The copy has this writer as a dead one.
		ops = append(ops, &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: to.Path, Writer: h.writer.name}}})
		resumed, err := h.baseWasResumed(ctx, to.Resumed)
		switch {
		case err != nil:
			return nil, err
		case resumed:
			ops = append(ops, &api.Op{Op: &api.Op_Finish{Finish: &api.Finish{Path: to.Path}}})
		case to.Finish != nil:
			ops = append(ops, &api.Op{Op: &api.Op_Finish{Finish: to.Finish}})
		}
	}
	return ops, nil
}

// baseWasResumed reports whether a later file has the bytes of the open base, and no writer but the one who resumed it.
func (h *Handle) baseWasResumed(ctx context.Context, later *api.Ref) (bool, error) {
	if later.GetVersion() <= h.base.Version {
		return false, nil
	}
	stats, err := h.files.Conn.Stat(ctx, &api.Stat{Paths: []string{later.Path}, At: conn.At(later.Version)})
	if errors.Is(err, api.Code_EXPIRED) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	was, is := h.base.file.Entry(), stats.Found[0].GetEntry()
	same := bytes.Equal(was.GetId(), is.GetId()) && was.GetGeneration() == is.GetGeneration()
	return same && was.GetSize() == is.GetSize() && is.GetWriters() == 1, nil
}

// baseDefaults returns the owner, group and mode of the base, or nil if there is none or it cannot be read.
func (h *Handle) baseDefaults(ctx context.Context) (*api.Defaults, error) {
	if h.base.Version == 0 || h.base.Entry.GetId() != nil {
		return defaultsOf(h.base.Entry), nil
	}
	stats, err := h.files.Conn.Stat(ctx, &api.Stat{Paths: []string{h.base.Path}, At: conn.At(h.base.Version), AsIs: true})
	if errors.Is(err, api.Code_DENIED) || errors.Is(err, api.Code_EXPIRED) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return defaultsOf(stats.Found[0].GetEntry()), nil
}

// defaultsOf leaves out the set-id bits, as a rewrite does.
func defaultsOf(file *api.Entry) *api.Defaults {
	if file.GetId() == nil {
		return nil
	}
	id := func(name string) *uint32 {
		number, err := strconv.ParseUint(string(file.GetAttrs()[name]), 10, 32)
		if err != nil {
			return nil
		}
		return new(uint32(number))
	}
	return &api.Defaults{Mode: new(file.GetMode() &^ 0o6000), Uid: id(api.UIDAttr), Gid: id(api.GIDAttr), ChosenGroup: true}
}
