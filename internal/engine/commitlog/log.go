package commitlog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
)

// parallelReads bounds the commits, or the cold paths, that one caller fetches at a time.
const parallelReads = 512

// Log reads and writes the commit log through a block store.
type Log struct {
	BlockStore *blockstore.Store
	Skims      *Skims // It may be nil.
	// Admit, if it is set, is told about the most memory that Open's replay will take. An error keeps that from beginning.
	Admit func(weight int) error
}

// Commit returns one commit that is known to be stored. Its hash may be unknown.
func (l Log) Commit(ctx context.Context, id ID) (*Commit, error) {
	return l.commitBy(ctx, decodeCommit, id)
}

func (l Log) commitBy(ctx context.Context, decode commitDecoder, id ID) (c *Commit, err error) {
	err = l.BlockStore.Pack(ctx, id.Pack(), func(pack []byte) (err error) {
		c, err = openCommitBy(decode, id, pack)
		return err
	})
	if errors.Is(err, api.Code_CORRUPT) {
		return nil, api.Errorf(api.Code_CORRUPT, "", "%s: %s", l.BlockStore.Layout.Pack(id.Pack()), api.AsError(err).GetDetail())
	}
	return c, err
}

// commitSource returns one commit, as Log.Commit does.
type commitSource func(context.Context, ID) (*Commit, error)

// ancestry returns the commits from the one after a version up to last, checked link by link.
// Within an epoch the keys are known beforehand, so they are fetched side by side.
func ancestry(ctx context.Context, fetch commitSource, after uint64, last *Commit) ([]*Commit, error) {
	if last.Number <= after {
		return nil, nil
	}
	commits := []*Commit{last}
	for c := last; c.Parent.Number > after; {
		first := max(after+1, min(c.EpochStart, c.Parent.Number))
		run := make([]*Commit, c.Parent.Number+1-first)
		if err := fill(ctx, fetch, run, first, c.Parent.Epoch); err != nil {
			return nil, err
		}
		for _, parent := range slices.Backward(run) {
			if parent.ID != c.Parent {
				return nil, api.Errorf(api.Code_CORRUPT, "", "commit %d is not the parent of %d", parent.Number,
					c.Number)
			}
			commits = append(commits, parent)
			c = parent
		}
	}
	slices.Reverse(commits)
	return commits, nil
}

func fill(ctx context.Context, fetch commitSource, commits []*Commit, first uint64, epoch Epoch) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelReads)
	for i := range commits {
		g.Go(func() (err error) {
			commits[i], err = fetch(ctx, ID{Number: first + uint64(i), Epoch: epoch})
			return err
		})
	}
	return g.Wait()
}

// Start returns the state of a checkpoint, which has no tail.
func (l Log) Start(ctx context.Context, cp *Checkpoint) (*State, error) {
	d := NewDraft(l.BlockStore.Urgent(ctx), cp.state())
	l.warmCatalog(d, cp.rows())
	err := d.apply(cp.rows()...)
	return d.Freeze(), err
}

func (cp *Checkpoint) state() *State {
	return &State{
		Version: Version{Number: cp.Number, TimeMs: cp.TimeMs, Root: cp.Root, Base: cp.Number},
		Trash:   cp.Trash.Open(),
		Head:    ID{Number: cp.Number}, Catalog: catalog.TreeAt(cp.Catalog), CatalogSince: cp.CatalogSince, Checkpoint: cp,
	}
}

// StateAt is Loader.StateAt, for one who tries only once.
func (l Log) StateAt(ctx context.Context, s *State, head ID) (*State, error) {
	return (&Loader{Log: l}).StateAt(ctx, s, head)
}

// Loader builds the state at a head. It keeps the commits that a failed attempt has fetched, so that the next goes on from there.
type Loader struct {
	Log
	// PastDamage has StateAt skip the changes that need a damaged block, rather than fail. See Version.Damage.
	PastDamage bool
	Counts     ReplayCounts

	mu      sync.Mutex
	fetched map[ID]*Commit // These are keyed without their hashes, and are all after the newest checkpoint.
}

// commit is Log.Commit, for a commit whose hash the caller will check.
func (l *Loader) commit(ctx context.Context, id ID) (*Commit, error) {
	l.mu.Lock()
	c := l.fetched[id]
	l.mu.Unlock()
	if c != nil {
		return c, nil
	}
	c, err := l.Commit(ctx, id)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.fetched == nil {
		l.fetched = map[ID]*Commit{}
	}
	l.fetched[id] = c
	return c, nil
}

// Forget drops the commits that are kept for another attempt.
func (l *Loader) Forget() { l.fetched = nil }

