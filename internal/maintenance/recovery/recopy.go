package recovery

// A copy from an old version, or a restore from the trash, logs the blocks of its source, which may have been lost with the root.
// But its row in the catalog says where that source was. So a rebuild takes it again, from the version that it has just replayed.
// The recovery's commit puts the result in that row, where every later replay looks: see commitlog.Log.WithRebuiltCopies.

import (
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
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
	unmade  []commitlog.Copy // Their sources need a lost block.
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
			if id, _ := api.SplitTrashID(logged.Value.GetTrashId()); id != "" {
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
		copies, err := r.copyAgain(ctx, c)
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

// copyAgain returns a commit's copies with their replayed sources. One whose source is not all known cannot be written.
// It is left for each replay to retake, and the check finds what it lacks as it was logged.
func (r *recopier) copyAgain(ctx context.Context, c *commitlog.Commit) (copies []commitlog.Copy, _ error) {
	src := r.log.BlockStore.Urgent(ctx)
	for _, taken := range r.copies[c.Number] {
		s := r.sources[taken.Value.GetVersion()]
		if s == nil {
			continue
		}
		source, err := taken.Source(src, s)
		if err != nil {
			return nil, err
		}
		switch {
		case source != nil && isKnown(source):
			taken.Entry = source
			r.made = append(r.made, taken)
		case s.Damage != nil:
			r.unmade = append(r.unmade, taken)
			taken.Entry = taken.Entry.WithContentOf(c.Changes[taken.Index].Entry) // An earlier recovery may have written it.
			taken, err = taken.Retaken(src, s)
			if err != nil {
				return nil, err
			}
		default:
			continue
		}
		copies = append(copies, taken)
	}
	return copies, nil
}

func isKnown(e *namespace.Entry) bool {
	_, why := e.FindUnknown("/")
	return why == nil
}

// retakeRows returns the changes that have later replays retake some copies, but for those that an earlier recovery has written.
func retakeRows(b catalog.Catalog, copies []commitlog.Copy) (rows []catalog.Change, _ error) {
	for _, logged := range copies {
		now, err := catalog.Externals.Get(b, logged.Key)
		if err != nil {
			return nil, err
		}
		if now.Value.GetRebuilt() == 0 {
			row := proto.CloneOf(logged.Value)
			row.Retake = true
			rows = append(rows, catalog.Externals.SetWithEntry(logged.Key, row, logged.Entry))
		}
	}
	return rows, nil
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
