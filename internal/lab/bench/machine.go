package bench

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/lab/cluster"
)

// openFileWithin is how long a fault waits for its mount to have a file open. It then strikes all the same.
const openFileWithin = 2 * time.Second

// calls are the system calls that workers make on a mount, real or ghost. Their errors carry the SDK's codes.
type calls interface {
	Mkdir(ctx context.Context, path string) error
	Rename(ctx context.Context, from, to string) error
	Stat(ctx context.Context, path string) (*api.Entry, error)
	Read(ctx context.Context, path string) ([]byte, error)
	// create calls whileOpen between its write and its close.
	create(path string, body []byte, whileOpen func()) error
}

// victim is a mount's process, or what stands for that.
type victim interface {
	Kill()
	Pause()
	Resume()
	Stop()
}

// life is one mount of a machine, from its start to its end.
type life struct {
	calls
	victim // It is nil for a mount that the benchmark has not started.
	killed atomic.Bool
}

// machine is a workload.Mount. When its mount dies it gets another, with an empty disk.
type machine struct {
	life    atomic.Pointer[life]
	died    atomic.Pointer[time.Time] // It is nil if no mount of the machine has died.
	ambush  atomic.Pointer[func()]    // The next create runs it while its file is open.
	harming sync.Mutex                // Whoever harms the machine holds it, until that is up again.
	down    atomic.Bool
	cameUp  atomic.Pointer[time.Time] // It is nil if the machine has never been down.

	mu      sync.Mutex
	outages []outage
}

// outage is a time in which a machine was down. Its end is zero while it lasts.
type outage struct{ from, to time.Time }

func newMachine(l *life) *machine {
	m := &machine{}
	m.life.Store(l)
	return m
}

func (m *machine) DownSince(t time.Time) bool {
	if m.down.Load() {
		return true
	}
	cameUp := m.cameUp.Load()
	return cameUp != nil && !cameUp.Before(t)
}

func (m *machine) DownBetween(from, to time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.ContainsFunc(m.outages, func(o outage) bool {
		return !o.from.After(to) && (o.to.IsZero() || !o.to.Before(from))
	})
}

func (m *machine) DiedSince(t time.Time) bool {
	died := m.died.Load()
	return died != nil && !died.Before(t)
}

// strike harms the mount once it has a file open, and reports whether it had. The machine is down from then on.
func (m *machine) strike(ctx context.Context, harm func(*life)) (fileOpen bool) {
	ctx, struck := context.WithCancel(ctx)
	defer struck()
	once := sync.OnceFunc(func() {
		m.goDown()
		harm(m.life.Load())
		struck()
	})
	m.ambush.Store(&once)
	retry.Sleep(ctx, openFileWithin)
	fileOpen = m.ambush.Swap(nil) == nil
	once()
	return fileOpen
}

func (m *machine) kill(l *life) {
	if again := l.killed.Swap(true); !again {
		m.died.Store(new(time.Now())) // Every call that has reached this mount began earlier.
		l.Kill()
	}
}

// stop unmounts. A mount that takes long over that may have been cut short, which counts as a death.
func (m *machine) stop() {
	l := m.life.Load()
	if l.killed.Load() {
		return
	}
	began := time.Now()
	l.Stop()
	if time.Since(began) >= cluster.StopWithin {
		m.died.Store(new(time.Now()))
	}
}

func (m *machine) goDown() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.outages = append(m.outages, outage{from: time.Now()})
	m.down.Store(true)
}

func (m *machine) comeUp() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.outages[len(m.outages)-1].to = now
	m.cameUp.Store(&now)
	m.down.Store(false)
}

func (m *machine) whileOpen() {
	if m.ambush.Load() == nil {
		return
	}
	if harm := m.ambush.Swap(nil); harm != nil {
		(*harm)()
	}
}

// do makes a call on the current mount. No failure of one that has been killed says anything about the tree.
func (m *machine) do(path string, call func(*life) error) error {
	l := m.life.Load()
	if l.killed.Load() {
		return api.Errorf(api.Code_UNAVAILABLE, path, "the mount is dead")
	}
	err := call(l)
	if err != nil && l.killed.Load() {
		return api.Errorf(api.Code_UNKNOWN, path, "the mount has died: %v", err)
	}
	return err
}

func (m *machine) Mkdir(ctx context.Context, path string) error {
	return m.do(path, func(l *life) error { return l.Mkdir(ctx, path) })
}

func (m *machine) Create(_ context.Context, path string, body []byte) error {
	return m.do(path, func(l *life) error { return l.create(path, body, m.whileOpen) })
}

func (m *machine) Rename(ctx context.Context, from, to string) error {
	return m.do(from, func(l *life) error { return l.Rename(ctx, from, to) })
}

func (m *machine) Stat(ctx context.Context, path string) (entry *api.Entry, err error) {
	err = m.do(path, func(l *life) error {
		entry, err = l.Stat(ctx, path)
		return err
	})
	return entry, err
}

func (m *machine) Read(ctx context.Context, path string) (data []byte, err error) {
	err = m.do(path, func(l *life) error {
		data, err = l.Read(ctx, path)
		return err
	})
	return data, err
}
