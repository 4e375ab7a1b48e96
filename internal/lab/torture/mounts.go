package torture

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/syscalls"
)

// aftermath is how long a fault may still fail calls once its harm is undone: servers start, and lost locks are given up.
const aftermath = 30 * time.Second

// track is what the process that plays one track of races is told.
type track struct {
	Load  syscalls.Load
	Until time.Time
}

// startMounts makes two mounts, or none if this machine cannot. No fault has begun, so none can excuse a failure.
func (r *run) startMounts() (mounts []syscalls.Mount, stop func()) {
	var running []*cluster.Process
	stop = func() {
		for _, p := range running {
			p.Stop()
		}
	}
	ctx, cancel := context.WithTimeout(r.ctx, r.config.Timeout)
	defer cancel()
	for _, name := range []string{"worker", "analyst"} {
		m := syscalls.Mount{Dir: filepath.Join(r.config.Dir, name), Spool: filepath.Join(r.config.Dir, name+"-spool")}
		p := &cluster.Process{
			Name: m.Dir, Log: m.Dir + ".log", Env: r.cluster.Env(),
			Argv: []string{r.program(), "mount", "--timeout", r.config.Timeout.String(), "--spool", m.Spool, m.Dir},
		}
		if err := cluster.StartMount(ctx, p, m.Dir); err != nil {
			if len(running) > 0 || cluster.SurelyMayMount(m.Dir) {
				r.fail(fmt.Sprintf("a mount did not start: %v", err))
			}
			r.log("no mounts: %v", err)
			return nil, stop
		}
		running = append(running, p)
		mounts = append(mounts, m)
	}
	return mounts, stop
}

func (r *run) program() string { return r.cluster.Store().Argv[0] }

// raceMounts plays the races of package syscalls while there are faults, each track in a process of its own.
func (r *run) raceMounts(ctx context.Context, worker, analyst syscalls.Mount, trash time.Duration) {
	until, _ := r.faulty.Deadline()
	var tracks sync.WaitGroup
	for number := range uint64(syscalls.Tracks) {
		t := track{syscalls.Load{Worker: worker, Analyst: analyst, Seed: r.config.Seed, Track: number, Trash: trash}, until}
		tracks.Go(func() {
			if err := r.follow(ctx, t); err != nil {
				r.fail(fmt.Sprintf("progress: track %d of the races through mounts could not finish: %v", number, err))
			}
		})
	}
	tracks.Wait()
}

// follow starts the process of one track, and judges each race that it reports.
func (r *run) follow(ctx context.Context, t track) error {
	orders, err := json.Marshal(t)
	if err != nil {
		return err
	}
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, r.program(), "torture", "track", string(orders))
	cmd.Env = append(os.Environ(), client.EnvToken+"=")
	cmd.Env = append(cmd.Env, r.cluster.Env()...)
	cmd.Stderr = &complaint
	cmd.WaitDelay = time.Second
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	for lines := json.NewDecoder(out); lines.More(); {
		var outcome syscalls.Outcome
		if err := lines.Decode(&outcome); err != nil {
			break // It was killed in mid-line, which Wait reports.
		}
		r.judge(t.Load.Track, outcome)
	}
	if err := cmd.Wait(); err != nil {
		return errors.Join(fmt.Errorf("%w: %s", err, &complaint), ctx.Err())
	}
	return nil
}

func (r *run) judge(track uint64, o syscalls.Outcome) {
	if o.Violation != "" {
		r.fail(fmt.Sprintf("through a mount, in %s: %s", o.Dir, o.Violation))
		return
	}
	for _, failure := range o.Failures {
		if !r.explains(failure.Needs, o) {
			r.fail(fmt.Sprintf("through a mount, in %s: no fault explains this: %s", o.Dir, failure.Error))
			return
		}
		r.log("a fault explains this, in %s: %s", o.Dir, failure.Error)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !o.Checked {
		r.report.MountRacesUndecided++
		return
	}
	r.report.MountRaces++
	switch track {
	case syscalls.LockTrack:
		r.report.MountLockRaces++
	case syscalls.FreshTrack:
		r.report.MountFreshRaces++
	case syscalls.WholeTrack:
		r.report.MountWholeRaces++
	}
}

// explains reports whether a race met the trouble that one of its failures needs.
func (r *run) explains(needs syscalls.Trouble, o syscalls.Outcome) bool {
	if needs == syscalls.Expiry && o.Ended.Sub(o.Began) >= r.setup.History {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, s := range r.spells {
		overlaps := s.began.Before(o.Ended) && (s.ended.IsZero() || o.Began.Before(s.ended.Add(aftermath)))
		if overlaps && (needs != syscalls.Damage || s.kind == storeDamage) {
			return true
		}
	}
	return false
}

// trackCommand plays one track, and prints the outcome of each race as a line of JSON.
func trackCommand() *cobra.Command {
	return &cobra.Command{
		Use: "track JSON", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var t track
			if err := json.Unmarshal([]byte(args[0]), &t); err != nil {
				return err
			}
			c, err := client.Dial(cmd.Context(), client.FromEnv())
			if err != nil {
				return err
			}
			defer c.Close()
			t.Load.Client = c
			lines := json.NewEncoder(cmd.OutOrStdout())
			t.Load.Run(cmd.Context(), t.Until, func(o syscalls.Outcome) { cobra.CheckErr(lines.Encode(o)) })
			return nil
		},
	}
}
