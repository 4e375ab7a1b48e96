package bench

import (
	"strings"
	"testing"
)

// growth samples a bucket and a tree for 600 seconds.
func growth(sizes func(second uint64) (bytes, files uint64)) *float64 {
	var t trend
	for second := range uint64(600) {
		bytes, files := sizes(second)
		t.add(float64(second)/600, bytes, files)
	}
	return t.garbageGrowth()
}

func TestGarbageIsToldFromALargerTree(t *testing.T) {
	for name, c := range map[string]struct {
		sizes func(second uint64) (bytes, files uint64)
		grows bool
	}{
		"collections keep up":       {func(s uint64) (uint64, uint64) { return min(s, 60) + s%35, 100 }, false},
		"the tree grows":            {func(s uint64) (uint64, uint64) { return 100 + s + s%35, 100 + s }, false},
		"the tree shrinks":          {func(s uint64) (uint64, uint64) { return 100, 1000 - s }, false},
		"nothing is collected":      {func(s uint64) (uint64, uint64) { return s, 100 }, true},
		"a twentieth is left":       {func(s uint64) (uint64, uint64) { return 60 + s%35 + s/20, 100 }, true},
		"collections stop near end": {func(s uint64) (uint64, uint64) { return 60 + s%35 + s - min(s, 520), 100 }, true},
	} {
		got := *growth(c.sizes)
		if (got > maxGarbageGrowth) != c.grows {
			t.Errorf("%s: garbage grew by %v", name, got)
		}
	}
	if got := new(trend).garbageGrowth(); got != nil {
		t.Errorf("without samples, garbage grew by %v", *got)
	}
}

func TestSustainedNeedsEveryCondition(t *testing.T) {
	good := Report{
		Holds: true, DurationS: 600, Collections: 2, GarbageGrowth: new(0.0),
		Store: "hostile", Tokens: true, Audit: Audit{Restarted: true},
	}
	if reasons := good.shortfalls(); len(reasons) > 0 {
		t.Fatal(reasons)
	}
	for want, spoil := range map[string]func(*Report){
		"does not hold": func(r *Report) { r.Holds = false },
		"shorter":       func(r *Report) { r.DurationS = 599 },
		"collections":   func(r *Report) { r.Collections = 1 },
		"not measured":  func(r *Report) { r.GarbageGrowth = nil },
		"still grew":    func(r *Report) { r.GarbageGrowth = new(0.06) },
		"hostile":       func(r *Report) { r.Store = "calm" },
		"tokens":        func(r *Report) { r.Tokens = false },
		"not killed":    func(r *Report) { r.Audit.Restarted = false },
	} {
		r := good
		spoil(&r)
		if reasons := r.shortfalls(); len(reasons) != 1 || !strings.Contains(reasons[0], want) {
			t.Errorf("got %q, want %q", reasons, want)
		}
	}
}
