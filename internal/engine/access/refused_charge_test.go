package access

import (
	"sync"
	"sync/atomic"
	"testing"
)

// A message that finds no room closes its connection, so room must not seem taken even for a moment.
func TestAChargeThatIsRefusedTakesNoRoomFromOthers(t *testing.T) {
	const limit = 1 << 20
	pass := &Pass{account: newAccount("token", Limits{Memory: limit})}
	var done atomic.Bool
	var greedy sync.WaitGroup
	greedy.Go(func() {
		for h := pass.NewHolding(); !done.Load(); {
			_ = h.Need(limit)
			_ = h.Take(2 * limit)
		}
	})
	defer greedy.Wait()
	defer done.Store(true)

	h := pass.NewHolding()
	for range 200_000 {
		if refusal := h.Take(1 << 10); refusal != nil {
			t.Fatalf("the token holds nothing, but: %v", refusal)
		}
		h.Release(1 << 10)
	}
}
