package plan

import (
	"iter"
	"strings"

	"github.com/coppicefs/coppice/api"
)

// Step is what one operation touches.
type Step struct {
	Op     *api.Op
	Name   string // This is for people. It is empty if the operation is of no known kind.
	At, To Place  // These are its "path" or "from", and its "to". One that it lacks has no path.
	Traits Traits
	// It needs one of the first rights on "/", and one of the second anywhere at all, unless there are none.
	OnRoot, Anywhere Rights
}

// Place is a path of an operation.
type Place struct {
	Path  string
	Base  *api.Ref
	field *string // This is where the operation has the path.
	sent  string  // This is what it had there before it was bound.
	Use   Use
	// It needs one of the first rights at the path, and one of the second on its directory, unless there are none.
	// The right to delete what it replaces is apart, since a write without that may still find nothing there.
	Here, Above Rights
}

// Use is what an operation does at a place.
type Use uint8

// The uses of a place.
const (
	Reads    Use = iota
	Changes      // It makes an entry there, or changes the one that is there.
	Replaces     // It puts another entry in place of any that is there.
	Vacates      // It removes the entry, or moves it away.
)

// Displaces reports whether an entry that is at the place leaves it.
func (u Use) Displaces() bool { return u >= Replaces }

// Rights is a set of the rights that a token can have.
type Rights uint8

// The rights.
const (
	Read Rights = 1 << iota
	Write
	Delete
	Admin
	Pass // A token has this on the directories that lead to its grants.
)

// Traits is a set of facts about an operation.
type Traits uint8

// The traits.
const (
	Simple          Traits = 1 << iota // It concerns only the tree, and fails before it changes anything.
	Grows                              // It is of no use in emptying the bucket, in reading, or in letting go.
	External                           // A server must first read for it what is outside the live tree.
	LateRights                         // It needs rights at a path that only the committer knows.
	Based                              // It has a Ref as the base of a path.
	KeepsOwnVersion                    // It names or pins the version that its write makes.
	Forced                             // It displaces a file even if another client is writing that.
)

// Has reports whether t has any of these traits.
func (t Traits) Has(traits Traits) bool { return t&traits != 0 }

func when[T any](condition bool, yes, no T) T {
	if condition {
		return yes
	}
	return no
}

func place(path *string, use Use, here, above Rights) Place {
	return Place{Path: *path, field: path, Use: use, Here: here, Above: above}
}

func destination(path *string, replace bool) Place {
	return place(path, when(replace, Replaces, Changes), Write, 0)
}

// StepOf returns what op touches.
func StepOf(op *api.Op) Step {
	s := row(op)
	s.Op, s.At.Base, s.To.Base = op, op.GetBase(), op.GetToBase()
	if s.At.Base != nil || s.To.Base != nil {
		s.Traits |= Based | LateRights
	}
	return s
}

// row is the table of operations.
func row(op *api.Op) Step {
	switch kind := op.GetOp().(type) {
	case *api.Op_Put:
		o := kind.Put
		traits := Grows | when(o.GetUpload() == nil, Simple, 0) | when(o.GetForce(), Forced, 0)
		return Step{Name: "put", At: destination(&o.Path, o.GetReplace()), Traits: traits}
	case *api.Op_Patch:
		if onlyFinishes(kind.Patch) {
			at := place(&kind.Patch.Path, Changes, Read, 0)
			return Step{Name: "patch", At: at, Anywhere: Write, Traits: traitsOfPatch(kind.Patch)}
		}
		return Step{Name: "patch", At: place(&kind.Patch.Path, Changes, Write, 0), Traits: traitsOfPatch(kind.Patch)}
	case *api.Op_Finish:
		return Step{Name: "finish", At: place(&kind.Finish.Path, Changes, Write, 0)}
	case *api.Op_Task:
		return Step{Name: "task", At: place(&kind.Task.Path, Changes, Write, 0)}
	case *api.Op_Mkdir:
		return Step{Name: "mkdir", At: place(&kind.Mkdir.Path, Changes, Write, 0), Traits: Simple | Grows}
	case *api.Op_Move:
		o := kind.Move
		return Step{
			Name: "move", At: place(&o.From, Vacates, Read, Delete), To: destination(&o.To, o.GetReplace()),
			Traits: Simple | Grows | when(o.GetForce(), Forced, 0),
		}
	case *api.Op_Copy:
		o := kind.Copy
		return Step{
			Name: "copy", At: place(&o.From, Reads, Read, 0), To: destination(&o.To, o.GetReplace()),
			Traits: Grows | when(o.GetAt().GetWhich() != nil, External, 0) | when(o.GetForce(), Forced, 0),
		}
	case *api.Op_Remove:
		o := kind.Remove
		traits := when(o.GetRecursive(), 0, Simple) | when(o.GetForce(), Forced, 0)
		return Step{Name: "remove", At: place(&o.Path, Vacates, 0, Delete), Traits: traits}
	case *api.Op_Update:
		o := kind.Update
		if o.GetQuota() != nil { // The catalog notes where quotas are.
			return Step{Name: "update", At: place(&o.Path, Changes, 0, Admin), Traits: Grows}
		}
		return Step{Name: "update", At: place(&o.Path, Changes, Write, 0), Traits: Simple | Grows}
	case *api.Op_Guard: // It may tell no more than a write there, or a Stat, would.
		tells := kind.Guard.GetUnchanged() || kind.Guard.GetSettled() || len(kind.Guard.GetOwners()) > 0
		rights := when(tells, Read, Read|Write|Delete|Pass)
		return Step{Name: "guard", At: place(&kind.Guard.Path, Reads, rights, 0), Traits: Simple}
	case *api.Op_RestoreTrash: // Only the trash knows where the item was, and the rights depend on that.
		return Step{Name: "trash", To: place(&kind.RestoreTrash.To, Changes, 0, 0), Traits: Grows | External | LateRights}
	case *api.Op_EmptyTrash:
		return Step{Name: "trash", Traits: LateRights}
	}
	return catalogRow(op)
}

