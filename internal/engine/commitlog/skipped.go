package commitlog

// A tail whose replay skips changes cannot be checkpointed as it is, and it must not fill, or all writes would stop.
// So in the end a checkpoint stores a placeholder for each unknown node, and a named version keeps the tail:
//
//	base ── commits, some skipped ── kept version ── an empty commit ── …
//	                                      ▲                 │
//	                                      └─ placeholders ◀─┘ its checkpoint
//
// Invariants:
//   - A placeholder fails every use, as the unknown node did. So its entries never pass for absent, and never change.
//   - The kept version is no checkpoint, so it is opened by a replay, which is whole once the block is back.
//   - Only an operator releases that name, or gives up a placeholder's entries.

import (
	"context"
	"fmt"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// SkippedName is the name that keeps a version for placeholders.
func SkippedName(version uint64) string { return fmt.Sprint(api.SkippedPrefix, version) }

// Placeholders returns those for all that is unknown in s. They name a version that has the same tree and trash.
func (s *State) Placeholders(version uint64) *namespace.Placeholders {
	p := namespace.NewPlaceholders()
	p.Add(s.Root, version, "/")
	for item := range trash.NewReader(nil).Recent(s.Trash) {
		p.Add(item.Entry, version, item.ID.String())
	}
	return p
}

// KeepSkipped returns the rows that keep a version for placeholders.
func KeepSkipped(version uint64, timeMs int64) []catalog.Change {
	name := SkippedName(version)
	return []catalog.Change{
		catalog.Names.Set(name, &catalog.Name{Version: version, TimeMs: timeMs}),
		catalog.Holds.Set(catalog.HoldKey(version, catalog.Names.Key(name)), new(catalog.Hold)),
	}
}

// PrecedesPlaceholders reports whether s is not yet built on its newest checkpoint, and that has placeholders.
// S may then allow a change that could not be replayed there.
func (s *State) PrecedesPlaceholders() bool {
	if s.Base == s.Checkpoint.Number {
		return false
	}
	key := catalog.Names.Key(SkippedName(s.Checkpoint.Number - 1))
	return slices.ContainsFunc(s.Since(s.Checkpoint.Number), func(c *Commit) bool {
		return slices.ContainsFunc(c.Rows, func(row catalog.Change) bool { return row.Key == key })
	})
}

// KeptTail is a version that is kept for placeholders, ready to be replayed.
type KeptTail struct {
	start   *State
	commits []*Commit
}

// KeptTail fetches the commits of a version that s keeps.
func (l Log) KeptTail(ctx context.Context, s *State, number uint64) (*KeptTail, error) {
	if written, err := catalog.NamedTrees.Has(l.Catalog(ctx, s), catalog.Ascending(number)); written || err != nil {
		v, err := l.Open(ctx, s, number, nil, "/") // Somebody else has named it too, and its commits may be gone.
		if err != nil {
			return nil, err
		}
		return &KeptTail{start: &State{Version: *v, Checkpoint: s.Checkpoint}}, nil
	}
	checkpoint, err := CheckpointAt(l.Catalog(ctx, s), number)
	if err != nil {
		return nil, err
	}
	if checkpoint == nil {
		return nil, expired(number)
	}
	commits, err := l.Between(ctx, s, checkpoint.Number, number)
	if err != nil {
		return nil, err
	}
	commits, err = l.WithRebuiltCopies(ctx, s, commits)
	if err != nil {
		return nil, err
	}
	return &KeptTail{&State{Version: checkpoint.state().Version, Checkpoint: s.Checkpoint}, commits}, nil
}

// Replay builds a kept version with the blocks that there are now. Its state has no catalog, and only the tail's items in its trash.
func (l Log) Replay(ctx context.Context, tail *KeptTail) (*State, error) {
	return l.advance(ctx, l.BlockStore.Scan(ctx, scanTimeout), tail.start, tail.commits, replayOptions{pastDamage: true})
}
