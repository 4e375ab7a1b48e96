package commit

import (
	"cmp"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
)

// One token's backlog used to come before every later write, and to have those shed.
func TestAFloodDelaysOnlyItsOwnToken(t *testing.T) {
	for _, size := range []int{200, 4 << 20} {
		q := queue{limit: 16 << 20, ready: make(chan struct{}, 1)}
		q.open.Store(true)
		push := func(who string, size int) api.Code { return q.push(&pending{who: who, size: size, count: 1}) }
		var flood int
		for push("abuser", size) == api.Code_OK {
			flood++
		}
		const honest = 300
		for range honest {
			if code := push("honest", 200); code != api.Code_OK {
				t.Fatalf("behind requests of %d bytes, an honest one is %v", size, code)
			}
		}
		taken := map[string]int{}
		for batches := 1; !q.small.empty(); batches++ {
			batch := q.take(16384)
			if !slices.IsSortedFunc(batch, func(a, b *pending) int { return cmp.Compare(a.arrival, b.arrival) }) {
				t.Error("a batch is not in the order of arrival")
			}
			for _, p := range batch {
				taken[p.who]++
			}
			if batches == 2 && taken["honest"] != honest {
				t.Errorf("behind requests of %d bytes, two batches took %v", size, taken)
			}
		}
		if taken["abuser"] != flood || q.small.bytes != 0 {
			t.Errorf("of %d, it took %v and left %d bytes", flood, taken, q.small.bytes)
		}
	}
}
