package server

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// touchedPaths lets all watchers share one pass over each recent commit. A watcher
// that the commit does not concern then pays for a few searches, and not for each change.
type touchedPaths struct {
	recent [32]atomic.Pointer[commitPaths] // by the commit's number
}

type commitPaths struct {
	number uint64
	once   sync.Once
	sorted []string
}

// mayConcern reports false only if a commit changes nothing at, above or beneath a path.
func (t *touchedPaths) mayConcern(c *commitlog.Commit, watched string) bool {
	slot := &t.recent[c.Number%uint64(len(t.recent))]
	paths := slot.Load()
	if paths == nil || paths.number < c.Number {
		slot.CompareAndSwap(paths, &commitPaths{number: c.Number})
		paths = slot.Load()
	}
	if paths.number != c.Number || watched == "/" {
		return true
	}
	paths.once.Do(func() { paths.fill(c) })

	beneath := watched + "/"
	i, _ := slices.BinarySearch(paths.sorted, beneath)
	if i < len(paths.sorted) && strings.HasPrefix(paths.sorted[i], beneath) {
		return true
	}
	for path := watched; path != ""; path = path[:strings.LastIndexByte(path, '/')] {
		if paths.has(path) {
			return true
		}
	}
	return paths.has("/")
}

func (p *commitPaths) fill(c *commitlog.Commit) {
	for i := range c.Changes {
		change := &c.Changes[i]
		p.sorted = append(p.sorted, change.Paths()...)
		if change.From != "" {
			p.sorted = append(p.sorted, change.From)
		}
	}
	slices.Sort(p.sorted)
}

func (p *commitPaths) has(path string) bool {
	_, found := slices.BinarySearch(p.sorted, path)
	return found
}
