package commit_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// The bursts of TestNoWriteIsDisturbedWithinItsVersion meet committers that change and start cold, a short queue, and
// a tail that fills. Clients repeat their writes while those wait. Each write must be in just the version that it was told.
func TestWritesThatWaitAreExactAndAppliedOnceThroughFailovers(t *testing.T) {
	for seed := range uint64(12) {
		simulate(t, func(t *testing.T, c *Cluster) {
			dice := rand.New(rand.NewPCG(seed, 1))
			options := commit.Options{MaxBatch: 16 << dice.IntN(6), MaxQueue: 64 << 10 << dice.IntN(5), MaxTailCommits: 16 << dice.IntN(5)}
			var leader atomic.Pointer[Node]
			leader.Store(c.Lead("first", options))
			leader.Load().Do("mkdir /p0; mkdir /p1; mkdir /p2; mkdir /p3")
			before := leader.Load().Latest()

			writes := map[string]*api.Write{}
			var told sync.Map
			var clients sync.WaitGroup
			for i := range 500 {
				switch dice.IntN(60) {
				case 0:
					old := leader.Swap(c.Lead(fmt.Sprint("n", i), options))
					if dice.IntN(2) == 0 {
						old.Kill()
					}
				case 1, 2, 3, 4:
					time.Sleep(time.Duration(dice.IntN(40)) * time.Millisecond)
				}
				who := fmt.Sprint("w", i)
				w := randomWrite(dice, who)
				writes[who] = w
				for attempt := range 1 + dice.IntN(2) {
					clients.Go(func() {
						time.Sleep(time.Duration(attempt) * 20 * time.Millisecond)
						outcome := askLeader(t, &leader, &commit.Request{Write: w, Who: who})
						if other, repeated := told.LoadOrStore(who, outcome.GetVersion()); repeated && other != outcome.GetVersion() {
							t.Errorf("seed %d: %s was told of versions %d and %d", seed, who, other, outcome.GetVersion())
						}
					})
				}
			}
			clients.Wait()

			n := leader.Load()
			after := n.Latest()
			commits, err := n.Log.Between(t.Context(), after, before.Number, after.Number)
			if err != nil {
				t.Fatal(err)
			}
			root := before.Root
			for _, made := range commits {
				root = replayAndCompare(t, n.Reader(), root, made, writes)
				for _, outcome := range made.Outcomes {
					if version, _ := told.LoadAndDelete(outcome.Who); version != made.Number {
						t.Fatalf("seed %d: version %d has an outcome of %s, which was told of %v", seed, made.Number, outcome.Who, version)
					}
				}
			}
			for who := range told.Range {
				t.Errorf("seed %d: no version has the outcome of %s", seed, who)
			}
		})
	}
}

// askLeader repeats a request, to whoever leads, until it has an outcome.
func askLeader(t *testing.T, leader *atomic.Pointer[Node], req *commit.Request) *api.Outcome {
	for start := time.Now(); time.Since(start) < 5*time.Minute; time.Sleep(50 * time.Millisecond) {
		if outcome := leader.Load().SendRequest(req).Outcome(); outcome.GetVersion() != 0 {
			return outcome
		}
	}
	t.Errorf("%s starved", req.GetWho())
	return nil
}
