//go:build linux

package main

import (
	"bufio"
	endian "encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// numberByte is what `torture serve` sends first on each connection that it makes.
const numberByte = 250

// network is a proxy in front of each server and of the store. A cut holds bytes back until it is healed.
type network struct {
	nodes func() []*proc

	mu        sync.Mutex
	cuts      []*rule
	listeners []net.Listener
	conns     sync.Map // from a net.Conn to the *link that it is
}

// rule says whether bytes from one node to another are held back. The SDK's clients, and commands, are nil.
type rule func(from, to *proc) bool

type link struct {
	from func() *proc
	to   *proc
	dead atomic.Bool
}

func (n *network) cut(r rule) (heal func()) {
	n.hangUp(func(_, _ *proc) bool { return false }) // so that it is known who is who before the cut begins
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = append(slices.Clone(n.cuts), &r)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.cuts = without(n.cuts, &r)
	}
}

func among(servers []*server, p *proc) bool {
	return slices.ContainsFunc(servers, func(s *server) bool { return &s.proc == p })
}

// part cuts a node off from some servers, both ways.
func (n *network) part(p *proc, others ...*server) (heal func()) {
	p.owner.note("%s is cut off from %s", p.name(), addresses(others))
	return n.cut(func(from, to *proc) bool { return from == p && among(others, to) || to == p && among(others, from) })
}

// isolate cuts a server off from the others. Its clients, and the store, still reach it.
func (n *network) isolate(s *server) (heal func()) { return n.part(&s.proc, s.c.servers...) }

// hangUp closes the connections that match, so that the answers which are on their way are lost.
func (n *network) hangUp(r rule) {
	var all sync.WaitGroup
	for conn, l := range n.conns.Range {
		all.Go(func() {
			if l := l.(*link); r(l.from(), l.to) {
				l.dead.Store(true)
				conn.(net.Conn).Close()
			}
		})
	}
	all.Wait()
}

// gate holds bytes back while a pair is cut. It asks who they are only during a cut, since that is slow.
func (n *network) gate(l *link, pair func() (from, to *proc)) func(int) {
	return func(int) {
		within(time.Hour, func() bool {
			n.mu.Lock()
			cuts := n.cuts
			n.mu.Unlock()
			return l.dead.Load() || !slices.ContainsFunc(cuts, func(r *rule) bool { return (*r)(pair()) })
		})
	}
}

func (n *network) serve(p *proc, front, back string) {
	n.listen(front, func(in net.Conn) {
		l, r := &link{from: sync.OnceValue(func() *proc { return dialer(n.nodes(), in) }), to: p}, bufio.NewReader(in)
		n.conns.Store(in, l)
		defer n.conns.Delete(in)
		if first, _ := r.Peek(1); len(first) == 1 && first[0] == numberByte {
			_, _ = r.Discard(1)
		}
		splice(in, r, back, n.gate(l, func() (_, _ *proc) { return l.from(), p }), n.gate(l, func() (_, _ *proc) { return p, l.from() }))
	})
}

// thinLink returns an address for the store, through a link whose upstream all connections share.
func (n *network) thinLink(to string, bytesPerSecond int) string {
	var mu sync.Mutex
	var free time.Time
	addr := newHost() + ":7000"
	n.listen(addr, func(in net.Conn) {
		_ = in.(*net.TCPConn).SetReadBuffer(64 << 10)
		splice(in, in, to, func(size int) {
			mu.Lock()
			if free.Before(time.Now()) {
				free = time.Now()
			}
			free = free.Add(time.Duration(size) * time.Second / time.Duration(bytesPerSecond))
			until := free
			mu.Unlock()
			time.Sleep(time.Until(until) - 5*time.Millisecond)
		}, func(int) {})
	})
	return addr
}

func (n *network) listen(addr string, handle func(net.Conn)) {
	l := must(net.Listen("tcp", addr))
	n.listeners = append(n.listeners, l)
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go handle(in)
		}
	}()
}

func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts = nil
	for _, l := range n.listeners {
		l.Close()
	}
}

func splice(in net.Conn, from io.Reader, to string, up, down func(int)) {
	defer in.Close()
	out, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	pump := func(w io.WriteCloser, r io.Reader, wait func(int)) {
		defer w.Close()
		for buf := make([]byte, 32<<10); ; {
			size, err := r.Read(buf)
			wait(size)
			if _, werr := w.Write(buf[:size]); err != nil || werr != nil {
				return
			}
		}
	}
	go pump(out, from, up)
	pump(in, out, down)
}

// dialer finds which node made a connection, by the inode of its socket.
func dialer(nodes []*proc, conn net.Conn) *proc {
	socket := fmt.Sprintf("socket:[%d]", farInode(conn))
	for _, p := range nodes {
		dir := fmt.Sprintf("/proc/%d/fd/", p.pid())
		fds, _ := os.ReadDir(dir)
		for _, fd := range fds {
			if target, _ := os.Readlink(dir + fd.Name()); target == socket {
				return p
			}
		}
	}
	return nil
}

// farInode asks the kernel for the socket at the other end of a connection: see sock_diag(7). It is 0 if that has been closed.
func farInode(conn net.Conn) uint32 {
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	request := make([]byte, unix.SizeofNlMsghdr+56)
	endian.NativeEndian.PutUint32(request, uint32(len(request)))
	endian.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	endian.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.SizeofNlMsghdr:]
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	endian.NativeEndian.PutUint32(body[4:], math.MaxUint32) // in any state
	endian.BigEndian.PutUint16(body[8:], uint16(far.Port))
	endian.BigEndian.PutUint16(body[10:], uint16(near.Port))
	copy(body[12:], far.IP.To4())
	copy(body[28:], near.IP.To4())
	endian.NativeEndian.PutUint64(body[48:], math.MaxUint64) // with no cookie
	fd := must(unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG))
	defer unix.Close(fd)
	must(unix.Write(fd, request))
	answer := make([]byte, 4096)
	if must(unix.Read(fd, answer)); endian.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return endian.NativeEndian.Uint32(answer[unix.SizeofNlMsghdr+68:])
}
