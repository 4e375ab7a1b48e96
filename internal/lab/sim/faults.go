package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// A fault begins when it is called, lasts until ctx ends, and then puts right what it can.
// Faults overlap, so one may end another early.
type fault struct {
	name   string
	weight int
	strike func(*world, context.Context, dice)
}

const clockJump = "clock jump"

// failovers are the faults that take the leader away. Each schedule has one.
var failovers = []fault{
	{"leader crash", 4, (*world).crashLeader},
	{"leader isolated", 4, (*world).isolateLeader},
	{"leader resigns", 1, (*world).resign},
	{"crash at a commit point", 3, atCommitPoint((*world).crashThere)},
	{"isolation at a commit point", 3, atCommitPoint((*world).isolateThere)},
	{"forgetful majority", 1, (*world).forgetfulMajority},
}

var faults = slices.Concat(failovers, []fault{
	{"crash", 4, (*world).crashAny},
	{"power cut", 1, (*world).powerCut},
	{"planned stop", 1, (*world).drain},
	{"empty disk", 2, (*world).emptyDisk},
	{"old disk", 2, (*world).oldDisk},
	{"full or slow disk", 2, (*world).badDisk},
	{"partition", 3, (*world).partition},
	{"one-way partition", 4, (*world).cutOneWay},
	{"clients cut off", 2, (*world).cutClients},
	{"late messages", 3, (*world).delay},
	{"pause at a commit point", 3, atCommitPoint((*world).pauseThere)},
	{"pause at a collection point", 3, atCollectionPoint((*world).pauseThere)},
	{"crash at a collection point", 2, atCollectionPoint((*world).crashThere)},
	{"isolation at a collection point", 2, atCollectionPoint((*world).isolateThere)},
	{"overtaken at a collection point", 3, atCollectionPoint((*world).overtakeThere)},
	{"full collection", 3, (*world).collect},
	{"cut off from the store", 3, (*world).cutFromStore},
	{"store brownout", 2, inStore(fakestore.Faults.WithBrownout)},
	{"store outage", 2, inStore(fakestore.Faults.WithOutage)},
	{"store hangs", 1, inStore(func(f fakestore.Faults) fakestore.Faults { f.Hang = true; return f.WithOutage() })},
	{"long 404s", 2, inStore(func(f fakestore.Faults) fakestore.Faults { return f.WithHidden(time.Minute) })},
	{"damaged reads", 2, inStore(func(f fakestore.Faults) fakestore.Faults { return f.WithDamage(0.03) })},
	{clockJump, 3, (*world).jumpClock},
})

// blow is one fault of a schedule.
type blow struct {
	fault
	at, length time.Duration
	dice       dice
}

func drawBlows(d dice, duration time.Duration) []blow {
	blows := []blow{{drawFault(d, failovers), d.between(200*ms, duration-2*time.Second), d.between(time.Second, 3*time.Second), d.fork()}}
	for range 1 + d.IntN(6) {
		blows = append(blows, blow{drawFault(d, faults), d.between(0, duration-500*ms), d.between(0, pick(d, 200*ms, 1500*ms, 4000*ms)), d.fork()})
	}
	return blows
}

func drawFault(d dice, among []fault) fault {
	var urn []fault
	for _, f := range among {
		urn = append(urn, slices.Repeat([]fault{f}, f.weight)...)
	}
	return pick(d, urn...)
}

// inflict returns when every fault has come and gone.
func (w *world) inflict(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, w.duration)
	defer cancel()
	var blows sync.WaitGroup
	for _, b := range w.blows {
		blows.Go(func() {
			sleep(ctx, b.at)
			ctx, cancel := context.WithTimeout(ctx, b.length)
			defer cancel()
			w.logger.Info("FAULT " + b.name)
			w.count("fault: "+b.name, 1)
			b.strike(w, ctx, b.dice)
			w.logger.Info("OVER " + b.name)
		})
	}
	blows.Wait()
	<-ctx.Done()
}

func (w *world) crashLeader(ctx context.Context, d dice) { keepDown(ctx, w.leader(d)) }
func (w *world) crashAny(ctx context.Context, d dice)    { keepDown(ctx, pick(d, w.machines...)) }
func (w *world) powerCut(ctx context.Context, _ dice)    { keepDown(ctx, w.machines...) }

func keepDown(ctx context.Context, machines ...*machine) {
	for _, m := range machines {
		m.crash()
	}
	<-ctx.Done()
	for _, m := range machines {
		m.boot()
	}
}

func (w *world) resign(ctx context.Context, d dice) {
	if p := w.leader(d).running(); p != nil {
		_ = p.member.Resign(ctx) // other faults may have left nobody to take over
	}
}

func (w *world) drain(ctx context.Context, d dice) {
	if p := w.victim(d).running(); p != nil {
		p.server.Drain(ctx)
		keepDown(ctx, p.machine)
	}
}

func (w *world) isolateLeader(ctx context.Context, d dice) { w.isolate(ctx, w.leader(d)) }

// isolate cuts machines off from all the others. Clients still reach them.
func (w *world) isolate(ctx context.Context, side ...*machine) {
	w.separate(side)
	<-ctx.Done()
	w.network.Heal()
}

func (w *world) separate(side []*machine) {
	w.logger.Info("cut off", "side", addressesOf(side))
	for _, m := range w.machines {
		if !slices.Contains(side, m) {
			w.network.Separate(m.address, addressesOf(side)...)
		}
	}
}

func (w *world) partition(ctx context.Context, d dice) {
	w.isolate(ctx, w.victim(d), pick(d, w.machines...))
}

func (w *world) cutOneWay(ctx context.Context, d dice) {
	victim, deaf := w.victim(d).address, d.chance(2)
	for _, other := range w.addresses() {
		from, to := victim, other
		if deaf {
			from, to = other, victim
		}
		if other != victim && !d.chance(3) {
			w.logger.Info("cut", "from", from, "to", to)
			w.network.Cut(from, to)
		}
	}
	<-ctx.Done()
	w.network.Heal()
}

// cutClients holds up a server's answers or its requests, so that clients send them again elsewhere.
func (w *world) cutClients(ctx context.Context, d dice) {
	if victim := w.victim(d).address; d.chance(2) {
		w.network.Cut(victim, clientHost)
	} else {
		w.network.Cut(clientHost, victim)
	}
	<-ctx.Done()
	w.network.Heal()
}

func (w *world) delay(ctx context.Context, d dice) {
	w.network.SetLateness(pick(d, 0.01, 0.05, 0.3))
	<-ctx.Done()
	w.network.SetLateness(0)
}

func (w *world) cutFromStore(ctx context.Context, d dice) {
	victim := w.victim(d)
	victim.logger.Info("loses the store")
	w.store.CutOff(victim.address, true)
	<-ctx.Done()
	w.store.CutOff(victim.address, false)
}

func inStore(worsen func(fakestore.Faults) fakestore.Faults) func(*world, context.Context, dice) {
	return func(w *world, ctx context.Context, _ dice) {
		w.store.SetFaults(worsen(w.store.Faults()))
		<-ctx.Done()
		w.store.SetFaults(w.storeFaults)
	}
}

func (w *world) jumpClock(ctx context.Context, d dice) {
	victim, jump := w.victim(d), pick[time.Duration](d, -1, 1, 1)*d.between(0, pick(d, 2*time.Second, time.Minute, time.Hour))
	victim.logger.Info("has its clock set", "by", jump)
	victim.skew.Store(int64(jump))
	<-ctx.Done()
	victim.skew.Store(0)
}
