package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/workload"
	"github.com/coppicefs/coppice/internal/register/memofile"
)

const (
	// Retention is how long a benchmark's own cluster keeps history and trash.
	Retention     = 30 * time.Second
	dialWithin    = time.Minute
	dialsAtOnce   = 64
	auditorWithin = 10 * time.Minute
	// unknownStore is any store that does not answer as the fake one does.
	unknownStore = "unknown"
)

// Target is the cluster that a benchmark runs against.
type Target struct {
	client      client.Config
	cluster     *cluster.Cluster // nil unless it is on this machine
	own         bool             // its processes are ours
	store       *fakestore.Control
	auditServer string
	serverFlags []string
	serverCores int
	rtt         time.Duration
	// restartCommand kills and starts all the servers of a cluster that is not our own.
	restartCommand string
}

// Launch starts a throw-away cluster in a new directory under the temporary one.
// The caller has to Close it.
func Launch(ctx context.Context, config cluster.Config) (_ *Target, err error) {
	if config.Dir, err = os.MkdirTemp("", "coppice-"); err != nil {
		return nil, err
	}
	config.History = cmp.Or(config.History, Retention)
	config.Trash = cmp.Or(config.Trash, Retention)
	config.Tokens = true
	c, err := cluster.Start(ctx, config)
	if err != nil {
		_ = os.RemoveAll(config.Dir) // the first error says more
		return nil, err
	}
	return &Target{
		client: c.Client(), cluster: c, own: true, store: new(c.Control()),
		serverFlags: config.ServerFlags, serverCores: config.ServerCores, rtt: config.RTT,
	}, nil
}

// attach aims at a running cluster. If `coppice dev` runs it on this machine,
// its store's counters can be read, and a new server can be started for the audit.
func attach(config client.Config, storeAddress, auditServer, restartCommand string) *Target {
	t := &Target{client: config, auditServer: auditServer, restartCommand: restartCommand}
	if dir := os.Getenv(cluster.EnvDir); dir != "" {
		if c, err := cluster.Join(dir, config.Servers[0]); err == nil {
			t.cluster, t.store = c, new(c.Control())
		}
	}
	if storeAddress != "" {
		t.store = &fakestore.Control{Address: storeAddress}
	}
	return t
}

// Client says how to reach the cluster.
func (t *Target) Client() client.Config { return t.client }

// Close stops a cluster that was launched. Its files are deleted, or else their directory is returned.
func (t *Target) Close(keep bool) (kept string) {
	if !t.own {
		return ""
	}
	t.cluster.Stop()
	if keep || os.RemoveAll(t.cluster.Dir()) != nil {
		return t.cluster.Dir()
	}
	memofile.Sweep(memofile.Dir())
	return ""
}

// Crashed reports the processes of a launched cluster that are down. After a Run, none should be.
func (t *Target) Crashed() (err error) {
	if !t.own {
		return nil
	}
	for _, p := range append(slices.Concat(t.cluster.Servers(), t.cluster.Relays()), t.cluster.Store()) {
		if state := p.State(); state != nil {
			err = errors.Join(err, fmt.Errorf("%s ended by itself (%v):\n%s", p.Name, state, p.LogTail()))
		}
	}
	return err
}

// storeFaults names how the store says that it behaves.
func (t *Target) storeFaults(ctx context.Context) string {
	if t.store == nil {
		return unknownStore
	}
	switch faults, err := t.store.Faults(ctx); {
	case err != nil:
		return unknownStore
	case faults == fakestore.Hostile():
		return "hostile"
	case faults == fakestore.Calm():
		return "calm"
	}
	return "altered"
}

// needsToken reports whether the cluster turns away a client that has no token.
func (t *Target) needsToken(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, dialWithin)
	defer cancel()
	stranger := t.client
	stranger.Token, stranger.TokenFile = "", ""
	return errors.Is(statRoot(ctx, stranger), api.Code_DENIED)
}

// auditor returns the coldest server that there can be, and says which that is.
func (t *Target) auditor(ctx context.Context) (config client.Config, by string, done func(), err error) {
	config = t.client
	config.NoDiscovery = true
	switch {
	case t.auditServer != "":
		config.Servers = []string{t.auditServer}
		return config, "the server given, " + t.auditServer, func() {}, nil
	case t.cluster == nil && t.canRestart():
		return config, "a server that has just started", func() {}, nil
	case t.cluster == nil:
		return config, "a server that took the load, so its cache may be warm", func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, auditorWithin)
	defer cancel()
	p, err := t.cluster.AddFollower(ctx)
	if err != nil {
		return config, "", nil, err
	}
	config.Servers = []string{p.Address}
	return config, "a new server with nothing cached", func() { t.cluster.RemoveFollower(p) }, nil
}

// pool is a set of connections, spread evenly over the servers.
type pool []*client.Client

func dialPool(ctx context.Context, config client.Config, n int) (pool, error) {
	ctx, cancel := context.WithTimeout(ctx, dialWithin)
	defer cancel()
	p := make(pool, n)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(dialsAtOnce)
	for i := range p {
		g.Go(func() (err error) {
			p[i], err = client.Dial(ctx, rotate(config, i))
			return err
		})
	}
	if err := g.Wait(); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// rotate makes connection i start at server i. Those of one server fall back on the others evenly.
func rotate(config client.Config, i int) client.Config {
	n := len(config.Servers)
	others := slices.Delete(slices.Clone(config.Servers), i%n, i%n+1)
	next := i / n % max(n-1, 1)
	config.Servers = slices.Concat(config.Servers[i%n:i%n+1], others[next:], others[:next])
	config.InOrder = true
	return config
}

// client returns a new client, with an identity of its own, on connection i.
func (p pool) client(i int) workload.Client { return workload.Through(p[i%len(p)].Fork()) }

func (p pool) close() {
	for _, c := range p {
		if c != nil {
			_ = c.Close() // never fails
		}
	}
}
