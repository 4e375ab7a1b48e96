package peer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Every server reports to the leader this often, and is dropped if it misses a few turns.
	attendEvery = time.Second
	absentAfter = 4 * attendEvery
	// FeedGap is the longest that a server should go unfed: its feeder dies, is taken off the list, and it hears of that.
	FeedGap    = absentAfter + 4*attendEvery
	maxServers = 1024
	// See ServerList.Gap.
	minGap, gapPerServer, maxGap = time.Millisecond, 100 * time.Microsecond, 10 * time.Millisecond
	// feedFanout is how many servers outside the register each server feeds. A checkpoint comes
	// as a burst of tens of megabytes, and all else that a relay sends waits behind its copies.
	feedFanout = 2
)

// ServerList is the servers that are running, members or not. The leader hears from each
// and tells them all. It is only a hint: a server that is wrongly on it, or off it, costs time.
type ServerList struct {
	list atomic.Pointer[[]string]

	mu       sync.Mutex
	heard    map[string]time.Time
	unsteady []string      // These stutter, or lose packets. It is sorted, and is replaced and never changed.
	leader   string        // as of the last report
	changed  chan struct{} // closed, and replaced, when list changes
}

// NewServerList returns a ServerList that starts with these servers.
func NewServerList(servers []string) *ServerList {
	r := &ServerList{changed: make(chan struct{})}
	r.list.Store(new([]string))
	r.replace(servers, nil)
	return r
}

// Servers returns their addresses, in order. The pointer changes only when something does that clients are told.
func (r *ServerList) Servers() *[]string { return r.list.Load() }

// Unsteady returns those of them that stutter, or lose packets.
func (r *ServerList) Unsteady() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unsteady
}

// Touch has clients told again.
func (r *ServerList) Touch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.list.Store(new(*r.Servers()))
}

// Gap is the least time between one server's messages of a kind to the leader, under
// load. It grows with the cluster, so that what the leader has to answer does not.
func (r *ServerList) Gap() time.Duration {
	return min(max(time.Duration(len(*r.Servers()))*gapPerServer, minGap), maxGap)
}

// Changes returns a channel that is closed when the list next changes.
func (r *ServerList) Changes() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.changed
}

// replace takes the leader's word. Should this server lead next, the others then have time to report.
func (r *ServerList) replace(servers, unsteady []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard = map[string]time.Time{}
	for _, address := range servers[:min(len(servers), maxServers)] {
		r.heard[address] = time.Now()
	}
	r.publish(unsteady)
}

// hear records a server's report.
func (r *ServerList) hear(a *Attendance) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.heard, func(_ string, last time.Time) bool { return time.Since(last) > absentAfter })
	if delete(r.heard, a.GetAddress()); a.GetServing() && len(r.heard) < maxServers {
		r.heard[a.GetAddress()] = time.Now()
	}
	unsteady := slices.DeleteFunc(slices.Clone(r.unsteady), func(address string) bool { return address == a.GetAddress() })
	if a.GetUnsteady() {
		unsteady = append(unsteady, a.GetAddress())
	}
	r.publish(unsteady)
}

// ledBy counts a new leader as a change, since clients are told who commits.
func (r *ServerList) ledBy(leader string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if leader != r.leader {
		r.leader = leader
		r.list.Store(new(*r.Servers()))
	}
}

func (r *ServerList) publish(unsteady []string) {
	list := slices.Sorted(maps.Keys(r.heard))
	unsteady = slices.DeleteFunc(slices.Clone(list), func(address string) bool { return !slices.Contains(unsteady, address) })
	if !slices.Equal(list, *r.Servers()) || !slices.Equal(unsteady, r.unsteady) {
		r.unsteady = unsteady
		r.list.Store(&list)
		close(r.changed)
		r.changed = make(chan struct{})
	}
}

// Attend reports to the leader once, and learns who else has.
func (p *Peers) Attend(ctx context.Context) {
	ctx, cancel := context.WithTimeout(p.named(ctx), askTimeout)
	defer cancel()
	report := &Attendance{Address: p.cfg.Self, Serving: p.cfg.Serving(), Unsteady: p.cfg.Steadiness.Unsteady() != ""}
	view, _ := p.cfg.Register.Watch()
	if p.cfg.ServerList.ledBy(view.Leader); view.Leader == p.cfg.Self {
		p.cfg.ServerList.hear(report)
	} else if conn := p.conn(view.Leader); conn != nil {
		if reply, err := NewPeerClient(conn).Attend(ctx, report); err == nil {
			p.cfg.ServerList.replace(reply.GetAddresses(), reply.GetUnsteady())
		}
	}
}

func (p *Peers) keepAttending(ctx context.Context) {
	for tick := time.Tick(attendEvery); ctx.Err() == nil; {
		p.Attend(ctx)
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// feeder returns the server from which self gets fresh packs. The leader feeds only
// the other members, and the rest hang below those in a tree, so what the committer
// sends does not grow with the cluster.
func feeder(self, leader string, members, servers []string) string {
	var relays, others []string
	for _, address := range servers {
		if !slices.Contains(members, address) {
			others = append(others, address)
		} else if address != leader {
			relays = append(relays, address)
		}
	}
	i := slices.Index(others, self)
	switch {
	case i < 0 || len(relays) == 0:
		return leader
	case i < len(relays)*feedFanout:
		return relays[i%len(relays)]
	}
	return others[i/feedFanout-len(relays)]
}