// catalogRow is the rest of the table, with the operations that change the catalog.
func catalogRow(op *api.Op) Step {
	switch kind := op.GetOp().(type) {
	case *api.Op_NameVersion:
		traits := Grows | when(kind.NameVersion.GetVersion() == 0, KeepsOwnVersion, 0)
		dir := place(&kind.NameVersion.Path, Reads, Write, 0)
		traits |= when(kind.NameVersion.GetVersion() != 0 && len(dir.Path) > len("/"), External, 0)
		return Step{Name: "name version", At: dir, OnRoot: when(dir.Path == "", Write, 0), Traits: traits}
	case *api.Op_ReleaseVersion: // The committer knows which directory the name keeps.
		keepsSkipped := strings.HasPrefix(kind.ReleaseVersion.GetName(), api.SkippedPrefix)
		return Step{Name: "release version", Anywhere: Delete, Traits: LateRights | when(keepsSkipped, External, 0)}
	case *api.Op_TakeLease:
		o := kind.TakeLease
		traits := when(o.GetPin() && o.GetVersion() == 0, KeepsOwnVersion, 0)
		return Step{Name: "lease", Anywhere: when(o.GetPin(), Read, Write), Traits: traits}
	case *api.Op_RenewLease, *api.Op_DropLease: // The committer knows whose the lease is.
		return Step{Name: "lease"}
	case *api.Op_TakeClaimLease:
		return Step{Name: "claim lease", Anywhere: Read | Write}
	case *api.Op_EndClaimLease, *api.Op_NoteSilence:
		return Step{Name: "claim lease"}
	case *api.Op_NoteSweep: // It concerns only the token's own deletes, and the copies with which a move begins.
		return Step{Name: "note sweep", Anywhere: Write | Delete}
	case *api.Op_Lock:
		rights := when(api.AnyExclusive(kind.Lock.GetRanges()), Write, Read)
		return Step{Name: "lock", At: place(&kind.Lock.Path, Reads, rights, 0), Traits: LateRights}
	}
	return Step{OnRoot: Admin}
}

func traitsOfPatch(o *api.Patch) Traits {
	traits := Grows
	if o.CopiesRanges() || o.GetStart() != nil {
		traits |= External
	}
	if o.GetToTrash() {
		traits |= LateRights
	}
	if traits == Grows {
		traits |= Simple
	}
	if o.GetSave() != nil && len(o.GetEdits()) == 0 && !o.GetCreate() {
		traits &^= Grows // A file can be finished in a full bucket.
	}
	return traits
}

// Places yields those that the operation has.
func (s *Step) Places() iter.Seq[*Place] {
	return func(yield func(*Place) bool) {
		if s.At.Path != "" && !yield(&s.At) {
			return
		}
		if s.To.Path != "" {
			yield(&s.To)
		}
	}
}

// Subject returns the path that the operation is about, for people.
func (s *Step) Subject() string {
	if s.Op.GetCopy() != nil {
		return s.To.Path
	}
	return s.At.Path
}

// onlyFinishes reports whether a patch can do nothing but take its writer off a file. Nobody else is told a writer's
// name, so it may do that even if the file has been moved to where it cannot write.
func onlyFinishes(p *api.Patch) bool {
	s := p.GetSave()
	changes := len(p.GetEdits()) > 0 || p.GetMetadata() != nil || p.GetCreate() || p.GetToTrash() ||
		s.GetRewrite() || s.GetPartial() || s.GetSettle()
	return s.GetIfNamed() && s.GetStage() == api.Save_FINISHED && !changes
}
