package lease

// A request has room for some directories beside the name that it asks about. These riders are read at the same
// version, and save requests of their own. See journal/fewer-lookups.md.

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxEarly leaves half of a request's room to times.
	maxEarly = api.MaxDirectories / 4
	// Times ride along once they have lived for this part of Options.Times.
	renewalsPerLife = 4
	// A request about a directory itself renews up to maxBeneath places beneath it, out of the first maxSearched.
	maxBeneath, maxSearched = 32, 256
	// The ways to so many directories are kept young, for so long after a write in each.
	maxWorked, worksAgainWithin = 4, 5 * time.Second
)

// work is a directory to which the mount has added a name.
type work struct {
	dir string
	at  time.Time
}

// riders returns the paths that go with a request about a directory, or about a name in it, and the early places
// among them. Each of those goes with its parent, whose id is part of its name.
func (c *Cache) riders(dir string, itself bool) (paths []string, early []*place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.early) > 0 && len(early) < maxEarly {
		p := c.early[0]
		c.early = c.early[1:]
		if c.byPath[p.path] == p && !p.covered() {
			early = append(early, p)
			paths = append(paths, path.Dir(p.path), p.path)
		}
	}
	paths = append(paths, c.aging(dir, itself)...)
	paths = paths[:min(len(paths), api.MaxDirectories)]
	slices.Sort(paths)
	return slices.Compact(paths), early
}

// aging returns held places whose times will soon be needed, and are not young.
//
// A walk asks for the times of each directory on its way, from the top. So it keeps those above the directory young for
// the next walk. If it has found the directory's own too old, it is about to find that of those beneath.
// The ways to the mount's last writes go with any request, though less often.
func (c *Cache) aging(dir string, itself bool) (paths []string) {
	if c.options.Times == 0 {
		return nil
	}
	now := time.Now()
	young := now.Add(-c.options.Times / renewalsPerLife)
	old := func(p *place) bool {
		if p == nil || !p.covered() || !p.answer.Asked.Before(young) {
			return false
		}
		_, still := c.keptAnswer(name{dir: string(p.answer.Found.GetEntry().GetId())})
		return !still
	}
	for above := range wayTo(dir) {
		if old(c.byPath[above]) {
			paths = append(paths, above)
		}
	}
	if itself {
		paths = append(paths, c.lastUsedBeneath(dir, old)...)
	}
	young = now.Add(-c.options.Times / 2)
	for _, work := range c.lastWorked {
		if now.Sub(work.at) > worksAgainWithin {
			continue
		}
		for above := range wayTo(work.dir) {
			if old(c.byPath[above]) {
				paths = append(paths, above)
			}
		}
	}
	return paths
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

// awaitRide has the next request read a place again, if its grant does not cover its answer.
func (c *Cache) awaitRide(p *place) {
	if !p.covered() && len(c.early) < api.MaxPlaces {
		c.early = append(c.early, p)
	}
}

// noteRiders takes the directories that have come with an answer. Early is what riders returned for its request.
func (c *Cache) noteRiders(riders []*api.Found, early []*place, with Answer) {
	if len(riders) == 0 {
		return
	}
	ids := make(map[string]string, len(riders))
	for _, found := range riders {
		ids[found.GetPath()] = string(found.GetEntry().GetId())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, found := range riders {
		answer := Answer{Found: found, Version: with.Version, Asked: with.Asked}
		n := name{dir: ids[found.GetPath()]}
		if parent, came := ids[path.Dir(found.GetPath())]; came && found.GetPath() != "/" {
			n = name{parent, path.Base(found.GetPath())}
		}
		if s := c.subtreeOver(found.GetPath(), 0); s != nil {
			c.keep(s, n, answer)
		}
		switch p := c.byPath[found.GetPath()]; {
		case p == nil || with.Version < p.answer.Version:
		case p.covered():
			p.answer = answer
		case n.name != "" || p.path == "/":
			c.show(p, n, answer)
		}
	}
	for _, p := range early {
		if with.Version < p.since && c.byPath[p.path] == p { // The version of its grant had yet to be published.
			c.awaitRide(p)
		}
	}
}
