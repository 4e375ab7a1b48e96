package commit

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// Check refuses a write that no tree could accept. It needs no state, so it runs before the queue.
// It also drops the fields that this binary does not know, so that nothing is held or stored that was not checked.
func Check(w *api.Write) *api.Error {
	switch {
	case len(w.GetClient()) != api.ClientSize || w.GetSequence() == 0 || w.GetAwaited() > w.GetSequence():
		return api.Errorf(api.Code_INVALID, "", "a write needs a client of 16 bytes, and a sequence from 1 that is still awaited")
	case len(w.GetOps()) > api.MaxOps:
		return api.Errorf(api.Code_INVALID, "", "a write cannot have over %d operations", api.MaxOps)
	case len(w.GetAfter()) > api.MaxAfter || len(w.GetAfter()) > 0 && slices.Max(w.GetAfter()) >= w.GetSequence():
		return api.Errorf(api.Code_INVALID, "", "a write can follow up to %d others, of lower sequences", api.MaxAfter)
	}
	dropUnknown(w.ProtoReflect())
	var patches, edits int
	for _, op := range w.GetOps() {
		if err := checkOp(op); err != nil {
			return blame(op, err)
		}
		if patch := op.GetPatch(); patch != nil {
			patches++
			edits += len(patch.GetEdits())
		}
		if patches > api.MaxPatches || edits > api.MaxEdits {
			return blame(op, api.Errorf(api.Code_INVALID, "", "a write cannot have over %d patches, or %d edits", api.MaxPatches, api.MaxEdits))
		}
	}
	return nil
}

// dropUnknown removes the unknown fields of m and of every message in it. The maps of a write hold no messages.
func dropUnknown(m protoreflect.Message) {
	if len(m.GetUnknown()) > 0 {
		m.SetUnknown(nil)
	}
	m.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			list := value.List()
			for i := range list.Len() {
				dropUnknown(list.Get(i).Message())
			}
		default:
			dropUnknown(value.Message())
		}
		return true
	})
}

func checkOp(op *api.Op) error {
	switch o := op.GetOp().(type) {
	case *api.Op_NameVersion:
		return checkVersionName(o.NameVersion.GetName())
	case *api.Op_ReleaseVersion:
		return api.CheckName(o.ReleaseVersion.GetName())
	case *api.Op_TakeLease:
		return checkSeconds(o.TakeLease.GetSeconds())
	case *api.Op_RenewLease:
		return checkSeconds(o.RenewLease.GetSeconds())
	case *api.Op_DropLease:
		return nil
	case *api.Op_RestoreTrash:
		return cmp.Or(api.CheckName(o.RestoreTrash.GetId()), api.CheckPath(cmp.Or(o.RestoreTrash.GetTo(), "/")))
	case *api.Op_EmptyTrash:
		return api.CheckName(o.EmptyTrash.GetId())
	case *api.Op_TakeClaimLease, *api.Op_EndClaimLease, *api.Op_Lock, *api.Op_Mark:
		return claims.Check(op)
	}
	return namespace.Check(op)
}

func checkVersionName(name string) error {
	if _, err := strconv.ParseUint(name, 10, 64); err == nil {
		return api.Errorf(api.Code_INVALID, name, "a version's name cannot be a number")
	}
	if _, err := time.Parse("@"+time.RFC3339, name); err == nil {
		return api.Errorf(api.Code_INVALID, name, "a version's name cannot be a time")
	}
	return api.CheckName(name)
}

func checkSeconds(seconds uint32) error {
	if seconds == 0 || float64(seconds) > api.MaxLease.Seconds() {
		return api.Errorf(api.Code_INVALID, "", "a lease lasts from 1 second to %v", api.MaxLease)
	}
	return nil
}

// Describe returns an operation's name for people, and the path that it is about, if any.
func Describe(op *api.Op) (name, path string) {
	switch o := op.GetOp().(type) {
	case *api.Op_Put:
		return "put", o.Put.GetPath()
	case *api.Op_Patch:
		return "patch", o.Patch.GetPath()
	case *api.Op_Mkdir:
		return "mkdir", o.Mkdir.GetPath()
	case *api.Op_Move:
		return "move", o.Move.GetFrom()
	case *api.Op_Copy:
		return "copy", o.Copy.GetTo()
	case *api.Op_Remove:
		return "remove", o.Remove.GetPath()
	case *api.Op_Update:
		return "update", o.Update.GetPath()
	case *api.Op_Guard:
		return "guard", o.Guard.GetPath()
	case *api.Op_NameVersion:
		return "name version", ""
	case *api.Op_ReleaseVersion:
		return "release version", ""
	case *api.Op_TakeLease, *api.Op_RenewLease, *api.Op_DropLease:
		return "lease", ""
	case *api.Op_RestoreTrash, *api.Op_EmptyTrash:
		return "trash", ""
	case *api.Op_TakeClaimLease, *api.Op_EndClaimLease:
		return "claim lease", ""
	case *api.Op_Lock:
		return "lock", o.Lock.GetPath()
	case *api.Op_Mark:
		return "mark", o.Mark.GetPath()
	}
	return "write", ""
}

// blame returns err as the failure of op.
func blame(op *api.Op, err error) *api.Error {
	const maxShown = 1024 // refusals are remembered, so they must be small
	e := api.AsError(err)
	name, path := Describe(op)
	path = cmp.Or(e.GetPath(), path)
	return &api.Error{Code: e.GetCode(), Op: name, Path: path[:min(len(path), maxShown)], Detail: e.GetDetail()[:min(len(e.GetDetail()), maxShown)]}
}
