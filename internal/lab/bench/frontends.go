package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// defaultMaxThreads is the Go runtime's limit.
const defaultMaxThreads = 10_000

// frontend is one real mount or S3 endpoint. Beside the workloads' small files, it can stream large ones.
type frontend interface {
	workload.Frontend
	// address is what frontendAt needs to reach it from another process.
	address() string
	put(ctx context.Context, path string, body io.Reader, size int64) error
	open(ctx context.Context, path string) (body io.ReadCloser, size int64, err error)
}

// frontendAt takes the directory of a mount, or the URL of an endpoint.
func frontendAt(address, token string, workers int) frontend {
	if filepath.IsAbs(address) {
		return mount(address)
	}
	return newEndpoint(address, token, workers)
}

// frontends are the mounts, ghosts or S3 endpoints of one run.
type frontends struct {
	target   *Target
	options  Options
	dir      string
	machines []*machine // There is one for each mount or ghost that is in use.
	// stopWithContext undoes the arrangement by which an interrupted run ends its system calls.
	stopWithContext func() bool
	// Nothing is forked under load, since the child would wait for every file that a worker has open on a mount.
	// These replace the real mounts that are killed.
	spares    chan *cluster.Process
	undoForks []func()

	mu        sync.Mutex
	all       []frontend         // Ghosts are not among them.
	processes []*cluster.Process // Those that were killed on purpose are not among them.
	deadCPU   time.Duration      // Those have taken so much.
	started   int
}

// startFrontends starts none if the workers use the SDK, or mounts that are running.
func (t *Target) startFrontends(ctx context.Context, o Options) (*frontends, error) {
	f := &frontends{target: t, options: o}
	for _, dir := range o.Mounted {
		f.all = append(f.all, mount(dir))
		f.machines = append(f.machines, newMachine(&life{calls: mount(dir)}))
	}
	if !o.viaFrontends() || len(o.Mounted) > 0 {
		return f, nil
	}
	dir, err := os.MkdirTemp("", "coppice-frontends-")
	if err != nil {
		return nil, err
	}
	f.dir = dir
	debug.SetMaxThreads(defaultMaxThreads + o.Workers) // A worker in a system call has a thread.
	start := f.startMounts
	if o.Via == workload.ViaS3 {
		start = f.startEndpoints
	}
	if err := start(ctx); err != nil {
		f.stop()
		return nil, err
	}
	f.stopWithContext = context.AfterFunc(ctx, f.interrupt)
	return f, nil
}

// forWorker returns the way to the tree of the worker with some number.
func (f *frontends) forWorker(i int) workload.Frontend {
	if len(f.machines) > 0 {
		return f.machines[i%len(f.machines)]
	}
	return f.all[i%len(f.all)]
}

func (f *frontends) mounts() (all []workload.Mount) {
	for _, m := range f.machines {
		all = append(all, m)
	}
	return all
}

func (f *frontends) startMounts(ctx context.Context) error {
	lives := make([]*life, f.options.Frontends)
	starting, ctx := errgroup.WithContext(ctx)
	starting.SetLimit(dialsAtOnce)
	for i := range lives {
		starting.Go(func() (err error) {
			lives[i], err = f.startMount(ctx, i)
			return err
		})
	}
	err := starting.Wait()
	for _, l := range lives {
		if l != nil {
			f.machines = append(f.machines, newMachine(l))
		}
	}
	if err != nil {
		return err
	}
	return f.forkAhead()
}

// newName returns an unused path for a frontend's files.
func (f *frontends) newName() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.started++
	return filepath.Join(f.dir, fmt.Sprint(f.options.Via, "-", f.started-1))
}

// describe returns the process of frontend i, without its arguments.
func (f *frontends) describe(i int) *cluster.Process {
	name := f.newName()
	p := &cluster.Process{Name: name, Log: name + ".log", Env: os.Environ()}
	if f.target.own {
		p.Env = f.target.cluster.Env()
	}
	// Each stands for a machine of its own, with its own cache.
	p.Env = append(p.Env,
		"COPPICE_SERVER="+strings.Join(rotate(f.target.client, i).Servers, ","),
		"XDG_CACHE_HOME="+name+"-cache")
	return p
}

func (f *frontends) add(p *cluster.Process, way frontend) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.processes = append(f.processes, p)
	f.all = append(f.all, way)
}

// startMount starts a mount or a ghost for machine i.
func (f *frontends) startMount(ctx context.Context, i int) (*life, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if f.options.Via == workload.ViaGhost {
		return startGhost(ctx, rotate(f.target.client, i), f.newName(), f.options.MountFlags)
	}
	p, err := f.describeMount(i)
	if err != nil {
		return nil, err
	}
	return f.startProcess(ctx, p)
}

// replaceMount is startMount under load.
func (f *frontends) replaceMount(ctx context.Context, i int) (*life, error) {
	if f.options.Via == workload.ViaGhost {
		return f.startMount(ctx, i)
	}
	select {
	case p := <-f.spares:
		return f.startProcess(ctx, p)
	default:
		return nil, errors.New("more mounts were killed than planned")
	}
}

