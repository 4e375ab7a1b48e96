package bench

import (
	"testing"
	"testing/synctest"
	"time"
)

type harmless struct{ victim }

func (harmless) Kill() {}

func TestAMachineKnowsWhenItFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instant := func() time.Time {
			time.Sleep(time.Second)
			defer time.Sleep(time.Second)
			return time.Now()
		}
		m := newMachine(&life{victim: harmless{}})
		start, before := instant(), instant()
		m.strike(t.Context(), m.kill)
		dead := instant()
		m.comeUp()
		replaced, later := instant(), instant()
		m.strike(t.Context(), func(*life) {})
		frozen := instant()
		if !m.DiedSince(before) || m.DiedSince(dead) {
			t.Error("the time of its death is wrong")
		}
		if m.DownBetween(start, before) || m.DownBetween(replaced, later) {
			t.Error("it was down while it was up")
		}
		if !m.DownBetween(before, replaced) || !m.DownBetween(dead, dead) || !m.DownBetween(frozen, frozen) {
			t.Error("it was up while it was down")
		}
	})
}
