package main

import (
	"encoding/json"
	"testing"
)

// verdict is what the tests need of torture's report.
type verdict struct {
	Operations, Violations int
	Acknowledged           int `json:"acknowledged_writes"`
	Audited                int `json:"audited_entries"`
	Faults                 map[string]int
	Violation, Evidence    string
}

func parseVerdict(t *testing.T, out []byte) (v verdict) {
	t.Helper()
	if err := json.Unmarshal(out, &v); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return v
}

func TestTorture(t *testing.T) {
	t.Parallel()
	out := output(t, `"$0" torture --json --seed 5 --duration 12s --tracks 4 --rate 200 && test -z "$(ls "$TMPDIR")"`)
	if v := parseVerdict(t, out); v.Violations > 0 || v.Operations == 0 || v.Acknowledged == 0 || v.Audited == 0 || len(v.Faults) == 0 {
		t.Errorf("a violation, or nothing to find one in: %s", out)
	}
}

func TestTortureAttachesToARunningCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startDev(t, dir, "--tls")
	var out []byte
	for _, duration := range []string{"3s", "30s"} { // A starved machine may get nothing done in the first.
		out = output(t, ". "+dir+`/env; "$0" torture attach --json --tracks 4 --rate 200 --duration `+duration)
		v := parseVerdict(t, out)
		if v.Violations > 0 || len(v.Faults) > 0 {
			t.Fatalf("a violation, or faults of its own: %s", out)
		}
		if v.Acknowledged > 0 && v.Audited > 0 {
			return
		}
	}
	t.Errorf("nothing to find a violation in: %s", out)
}
