package s3api

// A delete by prefix reaches the endpoint as listings and single deletes. It must not take what has been moved to one
// of those keys meanwhile. So the endpoint remembers the version of each listing, and sends it with the removal as an
// api.Look. The committer decides. The rules follow those of a mount: see journal/arrivals.md.
//
//   - A delete goes by its token's last listing that took in the key, and by its own program's if there is one.
//     If that did not show the key, the delete is by name, and has no guard.
//   - The pages of a listing are one walk, and any rename since it began counts against it.
//   - Package sweep has the rule for the listing of a prefix that another has shown.
//   - A program knows of an arrival once it has read or copied that. For a refusal, see refusals.go.
//   - Listings and refusals outlast the process: see listinglog.go.

import (
	"cmp"
	"hash/crc32"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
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

// noteWait keeps the time that the request has taken so far from counting as its program's pause.
func (c *call) noteWait() { c.listings.clock.Waited(c.began, c.listings.now()) }

// survey is one or more pages of a listing that a program has been sent. Its prefix and keys start with the path of their bucket.
type survey struct {
	lister
	query
	sweep.Listing // Its Version is that of the last page.

	id        uint64 // It names the survey in the log.
	last      string // This is the last key that it takes in. It is empty if the listing has reached its end.
	walkSince uint64 // This is the version of the first page.
	above     *survey
	connected time.Time // The connection that asked for it was made then.
	used      time.Time

	known map[string]uint64 // Each of these is a program, and then a key or a common prefix that it knows as of that version.
	gone  []uint32          // These are the hashes of the first keys that were deleted. What comes there next goes by name.
	bytes int
}

// spans reports whether l has shown a key, or its common prefix, if there was such a key.
func (l *survey) spans(key string) bool {
	return key > l.after && (l.last == "" || key <= l.last) && time.Since(l.used) <= listingLife
}

// chain returns l and the surveys above it, and the listing of each.
func (l *survey) chain() (surveys []*survey, listings sweep.Chain) {
	for ; l != nil; l = l.above {
		surveys = append(surveys, l)
		listings = append(listings, &l.Listing)
	}
	return surveys, listings
}

// knownTo returns the last version in which a program has known what a key had, or 0.
func (l *survey) knownTo(who lister, key string) (version uint64) {
	for ; l != nil; l = l.above {
		common, _ := l.rollUp(key)
		version = max(version, l.known[who.program+common])
		for at := key; len(at) > 1 && l.known != nil; at = path.Dir(at) {
			version = max(version, l.known[who.program+at])
		}
	}
	return version
}

// shelf is what the listings of one token and one prefix are found by.
type shelf struct{ token, prefix string }

// listings is what an endpoint has listed lately.
type listings struct {
	clock   sweep.Clock
	started time.Time // The clock's times count from this.

	mu       sync.Mutex
	shelves  map[shelf][]*survey
	bytes    int
	refusals []*standingRefusal
	lastID   uint64
	log      listingLog
}

func newListings() *listings {
	return &listings{started: time.Now(), shelves: map[shelf][]*survey{}}
}

func (all *listings) now() time.Duration { return time.Since(all.started) }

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
			case (l.lister == who) == (best.lister == who) && l.Begun > best.Begun:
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
	if above := all.find(who, asFolder(prefix), true); above != nil && above.lister == who {
		return above.Version
	}
	return 0
}

func asFolder(prefix string) string { return strings.TrimSuffix(prefix, "/") + "/" }

// origin is what a page of a listing was made from.
type origin struct {
	version         uint64
	attached, moved uint64 // These are as for the sight of its directory.
	shown           bool   // A listing above has had its prefix.
	connected       time.Time
}

