package commit

// dropPreconditions is the planted bug of replaying a request that passed on the tree of a lost
// swing, rather than checking it again. It is subtler than SkipRecheck: only a few checks are left out.
func dropPreconditions(requests []*pending) {
	for _, p := range requests {
		if p.outcome == nil || p.outcome.GetError() != nil {
			continue
		}
		for _, op := range p.GetWrite().GetOps() {
			switch {
			case op.GetPut() != nil:
				op.GetPut().Replace = true
			case op.GetMove() != nil:
				op.GetMove().Replace = true
			case op.GetRemove() != nil:
				op.GetRemove().Seen = 0
			}
		}
	}
}
