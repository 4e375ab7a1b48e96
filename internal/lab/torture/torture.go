// Package torture is `coppice torture`: real servers and a hostile store, the
// load of package race, and a seeded schedule of faults.
//
// A seed fixes the servers' settings, the faults and each client's dice, but
// not how the processes interleave: a failure repeats often, not always.
package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/lab/cluster"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/history"
	"github.com/coppicefs/coppice/internal/lab/race"
	"github.com/coppicefs/coppice/internal/lab/syscalls"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

var (
	errViolation = errors.New("a promise was broken")
	errOver      = errors.New("the run is over")
)

// maxHold bounds how long a reader keeps a version, however long the history is.
const maxHold = time.Minute

// run is one run, from the start of its cluster to its report.
type run struct {
	config config
	setup  setup
	kinds  []kind
	began  time.Time
	events *os.File
	repeat string // the command

	ctx    context.Context // ends at the first violation
	end    context.CancelCauseFunc
	faulty context.Context // ends when the faults are to stop

	client   client.Config
	gauged   []string // the servers' addresses, past any proxy
	network  *network
	cluster  *cluster.Cluster
	members  []*member
	register *register.Remote
	load     *race.Load

	disks    sync.Mutex // see soundDisks
	store    sync.Mutex
	spoilers map[*fault]func(fakestore.Faults) fakestore.Faults

	mu     sync.Mutex
	report report
	spells []*spell
}

// conduct makes a run of steps. It returns an error if they come to no verdict.
func conduct(ctx context.Context, config config, steps func(*run) error) (*report, error) {
	r := &run{config: config, began: time.Now(), report: report{Seed: config.Seed, Faults: map[string]int{}}}
	r.ctx, r.end = context.WithCancelCause(ctx)
	defer r.end(nil)
	var err error
	if r.events, err = os.Create(filepath.Join(config.Dir, "events.log")); err != nil {
		return nil, err
	}
	defer r.events.Close()
	r.must(steps(r))
	if err := context.Cause(r.ctx); err != nil && !errors.Is(err, errViolation) && !errors.Is(err, errOver) {
		return nil, err
	}
	return r.summary(), nil
}

// torture starts a cluster, attacks it and audits it.
func (r *run) torture() error {
	r.setup, r.spoilers = r.config.setup(), map[*fault]func(fakestore.Faults) fakestore.Faults{}
	r.kinds, r.report.Setup, r.repeat = r.config.kinds(r.setup), r.setup, r.config.command()
	if err := r.start(); err != nil {
		return err
	}
	defer r.stop()
	r.must(r.attack())
	r.must(r.audit())
	return nil
}

func (r *run) start() (err error) {
	r.network = newNetwork(r.ctx)
	servers := 0
	r.cluster, err = cluster.Start(r.ctx, cluster.Config{
		Dir: r.config.Dir, Servers: r.setup.Servers, Seed: r.config.Seed, History: r.setup.History, Trash: r.setup.Trash,
		Store: r.config.Store, Ack: r.config.Ack, Front: r.network.front,
		Customize: func(p *cluster.Process) {
			if p.Member {
				p.Argv = slices.Concat(p.Argv[:1], []string{"torture"}, p.Argv[1:], r.setup.flags(servers),
					[]string{"--harm", harmFile(p), "--number", fmt.Sprint(servers), "--fanout", fmt.Sprint(r.config.Fanout)})
				servers++
			}
		},
	})
	if err != nil {
		return err
	}
	r.client = r.cluster.Client()
	r.register = register.NewRemote(register.RemoteConfig{Peers: r.client.Servers, Dial: server.Dialer()})
	for i, p := range r.cluster.Servers() {
		m := &member{Process: p, run: r, number: byte(i), images: 1}
		r.members, r.gauged = append(r.members, m), append(r.gauged, p.Listen)
		r.must(errors.Join(r.network.err, os.CopyFS(m.image(1), os.DirFS(m.Data))))
		m.supervise()
	}
	return nil
}

func (r *run) stop() {
	r.end(errOver)
	_ = r.register.Close()
	for _, p := range r.cluster.Servers() {
		p.Kill()
	}
	r.cluster.Stop()
}

// connect returns two connections for each server: one that moves on when
// it fails, and one that stays, so that a server which is cut off is still asked.
func (r *run) connect() (connections []*client.Client, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, r.config.Timeout)
	defer cancel()
	servers := r.client.Servers
	for i := range 2 * len(servers) {
		order := slices.Concat(servers[i%len(servers):], servers[:i%len(servers)])
		if i >= len(servers) {
			order = order[:1]
		}
		c, err := r.dial(ctx, order...)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(r.ctx, func() { _ = c.Close() })
		connections = append(connections, c)
	}
	return connections, nil
}

func (r *run) dial(ctx context.Context, servers ...string) (*client.Client, error) {
	config := r.client
	config.Servers, config.InOrder, config.NoDiscovery = servers, true, true
	return client.Dial(ctx, config)
}

