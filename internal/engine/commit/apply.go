package commit

import (
	"cmp"
	"errors"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/engine/leases"
)

// transaction is one request being applied to a draft: by itself, beside others, or as a rehearsal.
type transaction struct {
	*write
	draft  *commitlog.Draft
	commit *commitlog.Commit
	tree   *namespace.Editor
	// If beside is set, other transactions are at work in the draft. This one may then change only its own tree, and
	// leaves its effects here.
	beside *effects
}

// effects is what a transaction has done beside others. Most have only the last.
type effects struct {
	earlier []namespace.Effect
	last    namespace.Effect
	cost
}

func (e *effects) add(effect *namespace.Effect) {
	if e.last.Type != 0 {
		e.earlier = append(e.earlier, e.last)
	}
	e.last = *effect
	e.bytes += effect.Size()
}

func (e *effects) appendTo(draft *commitlog.Draft) {
	for i := range e.earlier {
		draft.Append(&e.earlier[i])
	}
	draft.Append(&e.last)
}

// errAlone is returned, with nothing changed, by a transaction that cannot be applied beside others.
var errAlone = errors.New("commit: the write must be applied by itself")

// apply applies a request that has the draft to itself.
func apply(draft *commitlog.Draft, c *commitlog.Commit, req *write) (*api.Patched, error) {
	return applyMetered(draft, c, req, newMeter(draft, req))
}

func applyMetered(draft *commitlog.Draft, c *commitlog.Commit, req *write, m meter) (*api.Patched, error) {
	draft.CountReads = true
	defer func() { draft.CountReads = false }()
	return transaction{write: req, draft: draft, commit: c, tree: draft.Tree}.apply(m)
}

// apply checks the request, and applies all of it or none. It returns the result of its last patch, if any.
func (tx transaction) apply(m meter) (patched *api.Patched, err error) {
	if err := checkSender(tx.draft, tx.Request); err != nil {
		return nil, err
	}
	if tx.GetAmendment() == nil && len(tx.GetWrite().GetOps()) == 0 {
		return nil, tx.renewClaimLease()
	}
	// A check that only reads a node decodes it and lets it go. So the way is made ours first, as the change will need.
	if tx.beside != nil && tx.plan.OneStep && tx.refusal == nil && (tx.sent != nil || len(tx.plan.Steps) > 1) {
		if err := tx.tree.Reach(tx.plan.LastPath()); errors.Is(err, block.ErrCold) {
			return nil, err
		}
	}
	if err := tx.checkBinding(tx.tree, outlivesItsFile); err != nil {
		if tx.beside != nil && !errors.Is(err, block.ErrCold) {
			return nil, errAlone // Its base may only have moved.
		}
		return nil, err
	}
	plain := !m.trial && tx.isPlain()
	if !plain && tx.beside != nil {
		return nil, errAlone
	}
	if !plain || !tx.plan.OneStep {
		undo := tx.mark()
		defer func() {
			if err != nil {
				undo()
			}
		}()
	}
	if amendment := tx.GetAmendment(); amendment != nil {
		if err := tx.amend(amendment); err != nil {
			return nil, err
		}
	}
	restored := false
	var named []namedDirectory
	for i, op := range tx.GetWrite().GetOps() {
		if restored {
			op = intoTrash(op) // No version has the item yet, so to destroy it now would be to discard it.
		}
		restored = restored || op.GetRestoreTrash() != nil
		step := func() (err error) {
			if err := tx.recheckBases(tx.tree, i); err != nil {
				return err
			}
			switch patch := op.GetPatch(); {
			case patch != nil:
				patched, err = tx.patch(i, patch)
			case !plain:
				err = tx.doWithClaims(i, op)
			default:
				err = tx.do(i, op)
			}
			return err
		}
		switch {
		case !plain:
			err = tx.withinShare(func() error { return m.bound(tx.write, op, step) })
		case !tx.plan.OneStep:
			err = tx.whileCheap(i, step)
		default:
			err = step()
		}
		if errors.Is(err, block.ErrCold) || errors.Is(err, errNeedsStart) || errors.Is(err, errAlone) {
			return nil, err
		}
		if err != nil {
			return nil, blame(op, err)
		}
		if dir := directoryNamedBy(op); dir != "" {
			id, err := tx.tree.IDAt(dir)
			if err != nil {
				return nil, err
			}
			named = append(named, namedDirectory{op, id})
		}
	}
	if err := tx.checkStillThere(named); err != nil {
		return nil, err
	}
	if tx.beside != nil && tx.beside.last.Type == 0 && tx.GetWrite().GetDescribe() {
		return nil, errAlone // It has left no stamp, so it needs keepInPlace.
	}
	return patched, nil
}

func (tx transaction) mark() (undo func()) {
	if tx.beside != nil {
		return tx.tree.Mark()
	}
	return tx.draft.Mark()
}