// StateAt returns the state at a confirmed head. It carries s forward if that is near enough, and otherwise,
// or if s is nil, starts from the newest checkpoint. Calls of it and of Forget must not overlap.
func (l *Loader) StateAt(ctx context.Context, s *State, head ID) (*State, error) {
	if head.Number == 1 {
		return l.Start(ctx, genesis())
	}
	last, err := l.Commit(ctx, head)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(l.fetched, func(id ID, _ *Commit) bool { return id.Number <= last.Checkpoint.Number })
	afresh := s == nil || s.Number < last.Checkpoint.Number
	if afresh {
		if s, err = l.Start(ctx, last.Checkpoint); err != nil {
			return nil, err
		}
	}
	commits, err := ancestry(ctx, l.commit, s.Number, last)
	if errors.Is(err, api.Code_CORRUPT) {
		l.Forget() // One of them may be the wrong one.
	}
	if err != nil {
		return nil, err
	}
	src := l.BlockStore.Urgent(ctx)
	if afresh {
		// A whole tail needs much of its checkpoint, so neighbours are best read together.
		src = l.BlockStore.Scan(ctx, scanTimeout)
		guide, err := l.guide(ctx, s, commits)
		if err != nil {
			return nil, err
		}
		guide.Head = head
		commits, err = l.WithRebuiltCopies(ctx, guide, commits)
		if err != nil {
			return nil, err
		}
	}
	s, err = l.advance(ctx, src, s, commits, replayOptions{pastDamage: l.PastDamage, counts: &l.Counts})
	if err != nil {
		return nil, err
	}
	l.Forget()
	s.Head = head
	return s, nil
}

// Anticipate returns s after the next commit of its epoch, once that has been fed here. Nothing says that this commit
// will be published. It returns nil if ctx ends first, or if the replay would have to fetch a block.
// It may run beside the Loader's other methods.
func (l *Loader) Anticipate(ctx context.Context, s *State) *State {
	id := ID{Number: s.Number + 1, Epoch: s.Head.Epoch}
	l.BlockStore.Await(ctx, id.Pack())
	if ctx.Err() != nil {
		return nil
	}
	c, err := l.Commit(ctx, id)
	if err != nil {
		return nil
	}
	over, cancel := context.WithCancel(ctx)
	cancel()
	next, err := l.advance(over, l.BlockStore.Urgent(over), s, []*Commit{c}, replayOptions{counts: &l.Counts})
	if err != nil {
		return nil
	}
	return next
}

// guide replays the catalog alone: the tree's blocks may have moved, and only the newest catalog knows where. It returns a state that has that.
func (l Log) guide(ctx context.Context, s *State, commits []*Commit) (*State, error) {
	d := NewDraft(l.BlockStore.Urgent(ctx), s)
	l.warmCatalog(d, rowsOf(s, commits))
	for _, c := range commits {
		if err := errors.Join(d.Begin(c), d.apply(c.Rows...)); err != nil {
			return nil, err
		}
		retry.Progressed(ctx)
	}
	s = d.Freeze()
	l.BlockStore.Guide(s.Number, s.Catalog, s.CatalogSince)
	return s, nil
}

// NeedsReload reports whether s has a newer checkpoint than it was built on, or has damage that may have been mended.
func (s *State) NeedsReload() bool { return s.Base < s.Checkpoint.Number || s.Damage != nil }

// Reload builds the state that latest returns again, on its newest checkpoint. That
// frees the tail and the dirty nodes, and is how a server adopts a checkpoint's blocks.
// It runs beside whatever moves latest on, and returns when it has nearly caught
// up; CatchUpAtOnce does the rest. If that fails, Reload can go on from s, which is otherwise nil.
func (l Log) Reload(ctx context.Context, s *State, latest func() *State) (_ *State, err error) {
	switch {
	case s != nil:
		s, err = l.CatchUp(ctx, s, latest())
	case latest().Damage != nil:
		if now := latest(); now.Base == now.Checkpoint.Number {
			retry.Sleep(ctx, mendPause)
		}
		s, err = l.Mend(ctx, latest())
	default:
		s, err = l.Start(ctx, latest().Checkpoint)
	}
	const maxRounds = 8 // if it gains no ground, the loop that it chases must wait for it
	for round := 0; round < maxRounds && err == nil; round++ {
		now := latest()
		if now.Number-s.Number <= 1 {
			break
		}
		s, err = l.CatchUp(ctx, s, now)
	}
	return s, err
}

// CatchUp returns s brought up to the version of now, a later state of the same commit log.
func (l Log) CatchUp(ctx context.Context, s, now *State) (*State, error) {
	if s.Number < now.Base {
		return now, nil // it is on a newer checkpoint still
	}
	return l.advance(ctx, l.BlockStore.Urgent(ctx), s, now.Since(s.Number), replayOptions{pastDamage: now.Damage != nil})
}

// CatchUpAtOnce is CatchUp for a caller that others wait for. It fails rather than fetch a block.
func (l Log) CatchUpAtOnce(s, now *State) (*State, error) {
	over, cancel := context.WithCancel(context.Background())
	cancel()
	return l.CatchUp(over, s, now)
}
