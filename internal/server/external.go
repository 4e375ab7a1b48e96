package server

import (
	"cmp"
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// externalLease is how long an external subtree's write lease lasts, in seconds. It is used within moments, or never.
const externalLease = 300

// prepareExternals adds the external subtrees that req needs. It fails only in ways that a retry may cure.
// A request of a few bytes can bring megabytes of them, so each is passed to charge, which may refuse it.
func (t *core) prepareExternals(
	ctx context.Context, req *commit.Request, steps []plan.Step, charge func(int64) *api.Error,
) *api.Error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	size := 0
	ranges := rangeCopier{core: t, charge: charge, extents: api.MaxEdits, bytes: api.MaxWrite}
	for i, op := range req.GetWrite().GetOps() {
		if !steps[i].Traits.Has(plan.External) {
			continue
		}
		if release := op.GetReleaseVersion(); release != nil {
			if err := t.prepareRelease(ctx, req, i, release.GetName()); err != nil {
				return err
			}
			continue
		}
		if op.GetPatch().CopiesRanges() {
			more, err := ranges.prepare(ctx, req, i)
			if !more {
				return err
			}
			continue
		}
		external := &commit.ExternalSubtree{Op: uint32(i), Path: versionSource(op)}
		entry, from, err := t.externalSource(ctx, req, op)
		if err == nil {
			external.Version, external.Base = from.Number, from.Base
			err = t.replica.Explain(ctx, from.Number, t.checkpointExternal(ctx, req.GetWho(), entry, external))
		}
		if trashSource(op) != "" && errors.Is(err, api.Code_EXPIRED) { // the version that it was looked up in, not the item
			err = api.Errorf(api.Code_UNAVAILABLE, "", "the collector overtook the preparation of the source")
		}
		if size += len(external.GetEntry()); err == nil && size > api.MaxWrite {
			err = api.Errorf(api.Code_INVALID, "", "what a write restores cannot come to over %d bytes", api.MaxWrite)
		}
		if external.Refusal = api.AsError(err); external.GetRefusal().GetCode().Transient() {
			return api.Errorf(api.Code_UNAVAILABLE, "", "%s", external.GetRefusal().GetDetail())
		}
		if refusal := charge(int64(len(external.GetEntry()))); refusal != nil {
			return refusal
		}
		if req.Externals = append(req.Externals, external); err != nil {
			break // the transaction will get no further
		}
	}
	return nil
}

// versionSource returns the path in a version that op takes its entry from, if any.
func versionSource(op *api.Op) string {
	return cmp.Or(op.GetCopy().GetFrom(), op.GetPatch().GetFromFile().GetPath())
}

// trashSource returns the id of the item that op takes its entry from, if any.
func trashSource(op *api.Op) string {
	return cmp.Or(op.GetRestoreTrash().GetId(), op.GetPatch().GetFromDraft())
}

func (t *core) externalSource(ctx context.Context, req *commit.Request, op *api.Op) (*namespace.Entry, *commitlog.Version, error) {
	name, part := api.SplitTrashID(trashSource(op))
	if name == "" {
		at := cmp.Or(op.GetCopy().GetAt(), op.GetPatch().StartVersion())
		path := versionSource(op)
		v, err := t.replica.ResolveFor(ctx, at, path)
		if err != nil {
			return nil, nil, err
		}
		found, err := t.reader(ctx).Lookup(v.Root, path)
		return found.Entry, v, t.replica.Explain(ctx, v.Number, err)
	}
	s, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, nil, err
	}
	item, err := t.trashReader(ctx).Get(s.Trash, trash.IDOf(name))
	if err != nil {
		return nil, nil, err
	}
	// The committer checks whose the item is too, but by then the preparation has been paid for.
	restores := op.GetRestoreTrash() != nil
	if restores && req.GetRights() != nil {
		if denial := access.CheckTrash(req.GetRights(), op, item.Path); denial != nil {
			return nil, nil, denial
		}
	}
	r := t.recaller(ctx, t.log.BlockStore.Source(ctx))
	item, err = r.knownItem(item)
	if err != nil {
		return nil, nil, err
	}
	for _, kept := range r.replayed {
		s = kept // It is this version that the collector must have spared.
	}
	if item.Entry == nil || !restores && (!item.Entry.IsDraft() || item.Who != req.GetWho()) {
		return nil, nil, api.Errorf(api.Code_NOT_FOUND, name, "it is not in the trash")
	}
	if part != "" {
		found, err := t.reader(ctx).Lookup(item.Entry, part)
		return found.Entry, &s.Version, t.replica.Explain(ctx, s.Number, err)
	}
	return item.Entry, &s.Version, nil
}

func (t *core) checkpointExternal(ctx context.Context, who string, entry *namespace.Entry, external *commit.ExternalSubtree) error {
	if entry.Checkpointed() {
		external.Entry = entry.Append(nil)
		return nil
	}
	if refusal := access.From(ctx).CountLeases(1); refusal != nil {
		return refusal
	}
	take := &api.TakeLease{Nonce: commitlog.Nonce(), Seconds: externalLease}
	version, err := t.commit(ctx, who, nil, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if err != nil {
		return err
	}
	external.WriteLease = &api.Lease{Version: version, Nonce: take.GetNonce()}
	packer := t.log.NewPacker(ctx, namespace.WriteLeaseOf(external.GetWriteLease()))
	external.Entry, err = packer.Append(nil, entry)
	packer.Flush()
	for _, pack := range packer.Packs {
		external.Packs = append(external.Packs, &commit.ExternalPack{Id: pack.ID.String(), Size: pack.Size})
	}
	return errors.Join(err, packer.Wait())
}
