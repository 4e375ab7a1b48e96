// Package lobby bounds what connections can cost a server before they have shown a credential.
//
// A connection waits in the lobby from when it is accepted until the server admits it.
// The limits are on the connection and not on any protocol, so they also cover unfinished
// handshakes, headers and messages, and whatever a library buffers.
//
// Invariants:
//   - At most Limits.Connections wait at once. When the lobby is full, the oldest is closed to
//     make room, but only once it has had Limits.Grace. Until then newcomers queue in the kernel.
//     So strangers cannot keep others out, and a crowd of honest clients does not evict itself.
//   - A waiting connection is read for at most Limits.Bytes, and is closed after Limits.Timeout.
//   - An admitted connection has no limits here. It may have an [Owner], which is told once when it closes.
package lobby

import (
	"cmp"
	"container/list"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// lastWords is how long a connection that has used up its bytes stays open, so that a refusal can reach its sender.
const lastWords = time.Second

// Limits are those of one listener. Zero means the default.
type Limits struct {
	Connections int
	Bytes       int64
	Timeout     time.Duration
	Grace       time.Duration
}

type listener struct {
	net.Listener
	limits Limits
	room   chan struct{} // signals that a connection has left

	mu      sync.Mutex
	waiting list.List // of *conn, the oldest first
}

// Listen puts a lobby before a listener.
func Listen(l net.Listener, limits Limits) net.Listener {
	limits.Connections = cmp.Or(limits.Connections, 1024)
	limits.Bytes = cmp.Or(limits.Bytes, 128<<10)
	limits.Timeout = cmp.Or(limits.Timeout, 30*time.Second)
	limits.Grace = cmp.Or(limits.Grace, time.Second)
	return &listener{Listener: l, limits: limits, room: make(chan struct{}, 1)}
}

// Accept implements net.Listener. It is for one goroutine.
func (l *listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.makeRoom()
	c := &conn{Conn: raw, lobby: l, arrived: time.Now(), left: make(chan struct{})}
	c.allowance.Store(l.limits.Bytes)
	l.mu.Lock()
	defer l.mu.Unlock()
	c.place = l.waiting.PushBack(c)
	c.timer = time.AfterFunc(l.limits.Timeout, c.evict)
	return c, nil
}

func (l *listener) makeRoom() {
	for oldest := l.oldestIfFull(); oldest != nil; oldest = l.oldestIfFull() {
		select {
		case <-l.room:
		case <-time.After(time.Until(oldest.arrived.Add(l.limits.Grace))):
			oldest.evict()
		}
	}
}

func (l *listener) oldestIfFull() *conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() < l.limits.Connections {
		return nil
	}
	return l.waiting.Front().Value.(*conn)
}

type conn struct {
	net.Conn
	lobby     *listener
	arrived   time.Time
	admitted  atomic.Bool
	allowance atomic.Int64  // the bytes that may still be read
	expected  atomic.Int64  // So many of its credentials are being looked up.
	left      chan struct{} // closed when it is admitted or closed

	owner   atomic.Pointer[Owner]
	ownerMu sync.Mutex // It orders the choice of an owner and the closing.
	closed  bool

	// These are guarded by lobby.mu.
	place *list.Element // nil once it has left
	timer *time.Timer
}

// leave takes the connection out of the lobby, and reports whether it was still there.
func (c *conn) leave(admitted bool) bool {
	c.lobby.mu.Lock()
	defer c.lobby.mu.Unlock()
	if c.place == nil {
		return false
	}
	c.lobby.waiting.Remove(c.place)
	c.place = nil
	c.timer.Stop()
	c.admitted.Store(admitted)
	close(c.left)
	select {
	case c.lobby.room <- struct{}{}:
	default:
	}
	return true
}

func (c *conn) evict() {
	wasWaiting := c.leave(false)
	if wasWaiting {
		_ = c.Conn.Close() // its owner learns of it from the next read
	}
}

func (c *conn) Close() error {
	c.leave(false)
	c.ownerMu.Lock()
	c.closed = true
	owner := c.owner.Swap(nil)
	c.ownerMu.Unlock()
	if owner != nil {
		(*owner).Closed()
	}
	return c.Conn.Close()
}

// NetConn returns the connection beneath.
func (c *conn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets an HTTP server finish an answer before it hangs up on unread input.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *conn) Read(b []byte) (int, error) {
	if c.admitted.Load() {
		return c.Conn.Read(b)
	}
	allowance := c.allowance.Load()
	if allowance <= 0 {
		c.awaitAdmission()
		if !c.admitted.Load() {
			return 0, net.ErrClosed
		}
		return c.Conn.Read(b)
	}
	n, err := c.Conn.Read(b[:min(int64(len(b)), allowance)])
	c.allowance.Add(-int64(n))
	return n, err
}

// awaitAdmission returns once a connection that has used up its bytes has left the lobby, one way or the other.
func (c *conn) awaitAdmission() {
	for {
		select {
		case <-c.left:
			return
		case <-time.After(lastWords):
		}
		if c.expected.Load() == 0 {
			c.evict()
		}
	}
}

// address leads from a request back to its connection: every server library passes the local address on.
type address struct {
	net.Addr
	conn *conn
}

func (c *conn) LocalAddr() net.Addr { return address{c.Conn.LocalAddr(), c} }

// Admit lifts all limits from the connection that has this local address, if that is in a lobby.
func Admit(local net.Addr) {
	if a, ok := local.(address); ok && !a.conn.admitted.Load() {
		a.conn.leave(true)
	}
}

// Expect says that a connection has shown a credential that takes time to look up. Until decided
// is called, it is not closed for having used up its bytes. The other limits still apply.
func Expect(local net.Addr) (decided func()) {
	a, ok := local.(address)
	if !ok {
		return func() {}
	}
	a.conn.expected.Add(1)
	return func() { a.conn.expected.Add(-1) }
}

// Owner answers for an admitted connection.
type Owner interface{ Closed() }

// AdmitFor is Admit, and gives a connection that has no owner the one that own returns.
// If that is nil, the connection stays as it is.
func AdmitFor(local net.Addr, own func(io.Closer) Owner) {
	a, ok := local.(address)
	if !ok {
		return
	}
	c := a.conn
	c.ownerMu.Lock()
	defer c.ownerMu.Unlock()
	if c.closed || c.owner.Load() != nil {
		return
	}
	owner := own(c)
	if owner == nil {
		return
	}
	c.owner.Store(&owner)
	c.leave(true)
}

// OwnerOf returns the owner of the connection that has this local address, or nil.
func OwnerOf(local net.Addr) Owner {
	a, ok := local.(address)
	if !ok {
		return nil
	}
	if owner := a.conn.owner.Load(); owner != nil {
		return *owner
	}
	return nil
}

// AdmitRequest is Admit for the connection of a request to a net/http server.
func AdmitRequest(r *http.Request) {
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	Admit(local)
}

// Renew gives a waiting connection its time and bytes again. It is for
// a server that answers strangers, between their requests. The connection keeps its turn to be evicted.
func Renew(local net.Addr) {
	a, ok := local.(address)
	if !ok || a.conn.admitted.Load() {
		return
	}
	c, l := a.conn, a.conn.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.place != nil {
		c.allowance.Store(l.limits.Bytes)
		c.timer.Reset(l.limits.Timeout)
	}
}
