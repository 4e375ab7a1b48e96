package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// defaultMaxThreads is the Go runtime's limit.
const defaultMaxThreads = 10_000

// frontend is one mount or S3 endpoint. Beside the workloads' small files, it can stream large ones.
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

// frontends are the mounts or S3 endpoints of one run.
type frontends struct {
	dir       string
	processes []*cluster.Process
	all       []frontend
	// stopWithContext undoes the arrangement by which an interrupted run ends its system calls.
	stopWithContext func() bool
}

// startFrontends starts none if the workers use the SDK, or mounts that are running.
func (t *Target) startFrontends(ctx context.Context, o Options) (*frontends, error) {
	f := &frontends{}
	for _, dir := range o.Mounted {
		f.all = append(f.all, mount(dir))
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
	for i := range o.Frontends {
		err := t.startFrontend(ctx, o, f, i)
		if err != nil {
			f.stop()
			return nil, err
		}
	}
	f.stopWithContext = context.AfterFunc(ctx, f.stopProcesses)
	return f, nil
}

func (t *Target) startFrontend(ctx context.Context, o Options, f *frontends, i int) error {
	name := filepath.Join(f.dir, fmt.Sprint(o.Via, "-", i))
	p := &cluster.Process{Name: name, Log: name + ".log", Env: os.Environ()}
	if t.own {
		p.Env = t.cluster.Env()
	}
	// Each stands for a machine of its own, with its own cache.
	p.Env = append(p.Env,
		"COPPICE_SERVER="+strings.Join(rotate(t.client, i).Servers, ","),
		"XDG_CACHE_HOME="+name+"-cache")
	f.processes = append(f.processes, p)
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if o.Via == workload.ViaMount {
		p.Env = append(p.Env, "GOMAXPROCS="+os.Getenv("XP"), "GOGC=") // Whatever the load is tuned with, a mount has its defaults.
		p.Argv = slices.Concat([]string{program, "mount"}, o.MountFlags, []string{name})
		f.all = append(f.all, mount(name))
		return cluster.StartMount(ctx, p, name)
	}
	p.Env = append(p.Env, fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/o.Frontends, 4)))
	url, err := startEndpoint(ctx, p, program)
	if err != nil {
		return err
	}
	f.all = append(f.all, newEndpoint(url, t.client.Token, o.Workers/o.Frontends+1))
	return nil
}

// crashed reports those that have ended by themselves.
func (f *frontends) crashed() (err error) {
	for _, p := range f.processes {
		if state := p.State(); state != nil {
			err = errors.Join(err, fmt.Errorf("%s ended by itself (%v):\n%s", p.Name, state, p.LogTail()))
		}
	}
	return err
}

func (f *frontends) stopProcesses() {
	var stopping sync.WaitGroup
	for _, p := range f.processes {
		stopping.Go(p.Stop)
	}
	stopping.Wait()
}

// cpu returns the processor time that they have taken. F may be nil.
func (f *frontends) cpu() (sum time.Duration) {
	if f == nil {
		return 0
	}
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
	for _, frontend := range f.all {
		if e, ok := frontend.(*endpoint); ok {
			e.http.CloseIdleConnections() // An endpoint that is stopping waits for those that were never used.
		}
	}
	f.stopProcesses()
	for _, frontend := range f.all {
		if m, ok := frontend.(mount); ok && os.Remove(string(m)) != nil {
			return // It may still be mounted, and what is beneath it is the tree.
		}
	}
	_ = os.RemoveAll(f.dir) // It is under the temporary directory.
}
