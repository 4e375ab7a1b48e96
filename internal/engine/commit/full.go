package commit

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/plan"
)

// SetFull says whether the bucket is full. While it is, what room is left is kept for the writes that help to empty it.
func (c *Committer) SetFull(full bool) { c.full.Store(full) }

// refuseGrowth returns the requests that may be committed to a full bucket. The others are refused
// as overloaded, because any other refusal must be recorded in a commit, which would itself take room.
func (seq *sequencer) refuseGrowth(requests []*pending) []*pending {
	var allowed []*pending
	for _, p := range requests {
		if !p.plan.Traits.Has(plan.Grows) || p.who == Discarder { // Collection may be waiting for a discard.
			allowed = append(allowed, p)
			continue
		}
		seq.Shed.Add(1)
		const text = "the bucket is full, so only deletes are taken: see 'coppice status'"
		p.fail(&api.Error{Code: api.Code_OVERLOADED, Detail: text, BucketFull: true})
	}
	return allowed
}
