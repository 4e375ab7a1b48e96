package recovery

// Without the root's top block nothing can be read or written. But that block is only the outcome of commits, and history may still have them:
//
//	base ──── checkpoints that lack the root ──── newest ── tail ── the recovery's commit
//	  └─────────────── replay, and write out ───────┘               names that in the place of newest
//
// The collector takes each checkpoint to be built on the one before. So that commit removes those in between from the catalog,
// and history then finds their versions by a replay from base.
//
// The tail is left for the servers to replay. It may change another block that is lost, and they can go on without that, but no checkpoint can.
// So if an earlier commit changes such a block, nothing is written. The recovery's commit names base itself, and all the commits since are the tail.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// replyLimits need not be those of the servers, since it is always safe to forget an outcome.
var replyLimits = commitlog.ReplyLimits{Age: time.Hour, Bytes: 192 << 20}

// rebuilt is the state of the newest checkpoint, with a tree that comes from an earlier one.
type rebuilt struct {
	state  *commitlog.State // If it is nil, no checkpoint can be made, and the servers will start from base.
	head   *commitlog.State // This is state after its tail.
	base   *commitlog.Checkpoint
	trash  trash.Stored     // The state's trash is built on this.
	copies []commitlog.Copy // These have been made again.
	packs  []catalog.Change // The head's catalog may lack these rows.
	ranges []catalog.Change // These rows are set again.
	retake []catalog.Change // These are the rows of the copies that could not be made again.
}

// readRoot fails if a tree's top block cannot be read.
func readRoot(ctx context.Context, log commitlog.Log, root *namespace.Entry) error {
	if root.Children.Empty() {
		return nil
	}
	_, err := namespace.NewReader(log.BlockStore.Urgent(ctx)).Root(root.Children)
	return err
}

// rebuild replays up to a state that lacks its root, from the newest checkpoint that has one. The log must have been guided by that state.
func rebuild(ctx context.Context, log commitlog.Log, rootless *commitlog.State) (*rebuilt, error) {
	newest := rootless.Checkpoint
	base, err := checkpointWithRoot(ctx, log, rootless)
	if err != nil {
		return nil, err
	}
	commits, err := log.Between(ctx, rootless, base.Number, newest.Number)
	if err != nil {
		return nil, err
	}
	commits, err = log.WithRebuiltCopies(ctx, rootless, commits)
	if err != nil {
		return nil, err
	}
	tail := rootless.Since(newest.Number)
	all := slices.Concat(commits, tail)
	recopier, err := newRecopier(log, base.Number, all)
	if err != nil {
		return nil, err
	}
	replayed, err := log.Start(ctx, base)
	if err != nil {
		return nil, err
	}
	replayed, err = recopier.advance(ctx, replayed, commits)
	if err != nil {
		return nil, err
	}

	r := &rebuilt{base: base, trash: base.Trash}
	trashKept := keepsTrash(ctx, log, rootless, all, replayed.Trash)
	if replayed.Damage == nil {
		r.state, err = log.Start(ctx, newest)
		if err != nil {
			return nil, err
		}
		r.state.Root = replayed.Root
		if trashKept { // The newest may have lost nodes with the root.
			r.state.Trash = replayed.Trash
		} else {
			r.trash = newest.Trash
		}
	}
	r.head, err = recopier.advance(ctx, cmp.Or(r.state, replayed), tail)
	if err != nil {
		return nil, err
	}
	r.copies = recopier.made
	r.retake, err = retakeRows(log.Catalog(ctx, rootless), recopier.unmade)
	if err != nil {
		return nil, err
	}
	r.ranges, err = copiedRanges(all)
	if err != nil {
		return nil, err
	}
	if r.state != nil {
		return r, nil
	}
	if !trashKept || !commit.LeavesRoomToDiscard(r.head) {
		return nil, replayed.Damage
	}
	r.packs, err = packsOfRecoveries(log.Catalog(ctx, rootless), all)
	if err != nil {
		return nil, err
	}
	return r, nil
}

// copiedRanges returns the rows that some commits made for copied ranges of files.
// A later checkpoint may have moved the extents of such a row into the pack that is lost.
func copiedRanges(commits []*commitlog.Commit) (rows []catalog.Change, err error) {
	for _, c := range commits {
		for _, change := range c.Rows {
			row, err := catalog.Externals.SetBy(change)
			if err != nil {
				return nil, err
			}
			if row.Value != nil && row.Value.GetVersion() == 0 && row.Entry.Form == namespace.Large {
				rows = append(rows, change)
			}
		}
	}
	return rows, nil
}

// packsOfRecoveries returns the rows that b has for the packs of each checkpoint that a recovery among commits has named.
// If it had rebuilt that, a replay from an earlier one does not learn of them, and a copy may still use them.
func packsOfRecoveries(b catalog.Catalog, commits []*commitlog.Commit) (rows []catalog.Change, err error) {
	for _, c := range commits {
		if !madeByRecovery(c) {
			continue
		}
		for _, pack := range c.Checkpoint.Packs {
			row, err := catalog.Packs.Get(b, pack.ID.String())
			if err != nil {
				return nil, err
			}
			if row.Value != nil {
				rows = append(rows, catalog.Packs.Set(row.Key, row.Value))
			}
		}
	}
	return rows, nil
}

