package commitlog

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
)

// scanTimeout is for callers whose context sets the limit.
const scanTimeout = time.Hour

// Catalog opens the catalog of s.
func (l Log) Catalog(ctx context.Context, s *State) catalog.Catalog {
	return catalog.Open(l.BlockStore.Scan(ctx, scanTimeout), s.Catalog)
}

// TrashReader returns the means to read the trash of any state.
func (l Log) TrashReader(ctx context.Context) trash.Reader {
	return trash.NewReader(l.BlockStore.Scan(ctx, scanTimeout))
}

// EpochRow is the row that an epoch's first commit sets, by which its commits are found later.
func EpochRow(first *Commit) catalog.Change {
	return catalog.Epochs.Set(catalog.Descending(first.Number), &catalog.Epoch{Number: uint64(first.Epoch.Number), Nonce: first.Epoch.Nonce})
}

// IDAt returns the place of the commit that made a version.
func IDAt(b catalog.Catalog, version uint64) (ID, error) {
	row, err := catalog.Epochs.First(b, catalog.Descending(version))
	if err == nil && row.Value == nil {
		err = expired(version)
	}
	return ID{Number: version, Epoch: Epoch{uint32(row.Value.GetNumber()), row.Value.GetNonce()}}, err
}

func expired(version uint64) error {
	return api.Errorf(api.Code_EXPIRED, "", "version %d is gone", version)
}

// Between returns the commits of the history of s that are numbered after one number, up to another.
// Either may lie in a gap.
func (l Log) Between(ctx context.Context, s *State, after, last uint64) ([]*Commit, error) {
	return l.between(ctx, l.Commit, s, after, last)
}

func (l Log) between(ctx context.Context, fetch commitSource, s *State, after, last uint64) ([]*Commit, error) {
	if after == last {
		return nil, nil
	}
	if after >= s.Base {
		return slices.DeleteFunc(s.Since(after), func(c *Commit) bool { return c.Number > last }), nil
	}
	b := l.Catalog(ctx, s)
	gaps, err := b.Gaps()
	if err != nil {
		return nil, err
	}
	if last = gaps.AtOrBefore(last); last <= after {
		return nil, nil
	}
	id, err := IDAt(b, last)
	if err != nil {
		return nil, err
	}
	c, err := fetch(ctx, id)
	if err != nil {
		return nil, err
	}
	return ancestry(ctx, fetch, after, c)
}

// DecodeNamedTree reads a row of catalog.NamedTrees. The version is its own base.
func DecodeNamedTree(row catalog.Item[*catalog.NamedTree]) (*Version, error) {
	number := catalog.Number(row.Key)
	in, root := codec.NewReader(codec.Freeze(row.Value.GetRoot())), new(namespace.Entry)
	root.Decode(in)
	if in.Close() != nil || !root.IsDir() {
		return nil, api.Errorf(api.Code_CORRUPT, "", "the catalog's tree for version %d is malformed", number)
	}
	tree := row.Value
	return &Version{Number: number, TimeMs: tree.GetTimeMs(), Root: root, Base: number, Scope: tree.GetPaths()}, nil
}

