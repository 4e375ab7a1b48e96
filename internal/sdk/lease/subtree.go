package lease

// Nothing changes in a subtree while it is held. So all that servers have said of it since the grant can be said
// again: entries, the bytes of small files, absent names and listings.

import (
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
)

const (
	// A subtree is asked for once it would have saved this many requests.
	worthAsking = 16
	// After a refusal it is asked for again at growing intervals.
	leastPause, longestPause = 250 * time.Millisecond, 16 * time.Second
	// MaxListed is the most entries in a listing that is kept.
	MaxListed = 8192
	// maxKept bounds the memory of the answers. Each takes about answerWeight, beside its path, bytes and attributes.
	maxKept, answerWeight = 64 << 20, 768
)

// subtree is one grant of one.
type subtree struct {
	path  string
	since uint64
	ended bool
	use   uint64 // This is Cache.uses as of its last answer.
}

// demand decides when to ask for a place as a subtree.
type demand struct {
	requests int // This many were made beneath it since it was last asked for.
	pause    time.Duration
	next     time.Time
}

// memo is an answer or a listing that is kept.
type memo struct {
	weight int

	answer Answer
	from   *subtree

	// A listing is true of its directory for as long as that has this last change, in whichever subtree.
	changed uint64
	entries []*api.Entry
	byName  map[string]*api.Entry
}

// listingOf is the key of a directory's listing. No entry has that name.
func listingOf(id string) name { return name{id, "/"} }

// kept is a cache in two generations. What is not used while the young one fills is dropped.
type kept struct {
	young, old map[name]*memo
	weight     int // This is that of the young.
}

func (k *kept) get(n name) *memo {
	if m := k.young[n]; m != nil {
		return m
	}
	m := k.old[n]
	if m != nil {
		k.put(n, m)
	}
	return m
}

func (k *kept) put(n name, m *memo) {
	if k.young == nil || k.weight > maxKept/2 {
		*k = kept{young: map[name]*memo{}, old: k.young}
	}
	k.young[n] = m
	k.weight += m.weight
}

// subtreeOver returns the subtree that is held at or above a path. If there is none it returns nil, and counts some
// requests towards each that there could be.
func (c *Cache) subtreeOver(path string, requests int) *subtree {
	var space [16]*place
	above := space[:0]
	for end := 2; end <= len(path); end++ { // The root is left out: all writers would have to wait for its holders.
		if end < len(path) && path[end] != '/' {
			continue
		}
		switch p := c.byPath[path[:end]]; {
		case p == nil:
		case p.subtree != nil:
			return p.subtree
		default:
			above = append(above, p)
		}
	}
	if requests > 0 {
		for _, p := range above {
			c.demand(p, requests)
		}
	}
	return nil
}

func (c *Cache) demand(p *place, requests int) {
	d, dir := &p.demand, p.answer.Found
	d.requests += requests
	if d.requests < worthAsking {
		return
	}
	d.requests = 0
	if dir == nil || max(dir.GetEntry().GetChanged(), 1) > c.quiet {
		return
	}
	now := time.Now()
	if now.Before(d.next) || len(c.wantedSubtrees) == api.MaxSubtrees {
		return
	}
	pause := min(max(4*d.pause, leastPause), longestPause)
	*d = demand{pause: pause, next: now.Add(pause)}
	c.wantedSubtrees = append(c.wantedSubtrees, dir.GetPath())
	c.askSoon()
}

// Around returns the subtree in which a write to an entry would be made, if one is held, in the form that Change takes.
func (c *Cache) Around(entry *api.Ref) []*api.Ref {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.subtreeOver(entry.GetPath(), 0); s != nil {
		return []*api.Ref{{Path: s.path}}
	}
	return nil
}

