package chain

import (
	"context"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/namespace"
)

// prepareChanges is about how many changes are prepared at a time in a replay.
const prepareChanges = 2048

// Advance returns s after the commits that follow it.
func (l Log) Advance(ctx context.Context, s *State, commits []*Commit) (*State, error) {
	src := l.Depot.Urgent(ctx)
	d := NewDraft(src, s)
	for fetched := false; len(commits) > 0; {
		group := commits[:0]
		for changes := 0; changes < prepareChanges && len(group) < len(commits); {
			changes, group = changes+len(commits[len(group)].Changes), commits[:len(group)+1]
		}
		if cold := d.Tree.Prepare(pathsOf(group), l.Depot.Passing()); len(cold) > 0 && !fetched {
			// Where some blocks are missing, more will be: get them for all the commits at once.
			l.fetchInto(d, src, origins(commits))
			fetched = true
			continue
		}
		for _, c := range group {
			if err := d.Replay(c); err != nil {
				return nil, err
			}
		}
		commits = commits[len(group):]
	}
	return d.Freeze(), nil
}

func pathsOf(commits []*Commit) []string {
	paths := make([]string, 0, len(commits[0].Changes)*5/4)
	for _, c := range commits {
		for i := range c.Changes {
			if paths = append(paths, c.Changes[i].Path); c.Changes[i].From != "" {
				paths = append(paths, c.Changes[i].From)
			}
		}
	}
	return paths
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
	level := &levelSource{Source: l.Depot.Passing(), wanted: map[block.Hash]wanted{}}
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
	wanted map[block.Hash]wanted
}

type wanted struct {
	ref    *block.Ref
	decode block.Decoder
}

func (s *levelSource) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if value, ok := s.fetched[ref.Hash]; ok {
		return value, nil
	}
	value, err := s.Source.Load(ref, decode)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wanted[ref.Hash] = wanted{ref, decode}
	}
	return value, err
}

// fetch reports whether it got all that was wanted.
func (s *levelSource) fetch(src block.Source) bool {
	s.fetched = make(map[block.Hash]any, len(s.wanted))
	var loads errgroup.Group
	loads.SetLimit(parallelReads)
	for hash, w := range s.wanted {
		loads.Go(func() error {
			value, err := src.Load(w.ref, w.decode)
			if err == nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.fetched[hash] = value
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
