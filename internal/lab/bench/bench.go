// Package bench measures a cluster under a workload: it preloads the tree,
// offers load in an open loop, checks every answer, and ends by killing
// every server, starting them again, and auditing the tree.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/load"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// Options describes one run.
type Options struct {
	Workload string
	workload.Config
	Rate          int
	Connections   int // at most; further workers share them
	Frontends     int // This many mounts or S3 endpoints are started, if the workers use those.
	MountFlags    []string
	Mounted       []string // If any are given, these running mounts are used, and none is started.
	FailingMounts float64  // This percentage of the mounts die or freeze each minute.
	WarmUp        time.Duration
	WarmUpRate    int // If it is 0, the warm-up has the same rate.
	Duration      time.Duration
	StartAt       time.Time // of the warm-up, so that several runs can share a cluster; zero for at once
	Fault         Fault     // begins halfway through
	ProfileDir    string
	// RestartTimeout is how long the servers have to come back before the audit; 0 means two minutes.
	RestartTimeout time.Duration

	// Say is told what is going on, and Each gets every second's figures. Both are called concurrently.
	Say  func(format string, args ...any)
	Each func(Second)
}

func (o Options) viaMounts() bool { return o.Via == workload.ViaMount || o.Via == workload.ViaGhost }

func (o Options) viaFrontends() bool { return o.viaMounts() || o.Via == workload.ViaS3 }

func (o Options) startsMounts() bool { return o.viaMounts() && len(o.Mounted) == 0 }

func invalid(problem string) error { return api.Errorf(api.Code_INVALID, "", "%s", problem) }

func (o Options) validate(t *Target) error {
	var problem string
	switch {
	case o.Rate < 1 || o.Workers < 1 || o.Connections < 1:
		problem = "the rate, workers and connections must be at least 1"
	case o.Duration < time.Second || o.WarmUp < 0 || o.WarmUpRate < 0:
		problem = "the duration must be at least a second, and the warm-up cannot be negative"
	case !o.Fault.valid():
		problem = fmt.Sprintf("no fault is called %q: --help lists them", o.Fault)
	case t != nil && !t.own && o.Fault != "":
		problem = "only a cluster that the benchmark started can be harmed: unset COPPICE_SERVER"
	case o.Via != "" && o.Via != workload.ViaSDK && !o.viaFrontends():
		problem = "--via takes sdk, mount, ghost or s3"
	case !(o.FailingMounts == 0 || o.FailingMounts >= 0.001 && o.FailingMounts <= 1000):
		problem = "--failing-mounts takes 0, or from 0.001 to 1000"
	case (o.FailingMounts > 0 || o.Fault == mountsDie || o.Fault == mountsFreeze) && !o.startsMounts():
		problem = "only mounts that the benchmark starts can be harmed: give --via mount or --via ghost, and no --mounted"
	case o.Via == workload.ViaGhost && slices.ContainsFunc(o.MountFlags, func(flag string) bool { return !slices.Contains(ghostFlags, flag) }):
		problem = fmt.Sprint("ghosts take no flags but ", ghostFlags)
	case t != nil && t.own && o.Share.Count > 1:
		problem = "shares need one cluster: set COPPICE_SERVER"
	case len(o.MountFlags) > 0 && !o.viaMounts():
		problem = "flags for mounts need --via mount or --via ghost"
	case len(o.Mounted) > 0 && (o.Via != workload.ViaMount || len(o.MountFlags) > 0 || t != nil && t.own):
		problem = "--mounted needs --via mount and COPPICE_SERVER, and takes no flags for mounts"
	case o.viaFrontends() && o.Frontends < 1:
		problem = "there must be at least one mount or S3 endpoint"
	default:
		_, err := workload.New(o.Workload, workload.Config{Via: o.Via, Share: o.Share})
		return err
	}
	return invalid(problem)
}

