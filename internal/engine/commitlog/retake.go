package commitlog

// A copy from an old version logs the blocks of its source, which may be lost with a checkpoint. A recovery then writes
// the copy again, unless its source needs another lost block. In that case each replay retakes the copy from the version
// that it has just built. So the copy is whole as soon as either block is back, in the live tree and in old versions alike.
//
// No checkpoint lies between the source and such a copy, since none could hold what the source lacks.

import (
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// Source returns what a copy was taken from, as a replay of that version has it. It returns nil if that cannot be found.
func (c Copy) Source(src block.Source, s *State) (*namespace.Entry, error) {
	source, err := c.lookUp(src, s)
	if err != nil && !block.Unreadable(err) && !namespace.Absent(err) {
		return nil, err
	}
	if err != nil || source == nil || source.Form != c.Entry.Form || source.Totals() != c.Entry.Totals() || source.Changed != c.Entry.Changed {
		source = nil
	}
	return source, nil
}

func (c Copy) lookUp(src block.Source, s *State) (*namespace.Entry, error) {
	top, path := s.Root, c.Value.GetPath()
	if id, part := api.SplitTrashID(c.Value.GetTrashId()); id != "" {
		item, err := trash.NewReader(src).Get(s.Trash, trash.IDOf(id))
		if err != nil || item.Entry == nil || part == "" {
			return item.Entry, err
		}
		top, path = item.Entry, part
	}
	found, err := namespace.NewReader(src).Lookup(top, path)
	return found.Entry, err
}

// Retaken returns c with its source in s, if that is all known or the top block of c's own entry is lost.
func (c Copy) Retaken(src block.Source, s *State) (Copy, error) {
	source, err := c.Source(src, s)
	if source == nil {
		return c, err
	}
	if _, why := source.FindUnknown("/"); why != nil {
		if c.Entry.Children.Empty() {
			return c, nil
		}
		if _, err := namespace.NewReader(src).Root(c.Entry.Children); !block.Unreadable(err) {
			return c, err
		}
	}
	c.Entry = source
	return c, nil
}

// retakeSources has a key for each version that a replay retakes a copy from, and the state once it has built that.
type retakeSources map[uint64]*State

func retakeSourcesOf(commits []*Commit) (sources retakeSources) {
	for _, c := range commits {
		for _, taken := range c.retakes {
			if sources == nil {
				sources = retakeSources{}
			}
			sources[taken.Value.GetVersion()] = nil
		}
	}
	return sources
}

// next returns the commit that follows a draft, as it must be replayed there.
func (sources retakeSources) next(d *Draft, src block.Source, c *Commit) (*Commit, error) {
	if _, wanted := sources[d.state.Number]; wanted {
		sources[d.state.Number] = d.Freeze()
	}
	copies := slices.Clone(c.retakes)
	for i, logged := range copies {
		s := sources[logged.Value.GetVersion()]
		if s == nil {
			continue
		}
		var err error
		copies[i], err = logged.Retaken(src, s)
		if err != nil {
			return nil, err
		}
	}
	return c.With(copies), nil
}
