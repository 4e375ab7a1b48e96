package commit_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestABurstUsesAThinLinkOnWhichSmallPutsAreSlowToo(t *testing.T) {
	const files, writers, size, rate = 2000, 1000, 48 << 10, 100e6 / 8
	onLink(t, 100, func(t *testing.T, a *Node, store *fakestore.InProcess) {
		faults := fakestore.Hostile()
		faults.LinkBytesPerSecond, faults.SlowRate = rate, 0
		faults.PutTime = fakestore.Latency{P50: 250 * time.Millisecond, P99: 400 * time.Millisecond}
		store.SetFaults(faults)
		began := time.Now()
		var wg sync.WaitGroup
		for w := range writers {
			wg.Go(func() {
				random := rand.NewChaCha8([32]byte{byte(w), byte(w >> 8)})
				for i := w; i < files; i += writers {
					data := make([]byte, size)
					_, _ = random.Read(data)
					wantCode(t, a.Send(WriteOf(putOf(fmt.Sprint("/", i), data))), api.Code_OK)
				}
			})
		}
		wg.Wait()
		// Each body crosses the link in both copies of its commit.
		if share := files * size / time.Since(began).Seconds() / rate; 2*share < 0.7 {
			t.Errorf("the burst was saved at %.0f%% of the link's rate", 100*share)
		}
	})
}