// run is the state of one Run.
type run struct {
	Options
	target    *Target
	workload  *workload.Workload
	schedule  load.Schedule
	analysts  analysts
	frontends *frontends
	failures  failures
	report    Report
}

// Run measures one workload. Wrong answers are in the Report, and are no error.
// If only the audit fails, there is both a Report and an error.
func Run(ctx context.Context, t *Target, o Options) (*Report, error) {
	if err := o.validate(t); err != nil {
		return nil, err
	}
	o.NoArchive = t.storeFaults(ctx) == unknownStore
	w, err := workload.New(o.Workload, o.Config)
	if err != nil {
		return nil, err
	}
	r := &run{Options: o, target: t, workload: w}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if err := r.prepareFault(ctx); err != nil {
		return nil, err
	}
	if err := r.offer(ctx); err != nil {
		return nil, err
	}
	err = r.audit(ctx)
	r.report.conclude(w, err == nil)
	return &r.report, err
}

func (r *run) prepare(ctx context.Context) error {
	r.Say("loading %s", r.workload.Root())
	started := time.Now()
	p, err := dialPool(ctx, r.target.client, 1)
	if err != nil {
		return err
	}
	defer p.close()
	if err := r.workload.Prepare(ctx, p.client(0)); err != nil {
		return err
	}
	r.report.PreloadS = round(time.Since(started).Seconds())
	return r.workload.Probe(ctx, p.client(0))
}

// offer runs the workers, and beside them the analysts, the gauges, the probes and any fault.
func (r *run) offer(ctx context.Context) error {
	connections := min(r.Workers, r.Connections)
	own := connections
	if r.viaFrontends() {
		connections = r.Frontends
		own = len(r.target.client.Servers) // Only the analysts need them.
	}
	p, err := dialPool(ctx, r.target.client, own)
	if err != nil {
		return err
	}
	defer p.close()
	before := memoryInUse(r.Via)
	f, err := r.target.startFrontends(ctx, r.Options)
	if err != nil {
		return err
	}
	defer f.stop()
	r.report.GhostKiB = ratio(max(memoryInUse(r.Via)-before, 0)/1024, float64(r.Frontends))
	r.frontends = f
	r.workload.UseMounts(f.mounts())
	workers := make([]load.Worker, r.Workers)
	for i := range workers {
		if r.viaFrontends() {
			workers[i] = r.workload.FrontendWorker(i, f.forWorker(i))
		} else {
			workers[i] = r.workload.Worker(i, p.client(i))
		}
	}
	if r.Workload == "cold" {
		r.fillDisks(ctx, workers, p[0].Shallow())
	}
	g := newGauges(ctx, r.target, r.workload.Root(), p[0].Shallow())
	defer g.close()
	g.frontends = f

	r.Say("offering %d operations a second from %d workers on %d connections, for %v after %v of warm-up",
		r.Rate, r.Workers, connections, r.Duration, r.WarmUp)
	r.schedule = load.Schedule{
		Rate: float64(r.Rate), WarmUpRate: float64(r.WarmUpRate), Start: r.start(), WarmUp: r.WarmUp, Duration: r.Duration, Seed: r.Seed,
	}
	var beside sync.WaitGroup
	var faultErr, mountsErr, profileErr error
	r.startAnalysts(ctx, &beside, p)
	beside.Go(func() { g.watch(ctx, r.schedule) })
	beside.Go(func() { r.probeUnderLoad(ctx, p.client(0)) })
	beside.Go(func() { faultErr = r.inflict(ctx) })
	beside.Go(func() { mountsErr = r.failMounts(ctx) })
	beside.Go(func() { profileErr = r.profile(ctx) })
	result := load.Run(ctx, r.schedule, workers, func(s load.Second) {
		r.report.Spared.noteSecond(s, r.Duration)
		r.Each(r.second(s, g))
	})
	beside.Wait()
	if profileErr != nil {
		r.Say("some profiles are missing: %v", profileErr)
	}
	r.report.GhostEndKiB = ratio(max(memoryInUse(r.Via)-before, 0)/1024, float64(r.Frontends))
	r.report.RTTMS = ms(r.target.rtt)
	r.report.describe(r.Options, connections)
	r.report.Store, r.report.ServerFlags, r.report.ServerCores = r.target.storeFaults(ctx), r.target.serverFlags, r.target.serverCores
	r.report.Tokens = r.target.needsToken(ctx)
	r.report.measure(r.Duration, result, g)
	r.report.Spared.measure(result, g)
	r.report.Analysts, r.report.AnalystMaxMS = r.analysts.summary()
	r.report.FailedMounts = r.failures.FailedMounts
	r.report.FailedMounts.Excused = result.Excused
	return errors.Join(ctx.Err(), faultErr, mountsErr, f.crashed())
}

