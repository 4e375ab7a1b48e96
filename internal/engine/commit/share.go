package commit

import (
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// The totals of "/" have a bound, so that they cannot wrap. A token that could fill the tree up to it would learn, from where it is
// refused, what all the others hold. So a token's own paths together have a far lower bound, which depends on nothing outside them.
//
// They hold no more than "/" does. So while that is within the lower bound, as in any honest tree, nothing is looked up.
const maxShare = 1 << 58

func overShare(t namespace.Totals) bool { return t.Bytes > maxShare || t.Files+t.Dirs > maxShare }

// ownPaths returns a token's own paths, or none if those cannot pass maxShare while the tree grows by so much.
// A family has the paths of its founder, so that making children gains nothing, unless that may write everywhere.
func ownPaths(draft *commitlog.Draft, who string, growth namespace.Totals) ([]string, error) {
	if who == "" || !overShare(draft.Tree.Totals().Plus(growth)) {
		return nil, nil
	}
	rows := draft.Catalog()
	rows.Meter = nil // Whether this is read depends on the totals of "/", so it must not decide whether a write is too costly.
	token, err := catalog.Tokens.Get(rows, who)
	if ancestors := token.Value.GetAncestors(); len(ancestors) > 0 {
		founder, err := catalog.Tokens.Get(rows, ancestors[0])
		if paths := access.OwnPaths(founder.Value); err != nil || len(paths) > 0 {
			return paths, err
		}
	}
	return access.OwnPaths(token.Value), err
}

// shareOf returns the totals of ownPaths.
func shareOf(draft *commitlog.Draft, who string, growth namespace.Totals) (share namespace.Totals, err error) {
	paths, err := ownPaths(draft, who, growth)
	if err != nil {
		return share, err
	}
	for _, path := range paths {
		totals, err := draft.Tree.TotalsAt(path)
		if err != nil {
			return share, err
		}
		share = share.Plus(totals)
	}
	return share, nil
}

// mayPassShare reports whether a token's writes that add at most so much must be applied in order, and so that they can be undone.
func mayPassShare(draft *commitlog.Draft, who string, growth namespace.Totals) bool {
	share, err := shareOf(draft, who, growth)
	return err != nil || overShare(share.Plus(growth))
}

// movesIntoShare is mayPassShare for a oneStep request that is a move. That adds nothing to the tree, but any amount to ownPaths if it comes from outside them.
func movesIntoShare(draft *commitlog.Draft, req *write, growth namespace.Totals) bool {
	ops := req.GetWrite().GetOps()
	move := ops[len(ops)-1].GetMove()
	if move == nil {
		return false
	}
	paths, err := ownPaths(draft, req.GetWho(), growth)
	within := slices.ContainsFunc(paths, func(own string) bool { return api.Within(move.GetFrom(), own) })
	return err != nil || len(paths) > 0 && !within
}

// withinShare does one operation, and fails if that takes its token beyond its share. One that is beyond it may still shrink.
func (tx transaction) withinShare(do func() error) error {
	before, err := shareOf(tx.draft, tx.GetWho(), namespace.Totals{})
	if err != nil {
		return err
	}
	if err := do(); err != nil {
		return err
	}
	after, err := shareOf(tx.draft, tx.GetWho(), namespace.Totals{})
	if err != nil {
		return err
	}
	if after.Bytes > max(before.Bytes, maxShare) || after.Files+after.Dirs > max(before.Files+before.Dirs, maxShare) {
		return api.Errorf(api.Code_OVER_QUOTA, "", "the paths of token %s would hold over 2^58 bytes or entries", tx.GetWho())
	}
	return nil
}

// nearShare returns the tokens whose jobs cannot be done side by side, because those may pass the share.
// Tokens can have paths in common, so each must have room for what all the jobs add.
func (b *batch) nearShare(jobs []job, all namespace.Totals) map[string]bool {
	if !overShare(b.draft.Tree.Totals().Plus(all)) {
		return nil
	}
	near := map[string]bool{}
	for _, j := range jobs {
		if _, known := near[j.who]; !known {
			near[j.who] = mayPassShare(b.draft, j.who, all)
		}
	}
	return near
}