// keepsTrash reports whether s keeps every node of a trash from before some commits. An older binary's collections kept only the newest checkpoint's.
func keepsTrash(ctx context.Context, log commitlog.Log, s *commitlog.State, since []*commitlog.Commit, t trash.Trash) bool {
	if !slices.ContainsFunc(since, condemns) {
		return true
	}
	const patience = time.Hour // A node that is missing fails at once.
	src := keptSource{log.BlockStore.Scan(ctx, patience), log.Catalog(ctx, s)}
	for _, err := range trash.NewReader(src).Scan(t, trash.Range{To: trash.Newest}) {
		if err != nil {
			return false
		}
	}
	return true
}

// keptSource refuses the blocks of a pack that has been condemned, even if that has yet to be deleted.
type keptSource struct {
	block.Source
	catalog catalog.Catalog
}

func (s keptSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	pack, _, err := s.catalog.Locate(ref)
	if err != nil {
		return nil, err
	}
	kept, err := catalog.Packs.Has(s.catalog, pack.String())
	if err != nil {
		return nil, err
	}
	if !kept {
		return nil, catalog.Collected(ref)
	}
	return s.Source.Load(ref, decode)
}

// checkpointWithRoot returns the newest checkpoint whose root can be read, among those that history keeps before that of s.
func checkpointWithRoot(ctx context.Context, log commitlog.Log, s *commitlog.State) (*commitlog.Checkpoint, error) {
	b := log.Catalog(ctx, s)
	horizon, err := b.Horizon()
	if err != nil {
		return nil, err
	}
	for later := s.Checkpoint; ; {
		checkpoint, err := commitlog.CheckpointAt(b, later.Number-1)
		if err != nil {
			return nil, err
		}
		if checkpoint == nil || checkpoint.Number < horizon {
			return nil, api.Errorf(api.Code_CORRUPT, "", "no checkpoint of history has its root")
		}
		if err := readRoot(ctx, log, checkpoint.Root); !block.Unreadable(err) {
			return checkpoint, err
		}
		later = checkpoint
	}
}

// forChecking returns the head with the base and the stored trash that it is built on, which a check takes for the live ones.
// Its catalog has no later checkpoint, so that a check does not blame the versions that will be rebuilt.
func (r *rebuilt) forChecking(ctx context.Context, log commitlog.Log) (*commitlog.State, error) {
	rows, err := r.forgetLater(log.Catalog(ctx, r.head))
	if err != nil {
		return nil, err
	}
	rows = append(rows, r.packs...)
	if r.state != nil {
		rows = append(rows, catalog.Checkpoints.Delete(catalog.Descending(r.state.Number)))
	}
	for _, made := range r.copies {
		rows = append(rows, rebuiltRow(made, made.Entry, r.head.Number))
	}
	d := commitlog.NewDraft(log.BlockStore.Urgent(ctx), r.head)
	scratch := &commitlog.Commit{ID: r.head.Head, TimeMs: r.head.TimeMs, Checkpoint: r.head.Checkpoint}
	if err := errors.Join(d.Begin(scratch), d.Set(rows...)); err != nil {
		return nil, err
	}
	state := *r.head
	state.Catalog = d.Freeze().Catalog
	state.Base = r.base.Number
	state.Checkpoint = new(*state.Checkpoint)
	state.Checkpoint.Trash = r.trash
	state.Checkpoint.Trash.Floor = state.Trash.Floor
	return &state, nil
}

// write stores the copies and the checkpoint. It returns that, and the rows for the commit that names it.
func (r *rebuilt) write(ctx context.Context, log commitlog.Log) (*commitlog.Checkpoint, []catalog.Change, error) {
	rows, err := r.forgetLater(log.Catalog(ctx, r.head))
	if err != nil {
		return nil, nil, err
	}
	copies, err := writeCopies(ctx, log, r.head.Number, r.copies)
	if err != nil {
		return nil, nil, err
	}
	rows = slices.Concat(rows, r.packs, r.ranges, copies, r.retake)
	if r.state == nil {
		return r.base, rows, nil
	}
	replies, err := log.ReplyCache(ctx, r.state, replyLimits)
	if err != nil {
		return nil, nil, err
	}
	packer := log.NewPacker(ctx, block.WriteLease{Number: r.state.Number, Nonce: commitlog.Nonce()})
	checkpoint, err := packer.CheckpointState(ctx, r.state, replies.Snapshot(r.state.TimeMs, 0))
	return checkpoint, rows, errors.Join(err, packer.Wait())
}

// forgetLater returns the changes that remove from the catalog all that was derived from the checkpoints after the base.
func (r *rebuilt) forgetLater(b catalog.Catalog) ([]catalog.Change, error) {
	var rows []catalog.Change
	for row, err := range catalog.Checkpoints.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		number := ^catalog.Number(row.Key)
		if number <= r.base.Number {
			break
		}
		if r.state == nil || number != r.state.Number {
			rows = append(rows, catalog.Checkpoints.Delete(row.Key))
		}
	}
	for row, err := range catalog.NamedTrees.Scan(b, catalog.Ascending(r.base.Number+1)) {
		if err != nil {
			return nil, err
		}
		rows = append(rows, catalog.NamedTrees.Delete(row.Key))
	}
	for name, err := range catalog.Names.Scan(b, "") {
		if err != nil {
			return nil, err
		}
		if version := name.Value.GetVersion(); version > r.base.Number { // It needs a tree of its own again.
			rows = append(rows, catalog.NewNames.Set(catalog.Ascending(version), &catalog.NewName{TimeMs: r.head.TimeMs}))
		}
	}
	return rows, nil
}
