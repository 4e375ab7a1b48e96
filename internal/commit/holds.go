package commit

import (
	"cmp"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/namespace"
)

// hold keeps a version, 0 meaning this commit's, for the row with this key. A
// version can be held only while it is kept, so a trace never misses a hold.
func (tx transaction) hold(version uint64, holder string) (uint64, error) {
	if version >= tx.commit.Number {
		return 0, api.Errorf(api.Code_INVALID, "", "there is no version %d yet", version)
	}
	version = cmp.Or(version, tx.commit.Number)
	if err := tx.draft.Books().CheckKept(version); err != nil {
		return 0, err
	}
	return version, tx.draft.Set(books.Holds.Set(books.HoldKey(version, holder), &books.Hold{}))
}

func (tx transaction) name(op *api.NameVersion) error {
	name := op.GetName()
	old, err := books.Names.Get(tx.draft.Books(), name)
	if err != nil {
		return err
	}
	if old.Value != nil {
		return api.Errorf(api.Code_EXISTS, name, "it names version %d", old.Value.GetVersion())
	}
	version, err := tx.hold(op.GetVersion(), books.Names.Key(name))
	if err != nil {
		return err
	}
	return tx.draft.Set(books.Names.Set(name, &books.Name{Version: version, TimeMs: tx.commit.TimeMs, Who: tx.GetWho()}))
}

func (tx transaction) release(name string) error {
	old, err := books.Names.Get(tx.draft.Books(), name)
	if err != nil {
		return err
	}
	if old.Value == nil {
		return api.Errorf(api.Code_NOT_FOUND, name, "no version has this name")
	}
	return tx.draft.Set(books.Names.Delete(name), books.Holds.Delete(books.HoldKey(old.Value.GetVersion(), books.Names.Key(name))))
}

func (tx transaction) expiry(seconds uint32) int64 { return tx.commit.TimeMs + 1000*int64(seconds) }

func (tx transaction) takeLease(op *api.TakeLease) error {
	key := block.Ticket{Number: tx.commit.Number, Nonce: op.GetNonce()}.String()
	old, err := books.Leases.Get(tx.draft.Books(), key)
	if err != nil {
		return err
	}
	if old.Value != nil {
		return api.Errorf(api.Code_EXISTS, "", "the nonce is taken")
	}
	lease := &books.Lease{ExpiresMs: tx.expiry(op.GetSeconds()), Who: tx.GetWho()}
	if op.GetPin() {
		if lease.Pinned, err = tx.hold(op.GetVersion(), books.Leases.Key(key)); err != nil {
			return err
		}
	}
	return tx.draft.Set(books.Leases.Set(key, lease))
}

// Lease returns the row of a lease that is live and belongs to who.
func Lease(b books.Books, id *api.Lease, who string) (books.Item[*books.Lease], error) {
	lease, err := books.Leases.Get(b, namespace.TicketOf(id).String())
	switch {
	case err != nil:
	case lease.Value == nil:
		err = api.Errorf(api.Code_EXPIRED, "", "the ticket or pin has expired, or was used up")
	case lease.Value.GetWho() != who:
		err = api.Errorf(api.Code_DENIED, "", "the ticket or pin is another's")
	}
	return lease, err
}

func (tx transaction) renewLease(op *api.RenewLease) error {
	lease, err := Lease(tx.draft.Books(), op.GetLease(), tx.GetWho())
	if err != nil {
		return err
	}
	lease.Value.ExpiresMs = tx.expiry(op.GetSeconds())
	return tx.draft.Set(books.Leases.Set(lease.Key, lease.Value))
}

func (tx transaction) dropLease(id *api.Lease) error {
	lease, err := Lease(tx.draft.Books(), id, tx.GetWho())
	if err != nil {
		return err
	}
	return tx.draft.Set(books.EndLease(lease)...)
}

// useTicket ends a ticket whose objects the commit takes over. While it was live, nobody could delete them.
func (tx transaction) useTicket(id *api.Lease) error {
	lease, err := Lease(tx.draft.Books(), id, tx.GetWho())
	if err != nil {
		return err
	}
	if lease.Value.GetPinned() != 0 {
		return api.Errorf(api.Code_INVALID, "", "that is a pin, not a ticket")
	}
	return tx.draft.Set(books.EndLease(lease)...)
}

func (tx transaction) keepUpload(upload *api.Upload) error {
	if err := tx.useTicket(upload.GetTicket()); err != nil {
		return err
	}
	row := &books.Upload{Added: tx.commit.Number}
	for _, chunk := range upload.GetChunks() {
		row.Size += chunk.GetSize()
	}
	return tx.draft.Set(books.Uploads.Set(namespace.TicketOf(upload.GetTicket()).String(), row))
}
