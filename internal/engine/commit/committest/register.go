package committest

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
)

// Register is a register in memory. The test says who believes that they lead, and what befalls a swap.
type Register struct {
	mu        sync.Mutex
	value     []byte
	parcels   [][]byte
	leaders   []string
	deaf      map[string][]byte // the last value that each has heard of
	intercept func(swap func() error) error
	changed   chan struct{}
}

func (r *Register) change(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
	close(r.changed)
	r.changed = make(chan struct{})
}

// Lead makes these nodes, and no others, take themselves for the leader.
func (r *Register) Lead(names ...string) { r.change(func() { r.leaders = names }) }

// Deafen keeps a node from hearing of new roots, unless it asks.
func (r *Register) Deafen(name string) { r.change(func() { r.deaf[name] = r.value }) }

// Intercept has f decide if and when each swap is made, and what its caller is told. Nil ends that.
func (r *Register) Intercept(f func(swap func() error) error) { r.change(func() { r.intercept = f }) }

// As returns the register as the node of a name sees it.
func (r *Register) As(name string) register.Register { return member{r, name} }

// Root returns the value now.
func (r *Register) Root() commitlog.Root {
	r.mu.Lock()
	defer r.mu.Unlock()
	root, _ := commitlog.DecodeRoot(r.value)
	return root
}

// member is the register as one node sees it.
type member struct {
	*Register
	name string
}

func (m member) Read(ctx context.Context) ([]byte, error) { return m.Root().Encode(), ctx.Err() }

func (m member) Swap(ctx context.Context, old, next []byte) error {
	return m.SwapCarrying(ctx, old, next, register.Cargo{})
}

// Parcels returns those that the register carries now.
func (r *Register) Parcels() [][]byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.parcels
}

func (m member) SwapCarrying(ctx context.Context, old, next []byte, cargo register.Cargo) error {
	if ctx.Err() != nil {
		return register.ErrUnavailable
	}
	swap := func() (err error) {
		m.change(func() {
			if err = register.ErrConflict; bytes.Equal(m.value, old) {
				m.value, err = next, nil
				m.parcels = slices.Concat(m.parcels[cargo.Drop:], cargo.Add)
			}
		})
		return err
	}
	m.mu.Lock()
	intercept := m.intercept
	m.mu.Unlock()
	if intercept != nil {
		return intercept(swap)
	}
	return swap()
}

func (m member) Watch() (register.View, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	view := register.View{Value: m.value, Leading: slices.Contains(m.leaders, m.name), Members: 3}
	if old, deaf := m.deaf[m.name]; deaf {
		view.Value = old
	}
	if len(m.leaders) > 0 {
		view.Leader = m.leaders[0]
	}
	return view, m.changed
}
