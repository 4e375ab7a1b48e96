package access

import (
	"context"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/peer"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/lobby"
)

// connection belongs to the first token that is shown on it. That token is charged for the
// messages that have arrived on it, whole or in part, until the server is done with them,
// and for the answers that gRPC has yet to send on it.
type connection struct {
	socket   io.Closer
	incoming *Holding // This has the messages of a framed stream, and what decoding adds to any message.
	outgoing *Holding
	calls    atomic.Int64 // of gRPC

	// The bytes of gRPC's messages are charged up to the smaller of two sums, neither of which is ever too low.
	mu       sync.Mutex
	buffered *Holding
	charged  int64
	untaken  int64 // So many have arrived, and have not been given back. That includes some that gRPC has thrown away.
	ceiling  int64 // So many have arrived for the calls that are under way. That includes some that have been given back.
}

// Closed implements lobby.Owner.
func (c *connection) Closed() {
	c.incoming.Close()
	c.outgoing.Close()
	c.buffered.Close()
	a := c.incoming.account
	a.connections.held.Add(-1)
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.open, c)
}

func localAddress(ctx context.Context) net.Addr {
	if p, ok := peer.FromContext(ctx); ok {
		return p.LocalAddr
	}
	return nil
}

// connectionAt returns nil if no token has been shown on the connection.
func connectionAt(local net.Addr) *connection {
	c, _ := lobby.OwnerOf(local).(*connection)
	return c
}

// Hold charges the owner of a connection for bytes that arrive on it, or frees them if they are negative.
func Hold(local net.Addr, bytes int64) error {
	c := connectionAt(local)
	if c == nil {
		return nil
	}
	return c.charge(c.incoming, bytes)
}

// Buffer is Hold for the bytes of gRPC's messages, as framing.Server reports them.
func Buffer(local net.Addr, arrived, ceiling int64) error {
	c := connectionAt(local)
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.untaken += arrived
	c.ceiling = ceiling
	return c.chargeBuffered()
}

// taken gives back bytes of gRPC's messages, but no more than have arrived. The connection may be nil.
func (c *connection) taken(bytes int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.untaken -= min(bytes, c.untaken)
	_ = c.chargeBuffered() // It can fail only if a refusal is closing the connection already.
}

// chargeBuffered needs c.mu.
func (c *connection) chargeBuffered() error {
	due := min(c.untaken, c.ceiling)
	if err := c.charge(c.buffered, due-c.charged); err != nil {
		return err
	}
	c.charged = due
	return nil
}

func (c *connection) charge(h *Holding, bytes int64) error {
	if bytes <= 0 {
		h.Release(-bytes)
		return nil
	}
	a := h.account
	limit := a.memory.limit
	if c.calls.Load() > 0 {
		// The last answer that is let in may pass bulkLimit. The next request should then be refused, and not close the connection.
		limit = a.bulkLimit() + a.memory.limit/32
	}
	if refusal := h.takeUpTo(bytes, limit); refusal != nil {
		return refusal
	}
	return nil
}

// admit lets a connection out of the lobby, and makes it the token's unless it has an owner.
func (p *Pass) admit(local net.Addr) *api.Error {
	a := p.account
	if a == nil {
		lobby.Admit(local)
		return nil
	}
	var refusal *api.Error
	lobby.AdmitFor(local, func(socket io.Closer) lobby.Owner {
		refusal = a.take(&a.connections, 1)
		if refusal != nil {
			return nil
		}
		c := &connection{socket: socket, incoming: p.NewHolding(), outgoing: p.NewHolding(), buffered: p.NewHolding()}
		a.mu.Lock()
		defer a.mu.Unlock()
		a.open[c] = true
		return c
	})
	return refusal
}

// beginCall counts a call of gRPC until ctx ends.
func (p *Pass) beginCall(ctx context.Context, method string) *api.Error {
	local := localAddress(ctx)
	if refusal := p.admit(local); refusal != nil {
		return refusal
	}
	a := p.account
	if a == nil {
		return nil
	}
	g := &a.calls
	switch {
	case method == api.Tree_Session_FullMethodName:
		g = &a.connections
	case method == api.Tree_Watch_FullMethodName:
		g = &a.watchers
	case diagnostic(method):
		g = &a.diagnostics
	}
	if refusal := a.take(g, 1); refusal != nil {
		return refusal
	}
	a.requests.Add(1)
	c := connectionAt(local)
	if c != nil {
		c.calls.Add(1)
	}
	context.AfterFunc(ctx, func() {
		g.held.Add(-1)
		if c == nil {
			return
		}
		left := c.calls.Add(-1)
		if left == 0 {
			c.taken(math.MaxInt64) // gRPC has thrown away what ended calls did not read.
		}
	})
	return nil
}

// hangUp closes the token's connections.
func (a *account) hangUp() {
	a.mu.Lock()
	sockets := make([]io.Closer, 0, len(a.open))
	for c := range a.open {
		sockets = append(sockets, c.socket)
	}
	a.mu.Unlock()
	for _, socket := range sockets {
		_ = socket.Close() // It may have just closed by itself.
	}
}
