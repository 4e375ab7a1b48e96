package chain

import (
	"context"
	"sort"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/books"
)

// scanPatience is for callers whose context sets the limit.
const scanPatience = time.Hour

// Books opens the books of s.
func (l Log) Books(ctx context.Context, s *State) books.Books {
	return books.Open(l.Depot.Scan(ctx, scanPatience), s.Books)
}

// EpochRow is the row that an epoch's first commit sets, by which its commits are found later.
func EpochRow(first *Commit) books.Change {
	return books.Epochs.Set(books.Descending(first.Number), &books.Epoch{Number: uint64(first.Epoch.Number), Nonce: first.Epoch.Nonce})
}

// IDAt returns the place of the commit that made a version.
func IDAt(b books.Books, version uint64) (ID, error) {
	row, err := books.Epochs.First(b, books.Descending(version))
	if err == nil && row.Value == nil {
		err = expired(version)
	}
	return ID{Number: version, Epoch: Epoch{uint32(row.Value.GetNumber()), row.Value.GetNonce()}}, err
}

func expired(version uint64) error {
	return api.Errorf(api.Code_EXPIRED, "", "version %d is gone", version)
}

// Between returns the commits after one version of the history of s, up to another.
func (l Log) Between(ctx context.Context, s *State, after, last uint64) ([]*Commit, error) {
	if after >= s.Base || after == last {
		return s.Since(after)[:last-after], nil
	}
	id, err := IDAt(l.Books(ctx, s), last)
	if err != nil {
		return nil, err
	}
	c, err := l.Commit(ctx, id)
	if err != nil {
		return nil, err
	}
	return l.Ancestry(ctx, after, c)
}

// Open rebuilds a version that s keeps. Near, if not nil, is a version at or before it that may save work.
// The caller will read only at and beneath dir, so the result may be Partial.
func (l Log) Open(ctx context.Context, s *State, number uint64, near *Version, dir string) (*Version, error) {
	fold, err := FoldAt(l.Books(ctx, s), number)
	if err != nil {
		return nil, err
	}
	if fold == nil {
		return nil, expired(number)
	}
	start := &State{Version: fold.state().Version, Fold: s.Fold} // no books: a version has none
	if near != nil && near.Number >= fold.Number && l.Books(ctx, s).CheckBase(number, near.Base) == nil {
		start.Version = *near
	}
	commits, err := l.Between(ctx, s, start.Number, number)
	if err != nil {
		return nil, err
	}
	commits, partial := narrow(commits, dir)
	opened, err := l.advance(l.Depot.Scan(ctx, scanPatience), start, commits)
	if err != nil {
		return nil, err
	}
	opened.Partial = partial
	return new(opened.Version), nil
}

// NumberAt returns the newest version of the history of s that was made at or before a time.
func (l Log) NumberAt(ctx context.Context, s *State, timeMs int64) (uint64, error) {
	if timeMs >= s.TimeMs {
		return s.Number, nil
	}
	horizon, err := l.Books(ctx, s).Horizon()
	if err != nil {
		return 0, err
	}
	timeOf := func(version uint64) int64 {
		if fold, foldErr := FoldAt(l.Books(ctx, s), version); foldErr == nil && fold != nil && fold.Number == version {
			return fold.TimeMs // the horizon's own commit is not kept
		}
		commits, readErr := l.Between(ctx, s, version-1, version)
		if readErr != nil {
			err = readErr
			return 0
		}
		return commits[0].TimeMs
	}
	later := sort.Search(int(s.Number-horizon), func(i int) bool { return err != nil || timeOf(horizon+uint64(i)) > timeMs })
	if err == nil && later == 0 {
		err = api.Errorf(api.Code_EXPIRED, "", "history starts later, at version %d", horizon)
	}
	return horizon + uint64(later) - 1, err
}
