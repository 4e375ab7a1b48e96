package commit_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// writeFor sends a write every 5 ms, and returns how long each took, sorted.
func writeFor(t *testing.T, a *Node, span time.Duration) (took []time.Duration) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		began := time.Now()
		all.Go(func() {
			wantCode(t, a.Send(Write("put /%d", began.UnixNano())), api.Code_OK)
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(began))
		})
	}
	all.Wait()
	slices.Sort(took)
	return took
}

func TestAThrottledStoreGetsFewerCommitsAndWritesComeInNoBursts(t *testing.T) {
	onLink(t, 0, func(t *testing.T, a *Node, store *fakestore.InProcess) {
		usual := fakestore.Hostile()
		usual.SlowRate = 0
		throttled := usual
		throttled.WritesPerSecond = 30
		store.SetFaults(throttled)
		writeFor(t, a, 5*time.Second)

		refused := store.Stats().Faults[fakestore.FaultThrottled]
		took := writeFor(t, a, 20*time.Second)
		refused = store.Stats().Faults[fakestore.FaultThrottled] - refused
		if p99 := took[len(took)*99/100]; p99 > time.Second || refused > 200 {
			t.Errorf("the p99 is %v, and %d PUTs were refused", p99, refused)
		}

		store.SetFaults(usual)
		writeFor(t, a, 15*time.Second)
		commits := a.Committer.Commits.Load()
		writeFor(t, a, time.Second)
		if commits = a.Committer.Commits.Load() - commits; commits < 60 {
			t.Errorf("there are still only %d commits a second", commits)
		}
	})
}