// isPlain reports whether the request changes no row, and needs no meter.
func (tx transaction) isPlain() bool {
	local := tx.plan.OneStep || (tx.plan.Local && tx.beside != nil)
	if !local || len(tx.GetStarts()) > 0 || disturbsClaims(tx.draft, tx.tree, tx.write) {
		return false
	}
	if tx.beside != nil {
		return true // The batch has checked the shares, for all its jobs together.
	}
	growth := tx.plan.Growth
	return !mayPassShare(tx.draft, tx.GetWho(), growth) && !movesIntoShare(tx.draft, tx.write, growth)
}

func checkSender(draft *commitlog.Draft, req *Request) error {
	if err := checkSeen(draft, req.GetWrite()); err != nil {
		return err
	}
	if err := leases.Check(draft.Catalog(), req.GetWrite().GetReadLease()); err != nil {
		return err
	}
	if fence := req.GetWrite().GetFence(); fence != nil {
		if err := claims.CheckFence(draft.Catalog(), fence, req.GetWho()); err != nil {
			return err
		}
	}
	if req.GetWho() == "" {
		return nil
	}
	return access.CheckRevoked(draft.Catalog(), req.GetWho())
}

// record adds to the commit what an operation did to the tree.
func (tx transaction) record(effect namespace.Effect) error {
	effect.Origin = tx.GetWrite().GetOrigin()
	if tx.beside != nil {
		effect.Who = tx.GetWho()
		tx.beside.add(&effect)
		return nil
	}
	return tx.draft.Record(effect, tx.GetWho())
}

func (tx transaction) do(index int, op *api.Op) error {
	switch o := op.GetOp().(type) {
	case *api.Op_NameVersion:
		return tx.name(index, o.NameVersion)
	case *api.Op_ReleaseVersion:
		return tx.release(index, o.ReleaseVersion)
	case *api.Op_TakeLease:
		return tx.takeLease(o.TakeLease)
	case *api.Op_RenewLease:
		return tx.renewLease(o.RenewLease)
	case *api.Op_DropLease:
		return tx.dropLease(o.DropLease.GetLease())
	case *api.Op_NoteSweep:
		return tx.noteSweep(o.NoteSweep)
	case *api.Op_EmptyTrash:
		_, err := tx.takeTrash(op, o.EmptyTrash.GetId())
		return err
	case *api.Op_RestoreTrash:
		return tx.restoreTrash(index, op)
	case *api.Op_Copy:
		return tx.copy(index, op)
	case *api.Op_Update:
		if err := tx.noteQuota(o.Update); err != nil {
			return err
		}
	case *api.Op_Remove:
		if index > 0 && isSpentDraft(tx.GetWrite().GetOps()[index-1].GetCopy(), o.Remove.GetPath()) {
			return tx.removeForGood(op)
		}
		if err := tx.checkRecent(o.Remove); err != nil {
			return err
		}
	case *api.Op_Guard:
		if err := tx.checkSettled(o.Guard); err != nil {
			return err
		}
	case *api.Op_Finish:
		return tx.finishDead(o.Finish)
	case *api.Op_Task:
		return tx.task(o.Task)
	case *api.Op_Put:
		if upload := o.Put.GetUpload(); upload != nil {
			if err := tx.useWriteLease(upload.GetWriteLease()); err != nil {
				return err
			}
		}
	}
	_, err := tx.change(op)
	return err
}

func (tx transaction) copy(index int, op *api.Op) error {
	clone := op.GetCopy()
	quotas, err := tx.quotasToKeep(index, clone)
	if err != nil {
		return err
	}
	if clone.GetAt().GetWhich() != nil {
		err = tx.linkIn(index, clone, &catalog.ExternalSubtree{Path: clone.GetFrom()})
	} else {
		_, err = tx.change(op)
	}
	if err != nil {
		return err
	}
	return tx.keepQuotas(quotas)
}

// isSpentDraft reports whether a copy has just put all that is at a path in the place of another directory.
func isSpentDraft(op *api.Copy, path string) bool {
	beside := !api.Within(op.GetTo(), path) && !api.Within(path, op.GetTo())
	return op.GetDraft() == api.Copy_SWAP && op.GetFrom() == path && beside
}

func (tx transaction) removeForGood(op *api.Op) error {
	effect, err := tx.tree.Do(op)
	if err != nil {
		return err
	}
	effect.Trash = false
	return tx.record(effect)
}

