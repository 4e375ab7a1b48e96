package commit_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestOnlyAClientThatWritesAloneSkipsTheCadence(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const cadence = time.Second
		a := c.Lead("a", commit.Options{Cadence: cadence, CheckpointEvery: time.Hour})
		first := Write("put /0")
		next := func(sequence uint64) *Call {
			w := Write("put /%d", sequence)
			w.Client, w.Sequence = first.Client, sequence
			return a.Send(w)
		}
		wantCode(t, a.Send(first), api.Code_OK)

		began := time.Now()
		for sequence := range uint64(10) {
			wantCode(t, next(sequence+2), api.Code_OK)
		}
		if took := time.Since(began); took >= cadence {
			t.Errorf("ten writes of one client, one after another, took %v", took)
		}

		stop := a.StopAt(commit.BeforeSwing)
		inFlight := next(12)
		stop.Await()
		commits := a.Committer.Commits.Load()
		overlapping := next(13)
		synctest.Wait()
		if a.Committer.Commits.Load() != commits {
			t.Error("a write skipped the cadence while another was in flight")
		}
		stop.Release()
		wantCode(t, inFlight, api.Code_OK)
		wantCode(t, overlapping, api.Code_OK)

		began = time.Now()
		a.Do("put /of-a-second-client")
		a.Do("put /of-a-third")
		if took := time.Since(began); took < cadence {
			t.Errorf("two more clients each had a commit within %v", took)
		}
	})
}

func TestAFinishSharesItsCommitWithAWriteThatComesJustAfterIt(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
		a.Do("put /f")
		for gap, shared := range map[time.Duration]bool{2 * time.Millisecond: true, 10 * time.Millisecond: false} {
			Pass(time.Second)
			save := &api.Save{Writer: 1, Number: 2, Stage: api.Save_FINISHED}
			finish := a.Send(WriteOf(&api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/f", Save: save}}}))
			Pass(gap)
			next := a.Send(Write("put /%d", gap))
			if first, second := finish.Outcome().GetVersion(), next.Outcome().GetVersion(); (first == second) != shared {
				t.Errorf("writes that were %v apart have the versions %d and %d", gap, first, second)
			}
		}
	})
}

// The refusal of a tentative write is given by the loop itself, so what is sent from there arrives during the batch.
func TestABatchGoesBackTwiceForWritesThatArriveWhileItIsApplied(t *testing.T) {
	for _, test := range []struct {
		name     string
		maxBatch int
		joined   int // So many of the later writes share the first one's commit.
	}{
		{"with room", 0, 2},
		{"with room for one more", 4, 1},
		{"full", 2, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{Cadence: time.Second, CheckpointEvery: time.Hour, MaxBatch: test.maxBatch})
				a.Do("put /before")
				calls := make(chan *Call, 5)
				var send func(i int)
				send = func(i int) {
					calls <- a.Send(Write("put /%d", i))
					if i+1 == cap(calls) {
						close(calls)
						return
					}
					refused := Write("put /absent/f")
					refused.Tentative = true
					a.Committer.Submit(&commit.Request{Write: refused}, func(*api.Outcome) { send(i + 1) })
				}
				send(0)
				first, joined := (<-calls).Outcome().GetVersion(), 0
				for call := range calls {
					wantCode(t, call, api.Code_OK)
					if call.Outcome().GetVersion() == first {
						joined++
					}
				}
				if joined != test.joined {
					t.Errorf("%d later writes joined the commit, want %d", joined, test.joined)
				}
			})
		})
	}
}
