package server

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server/peer"
)

// busyShare of its cores is more than a process gets that mostly stands still.
const busyShare = 0.6

// watchSteadiness sends this server's clients elsewhere, and gives up the lead, while it stutters or loses packets.
func (s *Server) watchSteadiness(ctx context.Context, t *core) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		for retry.Sleep(ctx, resignEvery) {
			why := s.steadiness.Unsteady()
			if why == "" {
				continue
			}
			if heirs := s.heirs(ctx); len(heirs) > 0 {
				s.giveWay(ctx, heirs[0], why)
			}
		}
	})
	s.steadiness.Run(ctx, peer.Watching{
		Self: s.cfg.Address, Servers: func() []string { return *s.serverList.Servers() },
		Connect: t.peers.Pinger, Busy: newBusyGauge(), Times: s.cfg.MachineTimes,
		Changed: func() {
			if why := s.steadiness.Unsteady(); why != "" {
				s.cfg.Logger.Warn("this server stutters or loses packets, so it sends its clients elsewhere", "why", why)
			}
			s.serverList.Touch()
			tasks.Go(func() { t.peers.Attend(ctx) })
		},
	})
}

// newBusyGauge returns a function that reports whether the process kept its cores busy in the last whole second.
func newBusyGauge() func() bool {
	since, used, busy := time.Now(), cpuTime(), false
	return func() bool {
		if elapsed := time.Since(since); elapsed >= time.Second {
			now := cpuTime()
			busy = (now - used).Seconds() > busyShare*elapsed.Seconds()*float64(min(runtime.GOMAXPROCS(0), mostCores))
			since, used = time.Now(), now
		}
		return busy
	}
}

// MachineTimes returns for how long this machine's processors have run, and have waited for its host.
// Both are zero where there is no /proc.
func MachineTimes() (ran, stolen time.Duration) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	all := stat.CPUTotal
	seconds := all.User + all.Nice + all.System + all.IRQ + all.SoftIRQ
	return time.Duration(seconds * float64(time.Second)), time.Duration(all.Steal * float64(time.Second))
}

// heirs returns the members to which this server could give the lead for being slow. There are none unless it leads.
func (s *Server) heirs(ctx context.Context) (addresses []string) {
	node, ok := s.cfg.Register.(*register.Node)
	if !ok || !node.MayGiveWay() {
		return nil
	}
	running, unsteady := *s.serverList.Servers(), s.serverList.Unsteady()
	for _, m := range node.Status(ctx).Members {
		fit := slices.Contains(running, m.Address) && !slices.Contains(unsteady, m.Address)
		if fit && m.Votes && m.GaveWay == "" && m.Address != s.cfg.Address {
			addresses = append(addresses, m.Address)
		}
	}
	return addresses
}

// giveWay hands the lead to one of the heirs. If that fails, its caller comes again.
func (s *Server) giveWay(ctx context.Context, heir, why string) {
	if node, ok := s.cfg.Register.(*register.Node); ok {
		node.GiveWay(ctx, heir, why)
	}
}
