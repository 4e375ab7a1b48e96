package torture

import (
	"context"
	"io"
	"net"
	"sync"
)

// A server starts each connection with one byte, its number. Every protocol
// starts with a higher one, and that means a client.
const clients = 8

// link is one direction between two servers, or a server and the clients.
type link struct{ from, to byte }

// network is a TCP proxy in front of each server. A link that is cut holds its
// bytes back, as a real one does, so neither end is told.
type network struct {
	ctx context.Context

	mu      sync.Mutex
	servers byte
	cuts    map[link]int
	healed  chan struct{} // closed, and replaced, when a cut ends
	open    map[net.Conn]link
	err     error // from listening
}

func newNetwork(ctx context.Context) *network {
	return &network{ctx: ctx, cuts: map[link]int{}, healed: make(chan struct{}), open: map[net.Conn]link{}}
}

// front starts the proxy of the next server, and returns its address.
func (n *network) front(target string) string {
	n.mu.Lock()
	defer n.mu.Unlock()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.err = err
		return target
	}
	context.AfterFunc(n.ctx, func() { _ = l.Close() })
	server := n.servers
	n.servers++
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go n.relay(conn, server, target)
		}
	}()
	return l.Addr().String()
}

func (n *network) relay(caller net.Conn, server byte, target string) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = caller.Close() })
	var first [1]byte
	if _, err := io.ReadFull(caller, first[:]); err != nil {
		return
	}
	way := link{min(first[0], clients), server}
	n.await(ctx, way)
	callee, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer callee.Close()
	if way.from == clients {
		_, _ = callee.Write(first[:]) // the next write fails too
	}
	defer n.track(caller, way)()
	go func() {
		defer cancel()
		n.pump(ctx, caller, callee, link{way.to, way.from})
	}()
	n.pump(ctx, callee, caller, way)
}

func (n *network) track(conn net.Conn, way link) (forget func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[conn] = way
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.open, conn)
	}
}

// pump holds back the end of a connection too.
func (n *network) pump(ctx context.Context, to, from net.Conn, way link) {
	buffer := make([]byte, 64<<10)
	for {
		size, err := from.Read(buffer)
		if !n.await(ctx, way) || err != nil {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return
		}
	}
}

// await reports whether a link was whole before ctx ended.
func (n *network) await(ctx context.Context, way link) bool {
	for {
		n.mu.Lock()
		cut, healed := n.cuts[way] > 0, n.healed
		n.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-healed:
		case <-ctx.Done():
			return false
		}
	}
}

// cut cuts links until heal is called. What they held then arrives late or, if it is lost, their connections break.
func (n *network) cut(links []link) (heal func(lost bool)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, l := range links {
		n.cuts[l]++
	}
	return func(lost bool) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, l := range links {
			n.cuts[l]--
			for conn, way := range n.open {
				if lost && (way == l || way == link{l.to, l.from}) {
					_ = conn.Close()
				}
			}
		}
		close(n.healed)
		n.healed = make(chan struct{})
	}
}
