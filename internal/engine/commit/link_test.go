package commit_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// onLink runs a test on the hostile store behind a link of so many Mbit/s. All its times are simulated.
func onLink(t *testing.T, mbits int64, test func(*testing.T, *Node, *fakestore.InProcess)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		faults := fakestore.Hostile()
		faults.LinkBytesPerSecond = mbits * 1e6 / 8
		faults.SlowRate = 0 // One slow request would be a large share of so short a run.
		store := fakestore.NewInProcess(faults, 1)
		c := New(t, store)
		c.Hedge = true
		c.WatchMarker = true
		test(t, c.Lead("a", commit.Options{CheckpointEvery: 4 * time.Second}), store)
	})
}

func putOf(path string, data []byte) *api.Op {
	return &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Content: &api.Put_Data{Data: data}}}}
}

func TestAThinLinkOnlySlowsWrites(t *testing.T) {
	const size = 48 << 10
	// A body crosses the link in both copies of its commit, and again in a checkpoint. Those yield to a burst, which
	// can therefore get a half of the link. A long run can get a third. The test demands most of each.
	for _, test := range []struct {
		mbits, files, writers int
		share                 float64
	}{{100, 2000, 1000, 0.8 / 2}, {10, 400, 32, 0.9 / 3}, {2, 200, 200, 0.33}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			onLink(t, int64(test.mbits), func(t *testing.T, a *Node, _ *fakestore.InProcess) {
				began := time.Now()
				var writers sync.WaitGroup
				for w := range test.writers {
					writers.Go(func() {
						random := rand.NewChaCha8([32]byte{byte(w), byte(w >> 8)})
						for i := w; i < test.files; i += test.writers {
							data := make([]byte, size)
							_, _ = random.Read(data)
							wantCode(t, a.Send(WriteOf(putOf(fmt.Sprint("/", i), data))), api.Code_OK)
						}
					})
				}
				writers.Wait()
				share := float64(test.files*size*8) / time.Since(began).Seconds() / float64(test.mbits*1e6)
				t.Logf("saved at %.0f%% of the link's rate", 100*share)
				if share < test.share {
					t.Error("that is too little")
				}
				version := a.Latest().Number
				Pass(3 * time.Minute)
				if a.Latest().Checkpoint.Number < version {
					t.Error("no checkpoint holds the files")
				}
				if epochs, failures := a.Committer.Epochs.Load(), a.Committer.CheckpointFailures.Load(); epochs != 1 || failures != 0 {
					t.Errorf("it took %d epochs, and checkpoints failed %d times", epochs, failures)
				}
			})
		})
	}
}

func TestASilentStoreEndsTheEpochWhateverIsInFlight(t *testing.T) {
	onLink(t, 100, func(t *testing.T, a *Node, store *fakestore.InProcess) {
		a.Do("put /before")
		store.SetFaults(fakestore.Faults{Outage: true, Hang: true})
		random := rand.NewChaCha8([32]byte{})
		for i := range 100 {
			data := make([]byte, api.MaxInline)
			_, _ = random.Read(data)
			a.Send(WriteOf(putOf(fmt.Sprint("/", i), data)))
		}
		Pass(2 * time.Second)
		if status := a.Committer.DescribeWrites(a.Latest()); status.GetWaitingMs() < 1000 {
			t.Errorf("after 2 s the status is {%v}", status)
		}
		Pass(5 * time.Second)
		if status := a.Committer.DescribeWrites(a.Latest()); !strings.Contains(status.GetFailure(), "stopped taking PUTs") {
			t.Errorf("after 7 s the status is {%v}", status)
		}
		store.SetFaults(fakestore.Calm())
		a.Do("put /after")
		if status := a.Committer.DescribeWrites(a.Latest()); status.GetFailure() != "" {
			t.Errorf("once writes are back the status is {%v}", status)
		}
	})
}