// keep leaves out an unfinished file, since its writers can die without a change to the tree.
func (c *Cache) keep(s *subtree, n name, answer Answer) {
	found, entry := answer.Found, answer.Found.GetEntry()
	absent := found.GetError().GetCode() == api.Code_NOT_FOUND
	if (answer.Version < s.since && !planted.On(planted.CoverOldAnswers)) || entry.GetUnfinished() {
		return
	}
	weight := weightOf(entry) + len(found.GetPath()) + len(found.GetBody().GetData())
	switch {
	case absent && n.name != "":
		c.kept.put(n, &memo{weight: weight, answer: answer, from: s})
	case entry != nil:
		m := &memo{weight: weight / 2, answer: answer, from: s}
		c.kept.put(n, m)
		c.kept.put(name{dir: string(entry.GetId())}, m)
	}
}

func weightOf(e *api.Entry) int {
	weight := answerWeight + len(e.GetName()) + len(e.GetTarget())
	for key, value := range e.GetAttrs() {
		weight += 96 + len(key) + len(value)
	}
	return weight
}

func (c *Cache) keptAnswer(n name) (Answer, bool) {
	m := c.kept.get(n)
	if m == nil || m.from.ended {
		return Answer{}, false
	}
	m.from.use = c.uses
	return Answer{Found: m.answer.Found, Version: m.answer.Version, Still: true}, true
}

func (c *Cache) inSubtree(n name) (Answer, bool) {
	if answer, ok := c.keptAnswer(n); ok || n.name == "" {
		return answer, ok
	}
	dir, listing := c.currentListing(n.dir)
	if listing == nil || api.CheckName(n.name) != nil {
		return Answer{}, false
	}
	found := &api.Found{Path: api.Join(dir.Found.GetPath(), n.name), Entry: listing.byName[n.name]}
	if found.Entry == nil {
		found.Error = &api.Error{Code: api.Code_NOT_FOUND, Path: found.Path}
	}
	ok := !found.Entry.GetUnfinished() && len(found.Path) <= api.MaxPath
	return Answer{Found: found, Version: dir.Version, Still: true}, ok
}

// currentListing returns a directory of a subtree, and its listing or nil.
func (c *Cache) currentListing(id string) (Answer, *memo) {
	listing := c.kept.get(listingOf(id))
	if listing == nil {
		return Answer{}, nil
	}
	dir, ok := c.keptAnswer(name{dir: id})
	if !ok || dir.Found.GetEntry().GetChanged() != listing.changed {
		return Answer{}, nil
	}
	return dir, listing
}

// mayConfirmListing reports whether a look at a directory would tell if a listing from before the grant is still true.
func (c *Cache) mayConfirmListing(dir *api.Ref) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	id := string(dir.GetId())
	if c.kept.get(listingOf(id)) == nil {
		return false
	}
	_, known := c.keptAnswer(name{dir: id})
	return !known && c.subtreeOver(dir.GetPath(), 0) != nil
}

// Listing returns the entries that a directory had when it was seen so, if they are known. They must not be changed.
func (c *Cache) Listing(dir *api.Entry) ([]*api.Entry, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	listing := c.kept.get(listingOf(string(dir.GetId())))
	// A token that may only pass through is told no time and no totals, and a last change that stays the same.
	screened := dir.GetMtimeNs() == 0 && dir.GetFiles() == 0 && dir.GetDirectories() == 0
	if listing == nil || listing.changed != dir.GetChanged() || screened {
		return nil, false
	}
	return listing.entries, true
}

// Listed takes all the entries of a directory at a path, from the version in which that was seen so.
func (c *Cache) Listed(path string, dir *api.Entry, entries []*api.Entry) {
	listing := &memo{weight: answerWeight, changed: dir.GetChanged(), entries: entries}
	listing.byName = make(map[string]*api.Entry, len(entries))
	for _, e := range entries {
		listing.byName[e.GetName()] = e
		listing.weight += weightOf(e)
	}
	if c.options.NoLeases || listing.changed == 0 || listing.weight > maxKept/4 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept.put(listingOf(string(dir.GetId())), listing)
	c.subtreeOver(path, 1+len(entries)/4) // Some of them are likely to be looked up next.
}
