package server

import (
	"testing"
	"time"
)

func TestNoOneWitnessMovesTheTime(t *testing.T) {
	const year, slack = 365 * 24 * 3600 * 1000, 3600 * 1000 // the slack is for a stall of the test
	type round struct {
		own     int64
		members []int64
		store   *int64
	}
	right, ahead := new(int64), new(int64(year))
	for name, rounds := range map[string][]round{
		"own, of three, from the start":  {{year, []int64{0, 0}, right}},
		"own, behind, from the start":    {{-year, []int64{0, 0}, right}},
		"own, by three centuries":        {{300 * year, []int64{0, 0}, right}},
		"another's":                      {{0, []int64{year, 0}, right}},
		"the store's":                    {{0, []int64{0, 0}, ahead}},
		"another's, with a member down":  {{0, []int64{year}, right}},
		"own, alone, from the start":     {{year, nil, right}, {year, nil, right}},
		"own, alone, behind":             {{-year, nil, right}, {-year, nil, right}},
		"own, alone, later":              {{0, nil, right}, {year, nil, right}},
		"the store's, alone, later":      {{0, nil, right}, {0, nil, ahead}},
		"own, with no other witness":     {{0, nil, nil}, {year, nil, nil}},
		"one of two, without the store":  {{0, []int64{year}, nil}, {0, []int64{-year}, nil}},
		"one after another, and not all": {{year, []int64{0, 0}, right}, {0, []int64{year, 0}, right}},
	} {
		var c clock
		for i, r := range rounds {
			c.own = func() time.Time { return time.UnixMilli(time.Now().UnixMilli() + r.own) }
			c.vote(time.Now, r.members, r.store)
			if off := c.Now().UnixMilli() - time.Now().UnixMilli(); max(off, -off) > slack {
				t.Errorf("%s: after vote %d the time is off by %d ms", name, i+1, off)
			}
		}
	}
}

func TestAFastClockDoesNotLeadTheTimeAway(t *testing.T) {
	var gained time.Duration
	c := clock{own: func() time.Time { return time.Now().Add(gained) }}
	for range 10_000 {
		c.vote(time.Now, nil, new(int64))
		gained += time.Second
	}
	if ahead := time.Until(c.Now().Round(0)); ahead > time.Minute {
		t.Errorf("the time is %v ahead", ahead)
	}
}

// A machine that was suspended, or a cluster whose clocks were all mended, must not stay behind.
func TestTheTimeFollowsAMajority(t *testing.T) {
	var set time.Duration
	c := clock{own: func() time.Time { return time.Now().Add(set) }}
	c.vote(time.Now, nil, new(int64))
	set = 24 * time.Hour
	c.vote(time.Now, nil, new(set.Milliseconds()))
	if ahead := time.Until(c.Now().Round(0)); ahead < 23*time.Hour {
		t.Errorf("the time has moved by %v, want a day", ahead)
	}
}
