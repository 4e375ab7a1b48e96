package bench

import (
	"context"
	"slices"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
)

// Fault is what is done to the committer, or to another server.
type Fault string

// A killed or paused server is brought back after downtime, or a quarter of a short run.
const (
	Kill      Fault = "kill"       // SIGKILL
	Pause     Fault = "pause"      // SIGSTOP
	Restart   Fault = "restart"    // SIGTERM, and a new start as soon as it has ended
	KillOther Fault = "kill-other" // SIGKILL, for a server that does not commit

	downtime = 10 * time.Second
)

func (r *run) inflict(ctx context.Context) error {
	if r.Fault == "" || !retry.Sleep(ctx, time.Until(r.schedule.From().Add(r.Duration/2))) {
		return nil
	}
	search, cancel := context.WithDeadline(ctx, r.schedule.End())
	defer cancel()
	p, err := r.target.cluster.Committer(search)
	if err != nil {
		return err
	}
	down := min(downtime, r.Duration/4)
	switch r.Fault {
	case Pause:
		r.Say("pausing the committer, %s, for %v", p.Name, down)
		p.Pause()
		retry.Sleep(ctx, down)
		p.Resume()
		r.Say("%s is resumed", p.Name)
		return nil
	case Kill:
		r.Say("killing the committer, %s", p.Name)
		p.Kill()
		retry.Sleep(ctx, down)
	case KillOther:
		servers := r.target.cluster.Servers()
		p = servers[(slices.Index(servers, p)+1)%len(servers)]
		r.Say("killing %s, which does not commit", p.Name)
		p.Kill()
		retry.Sleep(ctx, down)
	case Restart:
		r.Say("stopping the committer, %s", p.Name)
		p.Stop()
	}
	r.Say("starting %s again", p.Name)
	return p.Start()
}
