package sim

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
)

// spoiling keeps to what the register promises to survive: one empty or old disk at a time.
type spoiling struct {
	busy atomic.Bool
	last *machine // guarded by busy
}

// spoil runs harm, unless the disk that was spoiled last has yet to catch up.
func (w *world) spoil(ctx context.Context, victim *machine, harm func()) {
	s := &w.spoiling
	if s.busy.Swap(true) {
		return
	}
	defer s.busy.Store(false)
	if s.last == nil || s.last.votes(ctx) {
		s.last = victim
		w.count("disks spoiled", 1)
		harm()
	}
}

func (m *machine) votes(ctx context.Context) bool {
	p := m.running()
	return p != nil && slices.ContainsFunc(p.member.Status(ctx).Members, func(member register.Member) bool {
		return member.Address == m.address && member.Votes
	})
}

func (w *world) emptyDisk(ctx context.Context, _ dice, victim *machine) {
	w.spoil(ctx, victim, func() {
		victim.crashTo(nil)
		<-ctx.Done()
		victim.boot()
	})
}

func (w *world) oldDisk(ctx context.Context, _ dice, victim *machine) {
	w.spoil(ctx, victim, func() {
		image := victim.disk.Image()
		<-ctx.Done()
		victim.crashTo(image)
		victim.boot()
	})
}

// forgetfulMajority has a bare majority commit, and die. One of it comes back with
// a disk from before, and meets the minority, which has missed those commits too.
func (w *world) forgetfulMajority(ctx context.Context, d dice, leader *machine) {
	members := slices.Concat(w.machines[leader.index:w.members], w.machines[:leader.index])
	majority := members[:w.members/2+1]
	victim := pick(d, majority...)
	w.spoil(ctx, victim, func() {
		w.separate(members[len(majority):]...)
		image := victim.disk.Image()
		retry.Sleep(ctx, d.between(100*ms, 600*ms))
		for _, m := range majority {
			m.crash()
		}
		victim.crashTo(image)
		victim.boot()
		w.network.Heal()
		<-ctx.Done()
		for _, m := range majority {
			m.boot()
		}
	})
}

func (w *world) badDisk(ctx context.Context, d dice, victim *machine) {
	if d.chance(2) {
		victim.disk.SetFull(true)
	} else {
		victim.disk.SetLatency(d.between(20*ms, 500*ms))
	}
	<-ctx.Done()
	victim.disk.SetFull(false)
	victim.disk.SetLatency(time.Millisecond)
}
