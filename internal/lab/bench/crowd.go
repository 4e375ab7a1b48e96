package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/sdk/lease"
)

const crowdHelp = `Measure how a cluster bears a crowd of clients that all come at once.

Each client has a connection, a lock and a read lease of its own, as a mount with a running
job has. All start at the same moment, and then rest. Then every server is killed, and started
again 5 s later, and every client writes under its lock. Meanwhile one more client writes all
the time, to show the longest gap between commits. The exit code is 1 if any lock was lost,
or any call failed.

It starts a cluster of its own under $TMPDIR, with TLS, unless COPPICE_SERVER is set. The
servers of a running cluster are left alone.`

const (
	crowdOutage = 5 * time.Second
	// crowdWithin bounds each phase.
	crowdWithin = 2 * time.Minute
)

// Phase is how a crowd fared in one part of its run.
type Phase struct {
	Name         string  `json:"phase"`
	Seconds      float64 `json:"seconds"` // This is until the last client was done.
	LongestGapMS float64 `json:"longest_gap_ms"`
	LocksLost    int     `json:"locks_lost"`
	Failed       int     `json:"failed"`
	Example      string  `json:"example,omitempty"`
}

func (p Phase) String() string {
	return strings.TrimSpace(fmt.Sprintf("%-8s %5.1f s, longest gap %5.0f ms, %d locks lost, %d other failures  %s",
		p.Name, p.Seconds, p.LongestGapMS, p.LocksLost, p.Failed, p.Example))
}

type crowdBench struct {
	cluster cluster.Config
	size    int
	rest    time.Duration

	root    string
	steady  *client.Client
	members []member
}

// member is one client of a crowd.
type member struct {
	path   string
	client *client.Client
	leases *lease.Cache
}

func crowdCommand() *cobra.Command {
	var b crowdBench
	cmd := &cobra.Command{
		Use:     "crowd",
		Short:   "Measure how a cluster bears many clients that come at once",
		Long:    crowdHelp,
		Example: `  coppice bench crowd --clients 4000`,
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return Verdict(cmd.Context(), b.run(cmd)) },
	}
	set := cmd.Flags()
	set.IntVar(&b.size, "clients", MaxConnections, "the size of the crowd")
	set.DurationVar(&b.rest, "duration", 15*time.Second, "how long the crowd rests, after each time that it has come")
	set.IntVar(&b.cluster.Servers, "servers", 3, "servers in its own cluster")
	set.StringVar(&b.cluster.Store, "store", "hostile", "how its own fake store behaves: hostile or calm")
	return cmd
}

func (b *crowdBench) run(cmd *cobra.Command) (err error) {
	ctx := cmd.Context()
	if b.size < 1 || b.rest < 0 || b.rest > crowdWithin/2 {
		return api.Errorf(api.Code_INVALID, "", "a crowd has at least 1 client, and rests for up to %v", crowdWithin/2)
	}
	b.cluster.TLS, b.cluster.Seed = true, 1+rand.Uint64N(1e9)
	b.root = fmt.Sprint("/crowd-", b.cluster.Seed)
	t := &Target{client: client.FromEnv()}
	if len(t.client.Servers) == 0 {
		if t, err = Launch(ctx, b.cluster); err != nil {
			return err
		}
		defer t.Close(false)
	}
	if b.steady, err = client.Dial(ctx, t.client); err != nil {
		return err
	}
	defer b.steady.Close()
	b.members = make([]member, b.size)
	for i := range b.members {
		b.members[i].path = fmt.Sprintf("%s/job-%d/out", b.root, i)
	}
	defer b.each((*member).leave)

	var failures int
	phase := func(name string, do func(*member, context.Context) error) {
		p := b.measure(ctx, name, do)
		failures += p.LocksLost + p.Failed
		err = errors.Join(err, show(cmd, p))
	}
	rest := func(m *member, ctx context.Context) error {
		retry.Sleep(ctx, b.rest)
		return m.write(ctx)
	}
	phase("arrive", func(m *member, ctx context.Context) error { return m.arrive(ctx, t.client) })
	phase("rest", rest)
	if t.own {
		outage := func([]*cluster.Process) error {
			time.Sleep(crowdOutage)
			return nil
		}
		if err := t.killAndStart(outage); err != nil {
			return err
		}
		phase("return", (*member).write)
		phase("rest", rest)
	}
	if failures > 0 {
		err = errors.Join(err, errors.New("locks were lost, or calls failed"))
	}
	return errors.Join(err, ctx.Err(), t.Crashed())
}

func (b *crowdBench) each(do func(*member)) {
	var all sync.WaitGroup
	for i := range b.members {
		all.Go(func() { do(&b.members[i]) })
	}
	all.Wait()
}

// measure has every member do one thing, beside the steady writer.
func (b *crowdBench) measure(ctx context.Context, name string, do func(*member, context.Context) error) Phase {
	ctx, cancel := context.WithTimeout(ctx, crowdWithin)
	defer cancel()
	p, started := Phase{Name: name}, time.Now()
	var over atomic.Bool
	var steady sync.WaitGroup
	steady.Go(func() {
		for last := started; !over.Load() && ctx.Err() == nil; {
			_, err := b.steady.Put(ctx, b.root+"/steady", nil, client.PutOptions{Parents: true, Replace: true})
			p.LongestGapMS = max(p.LongestGapMS, ms(time.Since(last)))
			if err == nil {
				last = time.Now()
			}
		}
	})
	var mu sync.Mutex
	b.each(func(m *member) {
		own, cancel := context.WithCancel(ctx) // All would otherwise contend for one channel's lock.
		defer cancel()
		err := do(m, own)
		mu.Lock()
		defer mu.Unlock()
		if errors.Is(err, api.Code_FENCED) {
			p.LocksLost++
		} else if err != nil {
			p.Failed++
			p.Example = err.Error()
		}
	})
	p.Seconds = round(time.Since(started).Seconds())
	over.Store(true)
	steady.Wait()
	return p
}

func (m *member) arrive(ctx context.Context, config client.Config) (err error) {
	if m.client, err = client.Dial(ctx, config); err != nil {
		return err
	}
	m.leases = lease.Start(m.client.Internal().Conn, lease.Options{})
	if _, err := m.client.Put(ctx, m.path, nil, client.PutOptions{Parents: true}); err != nil {
		return err
	}
	return m.client.NewLock(client.Flock).Acquire(ctx, m.path, client.LockOptions{})
}

// write fails as FENCED if the lock has been lost.
func (m *member) write(ctx context.Context) error {
	if m.client == nil {
		return errors.New("it never connected")
	}
	_, err := m.client.Put(ctx, m.path+".log", nil, client.PutOptions{Replace: true})
	return err
}

func (m *member) leave() {
	if m.client != nil {
		m.leases.Close()
		_ = m.client.Close() // It never fails.
	}
}
