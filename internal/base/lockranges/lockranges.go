// Package lockranges splits and merges the byte ranges that one owner has locked of one file, as POSIX does.
// A list of ranges is in order, has no overlaps, and is never changed in place.
package lockranges

import (
	"slices"

	"github.com/coppicefs/coppice/api"
)

// Without returns held, less the bytes of r.
func Without(held []*api.LockRange, r *api.LockRange) (rest []*api.LockRange) {
	for _, h := range held {
		if h.GetFirst() < r.GetFirst() {
			rest = append(rest, &api.LockRange{First: h.GetFirst(), Last: min(h.GetLast(), r.GetFirst()-1), Exclusive: h.GetExclusive()})
		}
		if h.GetLast() > r.GetLast() {
			rest = append(rest, &api.LockRange{First: max(h.GetFirst(), r.GetLast()+1), Last: h.GetLast(), Exclusive: h.GetExclusive()})
		}
	}
	return rest
}

// With returns held, with the bytes of r locked as r says. Neighbours of one mode become one range.
func With(held []*api.LockRange, r *api.LockRange) (all []*api.LockRange) {
	rest := Without(held, r)
	at := 0
	for at < len(rest) && rest[at].GetFirst() < r.GetFirst() {
		at++
	}
	for _, next := range slices.Insert(rest, at, r) {
		end := len(all) - 1
		if end >= 0 && all[end].GetLast()+1 == next.GetFirst() && all[end].GetExclusive() == next.GetExclusive() {
			all[end] = &api.LockRange{First: all[end].GetFirst(), Last: next.GetLast(), Exclusive: next.GetExclusive()}
			continue
		}
		all = append(all, next)
	}
	return all
}

// Strongest is With, but leaves exclusive whatever was.
func Strongest(held []*api.LockRange, r *api.LockRange) []*api.LockRange {
	all := With(held, r)
	for _, h := range held {
		if h.GetExclusive() && h.GetFirst() <= r.GetLast() && h.GetLast() >= r.GetFirst() {
			all = With(all, h)
		}
	}
	return all
}

// Equal reports whether two lists lock the same bytes in the same modes.
func Equal(a, b []*api.LockRange) bool {
	return slices.EqualFunc(a, b, func(x, y *api.LockRange) bool {
		return x.GetFirst() == y.GetFirst() && x.GetLast() == y.GetLast() && x.GetExclusive() == y.GetExclusive()
	})
}

// Covers reports whether held has each of some ranges, in that mode or a stronger one.
func Covers(held, ranges []*api.LockRange) bool {
	for _, r := range ranges {
		rest := []*api.LockRange{r}
		for _, h := range held {
			if (h.Exclusive || !r.Exclusive) && h.First <= r.Last && r.First <= h.Last {
				rest = Without(rest, h)
			}
		}
		if len(rest) > 0 {
			return false
		}
	}
	return true
}
