package recovery

// A copy from an old version, or a restore from the trash, logs the blocks of its source, which may have been lost with the root.
// But its row in the catalog says where that source was. So a rebuild takes it again, from the version that it has just replayed.
// The recovery's commit puts the result in that row, where every later replay looks: see commitlog.Log.WithRebuiltCopies.

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// recopier replays commits, and makes again each copy whose source may use a checkpoint after the base.
type recopier struct {
	log     commitlog.Log
	copies  map[uint64][]commitlog.Copy // These are keyed by the version that makes them.
	sources map[uint64]*commitlog.State // It has a key for each version that one is taken from, and the state once that has been replayed.
	made    []commitlog.Copy
}

func newRecopier(log commitlog.Log, base uint64, commits []*commitlog.Commit) (*recopier, error) {
	r := &recopier{log: log, copies: map[uint64][]commitlog.Copy{}, sources: map[uint64]*commitlog.State{}}
	for _, c := range commits {
		copies, err := c.Copies()
		if err != nil {
			return nil, err
		}
		for _, logged := range copies {
			since := logged.Value.GetVersion()
			if id := logged.Value.GetTrashId(); id != "" {
				since = trash.IDOf(id).Version
			}
			if since > base {
				r.copies[c.Number] = append(r.copies[c.Number], logged)
				r.sources[logged.Value.GetVersion()] = nil
			}
		}
	}
	return r, nil
}

// advance returns s after the commits that follow it. It skips what needs a lost block, as a server would.
func (r *recopier) advance(ctx context.Context, s *commitlog.State, commits []*commitlog.Commit) (*commitlog.State, error) {
	var run []*commitlog.Commit
	for i, c := range commits {
		copies, err := r.copyAgain(ctx, c.Number)
		if err != nil {
			return nil, err
		}
		run = append(run, c.With(copies))
		_, isSource := r.sources[c.Number]
		if !isSource && i < len(commits)-1 {
			continue
		}
		s, err = r.log.AdvancePastDamage(ctx, s, run)
		if err != nil {
			return nil, err
		}
		run = nil
		if isSource {
			r.sources[c.Number] = s
		}
	}
	return s, nil
}

// copyAgain returns a commit's copies with their replayed sources. One whose source is not all known stays as it was logged, and the check finds what that lacks.
func (r *recopier) copyAgain(ctx context.Context, version uint64) (copies []commitlog.Copy, err error) {
	for _, logged := range r.copies[version] {
		source, err := r.source(ctx, logged.Value)
		if err != nil && !block.Unreadable(err) && !namespace.Absent(err) {
			return nil, err
		}
		if source == nil || source.Form != logged.Entry.Form || source.Totals() != logged.Entry.Totals() || source.Changed != logged.Entry.Changed {
			continue
		}
		if _, why := source.FindUnknown("/"); why != nil {
			continue
		}
		logged.Entry = source
		copies = append(copies, logged)
	}
	r.made = append(r.made, copies...)
	return copies, nil
}

// source returns the entry that a row names, as the replay has it, or nil.
func (r *recopier) source(ctx context.Context, row *catalog.ExternalSubtree) (*namespace.Entry, error) {
	s := r.sources[row.GetVersion()]
	if s == nil {
		return nil, nil
	}
	if id := row.GetTrashId(); id != "" {
		item, err := r.log.TrashReader(ctx).Get(s.Trash, trash.IDOf(id))
		return item.Entry, err
	}
	found, err := namespace.NewReader(r.log.BlockStore.Urgent(ctx)).Lookup(s.Root, row.GetPath())
	if err != nil {
		return nil, err
	}
	return found.Entry, nil
}

// rebuiltRow returns the change that has later replays take a copy from an entry in packs of this number.
func rebuiltRow(made commitlog.Copy, entry *namespace.Entry, packs uint64) catalog.Change {
	row := proto.CloneOf(made.Value)
	row.Rebuilt = packs
	return catalog.Externals.SetWithEntry(made.Key, row, entry)
}

// writeCopies stores copies that have been made again, and returns the rows for the commit that follows head.
func writeCopies(ctx context.Context, log commitlog.Log, head uint64, copies []commitlog.Copy) (rows []catalog.Change, err error) {
	packer := log.NewPacker(ctx, block.WriteLease{Number: head, Nonce: commitlog.Nonce()})
	for _, made := range copies {
		entry, err := packer.Checkpoint(made.Entry)
		if err != nil {
			return nil, errors.Join(err, packer.Wait())
		}
		rows = append(rows, rebuiltRow(made, &entry, head))
	}
	packer.Flush()
	for _, pack := range packer.Packs {
		rows = append(rows, catalog.Packs.Set(pack.ID.String(), &catalog.Pack{Added: head + 1, Size: pack.Size}))
	}
	return rows, packer.Wait()
}
