package server

import "testing"

func TestAServerSizesItself(t *testing.T) {
	const gib, mib = 1 << 30, 1 << 20
	apart, together := []string{"a:1", "b:1", "c:1"}, []string{"127.0.0.1:1", "localhost:2", "[::1]:3"}
	for _, c := range []struct {
		name    string
		machine Machine
		peers   []string
		want    Sizes
	}{
		{"unknown", Machine{Cores: 8}, apart, Sizes{3584 * mib, gib, 1280 * mib, gib, gib, 8}},
		{"large", Machine{Memory: 512 * gib, Cores: 32}, apart, Sizes{12 * gib, 1536 * mib, 3 * gib, gib, gib, 32}},
		{"shared", Machine{Memory: 48 * gib, Cores: 32}, together, Sizes{8 * gib, gib, 2 * gib, gib, gib, 20}},
		{"a small container", Machine{Memory: 512 * gib, Cgroup: gib, Cores: 2}, apart,
			Sizes{768 * mib, 219 * mib, 274 * mib, 219 * mib, 219 * mib, 2}},
	} {
		c.machine.Servers = ServersBeside(c.peers[0], c.peers)
		if got := c.machine.Sizes(0); got != c.want {
			t.Errorf("%s: got %+v, want %+v", c.name, got, c.want)
		}
	}
}

func TestAChosenCacheBoundsAServer(t *testing.T) {
	const mib = 1 << 20
	large := Machine{Memory: 512 << 30, Cores: 32, Servers: 1}
	for cache, budget := range map[int64]int64{16: 3584, 1024: 3584, 8192: 2*8192 + 1536} {
		if got := large.Sizes(cache * mib); got.Cache != cache*mib || got.Budget != budget*mib {
			t.Errorf("with a cache of %d MiB: got %+v, want a budget of %d MiB", cache, got, budget)
		}
	}
}