// linkIn adds an external subtree, whose blocks the live tree may have let go of. It is safe if
// the collector could not have, and a row tells the collector from now on.
func (tx transaction) linkIn(index int, op *api.Copy, source *catalog.ExternalSubtree) error {
	g := tx.startOf(index)
	entry, err := g.decode()
	if err != nil {
		return err
	}
	if err := tx.secure(g, op.GetAt()); err != nil {
		return err
	}
	var effect namespace.Effect
	if tx.GetWho() == Discarder {
		effect, err = tx.tree.Mend(op.GetTo(), op.GetSeen(), entry)
	} else {
		effect, err = tx.tree.External(op, entry)
	}
	if err != nil {
		return err
	}
	if err := tx.adopt(g, entry, source); err != nil {
		return err
	}
	return tx.record(effect)
}

// adopt tells the collector of an external subtree that the next change uses, and of its packs. Source says where in its version it was.
func (tx transaction) adopt(g *ExternalSubtree, entry *namespace.Entry, source *catalog.ExternalSubtree) error {
	source.Version = g.GetVersion()
	if source.GetVersion() == 0 || tx.GetWho() == Discarder { // A discard leaves out what is damaged.
		source.Reset()
	}
	// An entry that refers to nothing needs no row. One would put a tiny file's bytes in the catalog, whose packs cannot be erased.
	// An empty directory has no bytes, and only this row tells a watcher which item it was.
	var rows []catalog.Change
	var refs counts.References
	refs.AddEntry(entry)
	if len(refs) > 0 || entry.IsDir() {
		rows = append(rows, catalog.Externals.SetWithEntry(catalog.ChangeKey(tx.commit.Number, len(tx.commit.Changes)), source, entry))
	}
	for _, pack := range g.GetPacks() {
		rows = append(rows, catalog.Packs.Set(pack.GetId(), &catalog.Pack{Added: tx.commit.Number, Size: pack.GetSize()}))
	}
	return tx.draft.Set(rows...)
}

// decode returns the source that a server prepared, or the reason why there is none.
func (g *ExternalSubtree) decode() (*namespace.Entry, error) {
	if refusal := g.GetRefusal(); refusal != nil {
		return nil, refusal
	}
	in := codec.NewCopyingReader(codec.Freeze(g.GetEntry()))
	entry := new(namespace.Entry)
	entry.Decode(in)
	if in.Close() != nil {
		return nil, api.Errorf(api.Code_INTERNAL, "", "the server did not prepare the source")
	}
	return entry, nil
}

// secure checks that the collector has left an external subtree's blocks alone. Only a version that
// the client named is refused as expired. The external subtree's write lease, and the version in which
// an item of the trash was found, were the server's choice, and a retry chooses afresh.
func (tx transaction) secure(g *ExternalSubtree, at *api.At) (err error) {
	if err := tx.checkName(at.GetName(), g.GetVersion()); err != nil {
		return err
	}
	if g.GetVersion() != 0 {
		b := tx.draft.Catalog()
		err = cmp.Or(b.CheckScope(g.GetVersion(), g.GetPath()), b.CheckBase(g.GetVersion(), g.GetBase()))
	}
	if err != nil && at.GetWhich() != nil {
		return err
	}
	if err == nil && g.GetWriteLease() != nil {
		err = tx.useWriteLease(g.GetWriteLease())
	}
	if errors.Is(err, api.Code_EXPIRED) {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the collector overtook the preparation of the source")
	}
	return err
}

// checkName has a copy prepared again if the name of its source has since been released, or given to another version.
func (tx transaction) checkName(name string, version uint64) error {
	if name == "" {
		return nil
	}
	row, err := catalog.Names.Get(tx.draft.Catalog(), name)
	if err == nil && row.Value.GetVersion() != version {
		err = api.Errorf(api.Code_UNAVAILABLE, name, "the name changed while the copy was being prepared")
	}
	return err
}

func (tx transaction) amend(a *Amendment) error {
	b := tx.draft.Catalog()
	for _, want := range a.GetExpect() {
		row, found, err := b.Reader.Get(b.Tree, string(want.GetKey()))
		if err != nil {
			return err
		}
		if found == want.GetAbsent() || row.Value != string(want.GetValue()) {
			return api.Errorf(api.Code_CONFLICT, "", "row %q of the catalog is not as expected", want.GetKey())
		}
	}
	if err := tx.expireTrash(a.GetTrashFloor()); err != nil {
		return err
	}
	for _, row := range a.GetChange() {
		change := catalog.Change{Key: string(row.GetKey()), Row: catalog.Row{Value: string(row.GetValue())}, Delete: row.GetAbsent()}
		consequences, err := access.Consequences(tx.draft.Catalog(), change)
		if err != nil {
			return err
		}
		if err := tx.draft.Set(append(consequences, change)...); err != nil {
			return err
		}
	}
	return nil
}

// RowsOf converts changes, which must hold no entries, for an Amendment.
func RowsOf(changes ...catalog.Change) []*Row {
	rows := make([]*Row, len(changes))
	for i, c := range changes {
		rows[i] = &Row{Key: []byte(c.Key), Value: []byte(c.Row.Value), Absent: c.Delete}
	}
	return rows
}
