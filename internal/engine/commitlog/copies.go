package commitlog

import (
	"cmp"
	"context"
	"slices"

	"github.com/coppicefs/coppice/internal/core/catalog"
)

// Copy is a change whose entry was taken from an earlier version, or from its trash. The commit names that entry's blocks, as the source had them.
type Copy struct {
	catalog.Item[*catalog.ExternalSubtree]
	Index int // of the change in its commit
}

// Copies returns those that c makes.
func (c *Commit) Copies() (copies []Copy, err error) {
	rows := map[string]catalog.Item[*catalog.ExternalSubtree]{}
	for _, change := range c.Rows {
		row, err := catalog.Externals.SetBy(change)
		if err != nil {
			return nil, err
		}
		if row.Value.GetVersion() != 0 {
			rows[row.Key] = row
		}
	}
	for i := 0; i < len(c.Changes) && len(copies) < len(rows); i++ {
		if row, found := rows[catalog.ChangeKey(c.Number, i)]; found {
			copies = append(copies, Copy{row, i})
		}
	}
	return copies, nil
}

// RebuiltCopies returns the copies of c that a recovery has written again, or left to be retaken, as a later catalog has them.
func (c *Commit) RebuiltCopies(b catalog.Catalog) (rebuilt []Copy, err error) {
	copies, err := c.Copies()
	if err != nil || len(copies) == 0 {
		return nil, err
	}
	for row, err := range catalog.Externals.Scan(b, copies[0].Key) { // There may be thousands, and a scan reads ahead.
		if err != nil {
			return nil, err
		}
		i, found := slices.BinarySearchFunc(copies, row.Key, func(logged Copy, key string) int { return cmp.Compare(logged.Key, key) })
		if found && (row.Value.GetRebuilt() != 0 || row.Value.GetRetake()) {
			if row.Value.GetRetake() {
				row.Entry = copies[i].Entry // A checkpoint may have moved what the row holds.
			}
			rebuilt = append(rebuilt, Copy{row, copies[i].Index})
		}
		if row.Key >= copies[len(copies)-1].Key {
			break
		}
	}
	return rebuilt, nil
}

// With returns c for a replay in which these copies take their content from their own entries.
func (c *Commit) With(copies []Copy) *Commit {
	if len(copies) == 0 {
		return c
	}
	mended := *c
	mended.Changes = slices.Clone(c.Changes)
	for _, taken := range copies {
		change := &mended.Changes[taken.Index]
		change.Entry = change.Entry.WithContentOf(taken.Entry)
	}
	return &mended
}

// WithRebuiltCopies returns commits of the history of s as they must be replayed.
func (l Log) WithRebuiltCopies(ctx context.Context, s *State, commits []*Commit) ([]*Commit, error) {
	b := l.Catalog(ctx, s)
	mended := slices.Clone(commits)
	for i, c := range commits {
		if c.Epoch.Era() == s.Head.Epoch.Era() {
			break // No recovery has come since, so the catalog need not be read.
		}
		c = c.unskimmed()
		rebuilt, err := c.RebuiltCopies(b)
		if err != nil {
			return nil, err
		}
		mended[i] = c.With(rebuilt)
		if len(rebuilt) > 0 {
			mended[i].retakes = slices.DeleteFunc(rebuilt, func(taken Copy) bool { return !taken.Value.GetRetake() })
		}
	}
	return mended, nil
}
