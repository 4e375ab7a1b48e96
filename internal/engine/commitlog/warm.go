package commitlog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/extent"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

const (
	// maxWarmWork bounds the nodes that Warm copies. Beneath clones, a few paths can lead through any number.
	maxWarmWork = 512 << 20
	// maxWarmRounds bounds the levels that are fetched side by side, since each round walks its paths from the root again.
	// Whatever lies deeper comes one block at a time.
	maxWarmRounds = 128
)

// Warm returns the equal of root that has the nodes on these paths in memory,
// for one who would otherwise wait for them one by one. It reorders paths.
func (l Log) Warm(src block.Source, root *namespace.Entry, paths []string) *namespace.Entry {
	warmed, _ := l.WarmWithin(src, root, paths, maxWarmWork)
	return warmed
}

// WarmWithin is Warm with a lower limit on its work. It reports whether that was enough.
func (l Log) WarmWithin(src block.Source, root *namespace.Entry, paths []string, limit int) (*namespace.Entry, bool) {
	e := namespace.NewEditor(namespace.NewReader(src), root)
	e.Limit(min(limit, maxWarmWork))
	warm(e, l.BlockStore.Resident(), src, paths)
	return e.Freeze(), e.Work() <= limit
}

// warm brings the nodes on these paths into e, a level at a time: from quick, which never waits,
// or else from src. They go straight there, so it does not matter whether the cache could hold them.
func warm(e *namespace.Editor, quick, src block.Source, paths []string) {
	level := &levelSource{Source: quick, wanted: map[block.Hash]*block.Ref{}}
	for range maxWarmRounds {
		if paths = e.Prepare(paths, level); len(paths) == 0 || len(level.wanted) == 0 || !level.fetch(src) {
			return // whoever needs a block that failed will come to it, and report it
		}
	}
}

// warmCatalog is warm, for the rows that these changes will set or delete.
func (l Log) warmCatalog(d *Draft, changes []catalog.Change) {
	level := &levelSource{Source: l.BlockStore.Resident(), wanted: map[block.Hash]*block.Ref{}}
	editor := btree.NewEditor(catalog.Open(level, d.state.Catalog).Reader)
	for {
		changes = slices.DeleteFunc(changes, func(c catalog.Change) bool {
			_, err := editor.Slot(&d.state.Catalog, c.Key)
			return err == nil
		})
		if len(changes) == 0 || !level.fetch(d.rows.Source) {
			return
		}
	}
}

// rowsOf returns the changes to the catalog that commits log, or that follow from the checkpoints that they announce.
func rowsOf(s *State, commits []*Commit) (changes []catalog.Change) {
	announced := s.Checkpoint.Number
	for _, c := range commits {
		if c.Checkpoint.Number > announced {
			announced = c.Checkpoint.Number
			changes = append(changes, c.Checkpoint.rows()...)
		}
		changes = append(changes, c.Rows...)
	}
	return changes
}

// Touch brings the blocks that patches need at these spots into the cache of src, side by side.
// It reports no failure: whoever needs a block that failed will come to it.
func Touch(src block.Source, root *namespace.Entry, files []namespace.Spots) {
	r := namespace.NewReader(src)
	contents := make([]extent.Tree, len(files))
	var loads errgroup.Group
	loads.SetLimit(parallelReads)
	for i, file := range files {
		loads.Go(func() error {
			contents[i], _ = r.StoredContent(root, file)
			return nil
		})
	}
	_ = loads.Wait()
	for i, file := range files {
		for _, offset := range file.Offsets {
			loads.Go(func() error { return r.Touch(contents[i], offset) })
		}
	}
	_ = loads.Wait()
}

// levelSource notes the blocks that it lacks, and has them the next time round.
type levelSource struct {
	block.Source
	fetched map[block.Hash]any

	mu     sync.Mutex
	wanted map[block.Hash]*block.Ref
	decode block.Decoder // It is the same for all, as they are nodes of one kind of tree.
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
