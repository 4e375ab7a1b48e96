package lockranges

import (
	"math/rand/v2"
	"testing"

	"github.com/coppicefs/coppice/api"
)

// bytes is what an owner holds of each byte: 0 for nothing, 1 for shared, 2 for exclusive. The last stands for all the rest.
type bytes [12]int

func bytesOf(ranges []*api.LockRange) (b bytes) {
	for _, r := range ranges {
		for i := r.GetFirst(); i <= min(r.GetLast(), uint64(len(b)-1)); i++ {
			b[i] = 1
			if r.GetExclusive() {
				b[i] = 2
			}
		}
	}
	return b
}

func TestRangesAgreeWithSingleBytes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	var held [2][]*api.LockRange
	var want [2]bytes
	for range 20_000 {
		owner, mode, first := dice.IntN(2), dice.IntN(3), dice.IntN(len(bytes{}))
		last := first + dice.IntN(len(bytes{})-first)
		for i := first; i <= last; i++ {
			want[owner][i] = mode
		}
		r := &api.LockRange{First: uint64(first), Last: uint64(last), Exclusive: mode == 2}
		if last == len(bytes{})-1 {
			r.Last = api.LastByte
		}
		if mode == 0 {
			held[owner] = Without(held[owner], r)
		} else {
			held[owner] = With(held[owner], r)
		}

		runs, conflict := 0, false
		for i, mode := range want[owner] {
			if mode != 0 && (i == 0 || want[owner][i-1] != mode) {
				runs++
			}
			conflict = conflict || want[0][i]*want[1][i] > 1
		}
		if bytesOf(held[owner]) != want[owner] || len(held[owner]) != runs {
			t.Fatalf("got %v, want %v", held[owner], want[owner])
		}
		if (api.Blocking(held[0], held[1]) != nil) != conflict {
			t.Fatalf("%v and %v: want a conflict to be %v", held[0], held[1], conflict)
		}
	}
}
