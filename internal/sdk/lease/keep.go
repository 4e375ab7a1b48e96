package lease

// A new committer recalls "/", but applies nothing that could break a place until the mount has acknowledged that.
// So the mount goes on using its places, asks for them again, and gives up only those that are not granted.
// Package leases says when that is allowed.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
)

// keepWithin bounds the time in which polls ask for places again, since writes may be waiting for the last.
const keepWithin = 500 * time.Millisecond

// keeping is the time from a new committer's recall until its acknowledgement.
type keeping struct {
	until time.Time
	// These are held, and have not been granted in this epoch.
	places   map[*place]bool
	subtrees map[*place]bool
	// These have yet to be asked for, and are in the order of their last use, the latest first.
	wanted, wantedSubtrees []string
}

// startKeeping answers a recall of "/" after which up to so many places may be asked for again.
func (c *Cache) startKeeping(most int) {
	var held []*place
	c.held.Ascend(func(p *place) bool {
		held = append(held, p)
		return true
	})
	slices.SortFunc(held, func(a, b *place) int { return cmp.Compare(b.lastUse(), a.lastUse()) })
	k := &keeping{until: time.Now().Add(keepWithin), places: map[*place]bool{}, subtrees: map[*place]bool{}}
	for _, p := range held {
		if p.since != 0 {
			k.places[p] = true
		}
		if p.subtree != nil {
			k.subtrees[p] = true
		}
		if len(k.wanted)+len(k.wantedSubtrees) >= most {
			continue
		}
		if p.covered() {
			k.wanted = append(k.wanted, p.path)
		}
		if p.subtree != nil {
			k.wantedSubtrees = append(k.wantedSubtrees, p.path)
		}
	}
	c.keeping = k
}

func (p *place) lastUse() uint64 {
	if p.subtree != nil {
		return max(p.use, p.subtree.use)
	}
	return p.use
}

// askToKeep has a poll ask for the next places, and reports false if there are none, or it is too late.
func (c *Cache) askToKeep(poll *api.Poll) bool {
	k := c.keeping
	if len(k.wanted)+len(k.wantedSubtrees) == 0 || time.Now().After(k.until) {
		return false
	}
	poll.Places, k.wanted = cut(k.wanted, api.MaxPlaces)
	poll.Subtrees, k.wantedSubtrees = cut(k.wantedSubtrees, api.MaxSubtrees)
	return true
}

func cut(paths []string, most int) (first, rest []string) {
	n := min(len(paths), most)
	return paths[:n:n], paths[n:]
}

// endKeeping gives up what has not been granted again. The directories stay known, so a lookup asks for them at once.
func (c *Cache) endKeeping(ctx context.Context) {
	k := c.keeping
	c.keeping = nil
	if planted.On(planted.KeepRefused) {
		return
	}
	for p := range k.places {
		p.since = 0
		if p.subtree == nil && c.byPath[p.path] == p {
			c.held.Delete(p)
		}
	}
	for p := range k.subtrees {
		p.subtree.ended = true
		p.subtree = nil
		if p.since == 0 && c.byPath[p.path] == p {
			c.held.Delete(p)
		}
	}
	// The kernel may have names of those, or of places that were given up earlier. This committer knows of neither.
	if expired := c.lingering("/"); expired != nil {
		c.unobeyed = slices.Insert(c.unobeyed, 0, unobeyed{expired: expired})
		c.signalAt(ctx, expired)
	}
}