// attack runs the load under faults, and then lets it finish without.
func (r *run) attack() error {
	connections, err := r.connect()
	if err != nil {
		return err
	}
	var conditions history.Conditions
	if !slices.ContainsFunc(r.kinds, func(k kind) bool { return k.name == clockJump }) {
		conditions = history.Conditions{History: r.setup.History, Trash: r.setup.Trash}
	}
	var mounts []syscalls.Mount
	stopMounts := func() {}
	if r.config.Mounts {
		mounts, stopMounts = r.startMounts()
	}
	defer stopMounts()
	r.offer(connections, conditions, func(ctx context.Context, tasks *sync.WaitGroup) {
		tasks.Go(r.inflictFaults)
		tasks.Go(func() { r.raceEndpoints(ctx, connections[1]) })
		if mounts != nil {
			tasks.Go(func() {
				// A system call has no context, and may outlast a kill. It ends with its mount.
				defer context.AfterFunc(ctx, stopMounts)()
				r.raceMounts(ctx, mounts[0], mounts[1], conditions.Trash)
			})
		}
	})
	return nil
}

// offer runs the load, and the tasks that beside starts, until all have finished or the timeout has passed.
func (r *run) offer(connections []*client.Client, conditions history.Conditions, beside func(context.Context, *sync.WaitGroup)) {
	r.load = race.New(race.Config{
		Connections: connections, Seed: r.config.Seed, Tracks: r.config.Tracks, Rate: r.config.Rate,
		Hold: min(4*r.setup.History, maxHold), Conditions: conditions, Uploads: true, Report: r.convict,
	})
	var cancel context.CancelFunc
	r.faulty, cancel = context.WithTimeout(r.ctx, r.config.Duration)
	defer cancel()
	ctx, cancel := context.WithTimeout(r.ctx, r.config.Duration+r.config.Timeout)
	defer cancel()

	var tasks sync.WaitGroup
	beside(ctx, &tasks)
	tasks.Go(r.gauge)
	tasks.Go(func() { r.load.Run(ctx, r.faulty.Done()) })
	<-r.faulty.Done()
	stopped := time.Now()
	tasks.Wait()
	r.report.SettleSeconds = time.Since(stopped).Round(time.Millisecond).Seconds()
}

// audit reads what is left through a new server, which is a plain `coppice serve`.
// The members are restarted first, so that it cannot be helped from their memories.
func (r *run) audit() error {
	if r.ctx.Err() != nil {
		return nil
	}
	r.log("audit")
	stats, err := r.cluster.Control().Stats(r.ctx)
	r.must(err)
	usage, err := r.cluster.Control().Usage(r.ctx, "")
	r.must(err)
	r.report.Deletes, r.report.StoreMiB = int(stats.ByVerb[objstore.VerbDelete].Requests), int(usage.Bytes>>20)
	ctx, cancel := context.WithTimeout(r.ctx, r.config.Timeout)
	defer cancel()
	killTogether(r.members)
	r.must(r.cluster.Control().SetFaults(ctx, fakestore.Calm()))
	each(r.members, (*member).start)
	fresh, err := r.cluster.AddFollower(ctx)
	if err != nil {
		r.fail(fmt.Sprintf("%s: a new server cannot load the tree: %v", history.ProgressRule, err))
		return nil
	}
	return r.auditThrough(ctx, fresh.Listen, 5*time.Second)
}

// auditThrough takes an object for lost if the store hides it for longer than hidden.
func (r *run) auditThrough(ctx context.Context, server string, hidden time.Duration) error {
	c, err := r.dial(ctx, server)
	if err != nil {
		return err
	}
	defer c.Close()
	r.load.Audit(ctx, c)
	fsck := func(ctx context.Context, conn grpc.ClientConnInterface) error { return r.fsck(ctx, conn, hidden) }
	if err := c.Call(ctx, fsck); err != nil {
		r.fail(fmt.Sprintf("%s: fsck cannot finish: %v", history.ProgressRule, err))
	}
	return nil
}

// fsck looks at what no client is left to ask for, too: the trash, the history and the catalog.
func (r *run) fsck(ctx context.Context, conn grpc.ClientConnInterface, hidden time.Duration) error {
	stream, err := api.NewFsckClient(conn).Check(ctx, &api.CheckRequest{Data: true, TimeoutMs: uint32(hidden.Milliseconds())})
	for err == nil {
		var report *api.CheckReport
		if report, err = stream.Recv(); report.GetDamage() != nil {
			r.fail(fmt.Sprintf("%s: fsck finds damage: %v", history.AuditRule, report.GetDamage()))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// must ends the run if the lab itself fails.
func (r *run) must(err error) {
	if err != nil {
		r.end(err)
	}
}

func (r *run) log(format string, args ...any) {
	line := fmt.Sprintf("%s %7.2fs  %s\n", time.Now().Format("15:04:05.000"), time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
	_, _ = r.events.WriteString(line) // only for people
	_, _ = r.config.progress.Write([]byte(line))
}
