package objstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestFailingEndsWithAnAnswerOrWithSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := Meter(NewMemory())
		for i, step := range []struct {
			err        error
			wait, want time.Duration
		}{
			{ErrThrottled, 5 * time.Second, 0},
			{context.Canceled, time.Second, 0},
			{ErrThrottled, time.Second, 6 * time.Second},
			{ErrMissing, time.Second, 0},
			{ErrThrottled, time.Second, 0},
			{ErrThrottled, time.Minute, 0},
		} {
			m.record(VerbGet, "key", 0, time.Now(), step.err)
			time.Sleep(step.wait)
			if got := m.Stats().Failing(); got != step.want {
				t.Errorf("step %d: %v, want %v", i, got, step.want)
			}
		}
	})
}
