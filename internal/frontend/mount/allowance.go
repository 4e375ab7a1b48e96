//go:build linux

package mount

import (
	"syscall"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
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
}

func allowanceOf(info client.Info) allowance {
	a := info.Allowance
	return allowance{
		write:   a.GetWrite(),
		delete:  a.GetDelete(),
		exist:   info.Entry != nil || a.GetEntries() > 0,
		maxSize: info.GetSize() + a.GetBytes(),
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
func (f *fileSystem) permit(n *node, i intent) error {
	at := f.nodes.stateOf(n)
	if at.gone != nil || at.allowance.check(i) == nil {
		return nil
	}
	err := f.renewAllowance(n)
	if f.removed(n) {
		return nil
	}
	if err != nil {
		return err
	}
	return f.nodes.stateOf(n).allowance.check(i)
}

// permitNew returns the allowance of a file that is about to be created, unless that would be refused.
func (f *fileSystem) permitNew(dir *node, name string) (allowance, error) {
	if a := f.nodes.stateOf(dir).allowance; a.check(intent{}) == nil {
		return a, nil
	}
	s, err := f.statChild(dir, name)
	if err != nil {
		return allowance{}, err
	}
	return s.allowed, s.allowed.check(intent{})
}

// renewAllowance asks a server about the path that n would be saved to.
func (f *fileSystem) renewAllowance(n *node) error {
	at := f.nodes.stateOf(n)
	var path string
	if at.pending() {
		dir, err := f.locate(at.parent)
		if err != nil {
			return err
		}
		path = api.Join(dir.path, at.name)
	} else {
		s, err := f.locate(n)
		if err != nil {
			return err
		}
		path = s.path
	}
	info, err := f.view.WithAllowances().Stat(f.ctx, path)
	if err != nil && !client.Absent(err) {
		return err
	}
	f.nodes.locked(func() { n.state.allowance = allowanceOf(info) })
	return nil
}
