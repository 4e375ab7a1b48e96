package torture

import (
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

// need is what a fault must have to itself.
type need int

const (
	oneServer need = 1 << iota
	allServers
	// soundDisks is held from spoiling a disk until it votes again: the register outlives one such disk at a time.
	soundDisks
)

// kind is one kind of fault. Its function returns when it has undone the harm.
type kind struct {
	name    string
	weight  int
	needs   need
	inflict func(*fault)
}

const (
	clockJump   = "clock-jump"
	storeDamage = "store-damage"
)

var kinds = []kind{
	{"kill", 12, oneServer, (*fault).kill},
	{"stop", 3, oneServer, (*fault).stop},
	{"pause", 12, oneServer, (*fault).pause},
	{"kill-all", 2, allServers, (*fault).killAll},
	{"two-committers", 4, oneServer, (*fault).rival},
	{"empty-disk", 5, oneServer | soundDisks, (*fault).emptyDisk},
	{"old-disk", 5, oneServer | soundDisks, (*fault).oldDisk},
	{"old-disk-in-quorum", 1, allServers | soundDisks, (*fault).oldDiskInQuorum},
	{"full-disk", 5, 0, (*fault).fullDisk},
	{clockJump, 8, 0, (*fault).jump},
	{"partition", 12, 0, (*fault).partition},
	{"one-way-partition", 10, 0, (*fault).oneWay},
	{"lost-answers", 5, 0, (*fault).loseAnswers},
	{"store-cut-off", 7, 0, (*fault).cutOff},
	{"store-brownout", 3, 0, storeFault(1, fakestore.Faults.WithBrownout)},
	{"store-outage", 3, 0, (*fault).outage},
	{"store-404-minute", 1, 0, (*fault).hide},
	{storeDamage, 5, 0, storeFault(3, func(f fakestore.Faults) fakestore.Faults { return f.WithDamage(0.02) })},
}

func (f *fault) kill() {
	f.target.kill()
	f.wait(f.lasts)
	f.target.start()
}

func (f *fault) stop() {
	f.target.stop()
	f.target.start()
}

func (f *fault) pause() {
	f.target.Pause()
	f.wait(f.lasts)
	f.target.Resume()
}

func each(members []*member, do func(*member)) {
	for _, m := range members {
		do(m)
	}
}

// killTogether leaves none of them time to notice the death of another.
func killTogether(members []*member) {
	each(members, (*member).Pause)
	each(members, (*member).kill)
}

func (f *fault) killAll() {
	killTogether(f.members)
	for _, m := range f.others(nil) {
		f.wait(f.lasts / 10)
		m.start()
	}
}

func (f *fault) rival() {
	m, argv := f.target, f.target.Argv
	m.kill()
	m.Argv = append(slices.Clone(argv), "--rival")
	m.start()
	f.wait(2*time.Second + f.lasts)
	m.kill()
	m.Argv = argv
	m.start()
}

func (f *fault) emptyDisk() {
	f.target.kill()
	f.must(f.target.Wipe())
	f.revive(f.target)
}

func (f *fault) oldDisk() {
	f.target.kill()
	f.target.age(f.Rand)
	f.revive(f.target)
}

func (f *fault) revive(spoilt *member) {
	f.wait(f.lasts / 4)
	spoilt.start()
	f.free(oneServer)
	f.awaitVote(spoilt)
}

// oldDiskInQuorum has a bare quorum acknowledge writes. Then one of those comes
// back with an old disk, beside all who missed them, while the rest are down.
func (f *fault) oldDiskInQuorum() {
	others := f.others(f.target)
	missed, knew := others[:len(others)/2], others[len(others)/2:]
	killTogether(missed)
	f.wait(2 * time.Second)
	killTogether(append(knew, f.target))
	f.target.age(f.Rand)
	f.target.start()
	each(missed, (*member).start)
	f.wait(3 * time.Second)
	each(knew, (*member).start)
	f.free(allServers)
	f.awaitVote(f.target)
}

func (f *fault) fullDisk() {
	f.target.change(func(h *harm) { h.DiskFull, h.Room = true, f.Uint64N(8<<10) })
	f.wait(f.lasts)
	f.target.change(func(h *harm) { h.DiskFull = false })
}

// jump moves one clock, at times by more than outcomes are remembered. A clock
// that went back is put right. One that went ahead is followed by the others,
// or commits would be dated in the future, and nothing collected for the rest of the run.
func (f *fault) jump() {
	by := time.Second << f.IntN(12)
	shift := func(by time.Duration) func(*member) {
		return func(m *member) { m.change(func(h *harm) { h.Clock += by }) }
	}
	if f.IntN(2) == 0 {
		defer each(f.others(f.target), shift(by))
	} else {
		defer shift(by)(f.target)
		by = -by
	}
	shift(by)(f.target)
	f.wait(f.lasts)
}

// crossings returns the links from a minority, which has the target in it, to
// the rest. Sometimes one server is left on both sides.
func (f *fault) crossings() (out, in []link) {
	order := append([]*member{f.target}, f.others(f.target)...)
	minority := 1 + f.IntN(len(order)/2)
	for _, a := range order[:minority] {
		for _, b := range order[minority+f.IntN(6)/5:] {
			out, in = append(out, link{a.number, b.number}), append(in, link{b.number, a.number})
		}
	}
	return out, in
}

func (f *fault) sever(links []link) {
	heal := f.network.cut(links)
	f.wait(f.lasts)
	heal(f.IntN(2) == 0)
}

// partition leaves the clients in reach of both sides.
func (f *fault) partition() {
	out, in := f.crossings()
	f.sever(append(out, in...))
}

func (f *fault) oneWay() {
	out, in := f.crossings()
	f.sever([][]link{out, in}[f.IntN(2)])
}

func (f *fault) loseAnswers() { f.sever([]link{{f.target.number, clients}}) }

func (f *fault) cutOff() {
	f.must(f.cluster.Control().CutOff(f.ctx, f.target.StoreKey, true))
	f.wait(2 * f.lasts)
	f.must(f.cluster.Control().CutOff(f.ctx, f.target.StoreKey, false))
}

func storeFault(times time.Duration, worsen func(fakestore.Faults) fakestore.Faults) func(*fault) {
	return func(f *fault) { f.spoilStore(times*f.lasts, worsen) }
}

func (f *fault) outage() {
	hang := f.IntN(2) == 0
	f.spoilStore(2*f.lasts, func(faults fakestore.Faults) fakestore.Faults {
		faults.Hang = hang
		return faults.WithOutage()
	})
}

func (f *fault) hide() {
	f.spoilStore(time.Minute, func(faults fakestore.Faults) fakestore.Faults { return faults.WithHidden(time.Minute) })
}
