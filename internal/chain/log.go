package chain

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/namespace"
)

// parallelReads bounds the commits, or the cold paths, that one caller fetches at a time.
const parallelReads = 256

// prepareCommits is how many commits' paths are prepared at a time in a replay.
const prepareCommits = 8

// Log reads and writes a chain through a depot.
type Log struct{ Depot *depot.Depot }

// Commit returns one commit that is known to be stored. Its hash may be unknown.
func (l Log) Commit(ctx context.Context, id ID) (c *Commit, err error) {
	err = l.Depot.Pack(ctx, id.Pack(), func(pack []byte) (err error) {
		c, err = OpenCommit(id, pack)
		return err
	})
	return c, err
}

// Ancestry returns the commits from the one after a version up to last, checked link by link.
// Within an epoch the keys are known beforehand, so they are fetched side by side.
func (l Log) Ancestry(ctx context.Context, after uint64, last *Commit) ([]*Commit, error) {
	if last.Number <= after {
		return nil, nil
	}
	commits := make([]*Commit, last.Number-after)
	commits[len(commits)-1] = last
	for i := len(commits) - 1; i > 0; i-- {
		c := commits[i]
		if commits[i-1] == nil {
			first := max(after+1, min(c.EpochStart, c.Parent.Number))
			if err := l.fill(ctx, commits[first-after-1:i], first, c.Parent.Epoch); err != nil {
				return nil, err
			}
		}
		if commits[i-1].ID != c.Parent {
			return nil, api.Errorf(api.Code_CORRUPT, "", "commit %d is not the parent of %d", c.Number-1, c.Number)
		}
	}
	return commits, nil
}

func (l Log) fill(ctx context.Context, commits []*Commit, first uint64, epoch Epoch) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelReads)
	for i := range commits {
		g.Go(func() (err error) {
			commits[i], err = l.Commit(ctx, ID{Number: first + uint64(i), Epoch: epoch})
			return err
		})
	}
	return g.Wait()
}

// Start returns the state of a fold, which has no tail.
func (l Log) Start(ctx context.Context, f *Fold) (*State, error) {
	d := NewDraft(l.Depot.Urgent(ctx), f.state())
	err := d.apply(f.rows()...)
	return d.Freeze(), err
}

func (f *Fold) state() *State {
	return &State{
		Version: Version{Number: f.Number, TimeMs: f.TimeMs, Root: f.Root, Base: f.Number},
		Head:    ID{Number: f.Number}, Books: books.TreeAt(f.Books), Fold: f,
	}
}

// Reach returns the state at a confirmed head. It carries s forward if that is
// near enough, and otherwise, or if s is nil, starts from the newest fold.
func (l Log) Reach(ctx context.Context, s *State, head ID) (*State, error) {
	if head.Number == 1 {
		return l.Start(ctx, genesis())
	}
	last, err := l.Commit(ctx, head)
	if err != nil {
		return nil, err
	}
	afresh := s == nil || s.Number < last.Fold.Number
	if afresh {
		if s, err = l.Start(ctx, last.Fold); err != nil {
			return nil, err
		}
	}
	commits, err := l.Ancestry(ctx, s.Number, last)
	if err == nil && afresh {
		err = l.guide(ctx, s, commits)
	}
	if err == nil {
		s, err = l.Advance(ctx, s, commits)
	}
	if err != nil {
		return nil, err
	}
	s.Head = head
	return s, nil
}

// guide replays the books alone: the tree's blocks may have moved, and only the newest books know where.
func (l Log) guide(ctx context.Context, s *State, commits []*Commit) error {
	d := NewDraft(l.Depot.Urgent(ctx), s)
	for _, c := range commits {
		if err := errors.Join(d.Begin(c), d.apply(c.Rows...)); err != nil {
			return err
		}
	}
	s = d.Freeze()
	l.Depot.Guide(s.Number, s.Books)
	return nil
}

// Advance returns s after the commits that follow it.
func (l Log) Advance(ctx context.Context, s *State, commits []*Commit) (*State, error) {
	src := l.Depot.Urgent(ctx)
	d := NewDraft(src, s)
	for group := range slices.Chunk(commits, prepareCommits) {
		var paths []string
		for _, c := range group {
			paths = append(paths, pathsOf(c)...)
		}
		if cold := d.Tree.Prepare(paths, l.Depot.Passing()); len(cold) > 0 {
			Warm(src, d.Tree.Freeze(), cold)
			d.Tree.Prepare(paths, l.Depot.Passing())
		}
		for _, c := range group {
			if err := d.Replay(c); err != nil {
				return nil, err
			}
		}
	}
	return d.Freeze(), nil
}

// Warm fetches the nodes on these paths side by side, for one who will then need them one by one.
func Warm(src block.Source, root *namespace.Entry, paths []string) {
	var lookups errgroup.Group
	lookups.SetLimit(parallelReads)
	for _, path := range paths {
		lookups.Go(func() error {
			_, _ = namespace.NewReader(src).Lookup(root, path) // whoever needs it will meet the error
			return nil
		})
	}
	_ = lookups.Wait()
}

// Rebase builds the state that latest returns again, on its newest fold. That
// frees the tail and the dirty nodes, and is how a server adopts a fold's blocks.
// It runs beside whatever moves latest on, and returns when it has nearly caught
// up; CatchUp does the rest.
func (l Log) Rebase(ctx context.Context, latest func() *State) (*State, error) {
	s, err := l.Start(ctx, latest().Fold)
	for behind := ^uint64(0); err == nil; {
		now := latest()
		was := behind
		if behind = now.Number - s.Number; behind <= 1 || behind >= was {
			break
		}
		s, err = l.CatchUp(ctx, s, now)
	}
	return s, err
}

// CatchUp returns s brought up to the version of now, a later state of the same chain.
func (l Log) CatchUp(ctx context.Context, s, now *State) (*State, error) {
	if s.Number < now.Base {
		return now, nil // it is on a newer fold still
	}
	return l.Advance(ctx, s, now.Since(s.Number))
}
