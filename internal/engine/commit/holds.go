package commit

import (
	"cmp"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// hold keeps a version, 0 meaning this commit's, for the row with this key. A
// version can be held only while it is kept, so a trace never misses a hold.
func (tx transaction) hold(version uint64, holder string, scope catalog.Scope) (uint64, error) {
	if version >= tx.commit.Number {
		return 0, api.Errorf(api.Code_INVALID, "", "there is no version %d yet", version)
	}
	version = cmp.Or(version, tx.commit.Number)
	if err := tx.draft.Catalog().CheckKept(version); err != nil {
		return 0, err
	}
	return version, tx.draft.Set(catalog.Holds.Set(catalog.HoldKey(version, holder), &catalog.Hold{Paths: scope}))
}

// checkNameable refuses a directory that is not there now or, for an earlier version, no longer kept.
func (tx transaction) checkNameable(version uint64, dir string) error {
	if version != 0 {
		return tx.draft.Catalog().CheckScope(version, dir)
	}
	found, err := tx.draft.Tree.Identify(dir)
	if err == nil && !found.IsDir() {
		return api.Errorf(api.Code_NOT_DIRECTORY, dir, "only a directory can be named")
	}
	return err
}

// namedDirectory is one that a write names in its own version, which is the end of its commit.
type namedDirectory struct {
	op *api.Op
	id namespace.ID
}

// directoryNamedBy returns the path of such a directory, or "".
func directoryNamedBy(op *api.Op) string {
	if name := op.GetNameVersion(); name.GetVersion() == 0 {
		return name.GetPath()
	}
	return ""
}

// checkStillThere refuses a transaction whose later steps have taken away a directory that it names.
func (tx transaction) checkStillThere(named []namedDirectory) error {
	for _, dir := range named {
		path := directoryNamedBy(dir.op)
		id, err := tx.tree.IDAt(path)
		if err != nil && !namespace.Absent(err) {
			return err
		}
		if err != nil || id != dir.id {
			const why = "a name is for the end of its transaction, which takes this directory away; name it in a write of its own"
			return blame(dir.op, api.Errorf(api.Code_INVALID, path, why))
		}
	}
	return nil
}

func (tx transaction) name(index int, op *api.NameVersion) error {
	name := op.GetName()
	old, err := catalog.Names.Get(tx.draft.Catalog(), name)
	if err != nil {
		return err
	}
	if old.Value != nil {
		return api.Errorf(api.Code_EXISTS, name, "it names version %d", old.Value.GetVersion())
	}
	if err := tx.checkNameable(op.GetVersion(), cmp.Or(op.GetPath(), "/")); err != nil {
		return err
	}
	if refusal := tx.startOf(index).GetRefusal(); refusal != nil { // A server has looked into an earlier version.
		return refusal
	}
	version, err := tx.hold(op.GetVersion(), catalog.Names.Key(name), catalog.ScopeOf(op.GetPath()))
	if err != nil {
		return err
	}
	row := &catalog.Name{Version: version, TimeMs: tx.commit.TimeMs, Who: tx.GetWho(), Path: op.GetPath()}
	return tx.draft.Set(
		catalog.Names.Set(name, row),
		catalog.NewNames.Set(catalog.Ascending(version), &catalog.NewName{TimeMs: tx.commit.TimeMs, Named: tx.commit.Number}),
	)
}

func (tx transaction) release(index int, op *api.ReleaseVersion) error {
	name := op.GetName()
	old, err := catalog.Names.Get(tx.draft.Catalog(), name)
	if err != nil {
		return err
	}
	if denial := access.CheckRelease(tx.GetRights(), cmp.Or(old.Value.GetPath(), "/")); denial != nil {
		return denial
	}
	if old.Value == nil {
		return api.Errorf(api.Code_NOT_FOUND, name, "no version has this name")
	}
	if named := old.Value.GetVersion(); op.GetVersion() != 0 && op.GetVersion() != named {
		return api.Errorf(api.Code_CONFLICT, name, "it is now the name of version %d, not of %d", named, op.GetVersion())
	}
	if op.GetDirectory() != "" && op.GetDirectory() != cmp.Or(old.Value.GetPath(), "/") {
		return api.Errorf(api.Code_CONFLICT, name, "it is now the name of another directory")
	}
	if refusal := tx.startOf(index).GetRefusal(); refusal != nil {
		return refusal
	}
	return tx.draft.Set(catalog.Names.Delete(name), catalog.Holds.Delete(catalog.HoldKey(old.Value.GetVersion(), catalog.Names.Key(name))))
}

// startTerm has a lease last for so long from now on.
func (tx transaction) startTerm(lease *catalog.Lease, seconds uint32) error {
	downtime, err := tx.draft.Catalog().Downtime()
	lease.ExpiresMs = tx.commit.TimeMs + 1000*int64(seconds)
	lease.DowntimeMs = uint64(downtime)
	return err
}

func (tx transaction) takeLease(op *api.TakeLease) error {
	if refusal := tx.GetLeaseRefusal(); refusal != nil {
		return refusal
	}
	key := block.WriteLease{Number: tx.commit.Number, Nonce: op.GetNonce()}.String()
	old, err := catalog.Leases.Get(tx.draft.Catalog(), key)
	if err != nil {
		return err
	}
	if old.Value != nil {
		return api.Errorf(api.Code_EXISTS, "", "the nonce is taken")
	}
	lease := &catalog.Lease{Who: tx.GetWho()}
	if err := tx.startTerm(lease, op.GetSeconds()); err != nil {
		return err
	}
	lease.Lasting = !op.GetPin() && float64(op.GetSeconds()) == api.MaxLease.Seconds()
	if op.GetPin() {
		kept, err := tx.draft.Catalog().KeptScope(cmp.Or(op.GetVersion(), tx.commit.Number))
		if err != nil {
			return err
		}
		if op.GetWhole() && len(kept) > 0 {
			return kept.Check("/")
		}
		if lease.Pinned, err = tx.hold(op.GetVersion(), catalog.Leases.Key(key), kept); err != nil {
			return err
		}
	}
	return tx.draft.Set(catalog.Leases.Set(key, lease))
}

// Lease returns the row of a lease that is live and belongs to who.
func Lease(b catalog.Catalog, id *api.Lease, who string) (catalog.Item[*catalog.Lease], error) {
	lease, err := catalog.Leases.Get(b, namespace.WriteLeaseOf(id).String())
	switch {
	case err != nil:
	case lease.Value == nil:
		err = api.Errorf(api.Code_EXPIRED, "", "the write lease or pin has expired, or was used up")
	case lease.Value.GetWho() != who:
		err = api.Errorf(api.Code_DENIED, "", api.ForeignLease)
	}
	return lease, err
}

func (tx transaction) renewLease(op *api.RenewLease) error {
	lease, err := Lease(tx.draft.Catalog(), op.GetLease(), tx.GetWho())
	if err != nil {
		return err
	}
	if err := tx.startTerm(lease.Value, op.GetSeconds()); err != nil {
		return err
	}
	return tx.draft.Set(catalog.Leases.Set(lease.Key, lease.Value))
}

func (tx transaction) dropLease(id *api.Lease) error {
	lease, err := Lease(tx.draft.Catalog(), id, tx.GetWho())
	if err != nil {
		return err
	}
	return tx.draft.Set(catalog.EndLease(lease)...)
}

// writeLease returns the row of a write lease that is live and the sender's, or if so allowed anybody's. Nobody can have deleted what was stored under it.
func (tx transaction) writeLease(id *api.Lease, anybodys bool) (catalog.Item[*catalog.Lease], error) {
	lease, err := Lease(tx.draft.Catalog(), id, tx.GetWho())
	if anybodys && lease.Value != nil {
		lease, err = Lease(tx.draft.Catalog(), id, lease.Value.GetWho())
	}
	if err != nil {
		return lease, err
	}
	if lease.Value.GetPinned() != 0 {
		return lease, api.Errorf(api.Code_INVALID, "", "that is a pin, not a write lease")
	}
	return lease, nil
}

// useWriteLease ends a write lease whose objects the commit takes over.
func (tx transaction) useWriteLease(id *api.Lease) error {
	lease, err := tx.writeLease(id, false)
	if err != nil {
		return err
	}
	return tx.draft.Set(catalog.EndLease(lease)...)
}
