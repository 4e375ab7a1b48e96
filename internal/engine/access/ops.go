package access

import (
	"cmp"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/plan"
)

// Authorize is Pass.Write for the committer, and for a write whose paths it has just found. A nil token may do anything.
func Authorize(token *api.Token, p plan.Plan) (spared []string, denial *api.Error) {
	if token == nil {
		return nil, nil
	}
	for i := range p.Steps {
		if denial := (rights{token}).authorize(&p.Steps[i], &spared); denial != nil {
			return nil, whereFound(denial)
		}
	}
	return spared, nil
}

// Unrestricted reports whether Authorize is sure to leave the operations of a plan as they are.
func Unrestricted(token *api.Token, p *plan.Plan) bool {
	if token == nil {
		return true
	}
	r := rights{token}
	for place := range p.Places() {
		dir := place.Path[:max(1, strings.LastIndexByte(place.Path, '/'))]
		if place.Path == "/" || !r.has(read, place.Path) || !r.has(write, place.Path) || !r.has(remove, dir) {
			return false
		}
	}
	return true
}

// whereFound takes the path out of a denial, since the caller must not learn where an entry has been moved to.
func whereFound(denial *api.Error) *api.Error {
	if denial != nil {
		denial.Path = ""
	}
	return denial
}

// authorize checks a step, which must have passed commit.Check, and takes from its operation what the token may
// not ask for. If that is to replace something, it adds the path to spared. See Unrestricted too.
func (r rights) authorize(s *plan.Step, spared *[]string) *api.Error {
	if denial := r.step(s); denial != nil {
		return denial
	}
	if replace, path := r.replacing(s.Op); replace != nil {
		*replace, *spared = false, append(*spared, path)
	}
	if patch := s.Op.GetPatch(); patch != nil && !r.has(read, patch.GetPath()) {
		patch.NoFingerprint = true
	}
	// To cut bytes off, or to overwrite them, is to delete them. Without that right they go to the trash.
	if patch := s.Op.GetPatch(); patch != nil && !patch.GetToTrash() && !r.has(remove, patch.GetPath()) {
		patch.Trash = true
	}
	// To skip the trash destroys no more than to truncate the file first, so it takes the same right.
	if op := s.Op.GetRemove(); op.GetSkipTrash() && !r.has(write, op.GetPath()) {
		op.SkipTrash = false
	}
	return nil
}

// step returns nil if the token has the rights that s needs.
func (r rights) step(s *plan.Step) (denial *api.Error) {
	if s.OnRoot != 0 {
		denial = r.need(s.OnRoot, "/")
	}
	if s.Anywhere != 0 {
		denial = cmp.Or(denial, r.needSomewhere(s.Anywhere))
	}
	for place := range s.Places() {
		if place.Here != 0 {
			denial = cmp.Or(denial, r.need(place.Here, place.Path))
		}
		if place.Above != 0 {
			denial = cmp.Or(denial, r.needAbove(place.Above, place.Path))
		}
	}
	return cmp.Or(denial, r.content(s.Op))
}

// content returns nil if the token may read all that op takes a file's bytes from.
// The committer checks whose its chunks and its draft are.
func (r rights) content(whole *api.Op) *api.Error {
	op := whole.GetPatch()
	if op == nil {
		return r.needReference(whole.GetPut().GetReference())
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
	if _, part := api.SplitTrashID(restore.GetId()); part != "" && from != "" {
		from = api.Beneath(from, part)
	}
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

// CheckRelease returns nil if token, which is nil where there are no tokens, may release the name of a directory.
// A refusal does not tell which directory that is.
func CheckRelease(token *api.Token, dir string) *api.Error {
	if token == nil || (rights{token}).has(remove, dir) {
		return nil
	}
	return api.Errorf(api.Code_DENIED, "", "nothing that token %s may delete has this name", token.GetName())
}
