package commitlog

import (
	"slices"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// Version is the tree as of one commit. It is immutable.
type Version struct {
	Number  uint64
	TimeMs  int64
	Root    *namespace.Entry
	Base    uint64 // the checkpoint that it was built on; what changed since is in memory
	Changes int    // how many those are
	// TailWeight is about the memory that the commits since Base take, with the nodes that they have made dirty.
	TailWeight int
	// Partial says that it is right only for the directory that it was opened for.
	Partial bool
	// Scope is all that may be read of it. The directories that lead there are right but for their entries and totals.
	Scope catalog.Scope
	// Damage is set if a replay has skipped a change, because a block is damaged or missing. What that touched cannot
	// be read, and all else is right: see namespace.Editor.Skip. A checkpoint of such a version needs placeholders.
	Damage error
	// Missing has a block of each pack that the replay has not waited for. The store may only be hiding them.
	Missing []block.Ref
}

// State is a version together with its trash, its catalog, and the commits that made it. It is immutable.
type State struct {
	Version
	Head         ID
	Trash        trash.Trash
	Catalog      catalog.Tree
	CatalogSince uint64      // that of the checkpoint Base
	Checkpoint   *Checkpoint // the newest, which may be newer than Base: see Log.Reload
	TailCommits  int         // This is how many commits there are since Base.
	tail         *link
}

// link is a list of the commits since Base, newest first.
type link struct {
	commit *Commit
	older  *link
}

// Since returns the commits after a version, which must not be older than s.Base.
func (s *State) Since(version uint64) []*Commit {
	var commits []*Commit
	for l := s.tail; l != nil && l.commit.Number > version; l = l.older {
		commits = append(commits, l.commit)
	}
	slices.Reverse(commits)
	return commits
}

// AddMoves brings an index of the moves in the history of s up to s, and returns it. If it is nil, or the commits
// that it lacks are no longer in memory, the result is a new one of this size that starts at s.Base.
func (s *State) AddMoves(moves *namespace.Moves, bytes int) *namespace.Moves {
	if moves == nil || moves.Version() < s.Base {
		moves = namespace.NewMoves(s.Base, bytes)
	}
	for _, c := range s.Since(moves.Version()) {
		moves.Add(c.Number, c.Changes)
	}
	return moves
}

// Draft is a State being carried forward. The committer and the followers both
// go through it, so that they cannot disagree on what a commit means.
type Draft struct {
	// RowMeter counts the rows that are set, and those that are read while CountReads is true.
	RowMeter catalog.Meter
	// CountReads must be false while several goroutines read the catalog.
	CountReads bool
	// Logged is about the size of the changes and rows that Record and Set have added.
	Logged int

	Tree   *namespace.Editor
	rows   btree.Editor[catalog.Row]
	trash  trash.Editor
	state  State
	commit *Commit
	kept   int // So much of Tree.Kept is in state.TailWeight.

	// For Replay: a source that never waits, and what to do about paths on which it lacks a block.
	quick      block.Source
	fetch      func(cold []string)
	fetchSpots func(cold []namespace.Spots)
	replayOptions
}

// NewDraft starts from s, and reads through src.
func NewDraft(src block.Source, s *State) *Draft {
	return &Draft{
		Tree:  namespace.NewEditor(namespace.NewReader(src), s.Root),
		rows:  btree.NewEditor(catalog.Open(src, s.Catalog).Reader),
		trash: trash.NewEditor(),
		state: *s,
		quick: src,
	}
}

// Catalog returns the catalog as it stands. It is good until the next edit.
func (d *Draft) Catalog() catalog.Catalog {
	b := catalog.Catalog{Reader: d.rows.Reader, Tree: d.state.Catalog}
	if d.CountReads {
		b.Meter = &d.RowMeter
	}
	return b
}

// Begin starts on c, which so far needs only its number, time and checkpoint.
func (d *Draft) Begin(c *Commit) error {
	d.commit, d.state.Number, d.state.TimeMs = c, c.Number, c.TimeMs
	d.Tree.Begin(c.Number, c.TimeMs)
	d.Tree.BeforeFormat6 = c.OldFormat != 0 && c.OldFormat < 6
	if c.Checkpoint.Number <= d.state.Checkpoint.Number && c.Epoch.StartsEra() {
		d.state.Checkpoint = c.Checkpoint // A recovery may have rebuilt it, or withdrawn the later ones. The catalog has had its rows already.
	}
	if c.Checkpoint.Number <= d.state.Checkpoint.Number {
		return nil
	}
	d.state.Checkpoint = c.Checkpoint
	return d.apply(c.Checkpoint.rows()...)
}

func (d *Draft) apply(rows ...catalog.Change) (err error) {
	for _, row := range rows {
		if row.Delete {
			err = d.rows.Delete(&d.state.Catalog, row.Key)
		} else {
			err = d.rows.Put(&d.state.Catalog, row.Key, row.Row)
		}
		if err != nil {
			break
		}
	}
	return err
}

// Set changes the catalog, as part of the commit begun.
func (d *Draft) Set(rows ...catalog.Change) error {
	const workPerRow = 1 << 10
	d.RowMeter.Work += workPerRow * len(rows)
	for i := range rows {
		d.Logged += rows[i].Size()
	}
	d.commit.Rows = append(d.commit.Rows, rows...)
	return d.apply(rows...)
}

// Record adds to the commit begun what an operation on d.Tree did.
func (d *Draft) Record(effect namespace.Effect, who string) error {
	if effect.Type == 0 {
		return nil
	}
	effect.Who = who
	d.Logged += effect.Size()
	d.Append(&effect)
	return nil
}

// Append is Record, for an effect that has its Who and whose size the caller has counted.
func (d *Draft) Append(effect *namespace.Effect) {
	if effect.Type != 0 {
		d.commit.Changes = append(d.commit.Changes, effect.Change)
		d.addToTrash(len(d.commit.Changes)-1, effect.Displaced)
	}
}

// addToTrash derives an item from a change. It is not logged, as its entry may not be written out yet.
// Calls must come in order of index.
func (d *Draft) addToTrash(index int, displaced *namespace.Entry) {
	c := &d.commit.Changes[index]
	if !c.Trash || displaced == nil {
		return
	}
	at := trash.Position{ID: trash.ID{Version: d.commit.Number, Index: uint32(index)}, TimeMs: d.commit.TimeMs}
	d.trash.Add(&d.state.Trash, trash.Item{
		Position: at, Path: c.Path, Who: c.Who, Origin: c.Origin, Replaced: c.Type != namespace.Remove, Entry: displaced,
	})
}

// Trashed returns an item of the trash as it stands. If there is none, its Entry is nil.
func (d *Draft) Trashed(id trash.ID) (trash.Item, error) {
	return trash.NewReader(d.rows.Source).Get(d.state.Trash, id)
}

// TrashFloor returns a version before which all items of the trash have expired.
func (d *Draft) TrashFloor() uint64 { return d.state.Trash.Floor.ID.Version }

// Untrash takes an item out of the trash, as part of the commit begun.
func (d *Draft) Untrash(r trash.Removal) {
	d.commit.Untrashed = append(d.commit.Untrashed, r)
	d.trash.Remove(&d.state.Trash, r)
}

// ExpireTrash has the items before floor expire at the end of the commit begun.
func (d *Draft) ExpireTrash(floor trash.Position) {
	if old := d.commit.TrashFloor; old == nil || old.ID.Before(floor.ID) {
		d.commit.TrashFloor = &floor
	}
}

// Mark returns a function that undoes whatever is done after this call.
// It makes the edits that follow copy their paths again, so it is not free.
func (d *Draft) Mark() (undo func()) {
	s, c := d.Freeze(), d.commit
	undoTree, logged := d.Tree.Mark(), d.Logged
	changes, rows := len(c.Changes), len(c.Rows)
	untrashed, floor := len(c.Untrashed), c.TrashFloor
	return func() {
		undoTree()
		d.Logged = logged
		d.state.Trash = s.Trash
		c.Untrashed = c.Untrashed[:untrashed]
		c.TrashFloor = floor
		d.state.Catalog = s.Catalog
		c.Changes = slices.Delete(c.Changes, changes, len(c.Changes))
		c.Rows = slices.Delete(c.Rows, rows, len(c.Rows))
	}
}

// End finishes the commit begun, which must be sealed by now.
func (d *Draft) End() {
	if floor := d.commit.TrashFloor; floor != nil {
		d.state.Trash.Expire(*floor)
	}
	d.state.Head, d.state.tail = d.commit.ID, &link{d.commit, d.state.tail}
	d.state.TailCommits++
	d.state.Changes += len(d.commit.Changes)
	d.state.TailWeight += d.commit.Weight() + d.Tree.Kept() - d.kept
	d.kept = d.Tree.Kept()
}

// Freeze returns the state as it stands. Later edits will not change it.
func (d *Draft) Freeze() *State {
	d.rows.Freeze()
	d.trash.Freeze()
	d.state.Root = d.Tree.Freeze()
	return new(d.state)
}
