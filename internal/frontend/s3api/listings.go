package s3api

// A delete by prefix reaches the endpoint as listings and single deletes. It must not take what has been moved to one
// of those keys meanwhile. So the endpoint remembers the version of each listing, and sends it with the removal as an
// api.Look. The committer decides. The rules follow those of a mount: see journal/arrivals.md.
//
//   - A delete goes by its token's last listing that took in the key, and by its own program's if there is one.
//     If that did not show the key, the delete is by name, and has no guard.
//   - A listing goes on with an earlier one if it is the next page, or if it descends from one that showed its prefix,
//     and whose keys are being deleted.
//   - A program knows of an arrival once it has read or copied that, or has been refused it.

import (
	"cmp"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// listingLife is how long a listing counts after its last use.
	listingLife = time.Hour
	// maxListingBytes bounds all that is remembered. A listing, or a key that is known, counts for its text and listingBytes.
	maxListingBytes, listingBytes = 32 << 20, 512
	maxGone                       = 64
	// maxAgent is how much of a User-Agent tells programs apart.
	maxAgent = 512
)

// lister is a program, as far as its requests tell it from others.
type lister struct{ token, program string }

func (c *call) lister() lister {
	// AWS's libraries name the features that each request uses in a word that starts so.
	words := slices.DeleteFunc(strings.Fields(string(c.http.UserAgent())), func(word string) bool { return strings.HasPrefix(word, "m/") })
	agent := strings.Join(words, " ")
	return lister{strings.Clone(c.accessKey), c.http.RemoteIP().String() + " " + agent[:min(len(agent), maxAgent)]}
}

// survey is one or more pages of a listing that a program has been sent. Its prefix and keys start with the path of their bucket.
type survey struct {
	lister
	query
	last    string // This is the last key that it takes in. It is empty if the listing has reached its end.
	version uint64 // Its last page is of this version.
	since   uint64 // The delete began to look at this one.
	above   *survey
	begun   time.Time
	used    time.Time

	// Deletes beneath its prefix have followed one another from this version until that time.
	emptiedSince uint64
	emptiedUntil time.Time

	known map[string]uint64 // Each of these is a program, and then a key or a common prefix that it knows as of that version.
	gone  []uint32          // These are the hashes of the first keys that were deleted. What comes there next goes by name.
	bytes int
}

// spans reports whether l has shown a key, or its common prefix, if there was such a key.
func (l *survey) spans(key string) bool {
	return key > l.after && (l.last == "" || key <= l.last) && time.Since(l.used) <= listingLife
}

func (l *survey) isBeingEmptied() bool { return time.Since(l.emptiedUntil) <= api.RecentArrival }

// shelf is what the listings of one token and one prefix are found by.
type shelf struct{ token, prefix string }

// listings is what an endpoint has listed lately.
type listings struct {
	mu      sync.Mutex
	shelves map[shelf][]*survey
	bytes   int
}

func newListings() *listings { return &listings{shelves: map[shelf][]*survey{}} }

// find returns the listing that a program goes by for a key, or nil. It has the key itself, or else a common prefix for it.
func (all *listings) find(who lister, key string, asCommon bool) (best *survey) {
	for end := range len(key) + 1 {
		for _, l := range all.shelves[shelf{who.token, key[:end]}] {
			if _, rolled := l.rollUp(key); rolled != asCommon || !l.spans(key) {
				continue
			}
			switch {
			case best == nil, l.lister == who && best.lister != who:
				best = l
			case (l.lister == who) == (best.lister == who) && l.begun.After(best.begun):
				best = l
			}
		}
	}
	return best
}

// versionAbove returns the version of the listing that one of a prefix would descend from, or 0.
func (all *listings) versionAbove(who lister, prefix string) uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	if above := all.find(who, prefix, true); above != nil && above.lister == who {
		return above.version
	}
	return 0
}

