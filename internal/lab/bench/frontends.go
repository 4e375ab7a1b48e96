package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"

	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// defaultMaxThreads is the Go runtime's limit.
const defaultMaxThreads = 10_000

// frontends are the mounts or S3 endpoints of one run.
type frontends struct {
	dir       string
	processes []*cluster.Process
	all       []workload.Frontend
	// stopWithContext undoes the arrangement by which an interrupted run ends its system calls.
	stopWithContext func() bool
}

// startFrontends starts none if the workers use the SDK.
func (r *run) startFrontends(ctx context.Context) (*frontends, error) {
	f := &frontends{}
	if !r.viaFrontends() {
		return f, nil
	}
	dir, err := os.MkdirTemp("", "coppice-frontends-")
	if err != nil {
		return nil, err
	}
	f.dir = dir
	debug.SetMaxThreads(defaultMaxThreads + r.Workers) // A worker in a system call has a thread.
	for i := range r.Frontends {
		err := r.startFrontend(ctx, f, i)
		if err != nil {
			f.stop()
			return nil, err
		}
	}
	f.stopWithContext = context.AfterFunc(ctx, f.stopProcesses)
	return f, nil
}

func (r *run) startFrontend(ctx context.Context, f *frontends, i int) error {
	name := filepath.Join(f.dir, fmt.Sprint(r.Via, "-", i))
	p := &cluster.Process{Name: name, Log: name + ".log", Env: os.Environ()}
	if r.target.own {
		p.Env = r.target.cluster.Env()
	}
	// Each stands for a machine of its own, with its own cache and a share of the cores.
	p.Env = append(p.Env,
		"COPPICE_SERVER="+strings.Join(rotate(r.target.client, i).Servers, ","),
		"XDG_CACHE_HOME="+name+"-cache",
		fmt.Sprint("GOMAXPROCS=", max(runtime.NumCPU()/r.Frontends, 4)))
	f.processes = append(f.processes, p)
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if r.Via == workload.ViaMount {
		p.Argv = []string{program, "mount", name}
		f.all = append(f.all, mount(name))
		return cluster.StartMount(ctx, p, name)
	}
	endpoint, err := startEndpoint(ctx, p, program, r.target.client.Token, r.Workers/r.Frontends+1)
	f.all = append(f.all, endpoint)
	return err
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
	for _, p := range f.processes {
		p.Stop()
	}
}

func (f *frontends) stop() {
	if f.stopWithContext != nil {
		f.stopWithContext()
	}
	for _, frontend := range f.all {
		if e, ok := frontend.(*endpoint); ok && e != nil {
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