// memoryInUse returns the bytes of this process's heap and stacks, in a run through ghosts.
func memoryInUse(via workload.Via) float64 {
	if via != workload.ViaGhost {
		return 0
	}
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc + stats.StackInuse)
}

// probeUnderLoad probes once more, since a committer applies large batches by other code than small ones.
func (r *run) probeUnderLoad(ctx context.Context, c workload.Client) {
	if !retry.Sleep(ctx, time.Until(r.schedule.From().Add(r.Duration/4))) {
		return
	}
	if err := r.workload.Probe(ctx, c); err != nil {
		r.Say("under load, %v", err) // That is lateness, which the workers' own figures show.
	}
}

// start leaves time for all workers' goroutines to be made before the first is due.
func (r *run) start() time.Time {
	soonest := time.Now().Add(time.Duration(r.Workers) * 5 * time.Microsecond)
	if r.StartAt.After(soonest) {
		return time.Now().Add(time.Until(r.StartAt)) // on the monotonic clock
	}
	if !r.StartAt.IsZero() {
		r.Say("starting %v later than asked", soonest.Sub(r.StartAt).Round(time.Millisecond))
	}
	return soonest
}

func (r *run) startAnalysts(ctx context.Context, group *sync.WaitGroup, p pool) {
	n := int(r.Share.Index) // Otherwise one server would make the listings of every share.
	dial := func() workload.Client { n++; return p.client(n) }
	note := func(a workload.Action) {
		if time.Now().After(r.schedule.From()) {
			r.analysts.note(a)
		}
	}
	all := r.workload.Analysts(dial, note)
	for i, analyst := range all {
		first := r.schedule.Start.Add(time.Second * time.Duration(i) / time.Duration(len(all)))
		group.Go(func() { load.EverySecond(ctx, first, r.schedule.End(), analyst) })
	}
}

// restart empties the memory of every server, if the target allows that.
func (r *run) restart(ctx context.Context) error {
	if !r.target.canRestart() {
		return nil
	}
	r.Say("killing every server, and starting them again")
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(r.RestartTimeout, defaultRestartTimeout))
	defer cancel()
	if err := r.target.restart(ctx); err != nil {
		return fmt.Errorf("restart every server: %w", err)
	}
	return nil
}

func (r *run) audit(ctx context.Context) error {
	started := time.Now()
	if err := r.restart(ctx); err != nil {
		return err
	}
	config, by, done, err := r.target.auditor(ctx)
	if err != nil {
		return fmt.Errorf("start a server for the audit: %w", err)
	}
	defer done()
	startS := round(time.Since(started).Seconds())
	r.Say("auditing through %s", by)
	p, err := dialPool(ctx, config, 1)
	if err != nil {
		return err
	}
	defer p.close()
	audited, err := r.workload.Audit(ctx, p.client(0))
	r.report.Audit = Audit{
		Audited: audited, By: by, Restarted: r.target.canRestart(),
		StartS: startS, Seconds: round(time.Since(started).Seconds()),
	}
	if err != nil {
		return err
	}
	return r.workload.Probe(ctx, p.client(0))
}
