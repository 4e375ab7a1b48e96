package registertest

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// Network carries gRPC calls between hosts in memory, for any service.
//
// Like TCP it loses nothing while both ends live: what is sent into a cut
// arrives when the cut heals, even if the sender has died since.
type Network struct {
	alive context.Context
	stop  context.CancelFunc

	mu        sync.Mutex
	random    *rand.Rand
	hosts     map[string]*Host
	cuts      map[route]chan struct{} // closed when healed
	lateness  float64
	distances map[string]time.Duration
	intercept func(Call)
}

type route struct{ from, to string }

// Call is a unary call that has just reached its host.
type Call struct{ From, To, Method string }

// NewNetwork returns a network whose delays are drawn from seed.
func NewNetwork(seed uint64) *Network {
	n := &Network{
		random:    rand.New(rand.NewPCG(seed, 0)),
		hosts:     make(map[string]*Host),
		distances: make(map[string]time.Duration),
		cuts:      make(map[route]chan struct{}),
	}
	n.alive, n.stop = context.WithCancel(context.Background())
	return n
}

// Close kills every host and drops all that is in flight.
func (n *Network) Close() { n.stop() }

// Cut stops what one address sends to another, but not the reverse.
func (n *Network) Cut(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if r := (route{from, to}); from != to && n.cuts[r] == nil {
		n.cuts[r] = make(chan struct{})
	}
}

// Separate cuts both ways between an address and each of the others.
func (n *Network) Separate(address string, others ...string) {
	for _, other := range others {
		n.Cut(address, other)
		n.Cut(other, address)
	}
}

// Mend ends one cut, if it is still there.
func (n *Network) Mend(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if healed := n.cuts[route{from, to}]; healed != nil {
		close(healed)
		delete(n.cuts, route{from, to})
	}
}

// Heal ends every cut.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, healed := range n.cuts {
		close(healed)
	}
	clear(n.cuts)
}

// SetLateness makes a share of all messages take up to a second longer.
func (n *Network) SetLateness(share float64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lateness = share
}

// SetDistance makes every message to or from an address take so much longer.
func (n *Network) SetDistance(address string, delay time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.distances[address] = delay
}

// Intercept runs f before each unary call is handled, and holds the call until
// f returns. That makes every call a named fault point.
func (n *Network) Intercept(f func(Call)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.intercept = f
}

// arrival returns when a message sent now is due.
func (n *Network) arrival(r route) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	delay := 100*time.Microsecond + time.Duration(n.random.Int64N(int64(time.Millisecond)))
	if n.random.Float64() < n.lateness {
		delay += time.Duration(n.random.Int64N(int64(time.Second)))
	}
	return time.Now().Add(delay + n.distances[r.from] + n.distances[r.to])
}

// travel waits until a message is due and its route is open. It reports false if ctx ends first.
func (n *Network) travel(ctx context.Context, r route, due time.Time) bool {
	if !retry.Sleep(ctx, time.Until(due)) {
		return false
	}
	n.mu.Lock()
	healed := n.cuts[r]
	n.mu.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// hostAt returns the host now at an address, if it is running, and the interceptor.
func (n *Network) hostAt(address string) (*Host, func(Call)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if h := n.hosts[address]; h != nil && h.alive.Err() == nil {
		return h, n.intercept
	}
	return nil, nil
}
