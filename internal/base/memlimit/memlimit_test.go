package memlimit

import "testing"

const mib = 1 << 20

func TestPlan(t *testing.T) {
	for _, c := range []struct {
		name                              string
		budget, reserved, perSecond, live int64
		collectAt, limit                  int64
	}{
		{"an idle process stays small", 9000, 0, 0, 10, 256, 9000},
		{"a light load", 9000, 0, 10, 1000, 2500, 9000},
		{"a heavy load gets ten seconds", 9000, 0, 300, 1000, 4000, 9000},
		{"but leaves a third of the room", 9000, 0, 3000, 3000, 7000, 9000},
		{"what is reserved is used", 9000, 6000, 0, 300, 4100, 9000},
		{"the limit yields to what is live", 3000, 0, 300, 3000, 4000, 4500},
	} {
		g := governor{Options: Options{Budget: c.budget * mib, Reserved: c.reserved * mib}, perTick: c.perSecond * mib / 10}
		p := g.plan(c.live * mib)
		if p.collectAt != c.collectAt*mib || p.limit != c.limit*mib {
			t.Errorf("%s: it collects at %d MiB of %d, want %d of %d",
				c.name, p.collectAt/mib, p.limit/mib, c.collectAt, c.limit)
		}
	}
}

func TestSurgeSize(t *testing.T) {
	for _, c := range []struct {
		name                  string
		ready                 bool
		perSecond, live, want int64
	}{
		{"only if asked", false, 100, 1000, 0},
		{"a small process stays small", true, 100, 100, 0},
		{"an idle one takes nothing more", true, 0, 1000, 1000},
		{"a busy one is ready for four times its work", true, 100, 1000, 5000},
		{"within its budget", true, 1000, 1000, 9000},
	} {
		g := governor{Options: Options{Budget: 9000 * mib, ReadyForSurge: c.ready}, perTick: c.perSecond * mib / 10}
		if got := g.surgeSize(c.live * mib); got != c.want*mib {
			t.Errorf("%s: it takes %d MiB, want %d", c.name, got/mib, c.want)
		}
	}
}
