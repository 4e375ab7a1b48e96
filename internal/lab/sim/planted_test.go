//go:build planted

package sim_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
)

func init() { buildTags = []string{"planted"} }

// With -v it tells how rare a catch is, from the first -failures of them.
func TestEachPlantedBugIsCaught(t *testing.T) {
	catchEach(t, api.AckStored,
		planted.AnswerBeforeSwing, planted.RefuseEarly, planted.SkipRecheck, planted.SkipCycleCheck, planted.DropDeleteGuard,
		planted.ApplyRetryTwice, planted.IgnorePins, planted.VoteFromOldDisk, planted.ReadWhenDeposed, planted.MissingIsEmpty,
		planted.DropPreconditions, planted.CountTwoAtMost,
	)
}

func TestEachHazardOfReplicatedIsCaught(t *testing.T) {
	catchEach(t, api.AckReplicated,
		planted.InstallBare, planted.LoadBare, planted.SkipInherited, planted.CarryFirst, planted.CarryForEver,
		planted.DeleteUnstored, planted.AnnounceUnstored, planted.ReuseVersions,
	)
}

func TestALockThatIsResumedAfterAnotherHasHadItIsCaught(t *testing.T) {
	caught := false
	c := &campaign{harsh: true, env: []string{"COPPICE_PLANTED=" + string(planted.KeepTraces)}, limit: *maxFailures}
	c.failure = func(seed uint64, output []byte) {
		t.Logf("seed %d: %.400s", seed, headline.Find(output))
		caught = caught || strings.Contains(string(output), "the lock did not keep turns apart")
	}
	c.run(t, cmp.Or(*schedules, 3000))
	if !caught {
		t.Fatalf("%d schedules passed, and %d failed in other ways", c.passed, c.failed)
	}
}

func catchEach(t *testing.T, ack api.Ack, bugs ...planted.Bug) {
	for _, bug := range bugs {
		t.Run(string(bug), func(t *testing.T) {
			var seeds []uint64
			why := map[uint64][]byte{}
			c := &campaign{ack: ack, env: []string{"COPPICE_PLANTED=" + string(bug)}, limit: *maxFailures, failure: func(seed uint64, output []byte) {
				seeds, why[seed] = append(seeds, seed), headline.Find(output)
			}}
			if c.run(t, cmp.Or(*schedules, 3000)); len(seeds) == 0 {
				t.Fatalf("%d schedules passed", c.passed)
			}
			slices.Sort(seeds)
			t.Logf("caught by %d of %d schedules, seeds %v: %.100s", c.failed, c.passed+uint64(c.failed), seeds, why[seeds[0]])
		})
	}
}
