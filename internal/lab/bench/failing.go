package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/base/retry"
)

const (
	// mountsFailEvery is the pace of the faults mounts-die and mounts-freeze.
	mountsFailEvery = 3 * time.Second
	// frozenFor outlasts both a mount's read lease and its locks.
	frozenFor = 10 * time.Second
)

// FailedMounts counts the mounts that the benchmark has harmed.
type FailedMounts struct {
	Killed   int   `json:"killed"`
	Frozen   int   `json:"frozen"`
	FileOpen int   `json:"with_a_file_open"`
	Excused  int64 `json:"excused_ops"` // So many operations were left out of the figures, since their mount was down.
}

func (f FailedMounts) String() string {
	return fmt.Sprintf("%d killed and %d frozen, %d of them with a file open; %d of their operations do not count",
		f.Killed, f.Frozen, f.FileOpen, f.Excused)
}

// These faults befall mounts.
const (
	mountsDie    Fault = "mounts-die"
	mountsFreeze Fault = "mounts-freeze"
)

// failures is FailedMounts while the run lasts.
type failures struct {
	mu sync.Mutex
	FailedMounts
}

func (f *failures) note(count *int, fileOpen bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	*count++
	if fileOpen {
		f.FileOpen++
	}
}

// mountHarm befalls the machine of some number, and returns once that is up again.
type mountHarm func(ctx context.Context, r *run, i int) error

// killMount replaces the mount at once.
func killMount(ctx context.Context, r *run, i int) error {
	m := r.frontends.machines[i]
	fileOpen := m.strike(ctx, m.kill)
	r.failures.note(&r.failures.Killed, fileOpen)
	starting, cancel := context.WithTimeout(context.WithoutCancel(ctx), dialWithin)
	defer cancel()
	l, err := r.frontends.replaceMount(starting, i)
	if err != nil {
		return fmt.Errorf("replace a mount: %w", err)
	}
	m.life.Store(l)
	m.comeUp()
	return nil
}

func freezeMount(ctx context.Context, r *run, i int) error {
	m := r.frontends.machines[i]
	fileOpen := m.strike(ctx, (*life).Pause)
	r.failures.note(&r.failures.Frozen, fileOpen)
	retry.Sleep(ctx, frozenFor)
	m.life.Load().Resume()
	m.comeUp()
	return nil
}

// onMounts returns a fault that harms a mount every few seconds.
func onMounts(harm mountHarm) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error { return r.harmMounts(ctx, mountsFailEvery, harm) }
}

// failMounts has a share of the mounts die or freeze each minute, by turns, for all of the measured time.
func (r *run) failMounts(ctx context.Context) error {
	if r.FailingMounts == 0 || !retry.Sleep(ctx, time.Until(r.schedule.From())) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.schedule.End())
	defer cancel()
	return r.harmMounts(ctx, r.failingPace(), killMount, freezeMount)
}

// failingPace is the time from one failure of a mount to the next, under FailingMounts.
func (o Options) failingPace() time.Duration {
	perMinute := o.FailingMounts / 100 * float64(o.Frontends)
	return time.Duration(float64(time.Minute) / perMinute)
}

// mostKills bounds the mounts that a run kills.
func (o Options) mostKills() (kills int) {
	if o.FailingMounts > 0 {
		kills += int(o.Duration/o.failingPace())/2 + 1
	}
	if o.Fault == mountsDie {
		kills += int(o.Duration/2/mountsFailEvery) + 1
	}
	return kills
}

// harmMounts takes the harms by turns, one at once and then at a steady pace, until ctx ends.
func (r *run) harmMounts(ctx context.Context, every time.Duration, harms ...mountHarm) error {
	rng := rand.New(rand.NewPCG(r.Seed, uint64(len(harms))))
	var harming errgroup.Group
	start := time.Now()
	for n := 0; retry.Sleep(ctx, time.Until(start.Add(time.Duration(n)*every))); n++ {
		i, found := r.frontends.takeMachine(rng)
		if !found {
			continue
		}
		harming.Go(func() error {
			defer r.frontends.machines[i].harming.Unlock()
			return harms[n%len(harms)](ctx, r, i)
		})
	}
	return harming.Wait()
}

// takeMachine locks one that is up, if any is.
func (f *frontends) takeMachine(rng *rand.Rand) (i int, found bool) {
	for _, i := range rng.Perm(len(f.machines)) {
		if f.machines[i].harming.TryLock() {
			return i, true
		}
	}
	return 0, false
}