// Open rebuilds a version that s keeps. Near, if not nil, is a version at or before it that may save work.
// The caller will read only at and beneath dir, so the result may be Partial.
func (l Log) Open(ctx context.Context, s *State, number uint64, near *Version, dir string) (*Version, error) {
	named, err := catalog.NamedTrees.Get(l.Catalog(ctx, s), catalog.Ascending(number))
	if err != nil {
		return nil, err
	}
	if named.Value != nil {
		return DecodeNamedTree(named)
	}
	checkpoint, err := CheckpointAt(l.Catalog(ctx, s), number)
	if err != nil {
		return nil, err
	}
	if checkpoint == nil {
		return nil, expired(number)
	}
	start := &State{Version: checkpoint.state().Version, Checkpoint: s.Checkpoint} // no catalog: a version has none
	if near != nil && near.Number >= checkpoint.Number && l.Catalog(ctx, s).CheckBase(number, near.Base) == nil {
		start.Version = *near
	}
	fetch := l.skim
	if dir == "/" {
		fetch = l.Commit
	}
	commits, err := l.between(ctx, fetch, s, start.Number, number)
	if err != nil {
		return nil, err
	}
	commits, err = l.WithRebuiltCopies(ctx, s, commits)
	if err != nil {
		return nil, err
	}
	if len(retakeSourcesOf(commits)) > 0 && (near != nil || dir != "/") {
		return l.Open(ctx, s, number, nil, "/") // The replay must build their sources too.
	}
	commits, partial := narrow(commits, dir)
	if l.Admit != nil {
		if err := l.Admit(mostWeightOf(commits)); err != nil {
			return nil, err
		}
	}
	opened, err := l.advance(ctx, l.BlockStore.Scan(ctx, scanTimeout), start, commits, replayOptions{pastDamage: true})
	if err != nil {
		return nil, err
	}
	opened.Partial = partial
	return new(opened.Version), nil
}

// mostWeightOf returns about the most that a replay of some commits keeps alive. Each change may copy a leaf of its own.
func mostWeightOf(commits []*Commit) (weight int) {
	const perLeaf = 32 << 10
	for _, c := range commits {
		weight += c.Weight() + perLeaf*len(c.Changes)
	}
	return weight
}

// PublishedAt is NumberAt, but passes over the versions that were delayed at that time. It is given the root's delay.
func (l Log) PublishedAt(ctx context.Context, s *State, last catalog.Delay, timeMs int64) (uint64, error) {
	number, err := l.NumberAt(ctx, s, timeMs)
	if err != nil {
		return 0, err
	}
	b := l.Catalog(ctx, s)
	delay, err := b.DelayAt(timeMs)
	if err != nil {
		return 0, err
	}
	if delay.First == 0 {
		delay = last
	}
	if delay.First == 0 || delay.UntilMs <= timeMs || number < delay.First {
		return number, nil
	}
	return delay.First - 1, nil
}

// NumberAt returns the newest version of the history of s that was made at or before a time.
func (l Log) NumberAt(ctx context.Context, s *State, timeMs int64) (uint64, error) {
	unlessUndone := func(version uint64, madeMs int64) (uint64, error) {
		if madeMs == timeMs || s.Head.Epoch.Era() == 0 {
			return version, nil
		}
		return version, l.Catalog(ctx, s).CheckNotUndoneAt(version, timeMs)
	}
	if timeMs >= s.TimeMs {
		return unlessUndone(s.Number, s.TimeMs)
	}
	horizon, err := l.Catalog(ctx, s).Horizon()
	if err != nil {
		return 0, err
	}
	gaps, err := l.Catalog(ctx, s).Gaps()
	if err != nil {
		return 0, err
	}
	timeOf := func(number uint64) int64 {
		version := gaps.AtOrBefore(number)
		if checkpoint, checkpointErr := CheckpointAt(l.Catalog(ctx, s), version); checkpointErr == nil && checkpoint != nil && checkpoint.Number == version {
			return checkpoint.TimeMs // the horizon's own commit is not kept
		}
		commits, readErr := l.Between(ctx, s, version-1, version)
		if readErr != nil {
			err = readErr
			return 0
		}
		return commits[0].TimeMs
	}
	var madeMs int64
	later := sort.Search(int(s.Number-horizon), func(i int) bool {
		if err != nil {
			return true
		}
		at := timeOf(horizon + uint64(i))
		if at <= timeMs {
			madeMs = at
		}
		return at > timeMs
	})
	if err == nil && later == 0 {
		err = api.Errorf(api.Code_EXPIRED, "", "history starts later, at version %d", horizon)
	}
	if err != nil {
		return 0, err
	}
	return unlessUndone(gaps.AtOrBefore(horizon+uint64(later)-1), madeMs)
}
