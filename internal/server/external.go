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
) (failure *api.Error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	size := 0
	ranges := rangeCopier{core: t, charge: charge, extents: api.MaxEdits, bytes: api.MaxWrite}
	names, shared := ownNames{}, externalPacker{core: t, who: req.GetWho()}
	defer func() {
		if err := shared.store(); err != nil && failure == nil {
			failure = api.Errorf(api.Code_UNAVAILABLE, "", "%s", api.AsError(err).GetDetail())
		}
	}()
	for i, op := range req.GetWrite().GetOps() {
		names.note(op)
		if !steps[i].Traits.Has(plan.External) {
			continue
		}
		if release := op.GetReleaseVersion(); release != nil {
			if err := t.prepareRelease(ctx, req, i, release.GetName()); err != nil {
				return err
			}
			continue
		}
		if name := op.GetNameVersion(); name != nil {
			if err := t.prepareName(ctx, req, i, name); err != nil {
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
		entry, from, err := t.externalSource(ctx, req, op, names)
		if err == nil {
			external.Version, external.Base = from.Number, from.Base
			if op.GetPatch() != nil { // A patch may not take its source, and so must not bring the packs of others.
				err = t.checkpointExternal(ctx, req.GetWho(), entry, external)
			} else {
				err = shared.add(ctx, entry, external)
			}
			err = t.replica.Explain(ctx, from.Number, err)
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

func (t *core) externalSource(
	ctx context.Context, req *commit.Request, op *api.Op, names ownNames,
) (*namespace.Entry, *commitlog.Version, error) {
	name, part := api.SplitTrashID(trashSource(op))
	if name == "" {
		at, err := names.follow(cmp.Or(op.GetCopy().GetAt(), op.GetPatch().StartVersion()))
		if err != nil {
			return nil, nil, err
		}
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

// checkpointExternal puts one entry into an external subtree, and stores what was not in blocks yet.
func (t *core) checkpointExternal(ctx context.Context, who string, entry *namespace.Entry, external *commit.ExternalSubtree) error {
	p := externalPacker{core: t, who: who}
	err := p.add(ctx, entry, external)
	return errors.Join(err, p.store())
}

// externalPacker writes out the external subtrees of one write, under one write lease and into shared packs.
// The first that needs the lease brings that and all the packs to the committer, which applies the whole write or none of it.
type externalPacker struct {
	core *core
	who  string

	first  *commit.ExternalSubtree
	packer *commitlog.Packer
}

// add puts an entry into an external subtree, which may be used once store has succeeded.
func (p *externalPacker) add(ctx context.Context, entry *namespace.Entry, external *commit.ExternalSubtree) (err error) {
	// The entry goes into a row of the catalog, whose packs cannot be erased. So it must hold none of the file's bytes.
	mixed := entry.HasBytesBesideAChunk()
	if entry.Checkpointed() && !mixed {
		external.Entry = entry.Append(nil)
		return nil
	}
	if p.packer == nil {
		if refusal := access.From(ctx).CountLeases(1); refusal != nil {
			return refusal
		}
		take := &api.TakeLease{Nonce: commitlog.Nonce(), Seconds: externalLease}
		version, err := p.core.commit(ctx, p.who, nil, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
		if err != nil {
			return err
		}
		external.WriteLease = &api.Lease{Version: version, Nonce: take.GetNonce()}
		p.first, p.packer = external, p.core.log.NewPacker(ctx, namespace.WriteLeaseOf(external.GetWriteLease()))
	}
	if mixed {
		entry = p.packer.WithStoredExtents(entry)
	}
	external.Entry, err = p.packer.Append(nil, entry)
	return err
}

// store returns once all that has been added is in the store.
func (p *externalPacker) store() error {
	if p.packer == nil {
		return nil
	}
	p.packer.Flush()
	for _, pack := range p.packer.Packs {
		p.first.Packs = append(p.first.Packs, &commit.ExternalPack{Id: pack.ID.String(), Size: pack.Size})
	}
	return p.packer.Wait()
}
