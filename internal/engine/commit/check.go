package commit

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/claims"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/plan"
)

// Check refuses a write that no tree could accept. It needs no state, so it runs before the queue.
// The write must have been decoded by api.Decode, so that nothing is held or stored that was not checked.
func Check(w *api.Write) *api.Error {
	switch {
	case len(w.GetClient()) != api.ClientSize || w.GetSequence() == 0 || w.GetAwaited() > w.GetSequence():
		return api.Errorf(api.Code_INVALID, "", "a write needs a client of 16 bytes, and a sequence from 1 that is still awaited")
	case len(w.GetReadLease().GetReturned()) > maxReturned:
		return api.Errorf(api.Code_INVALID, "", "a write cannot return over %d places", maxReturned)
	case hasTooMany(w.GetOps()):
		return api.Errorf(api.Code_INVALID, "", "a write cannot have over %d operations, and as many that make directories", api.MaxOps)
	case len(w.GetAfter()) > api.MaxAfter || len(w.GetAfter()) > 0 && slices.Max(w.GetAfter()) >= w.GetSequence():
		return api.Errorf(api.Code_INVALID, "", "a write can follow up to %d others, of lower sequences", api.MaxAfter)
	case max(len(w.GetOrigin().GetUser()), len(w.GetOrigin().GetMachine())) > api.MaxName:
		return api.Errorf(api.Code_INVALID, "", "a write names its user and its machine in up to %d bytes each", api.MaxName)
	}
	var patches, edits int
	for _, op := range w.GetOps() {
		if err := plan.CheckBound(op, checkOp); err != nil {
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

// hasTooMany leaves room for directories, since a copy makes each by itself in order to give it its mode.
func hasTooMany(ops []*api.Op) bool {
	mkdirs := 0
	for _, op := range ops {
		if op.GetMkdir() != nil {
			mkdirs++
		}
	}
	return len(ops)-min(mkdirs, api.MaxOps) > api.MaxOps
}

func checkOp(op *api.Op) error {
	switch o := op.GetOp().(type) {
	case *api.Op_NameVersion:
		return cmp.Or(checkVersionName(o.NameVersion.GetName()), api.CheckPath(cmp.Or(o.NameVersion.GetPath(), "/")))
	case *api.Op_ReleaseVersion:
		return api.CheckName(o.ReleaseVersion.GetName())
	case *api.Op_TakeLease:
		return checkSeconds(o.TakeLease.GetSeconds())
	case *api.Op_RenewLease:
		return checkSeconds(o.RenewLease.GetSeconds())
	case *api.Op_DropLease:
		return nil
	case *api.Op_NoteSweep:
		return o.NoteSweep.Check()
	case *api.Op_RestoreTrash:
		return checkRestore(o.RestoreTrash)
	case *api.Op_EmptyTrash:
		return api.CheckName(o.EmptyTrash.GetId())
	case *api.Op_TakeClaimLease, *api.Op_EndClaimLease, *api.Op_NoteSilence, *api.Op_Lock:
		return claims.Check(op)
	}
	return namespace.Check(op)
}

func checkRestore(op *api.RestoreTrash) error {
	id, part := api.SplitTrashID(op.GetId())
	if part == "" {
		return cmp.Or(api.CheckName(id), api.CheckPath(cmp.Or(op.GetTo(), "/")))
	}
	return cmp.Or(api.CheckName(id), api.CheckPath(part), api.CheckPath(op.GetTo()))
}

func checkVersionName(name string) error {
	if _, err := strconv.ParseUint(name, 10, 64); err == nil {
		return api.Errorf(api.Code_INVALID, name, "a version's name cannot be a number")
	}
	if _, err := api.ParseTime(strings.TrimPrefix(name, "@"), time.UTC); err == nil && name[0] == '@' || name == "@now" {
		return api.Errorf(api.Code_INVALID, name, "a version's name cannot be a time")
	}
	if strings.TrimSpace(name) != name {
		return api.Errorf(api.Code_INVALID, "", "a version's name cannot begin or end with a space")
	}
	return api.CheckName(name)
}

func checkSeconds(seconds uint32) error {
	if seconds == 0 || float64(seconds) > api.MaxLease.Seconds() {
		return api.Errorf(api.Code_INVALID, "", "a lease lasts from 1 second to %v", api.MaxLease)
	}
	return nil
}

// blame returns err as the failure of op.
func blame(op *api.Op, err error) *api.Error {
	const maxShown = 1024 // refusals are remembered, so they must be small
	e := api.AsError(err)
	step := plan.StepOf(op)
	name, path := cmp.Or(step.Name, "write"), cmp.Or(e.GetPath(), step.Subject())
	return &api.Error{Code: e.GetCode(), Op: name, Path: path[:min(len(path), maxShown)], Detail: e.GetDetail()[:min(len(e.GetDetail()), maxShown)]}
}
