package sim

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// A fault is a way to choose a machine, and something to do to it.
// Faults overlap, so one may end another early.
type fault struct {
	name   string
	weight int
	// aim may wait for its machine, and hold it until ctx ends. It returns nil if none came.
	aim func(*world, context.Context, dice) *machine
	// strike lasts until ctx ends, and then puts right what it can.
	strike func(*world, context.Context, dice, *machine)
}

// These faults bear on what else a schedule may do or demand.
const (
	clockJump         = "clock jump"
	emptyDisk         = "empty disk"
	oldDisk           = "old disk"
	forgetfulMajority = "forgetful majority"
)

// spoilsDisks reports whether some member's disk is to be emptied or put back in time.
func (s *settings) spoilsDisks() bool {
	return slices.ContainsFunc(s.blows, func(b blow) bool {
		return b.name == emptyDisk || b.name == oldDisk || b.name == forgetfulMajority
	})
}

// failovers are the faults that take the leader away. Each schedule has one.
var failovers = []fault{
	{"leader crash", 4, (*world).leader, (*world).crash},
	{"leader isolated", 4, (*world).leader, (*world).isolate},
	{"leader resigns", 1, (*world).leader, (*world).resign},
	{"crash at a commit point", 3, (*world).atCommitPoint, (*world).crash},
	{"isolation at a commit point", 3, (*world).atCommitPoint, (*world).isolate},
	{forgetfulMajority, 2, (*world).leader, (*world).forgetfulMajority},
}

var faults = slices.Concat(failovers, []fault{
	{"crash", 4, (*world).anyone, (*world).crash},
	{"power cut", 1, (*world).anyone, (*world).powerCut},
	{"planned stop", 1, (*world).likelyLeader, (*world).drain},
	{emptyDisk, 2, (*world).member, (*world).emptyDisk},
	{oldDisk, 2, (*world).member, (*world).oldDisk},
	{"full or slow disk", 2, (*world).member, (*world).badDisk},
	{"member removed and added", 2, (*world).member, (*world).removeMember},
	{"partition", 3, (*world).anyone, (*world).partition},
	{"one-way partition", 4, (*world).likelyLeader, (*world).cutOneWay},
	{"clients cut off", 2, (*world).likelyLeader, (*world).cutClients},
	{"late messages", 3, (*world).anyone, (*world).delay},
	{"pause at a commit point", 3, (*world).atCommitPoint, (*world).pause},
	{"pause at a collection point", 3, (*world).atCollectionPoint, (*world).pause},
	{"crash at a collection point", 2, (*world).atCollectionPoint, (*world).crash},
	{"isolation at a collection point", 2, (*world).atCollectionPoint, (*world).isolate},
	{"overtaken at a collection point", 4, (*world).atCollectionPoint, (*world).overtake},
	{"full collections", 4, (*world).anyone, (*world).keepCollecting},
	{"fsck", 1, (*world).anyone, (*world).check},
	{"cut off from the store", 3, (*world).likelyLeader, (*world).cutFromStore},
	{"store brownout", 2, (*world).anyone, inStore(fakestore.Faults.WithBrownout)},
	{"store outage", 2, (*world).anyone, inStore(fakestore.Faults.WithOutage)},
	{"store hangs", 1, (*world).anyone, inStore(func(f fakestore.Faults) fakestore.Faults { f.Hang = true; return f.WithOutage() })},
	{"long 404s", 2, (*world).anyone, inStore(func(f fakestore.Faults) fakestore.Faults { return f.WithHidden(time.Minute) })},
	{"damaged reads", 2, (*world).anyone, inStore(func(f fakestore.Faults) fakestore.Faults { return f.WithDamage(0.03) })},
	{clockJump, 3, (*world).likelyLeader, (*world).jumpClock},
})

// blow is one fault of a schedule.
type blow struct {
	fault
	at, length time.Duration
	dice       dice
}

func drawBlows(d dice, duration time.Duration) []blow {
	blows := []blow{{drawFault(d, failovers), d.between(200*ms, duration-2*time.Second), d.between(time.Second, 3*time.Second), d.fork()}}
	for range 1 + d.IntN(2+int(duration/time.Second)) {
		blows = append(blows, blow{drawFault(d, faults), d.between(0, duration-500*ms), d.between(0, pick(d, 200*ms, 1500*ms, duration)), d.fork()})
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
		blows.Go(func() { w.deal(ctx, b) })
	}
	blows.Wait()
	<-ctx.Done()
}

func (w *world) deal(ctx context.Context, b blow) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	retry.Sleep(ctx, b.at)
	victim := b.aim(w, ctx, b.dice)
	if victim == nil {
		return
	}
	defer time.AfterFunc(b.length, end).Stop()
	victim.logger.Info("FAULT " + b.name)
	w.count("fault: "+b.name, 1)
	b.strike(w, ctx, b.dice, victim)
	victim.logger.Info("OVER " + b.name)
}

// leading returns the first process that believes it leads, or nil.
func (w *world) leading() *process {
	for _, m := range w.machines[:w.members] {
		if p := m.running(); p != nil {
			if view, _ := p.member.Watch(); view.Leading {
				return p
			}
		}
	}
	return nil
}

func (w *world) leader(ctx context.Context, d dice) *machine {
	fallback := w.member(ctx, d) // drawn in any case, so that later draws do not depend on timing
	if p := w.leading(); p != nil {
		return p.machine
	}
	return fallback
}

func (w *world) member(_ context.Context, d dice) *machine { return pick(d, w.machines[:w.members]...) }
func (w *world) anyone(_ context.Context, d dice) *machine { return pick(d, w.machines...) }

func (w *world) likelyLeader(ctx context.Context, d dice) *machine {
	return pick(d, w.leader(ctx, d), w.anyone(ctx, d))
}