func (f *frontends) describeMount(i int) (*cluster.Process, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	p := f.describe(i)
	p.Env = append(p.Env, "GOMAXPROCS=", "GOGC=") // Whatever the load is tuned with, a mount has its defaults.
	p.Argv = slices.Concat([]string{program, "mount"}, f.options.MountFlags, []string{p.Name})
	return p, nil
}

func (f *frontends) startProcess(ctx context.Context, p *cluster.Process) (*life, error) {
	if err := cluster.StartMount(ctx, p, p.Name); err != nil {
		return nil, err
	}
	f.add(p, mount(p.Name))
	return &life{calls: mount(p.Name), victim: mountProcess{p, f}}, nil
}

// forkAhead forks all the processes that faults may start while workers use real mounts.
func (f *frontends) forkAhead() error {
	if f.options.Via != workload.ViaMount {
		return nil
	}
	var all []*cluster.Process
	if f.options.Fault != "" {
		all = slices.Clone(f.target.cluster.Servers())
	}
	f.spares = make(chan *cluster.Process, f.options.mostKills())
	for i := range cap(f.spares) {
		p, err := f.describeMount(i)
		if err != nil {
			return err
		}
		f.spares <- p
		all = append(all, p)
	}
	for _, p := range all {
		undo, err := p.ForkAhead()
		if err != nil {
			return err
		}
		f.undoForks = append(f.undoForks, undo)
	}
	return nil
}

func (f *frontends) startEndpoints(ctx context.Context) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	o := f.options
	for i := range o.Frontends {
		p := f.describe(i)
		p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/o.Frontends, 4)))
		url, err := startEndpoint(ctx, p, program)
		if err != nil {
			p.Stop()
			return err
		}
		f.add(p, newEndpoint(url, f.target.client.Token, o.Workers/o.Frontends+1))
	}
	return nil
}

// mountProcess is the victim that is a real mount.
type mountProcess struct {
	*cluster.Process
	of *frontends
}

// Kill leaves a dead mount on the directory, until the run ends.
func (p mountProcess) Kill() {
	f := p.of
	f.mu.Lock()
	f.deadCPU += p.CPU()
	f.processes = slices.DeleteFunc(f.processes, func(other *cluster.Process) bool { return other == p.Process })
	f.mu.Unlock()
	p.Process.Kill()
}

func (f *frontends) running() []*cluster.Process {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.processes)
}

// crashed reports those that have ended by themselves.
func (f *frontends) crashed() (err error) {
	for _, p := range f.running() {
		if state := p.State(); state != nil {
			err = errors.Join(err, fmt.Errorf("%s ended by itself (%v):\n%s", p.Name, state, p.LogTail()))
		}
	}
	return err
}

// interrupt ends the calls that are under way.
func (f *frontends) interrupt() {
	f.stopProcesses()
	if f.options.Via != workload.ViaGhost {
		return
	}
	for _, m := range f.machines {
		m.kill(m.life.Load())
	}
}

func (f *frontends) stopProcesses() {
	var stopping sync.WaitGroup
	for _, p := range f.running() {
		stopping.Go(p.Stop)
	}
	stopping.Wait()
}

func (f *frontends) stopMachines() {
	var stopping sync.WaitGroup
	for _, m := range f.machines {
		stopping.Go(m.stop)
	}
	stopping.Wait()
}

// cpu returns the processor time that their processes have taken. F may be nil.
func (f *frontends) cpu() time.Duration {
	if f == nil {
		return 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	sum := f.deadCPU
	for _, p := range f.processes {
		sum += p.CPU()
	}
	return sum
}

func (f *frontends) stop() {
	if f.dir == "" {
		return // None was started.
	}
	if f.stopWithContext != nil {
		f.stopWithContext()
	}
	for _, undo := range f.undoForks {
		undo()
	}
	for _, frontend := range f.all {
		if e, ok := frontend.(*endpoint); ok {
			e.http.CloseIdleConnections() // An endpoint that is stopping waits for those that were never used.
		}
	}
	f.stopMachines()
	f.stopProcesses()
	removed := true
	for _, frontend := range f.all {
		if m, ok := frontend.(mount); ok && m.remove() != nil {
			removed = false // It may still be mounted, and what is beneath it is the tree.
		}
	}
	if removed {
		_ = os.RemoveAll(f.dir) // It is under the temporary directory.
	}
}

// remove removes the directory of a mount that has ended, and first whatever a kill has left there.
func (m mount) remove() error {
	if os.Remove(string(m)) == nil {
		return nil
	}
	if exec.Command("fusermount3", "-u", "-z", string(m)).Run() != nil {
		_ = exec.Command("umount", "-l", string(m)).Run() // If that fails too, so does what follows.
	}
	return os.Remove(string(m))
}
