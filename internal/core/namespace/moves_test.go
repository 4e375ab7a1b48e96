package namespace_test

import (
	"math/rand/v2"
	"testing"

	"github.com/coppicefs/coppice/internal/core/namespace"
)

// The index has room for some 40 moves, and the budget often runs out.
func TestMovesAgreeWithTheLogOrSayThatTheyCannot(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func() (path string) {
		for range 1 + rng.IntN(3) {
			path += []string{"/a", "/ab", "/b"}[rng.IntN(3)]
		}
		return path
	}
	moves, log, answers := namespace.NewMoves(0, 7000), [][]namespace.Change{nil}, map[bool]int{}
	for version := uint64(1); version < 5000; version++ {
		var changes []namespace.Change
		for range rng.IntN(5) {
			changes = append(changes, namespace.Change{Type: namespace.Move, From: draw(), Path: draw()})
			moves.AddDraft(version, changes)
		}
		moves.Add(version, changes)
		log = append(log, changes)

		from := version - rng.Uint64N(min(version, 30))
		to, want := from+rng.Uint64N(version-from+1), draw()
		got, known := moves.Follow(want, from, to, new(60))
		for _, changes := range log[from+1 : to+1] {
			for i := range changes {
				want = changes[i].Follow(want)
			}
		}
		if known && got != want {
			t.Fatalf("from version %d to %d it leads to %s, want %s", from, to, got, want)
		}
		answers[known]++
	}
	if answers[true] < 1000 || answers[false] < 1000 {
		t.Errorf("it knew %d times, and %d times not", answers[true], answers[false])
	}
}
