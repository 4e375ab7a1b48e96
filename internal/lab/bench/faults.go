package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/load"
)

// Fault names what goes wrong halfway through a run.
type Fault string

// These faults have flags of their own.
const (
	Kill      Fault = "kill"
	Pause     Fault = "pause"
	Restart   Fault = "restart"
	KillOther Fault = "kill-other"
)

const (
	// A killed or paused server is brought back after downtime, or a quarter of a short run.
	downtime = 10 * time.Second
	// A server that stutters runs for stutterRuns, and then stands still for stutterStops.
	stutterRuns, stutterStops = 50 * time.Millisecond, 450 * time.Millisecond
	slowPathDelay             = time.Second
	throttledWrites           = 30
)

// fault is one row of faults.
type fault struct {
	name  Fault
	about string
	// prepare runs before the load. It may be nil.
	prepare func(context.Context, *run) error
	// apply is called halfway through. Its context ends with the load, and by then it must have undone all that it did.
	apply func(context.Context, *run) error
}

// faults is all that --fault takes.
var faults = []fault{
	{Kill, "the committer is killed, and started again up to 10 s later", nil, on(committer, kill)},
	{Pause, "the committer is paused for up to 10 s", nil, on(committer, pause)},
	{Restart, "the committer is stopped with SIGTERM, and started again", nil, on(committer, restart)},
	{KillOther, "a server that does not commit is killed likewise", nil, on(follower, kill)},
	{"stutter", "the committer runs for 50 ms in every 500", nil, on(committer, stutter)},
	{"stutter-other", "a server that does not commit does so", nil, on(follower, stutter)},
	{"slow-path", "the committer's requests to the store take 1 s more", nil, on(committer, slowPath)},
	{"slow-store", "the store is ten times slower, for everybody", nil, onStore(fakestore.Faults.WithBrownout)},
	{"throttle", "the store takes 30 PUTs a second under each prefix", nil, onStore(throttled)},
	{mountsDie, "a mount is killed every 3 s, with a file open, and replaced", nil, onMounts(killMount)},
	{mountsFreeze, "a mount is frozen every 3 s, with a file open, for 10 s", nil, onMounts(freezeMount)},
	{"batches", "16 clients with the workers' token create files, 1,000 to a transaction", nil, storm(sharedToken, 16, batches)},
	{"batches-own", "the same, with a token of their own", nil, storm(ownToken, 16, batches)},
	{"find", "a client with the workers' token searches a million files, again and again", plantHaystack, storm(sharedToken, 1, search)},
	{"find-own", "the same, with a token of its own", plantHaystack, storm(ownToken, 1, search)},
	{"finds", "16 clients with the workers' token do so", plantHaystack, storm(sharedToken, 16, search)},
	{"creates", "3 clients with the workers' token create files, each 1,000 at a time", nil, storm(sharedToken, 3, creates)},
}

func (f Fault) row() (fault, bool) {
	i := slices.IndexFunc(faults, func(row fault) bool { return row.name == f })
	if i < 0 {
		return fault{}, false
	}
	return faults[i], true
}

func (f Fault) valid() bool {
	_, known := f.row()
	return known || f == ""
}

func faultsHelp() string {
	help := "\n\nWith --fault, one of these begins halfway. The workers' figures are then given for each half too.\n"
	for _, f := range faults {
		help += fmt.Sprintf("\n  %-14s %s", f.name, f.about)
	}
	return help
}

// Spared is what the workers saw of a fault.
type Spared struct {
	// These are of the operations that were due before the fault began, and after.
	WriteP99BeforeMS float64 `json:"write_p99_before_ms"`
	WriteP99MS       float64 `json:"write_p99_ms"`
	ReadP99BeforeMS  float64 `json:"read_p99_before_ms"`
	ReadP99MS        float64 `json:"read_p99_ms"`
	// LastBadS is the last second of the fault in which a p99 was over the limit, or nothing was answered. It may be 0.
	LastBadS  int      `json:"last_bad_s"`
	Handovers int      `json:"handovers"`             // So often has a committer taken over.
	StormPerS float64  `json:"storm_per_s,omitempty"` // A storm has made, or listed, so many files a second.
	Findings  []string `json:"findings,omitempty"`    // These are what `coppice status` said near the end.
}

func (s *Spared) String() string {
	text := fmt.Sprintf("write p99 %.0f → %.0f ms, read p99 %.1f → %.1f ms; last bad second %d; %d handovers",
		s.WriteP99BeforeMS, s.WriteP99MS, s.ReadP99BeforeMS, s.ReadP99MS, s.LastBadS, s.Handovers)
	if s.StormPerS > 0 {
		text += fmt.Sprintf("; the storm did %.0f files/s", s.StormPerS)
	}
	return strings.Join(append([]string{text}, s.Findings...), "\n           status: ")
}

