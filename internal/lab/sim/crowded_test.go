package sim_test

import (
	"cmp"
	"testing"
)

// crowdedVariable has TestSeed run crowded schedules, if it is set.
const crowdedVariable = "COPPICE_SIM_CROWDED"

// Servers vouch for directories, and moves are announced.
func TestCrowdedSchedules(t *testing.T) {
	c := &campaign{env: []string{crowdedVariable + "=1"}, limit: *maxFailures}
	c.failure = func(seed uint64, output []byte) { report(t, seed, "with "+crowdedVariable+"=1", output) }
	c.run(t, cmp.Or(*schedules, usualCount()/10))
	t.Log(c.summary())
	if c.passed >= 20 && c.reached["lookups that were vouched for"] == 0 {
		t.Errorf("no server vouched for anything in %d schedules", c.passed)
	}
}
