package server

import (
	"context"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/chain"
	"github.com/coppicefs/coppice/internal/commit"
	"github.com/coppicefs/coppice/internal/namespace"
)

// graftLease is how long a graft's ticket lasts, in seconds. It is used within moments, or never.
const graftLease = 300

// needsGraft reports whether op takes an entry from outside the live tree. A commit
// must be replayable on the live tree alone, so the entry has to be folded first.
func needsGraft(op *api.Op) bool {
	return op.GetRestoreTrash() != nil || op.GetCopy().GetAt().GetWhich() != nil
}

// prepareGrafts adds the grafts that req needs. It fails only in ways that a retry may cure.
func (t *core) prepareGrafts(ctx context.Context, req *commit.Request) *api.Error {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	size := 0
	for i, op := range req.GetWrite().GetOps() {
		if !needsGraft(op) {
			continue
		}
		graft := &commit.Graft{Op: uint32(i)}
		entry, from, err := t.graftSource(ctx, op)
		if err == nil {
			graft.Version, graft.Base = from.Number, from.Base
			err = t.replica.Explain(ctx, from.Number, t.foldGraft(ctx, req.GetWho(), entry, graft))
		}
		if op.GetRestoreTrash() != nil && errors.Is(err, api.Code_EXPIRED) { // the version that it was looked up in, not the item
			err = api.Errorf(api.Code_UNAVAILABLE, "", "the collector overtook the preparation of the source")
		}
		if size += len(graft.GetEntry()); err == nil && size > api.MaxWrite {
			err = api.Errorf(api.Code_INVALID, "", "what a write restores cannot come to over %d bytes", api.MaxWrite)
		}
		if graft.Refusal = api.AsError(err); graft.GetRefusal().GetCode().Transient() {
			return api.Errorf(api.Code_UNAVAILABLE, "", "%s", graft.GetRefusal().GetDetail())
		}
		if req.Grafts = append(req.Grafts, graft); err != nil {
			break // the transaction will get no further
		}
	}
	return nil
}

func (t *core) graftSource(ctx context.Context, op *api.Op) (*namespace.Entry, *chain.Version, error) {
	if c := op.GetCopy(); c != nil {
		v, err := t.replica.ResolveFor(ctx, c.GetAt(), c.GetFrom())
		if err != nil {
			return nil, nil, err
		}
		found, err := t.reader(ctx).Lookup(v.Root, c.GetFrom())
		return found.Entry, v, t.replica.Explain(ctx, v.Number, err)
	}
	s, err := t.replica.Latest(ctx)
	if err != nil {
		return nil, nil, err
	}
	id := op.GetRestoreTrash().GetId()
	item, err := books.Trash.Get(t.log.Books(ctx, s), id)
	if err == nil && item.Entry == nil {
		err = api.Errorf(api.Code_NOT_FOUND, id, "it is not in the trash")
	}
	return item.Entry, &s.Version, err
}

func (t *core) foldGraft(ctx context.Context, who string, entry *namespace.Entry, graft *commit.Graft) error {
	if entry.Folded() {
		graft.Entry = entry.Append(nil)
		return nil
	}
	take := &api.TakeLease{Nonce: chain.Nonce(), Seconds: graftLease}
	version, err := t.commit(ctx, who, nil, &api.Op{Op: &api.Op_TakeLease{TakeLease: take}})
	if err != nil {
		return err
	}
	graft.Ticket = &api.Lease{Version: version, Nonce: take.GetNonce()}
	packer := t.log.NewPacker(ctx, namespace.TicketOf(graft.GetTicket()))
	graft.Entry, err = packer.Append(nil, entry)
	packer.Flush()
	for _, pack := range packer.Packs {
		graft.Packs = append(graft.Packs, &commit.GraftPack{Id: pack.ID.String(), Size: pack.Size})
	}
	return errors.Join(err, packer.Wait())
}
