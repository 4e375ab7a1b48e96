package server

import (
	"net"
	"net/netip"
)

const (
	// usualBudget is the memory that the defaults of a Config are meant for.
	usualBudget = 3584 << 20
	usualTail   = 1280 << 20
	// mostBudget is all that the highest rates need. A larger cache only takes longer to mark.
	mostBudget  = 12 << 30
	leastBudget = 256 << 20
)

// Machine is where a server runs.
type Machine struct {
	Memory, Cgroup int64 // These are as memlimit.Available returns them.
	Cores          int
	Servers        int // This many share it.
}

// Sizes are what a server takes of its Machine. All but Cores are bytes.
type Sizes struct {
	Budget                       int64
	Cache, Tail, Fresh, Handover int64
	Cores                        int
}

// Sizes gives the servers half of a machine, which may have other work, or three quarters of a cgroup's limit.
// If the operator has chosen a cache, the budget follows from that instead, and a large machine does not raise it.
func (m Machine) Sizes(cache int64) Sizes {
	budget := int64(usualBudget)
	if m.Memory > 0 {
		budget = m.Memory / 2 / int64(m.Servers)
	}
	if m.Cgroup > 0 && (m.Cgroup < m.Memory || m.Memory == 0) {
		budget = m.Cgroup / 4 * 3 / int64(m.Servers)
	}
	budget = min(max(budget, leastBudget), mostBudget)
	if cache > 0 {
		budget = min(budget, usualBudget)
	}
	shrunk := func(usual int64) int64 { return usual >> 20 * min(budget, usualBudget) / usualBudget << 20 }
	s := Sizes{
		Budget: budget, Cache: max(shrunk(DefaultCache), budget/8), Tail: max(shrunk(usualTail), budget/4),
		Fresh: shrunk(freshBytes), Handover: shrunk(DefaultHandover), Cores: m.Cores,
	}
	if cache > 0 {
		s.Budget += 2 * max(0, cache-s.Cache)
		s.Cache = cache
	}
	// With all the cores of a large machine, a server that collects its garbage stalls the others.
	if shared := m.Cores * 5 / 8; m.Servers > 1 && shared >= mostCores {
		s.Cores = shared
	}
	return s
}

// ServersBeside counts the servers that are on the same machine as one, by their addresses. It counts that one too.
func ServersBeside(self string, peers []string) int {
	machine := func(address string) string {
		host, _, _ := net.SplitHostPort(address)
		if ip, err := netip.ParseAddr(host); err == nil && ip.IsLoopback() {
			return "localhost"
		}
		return host
	}
	count := 1
	for _, peer := range peers {
		if peer != self && machine(peer) == machine(self) {
			count++
		}
	}
	return count
}
