package torture

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/syscalls"
)

func TestAFailureIsExcusedOnlyByAFaultThatExplainsIt(t *testing.T) {
	now := time.Now()
	for _, c := range []struct {
		what    string
		fault   *spell
		needs   syscalls.Trouble
		took    time.Duration
		excused bool
	}{
		{"an outage with no fault", nil, syscalls.Outage, time.Minute, false},
		{"damage with no fault", nil, syscalls.Damage, time.Minute, false},
		{"expiry within the history", nil, syscalls.Expiry, time.Second, false},
		{"expiry beyond the history", nil, syscalls.Expiry, time.Minute, true},
		{"an outage during a kill", &spell{kind: "kill", began: now}, syscalls.Outage, time.Second, true},
		{"an outage long after a kill", &spell{"kill", now.Add(-time.Hour), now.Add(-time.Minute)}, syscalls.Outage, time.Second, false},
		{"an outage before a kill", &spell{kind: "kill", began: now.Add(time.Minute)}, syscalls.Outage, time.Second, false},
		{"damage during a kill", &spell{kind: "kill", began: now}, syscalls.Damage, time.Second, false},
		{"damage while the store does that", &spell{kind: storeDamage, began: now}, syscalls.Damage, time.Second, true},
	} {
		r := &run{config: config{Dir: t.TempDir(), progress: io.Discard}, setup: setup{History: 5 * time.Second}}
		r.ctx, r.end = context.WithCancelCause(t.Context())
		if c.fault != nil {
			r.spells = []*spell{c.fault}
		}
		r.judge(0, syscalls.Outcome{Began: now, Ended: now.Add(c.took), Failures: []syscalls.Failure{{Needs: c.needs}}})
		if excused := r.report.Violations == 0; excused != c.excused {
			t.Errorf("%s: excused is %v", c.what, excused)
		}
	}
}
