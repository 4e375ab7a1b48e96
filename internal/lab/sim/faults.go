package sim

import (
	"context"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func (w *world) pause(ctx context.Context, _ dice, _ *machine)    { <-ctx.Done() }
func (w *world) crash(ctx context.Context, _ dice, m *machine)    { keepDown(ctx, m) }
func (w *world) powerCut(ctx context.Context, _ dice, _ *machine) { keepDown(ctx, w.machines...) }

func keepDown(ctx context.Context, machines ...*machine) {
	for _, m := range machines {
		m.crash()
	}
	<-ctx.Done()
	for _, m := range machines {
		m.boot()
	}
}

func (w *world) resign(ctx context.Context, _ dice, m *machine) {
	if p := m.running(); p != nil {
		_ = p.member.Resign(ctx) // other faults may have left nobody to take over
	}
}

func (w *world) drain(ctx context.Context, _ dice, m *machine) {
	if p := m.running(); p != nil {
		p.server.Drain(ctx)
		if p.member != nil {
			_ = p.member.Retire(ctx) // Other faults may have left nobody to hold its record.
		}
		keepDown(ctx, m)
	}
}

func (w *world) isolate(ctx context.Context, _ dice, m *machine) {
	w.separate(m)
	w.healAfter(ctx)
}

func (w *world) partition(ctx context.Context, d dice, m *machine) {
	w.separate(m, pick(d, m, w.anyone(ctx, d)))
	w.healAfter(ctx)
}

// separate cuts machines off from all the others. Clients still reach them.
func (w *world) separate(side ...*machine) {
	w.logger.Info("cut off", "side", addressesOf(side))
	for _, m := range w.machines {
		if !slices.Contains(side, m) {
			w.network.Separate(m.address, addressesOf(side)...)
		}
	}
}

func (w *world) healAfter(ctx context.Context) {
	<-ctx.Done()
	w.network.Heal()
}

func (w *world) cutOneWay(ctx context.Context, d dice, m *machine) {
	deaf := d.chance(2)
	for _, other := range w.addresses() {
		from, to := m.address, other
		if deaf {
			from, to = to, from
		}
		if !d.chance(3) && from != to {
			w.logger.Info("cut", "from", from, "to", to)
			w.network.Cut(from, to)
		}
	}
	w.healAfter(ctx)
}

// cutClients holds up a server's answers or its requests, so that clients send them again elsewhere.
func (w *world) cutClients(ctx context.Context, d dice, m *machine) {
	if d.chance(2) {
		w.network.Cut(m.address, clientHost)
	} else {
		w.network.Cut(clientHost, m.address)
	}
	w.healAfter(ctx)
}

func (w *world) delay(ctx context.Context, d dice, _ *machine) {
	w.network.SetLateness(pick(d, 0.01, 0.05, 0.3))
	<-ctx.Done()
	w.network.SetLateness(0)
}

func (w *world) cutFromStore(ctx context.Context, _ dice, m *machine) {
	w.store.CutOff(m.address, true)
	<-ctx.Done()
	w.store.CutOff(m.address, false)
}

func inStore(worsen func(fakestore.Faults) fakestore.Faults) func(*world, context.Context, dice, *machine) {
	return func(w *world, ctx context.Context, _ dice, _ *machine) {
		w.store.SetFaults(worsen(w.store.Faults()))
		<-ctx.Done()
		w.store.SetFaults(w.storeFaults)
	}
}

func (w *world) jumpClock(ctx context.Context, d dice, m *machine) {
	jump := pick[time.Duration](d, -1, 1, 1) * d.between(0, pick(d, 2*time.Second, time.Minute, time.Hour))
	m.logger.Info("has its clock set", "by", jump)
	m.skew.Store(int64(jump))
	<-ctx.Done()
	m.skew.Store(0)
}

// overtake has another server collect while this one's collector sleeps.
func (w *world) overtake(ctx context.Context, d dice, m *machine) {
	w.keepCollecting(ctx, d, w.machines[(m.index+1+d.IntN(len(w.machines)-1))%len(w.machines)])
}

func (w *world) keepCollecting(ctx context.Context, d dice, m *machine) {
	for ctx.Err() == nil {
		_ = m.collect(ctx) // it is logged, and the faults excuse it
		retry.Sleep(ctx, d.between(100*ms, time.Second))
	}
}

func (w *world) check(ctx context.Context, _ dice, m *machine) {
	_, _ = m.check(ctx) // the faults excuse it for not finishing, but not for crying damage
}

// removeMember leaves it to the roll call to add the member again, if there is no time for that.
func (w *world) removeMember(ctx context.Context, d dice, m *machine) {
	p := w.member(ctx, d).running()
	if p == nil {
		return
	}
	allowed := w.markRemoved(m)
	if !allowed {
		return
	}
	m.logger.Info("is removed", "error", p.member.Remove(ctx, m.address, true))
	retry.Sleep(ctx, d.between(0, time.Second))
	m.logger.Info("is added", "error", p.member.Add(ctx, m.address))
}

// markRemoved notes that m is to be removed, and reports whether it may be. A register that is
// down to one disk cannot survive the loss of it, so a schedule that spoils disks keeps two members.
func (w *world) markRemoved(m *machine) bool {
	w.removals.Lock()
	defer w.removals.Unlock()
	staying := 0
	for _, other := range w.machines[:w.members] {
		if other != m && !other.removed.Load() {
			staying++
		}
	}
	if staying < 2 && w.spoilsDisks() {
		return false
	}
	m.removed.Store(true)
	return true
}
