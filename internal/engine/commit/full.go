package commit

import (
	"slices"

	"github.com/coppicefs/coppice/api"
)

// SetFull says whether the bucket is full. While it is, what room is left is kept for the writes that help to empty it.
func (c *Committer) SetFull(full bool) { c.full.Store(full) }

// refuseGrowth returns the requests that may be committed to a full bucket. The others are refused
// as overloaded, because any other refusal must be recorded in a commit, which would itself take room.
func (seq *sequencer) refuseGrowth(requests []*pending) []*pending {
	var allowed []*pending
	for _, p := range requests {
		if !slices.ContainsFunc(p.GetWrite().GetOps(), grows) {
			allowed = append(allowed, p)
			continue
		}
		seq.Shed.Add(1)
		p.fail(api.Errorf(api.Code_OVERLOADED, "", "the bucket is full, so only deletes are taken: see 'coppice status'"))
	}
	return allowed
}

// grows reports whether op is of no use in emptying the bucket, in reading, or in letting go of what is held.
func grows(op *api.Op) bool {
	switch op.GetOp().(type) {
	case *api.Op_Remove, *api.Op_Guard, *api.Op_EmptyTrash, *api.Op_ReleaseVersion,
		*api.Op_TakeLease, *api.Op_RenewLease, *api.Op_DropLease,
		*api.Op_TakeClaimLease, *api.Op_EndClaimLease, *api.Op_Lock, *api.Op_Mark:
		return false
	}
	return true
}
