package register

// Raft keeps a leader for as long as it is heard at all. But every write and every linearizable read waits for the
// leader's round trip to a quorum. So one that is far from the others, or often stands still, slows them all.
//
// Each member therefore times its round trips to the others, and tells them the medians. A leader gives way if some
// member is several times nearer to a quorum than it is. If all are slow, none is, and nothing moves. A leader may be
// slow only because it leads, so one that has given way does not do so again for a while, nor take the lead this way.

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "github.com/coppicefs/coppice/internal/register/registerpb"
)

const (
	pingTicks = 25
	// A median is of so many samples, and a leader must have been slow for as many rounds again.
	keptSamples = 11
	// A leader is slow if a quorum takes slowFactor times as long to answer it as another member, and a tick longer.
	slowFactor = 4
	// gaveWayTicks is how long it is remembered that a leader gave way.
	gaveWayTicks = 15_000
)

// samples holds the last few times that something took.
type samples []time.Duration

func (s samples) with(took time.Duration) samples {
	return append(s[max(0, len(s)+1-keptSamples):], took)
}

// medianUs returns 0 if there are too few samples to tell.
func (s samples) medianUs() uint64 {
	if len(s) < keptSamples {
		return 0
	}
	return uint64(max(1, slices.Sorted(slices.Values(s))[len(s)/2].Microseconds()))
}

// speed is what a node has measured. Its node's lock guards it.
type speed struct {
	roundTrips map[string]samples // These are to the members that answered the last ping.
	syncs      samples
	gaveWay    string // This is why the node last gave way.
	gaveWayFor int    // That counts for so many more ticks.
}

func (s *speed) describe() *pb.Speed {
	described := &pb.Speed{RoundTripsUs: map[string]uint64{}, SyncUs: s.syncs.medianUs()}
	for address, trips := range s.roundTrips {
		described.RoundTripsUs[address] = trips.medianUs()
	}
	if s.gaveWayFor > 0 {
		described.GaveWay = s.gaveWay
	}
	return described
}

// speeds is what each member has measured, by address.
type speeds map[string]*pb.Speed

// toQuorum returns how long a quorum takes to answer one of the members, or 0 if that is not known.
// It takes the worse of each pair's measurements, since a process that often stands still measures only while it runs.
func (s speeds) toQuorum(address string, members []string) time.Duration {
	var trips []uint64
	for _, other := range members {
		out, back := s[address].GetRoundTripsUs()[other], s[other].GetRoundTripsUs()[address]
		if out > 0 && back > 0 {
			trips = append(trips, max(out, back))
		}
	}
	needed := quorum(members) - 1
	if needed == 0 || len(trips) < needed {
		return 0
	}
	slices.Sort(trips)
	return time.Duration(trips[needed-1]) * time.Microsecond
}

// fasterThan returns the member that should lead in place of a slow leader, and why. Otherwise it returns nothing.
func (s speeds) fasterThan(leader string, members []string, tick time.Duration) (heir, why string) {
	own := s.toQuorum(leader, members)
	best := min(own/slowFactor, own-tick)
	for _, address := range members {
		if trip := s.toQuorum(address, members); trip > 0 && trip < best && s[address].GetGaveWay() == "" {
			heir, best = address, trip
		}
	}
	if heir == "" {
		return "", ""
	}
	const precision = 100 * time.Microsecond
	return heir, fmt.Sprintf("its round trip to a quorum took %v, and that of %s %v",
		own.Round(precision), heir, best.Round(precision))
}

// keepMeasuring pings the other members, and gives the lead away if this node is slow.
func (n *Node) keepMeasuring(ctx context.Context) {
	for slowRounds := 0; n.clock.sleep(ctx, pingTicks); {
		var members []string
		n.mu.Lock()
		if n.group != nil {
			members = n.group.configuration.GetMembers()
		}
		n.mu.Unlock()
		mayGiveWay := n.MayGiveWay()

		heir, why := n.ping(ctx, members).fasterThan(n.address, members, n.clock.ticks(1))
		slowRounds++
		if heir == "" || !mayGiveWay {
			slowRounds = 0
		}
		if slowRounds < keptSamples {
			continue
		}
		slowRounds = 0
		n.GiveWay(ctx, heir, why)
	}
}

// MayGiveWay reports whether this node leads, and has not lately given way.
func (n *Node) MayGiveWay() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.group.leading() && n.speed.gaveWayFor == 0
}

// GiveWay tries to hand the lead to a member that has not lately given way itself, because this node is slow.
func (n *Node) GiveWay(ctx context.Context, heir, why string) {
	if !n.MayGiveWay() {
		return
	}
	if err := n.resign(ctx, heir); err == nil {
		n.logger.Warn("register: gave up the lead", "why", why)
		n.update(func() { n.speed.gaveWay, n.speed.gaveWayFor = why, gaveWayTicks })
	}
}

// ping times one round trip to each other member, and returns what they and this node have measured.
func (n *Node) ping(ctx context.Context, members []string) speeds {
	answers := speeds{}
	var calls sync.WaitGroup
	for _, address := range without(members, n.address) {
		calls.Go(func() {
			began := time.Now()
			_ = n.peers.briefly(ctx, address, func(ctx context.Context, c pb.RegisterClient) error {
				theirs, err := c.Ping(ctx, &pb.Empty{})
				if err != nil {
					return err
				}
				n.mu.Lock()
				defer n.mu.Unlock()
				answers[address] = theirs
				n.speed.roundTrips[address] = n.speed.roundTrips[address].with(time.Since(began))
				return nil
			})
		})
	}
	calls.Wait()
	n.mu.Lock()
	defer n.mu.Unlock()
	maps.DeleteFunc(n.speed.roundTrips, func(address string, _ samples) bool { return answers[address] == nil })
	answers[n.address] = n.speed.describe()
	return answers
}