func (r *run) prepareFault(ctx context.Context) error {
	f, chosen := r.Fault.row()
	if !chosen {
		return nil
	}
	r.report.Spared = new(Spared)
	if f.prepare == nil {
		return nil
	}
	return f.prepare(ctx, r)
}

// inflict applies the fault, if there is one, and asks for the status while it lasts.
func (r *run) inflict(ctx context.Context) error {
	f, chosen := r.Fault.row()
	if !chosen || !retry.Sleep(ctx, time.Until(r.schedule.Halfway())) {
		return nil
	}
	lasting, cancel := context.WithDeadline(ctx, r.schedule.End())
	defer cancel()
	r.Say("the fault begins: %s", f.about)
	applied := make(chan error, 1)
	go func() { applied <- f.apply(lasting, r) }()
	if retry.Sleep(ctx, r.Duration*2/5) {
		config := r.target.client
		config.Timeout = 2 * time.Second
		for _, finding := range health.Survey(ctx, config).Findings {
			if !strings.HasPrefix(finding.Problem, "the tree's") {
				r.report.Spared.Findings = append(r.report.Spared.Findings, finding.Problem)
			}
		}
	}
	return <-applied
}

// noteSecond takes in one second of a run with a fault.
func (s *Spared) noteSecond(second load.Second, duration time.Duration) {
	bad := second.Reads+second.Writes == 0 || max(second.Read.P99, second.Write.P99) > load.Limit
	if s != nil && bad && second.End > duration/2 {
		s.LastBadS = int((second.End - duration/2 + time.Second - 1) / time.Second)
	}
}

func (s *Spared) measure(l load.Result, g *gauges) {
	if s != nil {
		s.WriteP99BeforeMS, s.ReadP99BeforeMS = ms(l.Halves[0].Write.P99), ms(l.Halves[0].Read.P99)
		s.WriteP99MS, s.ReadP99MS = ms(l.Halves[1].Write.P99), ms(l.Halves[1].Read.P99)
		s.Handovers = int(g.counted("epochs"))
	}
}

// role says which server a fault befalls: it is so many places after the committer.
type role int

const (
	committer role = iota
	follower
)

// on returns a fault that harms one server.
func on(which role, harm func(context.Context, *run, *cluster.Process) error) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		p, err := r.target.cluster.Committer(ctx)
		if err != nil {
			return err
		}
		servers := r.target.cluster.Servers()
		p = servers[(slices.Index(servers, p)+int(which))%len(servers)]
		r.Say("it befalls %s, at %s", p.Name, p.Address)
		return harm(ctx, r, p)
	}
}

func (r *run) awaitDowntime(ctx context.Context) { retry.Sleep(ctx, min(downtime, r.Duration/4)) }

func kill(ctx context.Context, r *run, p *cluster.Process) error {
	p.Kill()
	r.awaitDowntime(ctx)
	r.Say("starting %s again", p.Name)
	return p.Start()
}

func pause(ctx context.Context, r *run, p *cluster.Process) error {
	p.Pause()
	r.awaitDowntime(ctx)
	p.Resume()
	r.Say("%s is resumed", p.Name)
	return nil
}

func restart(_ context.Context, r *run, p *cluster.Process) error {
	p.Stop()
	r.Say("starting %s again", p.Name)
	return p.Start()
}

func stutter(ctx context.Context, _ *run, p *cluster.Process) error {
	for retry.Sleep(ctx, stutterRuns) {
		p.Pause()
		retry.Sleep(ctx, stutterStops)
		p.Resume()
	}
	return nil
}

func slowPath(ctx context.Context, r *run, p *cluster.Process) error {
	if err := r.target.store.Delay(ctx, p.StoreKey, slowPathDelay); err != nil {
		return err
	}
	<-ctx.Done()
	return r.target.store.Delay(context.WithoutCancel(ctx), p.StoreKey, 0)
}

// onStore returns a fault that changes how the store behaves.
func onStore(change func(fakestore.Faults) fakestore.Faults) func(context.Context, *run) error {
	return func(ctx context.Context, r *run) error {
		usual, err := r.target.store.Faults(ctx)
		if err != nil {
			return err
		}
		if err := r.target.store.SetFaults(ctx, change(usual)); err != nil {
			return err
		}
		<-ctx.Done()
		return r.target.store.SetFaults(context.WithoutCancel(ctx), usual)
	}
}

func throttled(f fakestore.Faults) fakestore.Faults {
	f.WritesPerSecond = throttledWrites
	return f
}
