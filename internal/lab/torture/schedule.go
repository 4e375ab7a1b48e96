package torture

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/register"
)

const (
	meanGap     = 2200 * time.Millisecond
	shortestHit = 200 * time.Millisecond
	longestHit  = 4 * time.Second
)

// fault is one fault under way. It has its own dice, so the schedule does not depend on how it goes.
type fault struct {
	*run
	*rand.Rand
	target *member
	lasts  time.Duration
	holds  need
}

// inflictFaults returns once it is time to stop, and all harm is undone. Faults overlap.
func (r *run) inflictFaults() {
	var under sync.WaitGroup
	defer under.Wait()
	dice, due := rand.New(rand.NewPCG(r.config.Seed, 1)), time.Now()
	for len(r.kinds) > 0 {
		if due = due.Add(meanGap/2 + time.Duration(dice.Int64N(int64(meanGap)))); !r.wait(time.Until(due)) {
			return
		}
		k := draw(dice, r.kinds)
		f := &fault{run: r, Rand: rand.New(rand.NewPCG(dice.Uint64(), 0))}
		f.target, f.lasts = f.aim(), shortestHit+time.Duration(f.Float64()*f.Float64()*float64(longestHit))
		if !f.take(k.needs) {
			return
		}
		end := r.beginSpell(k.name)
		r.log("%s: %s, %v", k.name, f.target.Name, f.lasts.Round(time.Millisecond))
		under.Go(func() {
			k.inflict(f)
			end()
			f.free(k.needs)
		})
	}
}

func draw(dice *rand.Rand, kinds []kind) kind {
	var lots []kind
	for _, k := range kinds {
		lots = append(lots, slices.Repeat([]kind{k}, k.weight)...)
	}
	return lots[dice.IntN(len(lots))]
}

// aim picks any server, or the committer.
func (f *fault) aim() *member {
	anyone, wanted := f.members[f.IntN(len(f.members))], f.IntN(5) < 2
	if !wanted {
		return anyone
	}
	ctx, cancel := context.WithTimeout(f.ctx, 200*time.Millisecond)
	defer cancel()
	committer, _ := f.cluster.Committer(ctx)
	if i := slices.IndexFunc(f.members, func(m *member) bool { return m.Process == committer }); i >= 0 {
		return f.members[i]
	}
	return anyone
}

func (f *fault) locks(needs need) (locks []*sync.Mutex) {
	if needs&soundDisks != 0 {
		locks = append(locks, &f.disks)
	}
	for _, m := range f.members {
		if needs&allServers != 0 || needs&oneServer != 0 && m == f.target {
			locks = append(locks, &m.busy)
		}
	}
	return locks
}

// take waits for what the fault needs, and reports whether there is still time for it.
func (f *fault) take(needs need) bool {
	for _, lock := range f.locks(needs) {
		lock.Lock()
	}
	if f.holds = needs; !f.wait(0) {
		f.free(needs)
		return false
	}
	return true
}

func (f *fault) free(needs need) {
	for _, lock := range f.locks(needs & f.holds) {
		lock.Unlock()
	}
	f.holds &^= needs
}

// others returns all members but one, shuffled.
func (f *fault) others(but *member) []*member {
	others := slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == but })
	f.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return others
}

// wait reports whether faults go on.
func (r *run) wait(d time.Duration) bool { return retry.Sleep(r.faulty, d) }

func (r *run) awaitVote(m *member) {
	for r.wait(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.faulty, time.Second)
		members := r.register.Status(ctx).Members
		cancel()
		if slices.ContainsFunc(members, func(s register.Member) bool { return s.Address == m.Address && s.Votes }) {
			return
		}
	}
}

// spoilStore makes the store worse for a time, on top of whatever else is wrong with it.
func (f *fault) spoilStore(lasts time.Duration, worsen func(fakestore.Faults) fakestore.Faults) {
	f.changeStore(func() { f.spoilers[f] = worsen })
	f.wait(lasts)
	f.changeStore(func() { delete(f.spoilers, f) })
}

func (r *run) changeStore(change func()) {
	r.store.Lock()
	defer r.store.Unlock()
	change()
	faults, err := fakestore.Named(r.config.Store)
	r.must(err)
	for _, worsen := range r.spoilers {
		faults = worsen(faults)
	}
	r.must(r.cluster.Control().SetFaults(r.ctx, faults))
}
