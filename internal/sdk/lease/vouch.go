package lease

// A server may vouch for the directory that a lookup finds, and for some beneath it. Each is then as good as a place,
// for a short term from when the request was sent. That is long enough to finish a walk. See package announce.

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
)

const (
	// maxVouched bounds the names that are kept for their terms.
	maxVouched = 1 << 14
	// The time that polls report for lookups at most doubles with each, from this on. So one stall lengthens no term.
	usualRead = 15 * time.Millisecond
)

// vouched is all that servers have vouched for since the last notice that told no term.
type vouched struct {
	term    time.Duration
	settled uint64
	byName  map[name]*vouch
	rounds  []*round // These are in the order of their answers.
}

// round is what one answer has vouched for.
type round struct {
	term    // Only its end is set.
	version uint64
	names   []name
}

// vouch is one directory of a round.
type vouch struct {
	round *round
	found *api.Found
	asked time.Time
	used  bool // A lookup has been answered with it.
	// The last such lookup has not been followed by a request to a server about it, or about a name in it.
	unconfirmed bool
}

// asking is a request under way that may have directories vouched for.
type asking struct {
	in      *vouched // If it is nil, none will be.
	settled uint64
	until   time.Time
	sent    time.Time
}

// takeTerm takes the part of a notice that concerns vouching.
func (c *Cache) takeTerm(notice *api.Notice) {
	if notice.GetVouchMs() == 0 || c.options.NoLeases {
		c.vouched = nil
		return
	}
	if c.vouched == nil {
		c.vouched = &vouched{byName: map[name]*vouch{}}
	}
	c.vouched.term = time.Duration(notice.GetVouchMs()) * time.Millisecond
	c.vouched.settled = notice.GetSettled()
}

// beginAsking comes before a request is sent.
func (c *Cache) beginAsking() asking {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := asking{sent: c.options.Now()}
	if c.vouched == nil || !c.lasts(c.lease) {
		return a
	}
	a.in, a.settled, a.until = c.vouched, c.vouched.settled, a.sent.Add(c.vouched.term)
	if c.lease.until.Before(a.until) {
		a.until = c.lease.until
	}
	return a
}

// endAsking takes the answer to a request about a name. It fails as LAPSED if that shows a term to be over which
// still lasts here. This machine's clock has then stood still, and the walk so far may have been stale.
func (c *Cache) endAsking(a asking, n name, stats *api.Stats, asked time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readTime = min(c.options.Now().Sub(a.sent), 2*max(c.readTime, usualRead))
	c.hasRead = true
	v := c.vouched
	if v == nil {
		return nil
	}
	c.dropExpired(v)
	for _, r := range v.rounds {
		if r.version < stats.GetExpired() && c.lasts(&r.term) {
			c.vouched = &vouched{term: v.term, settled: v.settled, byName: map[name]*vouch{}}
			c.misled = time.Now()
			return api.Errorf(api.Code_LAPSED, "", "%v", errMisled)
		}
	}
	if dir := v.byName[name{dir: n.dir}]; dir != nil {
		dir.unconfirmed = false
	}
	if a.in == v && len(v.byName) < maxVouched {
		v.add(&round{term: term{until: a.until}, version: stats.GetVersion()}, n, stats, asked)
	}
	return nil
}

// add keeps the directories that an answer vouches for. In Stats.directories, each of those follows its parent.
func (v *vouched) add(r *round, n name, stats *api.Stats, asked time.Time) {
	top := stats.GetFound()[0]
	if !top.GetVouched() {
		return
	}
	ids := make(map[string]string, 1+len(stats.GetDirectories()))
	keep := func(n name, found *api.Found) {
		id := string(found.GetEntry().GetId())
		ids[found.GetPath()] = id
		each := &vouch{round: r, found: found, asked: asked}
		v.byName[n], v.byName[name{dir: id}] = each, each
		r.names = append(r.names, n, name{dir: id})
	}
	keep(n, top)
	for _, found := range stats.GetDirectories() {
		if !found.GetVouched() || found.GetPath() == top.GetPath() {
			continue
		}
		if parent, came := ids[path.Dir(found.GetPath())]; came {
			keep(name{parent, path.Base(found.GetPath())}, found)
		}
	}
	v.rounds = append(v.rounds, r)
}

func (c *Cache) dropExpired(v *vouched) {
	for len(v.rounds) > 0 && !c.lasts(&v.rounds[0].term) && !planted.On(planted.VouchForEver) {
		for _, n := range v.rounds[0].names {
			if each := v.byName[n]; each != nil && each.round == v.rounds[0] {
				delete(v.byName, n)
			}
		}
		v.rounds[0] = nil
		v.rounds = v.rounds[1:]
	}
}

// vouchFor returns what holds now for a name, or nil.
func (c *Cache) vouchFor(n name) *vouch {
	if c.vouched == nil {
		return nil
	}
	each := c.vouched.byName[n]
	if each == nil || !c.lasts(&each.round.term) && !planted.On(planted.VouchForEver) {
		return nil
	}
	return each
}

// inVouched answers for a directory that a server has vouched for. The first lookup counts towards a place for it.
// Published is a version that had been published before the clock is read here.
func (c *Cache) inVouched(n name, published uint64) (Answer, bool) {
	each := c.vouchFor(n)
	if each == nil {
		return Answer{}, false
	}
	answer := Answer{Found: each.found, Version: each.round.version, Asked: each.asked}
	if n.name != "" {
		if !each.used && c.subtreeOver(each.found.GetPath(), 1) == nil {
			c.noteDirectory(n, answer)
		}
		each.used, each.unconfirmed = true, true
	}
	answer.Version, answer.Leased = max(answer.Version, published), true
	return answer, true
}

// Confirm comes before a write that concerns an entry. If a walk has ended there with no request, on a server's word
// alone, it makes one. So a clock that has stood still is found out before the write is sent: see endAsking.
func (c *Cache) Confirm(ctx context.Context, entry *api.Ref) error {
	c.mu.Lock()
	each := c.vouchFor(name{dir: string(entry.GetId())})
	needed := each != nil && each.unconfirmed
	c.mu.Unlock()
	if !needed {
		return nil
	}
	if _, err := c.Ask(ctx, entry, ""); errors.Is(err, api.Code_LAPSED) {
		return err
	}
	return nil // The write itself will meet any other failure.
}

// reportReads returns Poll.read_ms.
func (c *Cache) reportReads() uint32 {
	if !c.hasRead {
		return 0
	}
	c.hasRead = false
	return uint32(c.readTime.Milliseconds()) + 1
}
