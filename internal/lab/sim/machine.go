package sim

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/register/registertest"
	"github.com/coppicefs/coppice/internal/server"
)

// machine is a disk and a clock, on which one process after another runs.
type machine struct {
	world   *world
	index   int
	address string
	logger  *slog.Logger
	disk    *registertest.Disk // nil on a follower
	skew    atomic.Int64       // of its clock
	removed atomic.Bool        // An operator has asked for its removal from the register.

	mu      sync.Mutex
	process *process // nil while it is down
}

// process is one run of a server.
type process struct {
	*machine
	host   *registertest.Host
	member *register.Node // nil on a follower
	server *server.Server
}

func (w *world) newMachine(index int) *machine {
	m := &machine{world: w, index: index, address: fmt.Sprintf("n%d", index)}
	m.logger = w.logger.With("on", m.address)
	if index < w.members {
		m.disk = registertest.NewDisk(w.seed + uint64(index))
	}
	return m
}

func addressesOf(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}

func (w *world) addresses() []string { return addressesOf(w.machines) }

func (w *world) bootAll() {
	for _, m := range w.machines {
		m.boot()
	}
}

func (m *machine) now() time.Time { return time.Now().Add(time.Duration(m.skew.Load())) }

func (m *machine) running() *process {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.process
}

// boot starts a process with nothing cached, unless one is running.
func (m *machine) boot() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.process != nil {
		return
	}
	m.logger.Info("boots")
	w, p := m.world, &process{machine: m, host: m.world.network.Start(m.address)}
	cfg := p.config()
	var err error
	if cfg.Register, err = p.startRegister(cfg.Peers); err != nil {
		w.fail(fmt.Sprintf("%s cannot open its disk: %v", m.address, err))
		return
	}
	p.server = server.New(cfg)
	p.server.Attach(p.host)
	p.start(p.server.Run)
	m.process = p
}

func (p *process) config() server.Config {
	w := p.world
	cfg := server.Config{
		Address: p.address, Peers: w.addresses()[:w.members], Dial: p.host.Dial,
		Store: writeOnce{losing{w.store.As(p.address), w}, w}, Signer: signer{}, Logger: p.logger,
		History: w.history, Trash: w.trash, CacheBytes: w.cacheBytes, FreshBytes: w.cacheBytes / 2, Commit: w.commit,
	}
	if w.keepsFresh {
		cfg.FreshBytes = 0
	}
	cfg.BucketReserve, cfg.Collect.MaxUnsaved = w.reserve, w.maxUnsaved
	cfg.Collect.Miscounted = func(err error) { w.fail("counts: " + err.Error()) }
	cfg.Commit.Rival, cfg.Commit.Now = p.index == w.rival, p.now
	cfg.Commit.AtPoint = func(_ context.Context, point commit.Point) { w.traps.spring(p, string(point)) }
	cfg.Collect.AtPoint = func(_ context.Context, point gc.Point) { w.traps.spring(p, string(point)) }
	return cfg
}

func (p *process) startRegister(peers []string) (server.Register, error) {
	if p.disk == nil {
		remote := register.NewRemote(register.RemoteConfig{Peers: peers, Dial: p.host.Dial, Tick: p.world.tick})
		p.start(func(ctx context.Context) error {
			<-ctx.Done()
			return remote.Close()
		})
		return remote, nil
	}
	node, err := register.Open(register.Config{
		Disk: p.disk.Mount(p.host.Context()), Memory: p.memory(),
		Address: p.address, Peers: peers, Dial: p.host.Dial, Logger: p.logger, Tick: p.world.tick,
	})
	if err != nil {
		return nil, err
	}
	node.Attach(p.host)
	p.member = node
	p.start(node.Run)
	return node, nil
}

// memory is nil in half of the schedules, where each crash is thus a power cut. In the rest only the process dies.
func (p *process) memory() register.Memory {
	if p.world.seed/2%2 == 0 {
		return nil
	}
	return p.disk.Memory(p.host.Context())
}

// start runs a part of the process, which must last as long as the process does.
func (p *process) start(run func(context.Context) error) {
	p.world.tasks.Go(func() {
		if err := run(p.host.Context()); p.host.Context().Err() == nil {
			p.world.fail(fmt.Sprintf("%s stopped by itself: %v", p.address, err))
		}
	})
}

// crash cuts the power, if it is on.
func (m *machine) crash() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.halt()
}

func (m *machine) halt() {
	if p := m.process; p != nil {
		m.logger.Info("crashes")
		p.host.Kill()
		m.world.countServer(p.server)
		m.process = nil
	}
}

// crashTo cuts the power, and turns the disk back to an image.
func (m *machine) crashTo(image *registertest.Image) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.halt()
	m.logger.Info("has its disk turned back", "empty", image == nil)
	m.disk.Restore(image)
}
