// Package sockets lets one goroutine wait for thousands of connections.
//
// With a goroutine for each, every small message costs a wake-up of a core, a trip through the scheduler, and a second
// read that finds nothing. Here the sockets that have input are found many at a time, and their owners are told.
//
// A connection starts as an ordinary one, for its handshakes. Once a Poller has adopted it, it is still a net.Conn
// whose calls block, so TLS and back-pressure work as before. Only a read between two messages need not wait.
// The event-loop libraries take over the listener, and none of them works beneath crypto/tls and gRPC.
package sockets

import (
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// ErrNoInput is the result of a read that was not to wait. It is temporary, so crypto/tls can go on after it.
var ErrNoInput error = noInput{}

type noInput struct{}

func (noInput) Error() string   { return "no input has arrived" }
func (noInput) Timeout() bool   { return true }
func (noInput) Temporary() bool { return true }

// Listener makes connections that a Poller can adopt.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: conn}, nil
}

// Conn is a connection from a Listener. One goroutine may read while another writes, and any may close it.
type Conn struct {
	net.Conn
	// NoWait, which belongs to the reader, makes an adopted connection's Read fail with ErrNoInput and not block.
	NoWait bool

	adopting sync.Mutex // It orders the adoption and the closing.
	adopted  atomic.Pointer[socket]
}

// Beneath returns the Conn that a connection wraps, or nil. Each wrapper must have NetConn, as tls.Conn does.
func Beneath(conn net.Conn) *Conn {
	for {
		wrapper, wraps := conn.(interface{ NetConn() net.Conn })
		if !wraps {
			c, _ := conn.(*Conn)
			return c
		}
		conn = wrapper.NetConn()
	}
}

func (c *Conn) Read(b []byte) (int, error) {
	if s := c.adopted.Load(); s != nil {
		return s.read(b, !c.NoWait)
	}
	return c.Conn.Read(b)
}

func (c *Conn) Write(b []byte) (int, error) {
	if s := c.adopted.Load(); s != nil {
		return s.write(b)
	}
	return c.Conn.Write(b)
}

// SetWriteDeadline implements net.Conn. An adopted connection has no other deadline, and is closed at this one.
func (c *Conn) SetWriteDeadline(t time.Time) error {
	if s := c.adopted.Load(); s != nil {
		time.AfterFunc(time.Until(t), s.close)
		return nil
	}
	return c.Conn.SetWriteDeadline(t)
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.adopting.Lock()
	defer c.adopting.Unlock()
	if s := c.adopted.Load(); s != nil {
		s.close()
		return nil
	}
	return c.Conn.Close()
}

// Poller waits for the connections that it has adopted. It has a goroutine only while there are any.
type Poller struct {
	// Blocking is called before a read or a write blocks.
	Blocking func()
	// Gap returns the pause between two looks for input, in which more gathers.
	Gap func() time.Duration

	mu  sync.Mutex
	set *socketSet // It is nil while there are no sockets.
}

// Adopt takes a connection over, while nothing reads or writes it, and reports whether this system can.
// From then on ready is called whenever input has arrived, and when the connection ends. It must not block.
// It may not be called again until a read has failed with ErrNoInput.
func (p *Poller) Adopt(c *Conn, ready func()) bool {
	if c == nil {
		return false
	}
	c.adopting.Lock()
	defer c.adopting.Unlock()
	s := p.add(c.Conn, ready)
	if s == nil {
		return false
	}
	c.adopted.Store(s)
	_ = c.Conn.Close() // The socket stays open, but the runtime no longer wakes for it.
	return true
}
