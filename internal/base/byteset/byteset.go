// Package byteset is sets of offsets in a file.
package byteset

import (
	"cmp"
	"iter"
	"slices"
)

// Set holds the start and the end of each of its ranges, in rising order. An end is not part of its range.
// No operation changes a Set that exists.
type Set []uint64

// Range is the offsets from Start up to End.
type Range struct{ Start, End uint64 }

// Between returns the offsets from start up to end.
func Between(start, end uint64) Set {
	if start >= end {
		return nil
	}
	return Set{start, end}
}

// Of returns the union of some ranges, which it sorts.
func Of(ranges []Range) (s Set) {
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range ranges {
		switch {
		case r.Start >= r.End:
		case len(s) > 0 && r.Start <= s.End():
			s[len(s)-1] = max(s.End(), r.End)
		default:
			s = append(s, r.Start, r.End)
		}
	}
	return s
}

// Valid reports whether numbers that came from outside are a Set.
func (s Set) Valid() bool {
	for i := 1; i < len(s); i++ {
		if s[i] <= s[i-1] {
			return false
		}
	}
	return len(s)%2 == 0
}

// End returns the end of the last range, or 0.
func (s Set) End() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1]
}

// All yields the start and the end of each range.
func (s Set) All() iter.Seq2[uint64, uint64] {
	return func(yield func(uint64, uint64) bool) {
		for i := 0; i < len(s); i += 2 {
			if !yield(s[i], s[i+1]) {
				return
			}
		}
	}
}

// With returns the offsets that are in s or in t.
func (s Set) With(t Set) Set { return combine(s, t, func(inS, inT bool) bool { return inS || inT }) }

// Without returns the offsets that are in s and not in t.
func (s Set) Without(t Set) Set {
	return combine(s, t, func(inS, inT bool) bool { return inS && !inT })
}

// Within returns the offsets that are in both s and t.
func (s Set) Within(t Set) Set { return combine(s, t, func(inS, inT bool) bool { return inS && inT }) }

// combine walks the bounds of two sets in order. It is inside a set while an odd number of that one's are left.
func combine(s, t Set, wanted func(inS, inT bool) bool) (result Set) {
	inside := func(bounds Set) bool { return len(bounds)%2 == 1 }
	for len(s) > 0 || len(t) > 0 {
		var at uint64
		switch {
		case len(t) == 0 || (len(s) > 0 && s[0] < t[0]):
			at, s = s[0], s[1:]
		case len(s) == 0 || t[0] < s[0]:
			at, t = t[0], t[1:]
		default:
			at, s, t = s[0], s[1:], t[1:]
		}
		if wanted(inside(s), inside(t)) != inside(result) {
			result = append(result, at)
		}
	}
	return result
}
