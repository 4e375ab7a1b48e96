package s3api

// A program may answer a refusal by running its whole delete again, as rclone does, and then report success.
// So a refusal stands for the process that got it, while a new process is a new attempt. Requests do not name their
// process, but a new one has new connections.

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// maxRefusals bounds the refusals that stand.
const maxRefusals = 1024

// standingRefusal says that a program's delete beneath a prefix has met an arrival.
type standingRefusal struct {
	who    lister
	prefix string
	since  uint64 // The delete had begun to look at this version.
	at     time.Time
	begun  time.Duration // This is the same instant, by the clock of the listings.
	last   time.Duration // The delete last removed something then. The refusal stands for a minute more.
}

// isRetriedBy reports whether a delete comes from the process that was refused, going by its connection and its listing's.
func (r *standingRefusal) isRetriedBy(connected time.Time, l *survey) bool {
	return connected.Before(r.at) || l.Begun > r.begun && l.connected.Before(r.at)
}

// standing returns the refusals that still hold for a program at a key.
func (all *listings) standing(who lister, key string) (found []*standingRefusal) {
	now := all.now()
	all.refusals = slices.DeleteFunc(all.refusals, func(r *standingRefusal) bool { return all.clock.Paused(r.last, now) })
	for _, r := range all.refusals {
		if r.who == who && strings.HasPrefix(key, r.prefix) {
			found = append(found, r)
		}
	}
	return found
}

// refused notes that a delete which had begun to look at the version since was refused a key in another.
func (all *listings) refused(who lister, connected time.Time, key string, since, version uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	own := all.find(who, key, false)
	if own == nil {
		return
	}
	prefix := own.prefix
	for l := own; l != nil; l = l.above {
		if all.clock.IsSwept(&l.Listing, own.Begun) {
			prefix = l.prefix
		}
		common, _ := l.rollUp(key)
		all.learn(l, who.program+cmp.Or(common, key), version)
	}
	covers := func(r *standingRefusal) bool { return r.isRetriedBy(connected, own) }
	if slices.ContainsFunc(all.standing(who, key), covers) {
		return // To try again does not prolong it.
	}
	now := all.now()
	r := &standingRefusal{who: who, prefix: prefix, since: since, at: time.Now(), begun: now, last: now}
	all.addRefusal(r)
	all.record(r.line(now))
}

func (all *listings) addRefusal(r *standingRefusal) {
	all.refusals = append(all.refusals, r)
	all.refusals = all.refusals[max(0, len(all.refusals)-maxRefusals):]
}
