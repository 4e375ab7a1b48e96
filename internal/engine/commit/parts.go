package commit

// A busy mount finishes many files in one tentative write. Each of those finishes can be repeated, so the write need
// not be all or nothing, and its operations are applied as jobs of their own, beside those of other writes. If all
// succeed the write has its outcome. If not, it is tried whole, as any transaction is.

import "github.com/coppicefs/coppice/api"

// split returns a request for each operation of p, or nil if p cannot be applied in parts.
func (p *pending) split() []pending {
	w := p.GetWrite()
	if !w.GetTentative() || p.count == 1 || w.GetDescribe() || p.GetAmendment() != nil || len(p.GetStarts()) > 0 {
		return nil
	}
	parts := make([]pending, p.count)
	for i, op := range w.GetOps() {
		part := &parts[i]
		part.write = write{plan: p.plan.Part(i), sent: p.sent, refusal: p.refusal}
		patch := op.GetPatch()
		if patch.GetSave().GetStage() != api.Save_FINISHED || !part.plan.OneStep || !changesNothingElse(patch) {
			return nil
		}
		part.Request = &Request{Who: p.who, Rights: p.GetRights(), Write: &api.Write{
			Client: w.GetClient(), Sequence: w.GetSequence(), Awaited: w.GetAwaited(), Since: w.GetSince(),
			Fence: w.GetFence(), ReadLease: w.GetReadLease(), Origin: w.GetOrigin(), Ops: w.GetOps()[i : i+1],
		}}
		part.who, part.count, part.whole = p.who, 1, p
		part.founder = p.founder
	}
	return parts
}

func changesNothingElse(finish *api.Patch) bool {
	save := finish.GetSave()
	return len(finish.GetEdits()) == 0 && finish.GetMetadata() == nil && !finish.GetCreate() &&
		!save.GetRewrite() && !save.GetPartial()
}

// recordPart takes the result of one part. It reports false if that was the last, and the write must be tried whole.
func (b *batch) recordPart(part *pending, r *result) bool {
	p := part.whole
	if r.outcome != nil {
		r.effects.appendTo(b.draft)
		b.notePatches(part, r.outcome.GetPatched())
	}
	part.outcome = r.outcome
	p.partsLeft--
	if p.partsLeft > 0 {
		return true
	}
	for i := range p.parts {
		if p.parts[i].outcome == nil {
			p.parts = nil
			return false
		}
	}
	b.logOutcome(p, p.parts[len(p.parts)-1].outcome, "")
	return true
}
