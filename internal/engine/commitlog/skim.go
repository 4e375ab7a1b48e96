package commitlog

// To read one directory of an old version takes only the few changes of its tail that concern that directory: see
// narrow.go. But under load a tail has 300,000 changes, and to decode them all takes a second. So such a commit is
// only skimmed, which notes where each change is and what it touches. The next reader of about that time, whatever
// its directory, finds the skimmed commits in a cache.

import (
	"context"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// skimmed is the changes of a commit, still encoded.
type skimmed struct {
	data    string
	changes []skimmedChange
	authors []namespace.Change // Each has only Who and Origin.
}

type skimmedChange struct {
	scope         namespace.Scope // It holds the parents that the change makes, too.
	start, author uint32
}

// skimCommit is decodeCommit, for a commit that is only to be narrowed.
func skimCommit(data string) (*Commit, error) {
	in := codec.NewCopyingReader(data)
	c, err := decodeHeader(in)
	if err != nil {
		return nil, err
	}
	s := &skimmed{data: data, changes: make([]skimmedChange, in.Count(4)), authors: make([]namespace.Change, 1)}
	inPlace := codec.NewReader(in.Rest())
	for i := range s.changes {
		var change namespace.Change
		last := &s.authors[len(s.authors)-1]
		decodeAuthor(inPlace, last, &change)
		if change.Who != last.Who || change.Origin != last.Origin {
			origin := api.NewOrigin(strings.Clone(change.Origin.GetUser()), strings.Clone(change.Origin.GetMachine()))
			s.authors = append(s.authors, namespace.Change{Who: strings.Clone(change.Who), Origin: origin})
		}
		start := len(data) - len(inPlace.Rest())
		change.Decode(inPlace)
		if !inPlace.More() {
			return nil, codec.ErrMalformed
		}
		scope := change.Scope()
		if change.Parents > 0 {
			scope = namespace.ScopeOf(change.Paths()[0])
		}
		s.changes[i] = skimmedChange{scope, uint32(start), uint32(len(s.authors) - 1)}
	}
	c.skimmed = s
	in = codec.NewCopyingReader(inPlace.Rest())
	c.decodeRowsAndTrash(in)
	if !in.More() { // The outcomes follow.
		return nil, codec.ErrMalformed
	}
	return c, nil
}

func (c *Commit) changeCount() int {
	if c.skimmed != nil {
		return len(c.skimmed.changes)
	}
	return len(c.Changes)
}

// changesNear yields the changes of c in order. It may leave out those whose scope is not near.
func (c *Commit) changesNear(near func(namespace.Scope) bool) iter.Seq[*namespace.Change] {
	return func(yield func(*namespace.Change) bool) {
		for i := range c.Changes {
			if !yield(&c.Changes[i]) {
				return
			}
		}
		if c.skimmed == nil {
			return
		}
		for _, at := range c.skimmed.changes {
			if !near(at.scope) {
				continue
			}
			change := c.skimmed.authors[at.author]
			change.Decode(codec.NewCopyingReader(c.skimmed.data[at.start:]))
			if !yield(&change) {
				return
			}
		}
	}
}

// unskimmed returns c with all its changes decoded.
func (c *Commit) unskimmed() *Commit {
	if c.skimmed == nil {
		return c
	}
	whole := *c
	whole.skimmed, whole.Changes = nil, make([]namespace.Change, 0, c.changeCount())
	for change := range c.changesNear(func(namespace.Scope) bool { return true }) {
		whole.Changes = append(whole.Changes, *change)
	}
	return &whole
}

// skimsLifetime is how long a cache that nobody uses keeps its memory.
const skimsLifetime = 30 * time.Second

// Skims is a cache of skimmed commits.
type Skims struct {
	commits *otter.Cache[ID, *Commit]
	used    atomic.Pointer[time.Time] // It is nil while the cache is empty.
}

// NewSkims returns a cache of about so many bytes.
func NewSkims(bytes int64) *Skims {
	const perChange, perAuthor = 24, 256
	return &Skims{commits: otter.Must(&otter.Options[ID, *Commit]{
		MaximumWeight: uint64(max(bytes, 1)), Executor: func(task func()) { task() },
		Weigher: func(_ ID, c *Commit) uint32 {
			return uint32(c.DecodedSize() + perChange*len(c.skimmed.changes) + perAuthor*(4+len(c.skimmed.authors)))
		},
	})}
}

// Tidy empties the cache if it has not been used of late.
func (s *Skims) Tidy() {
	if used := s.used.Load(); used != nil && time.Since(*used) > skimsLifetime {
		s.used.Store(nil)
		s.commits.InvalidateAll()
	}
}

// skim is Commit, but returns a skimmed one. The id must have no hash.
func (l Log) skim(ctx context.Context, id ID) (*Commit, error) {
	if l.Skims == nil {
		return l.commitBy(ctx, skimCommit, id)
	}
	defer l.Skims.used.Store(new(time.Now()))
	if c, ok := l.Skims.commits.GetIfPresent(id); ok {
		return c, nil
	}
	c, err := l.commitBy(ctx, skimCommit, id)
	if err == nil {
		l.Skims.commits.Set(id, c)
	}
	return c, err
}
