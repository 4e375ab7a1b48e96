package recovery

// A copy from an old version, or a restore from the trash, logs the blocks of its source, which may have been lost with the root.
// But its row in the catalog says where that source was. So a rebuild takes it again, from the version that it has just replayed.

import (
	"context"
	"slices"

	"github.com/coppicefs/coppice/api"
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

// advance returns s after the commits that follow it. If it fails, it has made no copy.
func (r *recopier) advance(ctx context.Context, s *commitlog.State, commits []*commitlog.Commit) (*commitlog.State, error) {
	var made []commitlog.Copy
	var run []*commitlog.Commit
	for i, c := range commits {
		copies := slices.Clone(r.copies[c.Number])
		for j := range copies {
			entry, err := r.source(ctx, copies[j])
			if err != nil {
				return nil, err
			}
			copies[j].Entry = entry
		}
		made = append(made, copies...)
		run = append(run, c.With(copies))
		_, isSource := r.sources[c.Number]
		if !isSource && i < len(commits)-1 {
			continue
		}
		var err error
		s, err = r.log.Advance(ctx, s, run)
		if err != nil {
			return nil, err
		}
		run = nil
		if isSource {
			r.sources[c.Number] = s
		}
	}
	r.made = append(r.made, made...)
	return s, nil
}

// source returns the equal of a copy's entry in the replayed version.
func (r *recopier) source(ctx context.Context, logged commitlog.Copy) (*namespace.Entry, error) {
	s := r.sources[logged.Value.GetVersion()]
	if s == nil {
		return nil, api.Errorf(api.Code_CORRUPT, "", "change %s copies from a later version", logged.Key)
	}
	var entry *namespace.Entry
	if id := logged.Value.GetTrashId(); id != "" {
		item, err := r.log.TrashReader(ctx).Get(s.Trash, trash.IDOf(id))
		if err != nil {
			return nil, err
		}
		entry = item.Entry
	} else {
		found, err := namespace.NewReader(r.log.BlockStore.Urgent(ctx)).Lookup(s.Root, logged.Value.GetPath())
		if err != nil {
			return nil, err
		}
		entry = found.Entry
	}
	if entry == nil || entry.Form != logged.Entry.Form || entry.Totals() != logged.Entry.Totals() || entry.Changed != logged.Entry.Changed {
		return nil, api.Errorf(api.Code_CORRUPT, "", "version %d does not have what change %s copied from it", s.Number, logged.Key)
	}
	return entry, nil
}

// rows returns the changes that record the copies which have been made again, in the checkpoint of this number.
func (r *recopier) rows(checkpoint uint64) (rows []catalog.Change) {
	for _, made := range r.made {
		made.Value.Rebuilt = checkpoint
		rows = append(rows, catalog.Externals.SetWithEntry(made.Key, made.Value, made.Entry))
	}
	return rows
}