// add notes a page of a version that has been listed in a bucket. Shown says that a listing above has had its prefix.
func (all *listings) add(who lister, bucket string, q query, found page, version uint64, shown bool) {
	top, now := "/"+bucket+"/", time.Now()
	l := &survey{lister: who, version: version, since: version, begun: now, used: now}
	l.query = query{prefix: top + q.prefix, delimiter: strings.Clone(q.delimiter), after: top + q.after}
	if found.truncated {
		l.last = top + found.last
	}
	if _, rolled := l.rollUp(l.last); rolled {
		l.last += afterAll
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	at := shelf{who.token, l.prefix}
	var former *survey
	for _, other := range all.shelves[at] {
		if other.lister != who || other.delimiter != l.delimiter {
			continue
		}
		if strings.TrimSuffix(other.last, afterAll) == l.after && (other.version == version || other.isBeingEmptied()) {
			all.charge(other, len(l.last)-len(other.last))
			other.last, other.version, other.used = l.last, version, now
			return
		}
		former = other
	}
	// To list a directory again is to begin again, as the consumer of a queue does.
	if above := all.find(who, l.prefix, true); shown && above != nil && above.lister == who && (former == nil || former.begun.Before(above.begun)) {
		l.descendFrom(above)
	}
	all.forget(at, func(other *survey) bool {
		within := other.after >= l.after && (l.last == "" || other.last != "" && other.last <= l.last)
		return other.lister == who && other.delimiter == l.delimiter && within
	})
	all.shelves[at] = append(all.shelves[at], l)
	all.charge(l, listingBytes+len(who.token)+len(who.program)+len(l.prefix)+len(l.delimiter)+len(l.after)+len(l.last))
}

func (l *survey) descendFrom(above *survey) {
	l.above = above
	for ; above != nil; above = above.above {
		if common, _ := above.rollUp(l.prefix); above.isBeingEmptied() {
			l.since = max(above.emptiedSince, above.known[l.program+common])
		}
	}
}

// lookFor returns the version at which a delete of a key began to look, and that of its listing. Both are 0 if there is none.
func (all *listings) lookFor(who lister, key string) (since, listed uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.find(who, key, false)
	if l == nil || slices.Contains(l.gone, crc32.ChecksumIEEE([]byte(key))) {
		return 0, 0
	}
	return max(l.since, l.known[who.program+key]), l.version
}

// deleted notes that a key was deleted in a version. Its entry had been there since the version attached.
func (all *listings) deleted(who lister, key string, attached, version uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.find(who, key, false)
	if l != nil && l.lister == who && len(l.gone) < maxGone {
		l.gone = append(l.gone, crc32.ChecksumIEEE([]byte(key)))
	}
	if l != nil && attached > l.version {
		return // What the listing did not show is no part of its delete.
	}
	for ; l != nil; l = l.above {
		if !l.isBeingEmptied() {
			l.emptiedSince = version
		}
		l.used = time.Now()
		l.emptiedUntil = l.used
	}
}

// learn notes that a program knows what a key had in a version.
func (all *listings) learn(who lister, key string, version uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for l := all.find(who, key, false); l != nil; l = l.above {
		common, _ := l.rollUp(key)
		known := who.program + cmp.Or(common, key)
		if l.known == nil {
			l.known = map[string]uint64{}
		}
		if l.known[known] == 0 {
			all.charge(l, listingBytes+len(known))
		}
		l.known[known] = version
	}
}

func (all *listings) forget(at shelf, goes func(*survey) bool) {
	var kept []*survey
	for _, l := range all.shelves[at] {
		if goes(l) {
			all.bytes -= l.bytes
			l.above = nil
		} else {
			kept = append(kept, l)
		}
	}
	all.shelves[at] = kept
	if kept == nil {
		delete(all.shelves, at)
	}
}

// charge counts more bytes for a listing. Over the bound, the tokens that have the most lose their oldest listings.
func (all *listings) charge(to *survey, bytes int) {
	to.bytes += bytes
	all.bytes += bytes
	if all.bytes <= maxListingBytes {
		return
	}
	order := slices.Concat(slices.Collect(maps.Values(all.shelves))...)
	slices.SortFunc(order, func(a, b *survey) int { return b.used.Compare(a.used) })
	ofToken, upTo := map[string]int{}, map[*survey]int{}
	for _, l := range order {
		ofToken[l.token] += l.bytes
		upTo[l] = ofToken[l.token]
	}
	slices.SortStableFunc(order, func(a, b *survey) int { return cmp.Compare(upTo[a], upTo[b]) })
	stays, kept := map[*survey]bool{}, 0
	for _, l := range order {
		if kept+l.bytes <= maxListingBytes*3/4 && time.Since(l.used) <= listingLife {
			stays[l] = true
			kept += l.bytes
		}
	}
	for at := range all.shelves {
		all.forget(at, func(l *survey) bool { return !stays[l] })
	}
	all.bytes = kept
}
