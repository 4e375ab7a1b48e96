//go:build linux

package mount

import (
	"context"
	"syscall"

	"github.com/coppicefs/coppice/internal/sdk/lease"
)

// allowance is what the token's rights and the quotas let this mount do to a file.
//
// Few programs check what close returns, so open and write refuse what a save
// would. Every lookup brings an allowance, and a request that it permits costs
// nothing more. A request is refused only on a fresh one. The commit has the last word.
type allowance struct {
	write   bool
	delete  bool
	exist   bool   // The file exists, or a quota has room for one more entry.
	maxSize uint64 // The largest that the file may be.
	old     bool   // It is from memory, and a quota above the subtree may have filled since.
}

func allowanceOf(answer lease.Answer) allowance {
	found := answer.Found
	a := found.GetAllowance()
	return allowance{
		write:   a.GetWrite(),
		delete:  a.GetDelete(),
		exist:   found.GetEntry() != nil || a.GetEntries() > 0,
		maxSize: found.GetEntry().GetSize() + a.GetBytes(),
		old:     answer.Leased,
	}
}

// intent is a change that is about to be made to a file.
type intent struct {
	size    uint64 // The size that the file grows to, or 0 if it does not grow.
	discard bool   // All of a stored file is thrown away, which takes the right to delete it.
}

func (a allowance) check(i intent) error {
	switch {
	case !a.write, i.discard && !a.delete:
		return syscall.EACCES
	case !a.exist, i.size > a.maxSize:
		return syscall.EDQUOT
	}
	return nil
}

// permit returns nil unless a save of the change would be refused.
func (f *fileNames) permit(ctx context.Context, n *node, i intent) error {
	if a := f.table.stateOf(n).allowance; !a.old && a.check(i) == nil {
		return nil
	}
	_, err := f.lookBy(ctx, n, f.leases.Ask)
	if isGone(err) {
		return nil // No quota applies to the trash.
	}
	if err != nil {
		return err
	}
	return f.table.stateOf(n).allowance.check(i)
}
