package lease

// A request has room for some directories beside the name that it asks about. These riders are read at the same
// version, and save requests of their own. See journal/fewer-lookups.md.

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// Times ride along once they have lived for this part of Options.Times.
	renewalsPerLife = 4
	// A request about a directory itself renews up to maxBeneath places beneath it, out of the first maxSearched.
	maxBeneath, maxSearched = 32, 256
)

// riders returns the paths that go with a request about a directory, or about a name in it.
//
// A walk asks for the times of each directory on its way, from the top. So it keeps those above the directory young for
// the next walk. If it has found the directory's own too old, it is about to find that of those beneath.
func (c *Cache) riders(dir string, itself bool) (paths []string) {
	if c.options.Times == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	young := time.Now().Add(-c.options.Times / renewalsPerLife)
	aging := func(p *place) bool {
		return p != nil && p.covered() && p.answer.Asked.Before(young) && c.subtreeOver(p.path, 0) == nil
	}
	for end := 1; end <= len(dir); end++ {
		whole := end == 1 || end == len(dir) || dir[end] == '/'
		if whole && aging(c.byPath[dir[:end]]) {
			paths = append(paths, dir[:end])
		}
	}
	if itself {
		paths = append(paths, c.lastUsedBeneath(dir, aging)...)
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	return paths[:min(len(paths), api.MaxDirectories)]
}

// lastUsedBeneath returns the paths of some held places that pass a test.
func (c *Cache) lastUsedBeneath(dir string, test func(*place) bool) (paths []string) {
	prefix := strings.TrimSuffix(dir, "/") + "/"
	var found []*place
	searched := 0
	c.held.AscendGreaterOrEqual(&place{path: prefix}, func(p *place) bool {
		searched++
		if searched > maxSearched || !strings.HasPrefix(p.path, prefix) {
			return false
		}
		if test(p) {
			found = append(found, p)
		}
		return true
	})
	slices.SortFunc(found, func(a, b *place) int { return cmp.Compare(b.use, a.use) })
	for _, p := range found[:min(len(found), maxBeneath)] {
		paths = append(paths, p.path)
	}
	return paths
}

// noteRiders takes the directories that have come with an answer.
func (c *Cache) noteRiders(riders []*api.Found, with Answer) {
	for _, found := range riders {
		if p := c.byPath[found.GetPath()]; p != nil && p.covered() && with.Version >= p.answer.Version {
			p.answer = Answer{Found: found, Version: with.Version, Asked: with.Asked}
		}
	}
}