// add notes a page that has been listed in a bucket.
func (all *listings) add(who lister, bucket string, q query, found page, o origin) {
	top, now := "/"+bucket+"/", time.Now()
	l := &survey{lister: who, walkSince: o.version, connected: o.connected, used: now}
	l.Listing = sweep.Listing{Version: o.version, Attached: o.attached, Begun: all.now()}
	l.query = query{prefix: top + q.prefix, delimiter: strings.Clone(q.delimiter), after: top + q.after}
	if found.truncated {
		l.last = top + found.last
	}
	if _, rolled := l.rollUp(l.last); rolled {
		l.last += afterAll
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	var former *survey
	for _, other := range all.shelves[shelf{who.token, l.prefix}] {
		if other.lister != who || other.delimiter != l.delimiter {
			continue
		}
		if strings.TrimSuffix(other.last, afterAll) == l.after && (other.Version == o.version || all.clock.IsSwept(&other.Listing, l.Begun)) {
			other.Version, other.used = o.version, now
			all.extend(other, l.last)
			all.record(other.line(l.Begun))
			return
		}
		former = other
	}
	if above := all.find(who, asFolder(l.prefix), true); o.shown && above != nil && above.lister == who && above.prefix != l.prefix {
		l.above = above
		l.Swapped = o.moved > above.Version
	}
	if former != nil && (former.last == "" || former.after == l.after) {
		all.clock.Resume(&l.Listing, &former.Listing)
		if former.above == l.above || l.above != nil && l.above.Covers(&former.Listing) {
			l.Repeats(&former.Listing)
		}
	}
	_, chain := l.chain()
	all.clock.Listed(chain)
	all.lastID++
	l.id = all.lastID
	all.shelve(l)
	all.record(l.line(l.Begun))
}

// extend has a survey take in the keys up to last.
func (all *listings) extend(l *survey, last string) {
	grown := len(last) - len(l.last)
	l.last = last
	all.charge(l, grown)
}

// shelve adds a survey, in place of its program's earlier ones that it takes in.
func (all *listings) shelve(l *survey) {
	who, at := l.lister, shelf{l.token, l.prefix}
	all.forget(at, func(other *survey) bool {
		within := other.after >= l.after && (l.last == "" || other.last != "" && other.last <= l.last)
		return other.lister == who && other.delimiter == l.delimiter && within
	})
	all.shelves[at] = append(all.shelves[at], l)
	all.charge(l, listingBytes+len(who.token)+len(who.program)+len(l.prefix)+len(l.delimiter)+len(l.after)+len(l.last))
}

// lookFor returns what the delete of a key goes by, and the version of its listing. The look is nil if there is none.
// The request has come over a connection that was made at some time. The key has had its entry since the version attached.
func (all *listings) lookFor(who lister, connected time.Time, key string, attached uint64) (look *api.Look, listed uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.find(who, key, false)
	if l == nil || slices.Contains(l.gone, crc32.ChecksumIEEE([]byte(key))) {
		return nil, 0
	}
	for _, r := range all.standing(who, key) {
		if r.isRetriedBy(connected, l) {
			return &api.Look{Version: r.since}, l.Version
		}
	}
	known := l.knownTo(who, key)
	look = &api.Look{Version: max(l.walkSince, known)}
	surveys, chain := l.chain()
	for i, began := range all.clock.Sweeps(chain, attached) {
		since := max(began, known)
		if chain[i-1].Swapped {
			look.Version = min(look.Version, since)
		}
		common, _ := surveys[i].rollUp(key)
		sweep.Guard(look, strings.Count(key[len(common):], "/"), since)
	}
	return look, l.Version
}

// deleted notes that a key was deleted in a version. Its entry had been there since the version attached.
func (all *listings) deleted(who lister, key string, attached, version uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l := all.find(who, key, false)
	if l != nil && l.lister == who && len(l.gone) < maxGone {
		l.gone = append(l.gone, crc32.ChecksumIEEE([]byte(key)))
	}
	for _, r := range all.standing(who, key) {
		if attached <= r.since {
			r.last = all.now()
			all.record(r.line(r.last))
		}
	}
	surveys, chain := l.chain()
	all.clock.Removed(chain, attached, version, all.now())
	for _, each := range surveys {
		each.used = time.Now()
		all.record(each.line(all.now()))
	}
}

// read notes that a program has read a key, which a move had brought to a path at or above it in a version.
func (all *listings) read(who lister, key, arrival string, moved uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, r := range all.standing(who, key) {
		if moved > r.since {
			r.last = -listingLife // So it has lapsed.
			all.record(r.line(all.now()))
		}
	}
	for l := cmp.Or(all.find(who, key, false), all.find(who, key, true)); l != nil; l = l.above {
		if _, rolled := l.rollUp(key); moved > l.walkSince && (!rolled || l.Reached != 0) || l.ResumesBefore(moved) {
			all.learn(l, who.program+arrival, moved)
		}
	}
}

func (all *listings) learn(l *survey, known string, version uint64) {
	if l.known[known] != version {
		all.setKnown(l, known, version)
		all.record(l.knownLine(known, all.now()))
	}
}

func (all *listings) setKnown(l *survey, known string, version uint64) {
	if l.known == nil {
		l.known = map[string]uint64{}
	}
	if l.known[known] == 0 {
		all.charge(l, listingBytes+len(known))
	}
	l.known[known] = version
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
