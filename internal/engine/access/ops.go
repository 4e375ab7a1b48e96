package access

import (
	"cmp"

	"github.com/coppicefs/coppice/api"
)

// op returns nil if the token may do op, which must have passed commit.Check.
func (r rights) op(op *api.Op) *api.Error {
	switch o := op.GetOp().(type) {
	case *api.Op_Put: // for Replace, see Pass.Write
		return cmp.Or(r.need(write, o.Put.GetPath()), r.needReference(o.Put.GetReference()))
	case *api.Op_Patch:
		return r.patch(o.Patch)
	case *api.Op_Mkdir:
		return r.need(write, o.Mkdir.GetPath())
	case *api.Op_Move:
		from := o.Move.GetFrom()
		return cmp.Or(r.need(read, from), r.needAbove(remove, from), r.need(write, o.Move.GetTo()))
	case *api.Op_Copy:
		return cmp.Or(r.need(read, o.Copy.GetFrom()), r.need(write, o.Copy.GetTo()))
	case *api.Op_Remove:
		return r.needAbove(remove, o.Remove.GetPath())
	case *api.Op_Update:
		if o.Update.GetQuota() != nil {
			return r.needAbove(admin, o.Update.GetPath())
		}
		return r.need(write, o.Update.GetPath())
	case *api.Op_Guard:
		return r.guard(o.Guard)
	case *api.Op_NameVersion: // a version is of the whole tree, and its name keeps all of that alive
		return r.need(write, "/")
	case *api.Op_ReleaseVersion:
		return r.need(remove, "/")
	case *api.Op_TakeLease:
		if o.TakeLease.GetPin() {
			return r.needSomewhere(read)
		}
		return r.needSomewhere(write)
	case *api.Op_RenewLease, *api.Op_DropLease, *api.Op_RestoreTrash, *api.Op_EmptyTrash:
		return nil // the committer knows whose the lease is, and asks CheckTrash
	case *api.Op_TakeClaimLease, *api.Op_EndClaimLease, *api.Op_Lock, *api.Op_Mark:
		return r.claim(op)
	}
	return r.need(admin, "/")
}

// patch needs the right to read each file that it copies from. The committer checks whose its chunks and its draft are.
func (r rights) patch(op *api.Patch) *api.Error {
	if err := r.need(write, op.GetPath()); err != nil {
		return err
	}
	if start := op.GetFromFile(); start != nil {
		return r.need(read, start.GetPath()) // It then copies no ranges.
	}
	for _, edit := range op.GetEdits() {
		if edit.GetFile() == nil {
			continue
		}
		if err := r.need(read, edit.GetFile().GetPath()); err != nil {
			return err
		}
	}
	return nil
}

// guard allows what tells no more than a write there, or a Stat, would.
func (r rights) guard(g *api.Guard) *api.Error {
	if !g.GetUnchanged() && (r.has(write|remove, g.GetPath()) || r.leadsTo(g.GetPath())) {
		return nil
	}
	return r.need(read, g.GetPath())
}

// replacing returns op's Replace field if it is set although the token may not
// delete what is there, and the path.
func (r rights) replacing(op *api.Op) (replace *bool, path string) {
	switch o := op.GetOp().(type) {
	case *api.Op_Put:
		if o.Put.GetReplace() && !r.has(remove, o.Put.GetPath()) {
			return &o.Put.Replace, o.Put.GetPath()
		}
	case *api.Op_Move:
		if o.Move.GetReplace() && r.needAbove(remove, o.Move.GetTo()) != nil {
			return &o.Move.Replace, o.Move.GetTo()
		}
	case *api.Op_Copy:
		if o.Copy.GetReplace() && r.needAbove(remove, o.Copy.GetTo()) != nil {
			return &o.Copy.Replace, o.Copy.GetTo()
		}
	}
	return nil, ""
}

// CheckTrash says whether token may restore or discard, as op does, the item
// that was removed from a path, which is empty if there is no such item. Ids
// can be guessed, so another's item and none at all get the same refusal.
func CheckTrash(token *api.Token, op *api.Op, from string) *api.Error {
	r, restore := rights{token}, op.GetRestoreTrash()
	switch {
	case !r.has(read, from):
		return api.Errorf(api.Code_DENIED, "", "the trash has no such item that token %s may read", token.GetName())
	case from == "":
		return nil
	case restore == nil: // the trash is there to undo what the delete right can do
		return r.needAbove(admin, from)
	case restore.GetTo() == "" || restore.GetTo() == from:
		return r.need(write, from)
	}
	return cmp.Or(r.needAbove(remove, from), r.need(write, restore.GetTo())) // as for a move
}
