package torture

import (
	"context"
	"path/filepath"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/syscalls"
)

// raceMounts plays the races of package syscalls on two mounts, if this machine can make them.
func (r *run) raceMounts(ctx context.Context, c *client.Client, trash time.Duration) {
	var mounts []syscalls.Mount
	for _, name := range []string{"worker", "analyst"} {
		m := syscalls.Mount{Dir: filepath.Join(r.config.Dir, name), Spool: filepath.Join(r.config.Dir, name+"-spool")}
		p, err := r.mount(ctx, m)
		if err != nil {
			r.log("no mounts: %v", err)
			return
		}
		defer p.Stop()
		// A system call has no context. It ends with its mount.
		defer context.AfterFunc(ctx, p.Stop)()
		mounts = append(mounts, m)
	}
	load := &syscalls.Load{
		Worker: mounts[0], Analyst: mounts[1], Client: c, Seed: r.config.Seed, Trash: trash,
		Report: func(violation string) { r.fail(violation) },
	}
	load.Run(ctx, r.faulty.Done())
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.MountRaces, r.report.MountRacesUndecided = load.Checked.Load(), load.Undecided.Load()
	r.report.MountLockRaces = load.CheckedLocks.Load()
	r.report.MountFreshRaces = load.CheckedFresh.Load()
}

// mount runs `coppice mount`, and returns once it has said that it is ready.
func (r *run) mount(ctx context.Context, m syscalls.Mount) (*cluster.Process, error) {
	p := &cluster.Process{
		Name: m.Dir, Log: m.Dir + ".log", Env: r.cluster.Env(),
		Argv: []string{r.cluster.Store().Argv[0], "mount", "--timeout", r.config.Timeout.String(), "--spool", m.Spool, m.Dir},
	}
	return p, cluster.StartMount(ctx, p, m.Dir)
}
