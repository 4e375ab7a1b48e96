package chain

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/namespace"
)

// Advance returns s after the commits that follow it.
func (l Log) Advance(ctx context.Context, s *State, commits []*Commit) (*State, error) {
	return l.advance(l.Depot.Urgent(ctx), s, commits)
}

func (l Log) advance(src block.Source, s *State, commits []*Commit) (*State, error) {
	d := NewDraft(src, s)
	var once sync.Once
	d.quick, d.fetch = l.Depot.Passing(), func(cold []string) {
		// Where some blocks are missing, more will be: get them for all the commits at once.
		once.Do(func() { cold = append(cold, origins(commits)...) })
		l.fetchInto(d, src, cold)
	}
	for ; len(commits) > 0; commits = commits[1:] {
		if err := d.Replay(commits[0]); err != nil {
			return nil, err
		}
	}
	return d.Freeze(), nil
}

// Replay applies the next commit. If it fails, the draft is spoilt.
func (d *Draft) Replay(c *Commit) error {
	head := d.state.Head
	if c.Number != d.state.Number+1 || head.Hash != (block.Hash{}) && c.Parent != head {
		return api.Errorf(api.Code_CORRUPT, "", "commit %d does not follow from version %d", c.Number, d.state.Number)
	}
	if err := d.Begin(c); err != nil {
		return err
	}
	left := d.spread(c.Changes)
	var paths []string
	for _, i := range left {
		if paths = append(paths, c.Changes[i].Path); c.Changes[i].From != "" {
			paths = append(paths, c.Changes[i].From)
		}
	}
	if cold := d.Tree.Prepare(paths, d.quick); len(cold) > 0 && d.fetch != nil {
		d.fetch(cold)
	}
	for _, i := range left {
		displaced, err := d.Tree.Replay(&c.Changes[i])
		if err == nil {
			err = d.trash(i, displaced)
		}
		if namespace.Absent(err) {
			err = api.Errorf(api.Code_CORRUPT, "", "change %d does not fit the tree: %v", i, err)
		}
		if err != nil {
			return fmt.Errorf("replaying commit %d: %w", c.Number, err)
		}
	}
	d.End()
	return d.apply(c.Rows...)
}

// spread replays, on several cores, the first changes for as long as they are in
// order of scope, which is how the committer puts most. It returns the others.
func (d *Draft) spread(changes []namespace.Change) (left []int) {
	scopes := make([]namespace.Scope, 0, len(changes))
	for i := range changes {
		c := &changes[i]
		scope := c.Scope()
		if c.Type == namespace.Copy || c.Trash || i > 0 && scopes[i-1].Compare(scope) > 0 {
			break
		}
		scopes = append(scopes, scope)
	}
	left = d.Tree.Spread(scopes, namespace.Totals{}, d.quick, func(e *namespace.Editor, i int) bool {
		_, err := e.Replay(&changes[i])
		return err == nil
	})
	for i := len(scopes); i < len(changes); i++ {
		left = append(left, i)
	}
	return left
}

// origins returns the paths that commits change, each as it was before any of them moved things about.
func origins(commits []*Commit) (paths []string) {
	type arrival struct {
		index int
		from  string
	}
	arrivals := map[string][]arrival{} // by destination, in order
	origin := func(path string, before int) string {
		for {
			last, at := arrival{index: -1}, 0
			for end := len(path); end > 0; end = strings.LastIndexByte(path[:end], '/') {
				here := arrivals[path[:end]]
				n, _ := slices.BinarySearchFunc(here, before, func(a arrival, index int) int { return a.index - index })
				if n > 0 && here[n-1].index > last.index {
					last, at = here[n-1], end
				}
			}
			if last.index < 0 {
				return path
			}
			path, before = last.from+path[at:], last.index
		}
	}
	for _, c := range commits {
		for i := range c.Changes {
			change, index := &c.Changes[i], len(paths)
			paths = append(paths, origin(change.Path, index))
			if change.From != "" {
				paths = append(paths, origin(change.From, index))
				arrivals[change.Path] = append(arrivals[change.Path], arrival{index, strings.TrimSuffix(change.From, "/")})
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// fetchInto brings the nodes on these paths into a draft, a level at a time.
// They go straight there, so it does not matter whether the cache could hold them.
func (l Log) fetchInto(d *Draft, src block.Source, paths []string) {
	level := &levelSource{Source: l.Depot.Passing(), wanted: map[block.Hash]*block.Ref{}}
	for {
		if paths = d.Tree.Prepare(paths, level); len(paths) == 0 || !level.fetch(src) {
			return // the replay will come to any failure, and report it
		}
	}
}

// levelSource notes the blocks that it lacks, and has them the next time round.
type levelSource struct {
	block.Source
	fetched map[block.Hash]any

	mu     sync.Mutex
	wanted map[block.Hash]*block.Ref
	decode block.Decoder // the same for all: they are directories
}

func (s *levelSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if value, ok := s.fetched[ref.Hash]; ok {
		return value, nil
	}
	value, err := s.Source.Load(ref, decode)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wanted[ref.Hash], s.decode = ref, decode
	}
	return value, err
}

// fetch reports whether it got all that was wanted.
func (s *levelSource) fetch(src block.Source) bool {
	s.fetched = make(map[block.Hash]any, len(s.wanted))
	var loads errgroup.Group
	loads.SetLimit(parallelReads)
	refs := slices.SortedFunc(maps.Values(s.wanted), func(a, b *block.Ref) int {
		return cmp.Or(cmp.Compare(a.Pack.Number, b.Pack.Number), cmp.Compare(a.Pack.Part, b.Pack.Part), cmp.Compare(a.Offset, b.Offset))
	})
	for i, ref := range refs {
		if i%parallelReads == 0 { // neighbours can come in one request
			src.Prefetch(refs[i:min(len(refs), i+4*parallelReads)], s.decode)
		}
		loads.Go(func() error {
			value, err := src.Load(ref, s.decode)
			if err == nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.fetched[ref.Hash] = value
			}
			return err
		})
	}
	err := loads.Wait()
	clear(s.wanted)
	return err == nil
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
