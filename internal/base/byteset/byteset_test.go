package byteset

import (
	"math/rand/v2"
	"testing"
)

func TestSetsAgreeWithBits(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	bitsOf := func(s Set) (bits uint64) {
		if !s.Valid() {
			t.Fatal(s, "is no set")
		}
		for start, end := range s.All() {
			bits |= 1<<end - 1<<start
		}
		return bits
	}
	some := func() (_ Set, bits uint64) {
		var ranges []Range
		for range rng.IntN(8) {
			start := rng.Uint64N(40)
			end := start + rng.Uint64N(8)
			ranges = append(ranges, Range{start, end})
			bits |= 1<<end - 1<<start
		}
		return Of(ranges), bits
	}
	for range 10_000 {
		a, x := some()
		b, y := some()
		if bitsOf(a.With(b)) != x|y || bitsOf(a.Without(b)) != x&^y || bitsOf(a.Within(b)) != x&y {
			t.Fatal(a, "and", b, "give", a.With(b), a.Without(b), a.Within(b))
		}
	}
}
