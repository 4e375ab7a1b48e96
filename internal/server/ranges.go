package server

import (
	"context"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// rangeCopier looks up the extents of the ranges that the patches of one write copy from files.
type rangeCopier struct {
	*core
	charge         func(int64) *api.Error
	extents, bytes int                // The write may copy this much more.
	newest         *commitlog.Version // All the ranges that name no version come from this one.
}

// prepare adds the sources of one patch to req. It reports whether the transaction can get
// past that patch. Like prepareExternals, it fails only in ways that a retry may cure.
func (r *rangeCopier) prepare(ctx context.Context, req *commit.Request, op int) (more bool, _ *api.Error) {
	for i, edit := range req.GetWrite().GetOps()[op].GetPatch().GetEdits() {
		if edit.GetFile() == nil {
			continue
		}
		external := &commit.ExternalSubtree{Op: uint32(op), Edit: uint32(i)}
		external.Refusal = api.AsError(r.fill(ctx, edit.GetFile(), external))
		if external.GetRefusal().GetCode() == api.Code_OVERLOADED {
			return false, external.GetRefusal()
		}
		if external.GetRefusal().GetCode().Transient() {
			return false, api.Errorf(api.Code_UNAVAILABLE, "", "%s", external.GetRefusal().GetDetail())
		}
		req.Externals = append(req.Externals, external)
		if external.GetRefusal() != nil {
			return false, nil
		}
	}
	return true, nil
}

func (r *rangeCopier) fill(ctx context.Context, from *api.FileRange, external *commit.ExternalSubtree) error {
	v, err := r.resolve(ctx, from)
	if err != nil {
		return err
	}
	list, err := r.reader(ctx).Slice(v.Root, from, r.extents)
	if err != nil {
		return r.explain(ctx, from.GetAt(), v.Number, err)
	}
	if refusal := r.charge(copyBytes(list)); refusal != nil {
		return refusal
	}
	entry := namespace.FileOf(list).Append(nil)
	r.extents -= len(list)
	r.bytes -= len(entry)
	if r.bytes < 0 {
		return api.Errorf(api.Code_INVALID, from.GetPath(), "the range is too fragmented for one write: copy it in smaller ranges")
	}
	external.Version = v.Number
	external.Path = from.GetPath()
	external.Entry = entry
	return nil
}

// copyBytes returns about what extents take on their way to the committer, where they are encoded several times over.
// It is charged before that begins, since any number of writes are prepared side by side.
func copyBytes(list []extent.Extent) (bytes int64) {
	const perExtent, copies = 128, 4
	for _, x := range list {
		bytes += copies * int64(perExtent+len(x.Data))
	}
	return bytes
}

func (r *rangeCopier) resolve(ctx context.Context, from *api.FileRange) (*commitlog.Version, error) {
	if from.GetAt().GetWhich() != nil {
		return r.replica.ResolveFor(ctx, from.GetAt(), from.GetPath())
	}
	if r.newest == nil {
		s, err := r.replica.Latest(ctx)
		if err != nil {
			return nil, err
		}
		r.newest = &s.Version
	}
	return r.newest, nil
}
