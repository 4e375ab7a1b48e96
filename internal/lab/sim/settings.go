package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/lab/race"
)

const ms = time.Millisecond

// settings are all that a seed decides before its schedule starts. They are
// small, so that a few seconds see what takes a real cluster days.
type settings struct {
	seed               uint64
	members, followers int
	rival              int // the machine that commits without leading, or -1
	tick               time.Duration
	commit             commit.Options
	history, trash     time.Duration
	cacheBytes         int64
	storeFaults        fakestore.Faults // before, between and after the scheduled ones
	load               race.Config

	blows    []blow
	duration time.Duration // of the faults
	lull     time.Duration // for which the load goes on after them

	lastCollection bool // a full one comes before the audit
	checkGarbage   bool // collections after the audit must leave no garbage

	replicated bool // The tree starts under that rule.
	losesDisks bool // The schedule ends with the loss of the register, and a recovery.

	crowded bool // See RunCrowded.

	hardship
}

func drawSettings(seed uint64) *settings {
	d := dice{rand.New(rand.NewPCG(seed, 0x5eed))}
	s := &settings{
		seed: seed, members: pick(d, 3, 3, 3, 5), followers: pick(d, 0, 0, 0, 1), rival: -1,
		tick: pick(d, 20*ms, 40*ms, 40*ms, 60*ms),
		commit: commit.Options{
			Cadence:         pick(d, 15*ms, 40*ms, 80*ms),
			CheckpointEvery: pick(d, 30*ms, 150*ms, 400*ms, 400*ms, 1000*ms),
			MaxBatch:        pick(d, 0, 0, 0, 2),
			Memory:          pick(d, 0, 0, 0, 2000*ms),
			StoreTimeout:    pick(d, 0, 1500*ms),
		},
		history: pick(d, 100*ms, 500*ms, 1200*ms), trash: pick(d, 300*ms, 1000*ms),
		cacheBytes:  pick[int64](d, 2<<10, 32<<10, 8<<20, 8<<20),
		storeFaults: drawStore(d),
		duration:    d.between(3*time.Second, 6*time.Second), lull: d.between(0, 2*time.Second),
	}
	if d.chance(6) {
		s.rival = d.IntN(s.members + s.followers)
	}
	if d.chance(25) { // long enough for a collector's write lease to expire, and for the hostile store's windows to close
		s.duration = d.between(15*time.Second, 30*time.Second)
	}
	s.load = race.Config{
		Seed: seed, Tracks: pick(d, 1, 2), Think: pick(d, 300*ms, 600*ms), Rate: pick(d, 0, 0, 0, 10),
		Length: pick(d, 8, 20, 50), Hold: s.duration, Uploads: true,
		Conditions: history.Conditions{History: s.history, Trash: s.trash},
	}
	if d.chance(25) { // enough for directories of several nodes, and packs worth compacting
		s.load.Rate, s.load.Length = int(600*time.Second/s.duration), 100
	}
	s.lastCollection = d.chance(2)
	s.blows = drawBlows(d, s.duration)
	s.checkGarbage = d.chance(8)
	for _, b := range s.blows {
		if b.name == clockJump { // history may then end early, or stand still for as long as the jump
			s.load.Conditions, s.checkGarbage = history.Conditions{}, false
		}
	}
	return s
}

// drawStore returns the hostile store, or one with shorter windows. That one is
// the stricter judge of the collector, since what is deleted is soon gone.
func drawStore(d dice) fakestore.Faults {
	f := fakestore.Hostile()
	if d.chance(5) {
		return f
	}
	f.Hidden, f.Stale, f.ListLag = pick(d, 0, 100*ms, 700*ms), pick(d, 0, 0, 500*ms), pick(d, 0, 2000*ms)
	f.Flicker, f.ErrorRate, f.LandWithin = f.Hidden/4, pick(d, 0.001, 0.03), 3*time.Second
	if d.chance(2) {
		f.PutTime, f.OtherTime = fakestore.Latency{P50: 5 * ms, P99: 40 * ms}, fakestore.Latency{P50: 3 * ms, P99: 20 * ms}
	}
	return f
}

// timeout is how long the cluster has for each step that no fault hinders.
// A step may have to wait for several fresh objects in a row.
func (s *settings) timeout() time.Duration { return 10*time.Second + 5*s.storeFaults.Hidden + s.grace }

func (s *settings) String() string {
	c, f := s.commit, s.storeFaults
	return fmt.Sprintf("members %d, followers %d, rival %d, tick %v, cadence %v, checkpoint %v, batch %d, memory %v, store timeout %v, "+
		"history %v, trash %v, cache %d, put %v, hidden %v, stale %v, list lag %v, errors %v",
		s.members, s.followers, s.rival, s.tick, c.Cadence, c.CheckpointEvery, c.MaxBatch, c.Memory, c.StoreTimeout,
		s.history, s.trash, s.cacheBytes, f.PutTime.P50, f.Hidden, f.Stale, f.ListLag, f.ErrorRate)
}
