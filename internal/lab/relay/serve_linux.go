package relay

// One thread serves every connection. The delay is constant, so one queue has all packets in the order in which they
// are due. While any is under way the thread does not wait for events, but looks once a tick. So no sender pays for
// waking it, and it needs no timers, which in Go are late by up to a millisecond.

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A tick is this long at most, and no more than an eighth of the delay each way.
	maxTick = 200 * time.Microsecond
	// window is how many bytes may be under way in one direction of a connection.
	window = 4 << 20
	// idleWait is how soon an idle relay sees that its context has ended, in milliseconds.
	idleWait = 100
)

// flow is one direction of a connection.
type flow struct {
	from, to int
	back     *flow
	watched  bool     // Its source is in the poller.
	sentAll  bool     // Its end is under way, or has arrived.
	ended    bool     // Nothing more will be written.
	underWay int      // These bytes have been read and not written.
	due      [][]byte // The destination has had no room for these. Nil stands for the end.
}

type packet struct {
	flow *flow
	data []byte // It is nil for the end of the flow.
	due  time.Time
}

type relay struct {
	listener, poller int
	server           unix.Sockaddr
	delay            time.Duration
	flows            map[int]*flow // These are by source.
	queue            []packet
	blocked          map[*flow]bool
	buffer           [256 << 10]byte
}

// Serve relays between two addresses of IPv4 until ctx ends. It calls ready once it listens.
// A connection to a server that is down is accepted, and then closed.
func Serve(ctx context.Context, listen, server netip.AddrPort, rtt time.Duration, ready func()) error {
	if !listen.Addr().Is4() || !server.Addr().Is4() || rtt <= 0 {
		return errors.New("a relay needs two addresses of IPv4, and a positive delay")
	}
	tick := min(maxTick, rtt/16)
	// A packet waits half a tick to be seen, on average, and as long again to be sent.
	r := &relay{server: sockaddr(server), delay: rtt/2 - tick, flows: map[int]*flow{}, blocked: map[*flow]bool{}}
	var err error
	r.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(r.poller)
	r.listener, err = newSocket()
	if err != nil {
		return err
	}
	defer unix.Close(r.listener)
	err = errors.Join(
		unix.SetsockoptInt(r.listener, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
		unix.Bind(r.listener, sockaddr(listen)),
		unix.Listen(r.listener, unix.SOMAXCONN),
		r.control(unix.EPOLL_CTL_ADD, r.listener),
	)
	if err != nil {
		return err
	}
	ready()
	defer func() {
		for fd := range r.flows {
			_ = unix.Close(fd)
		}
	}()
	return r.run(ctx, tick)
}

func sockaddr(a netip.AddrPort) unix.Sockaddr {
	return &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
}

// newSocket returns one that sends at once, as will any that it accepts.
func newSocket() (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Every socket of TCP has that option.
	return fd, nil
}

func (r *relay) control(op, fd int) error {
	return unix.EpollCtl(r.poller, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)})
}

func (r *relay) run(ctx context.Context, tick time.Duration) error {
	events := make([]unix.EpollEvent, 4096)
	pause := unix.NsecToTimespec(tick.Nanoseconds())
	for ctx.Err() == nil {
		wait := idleWait
		if len(r.queue)+len(r.blocked) > 0 {
			wait = 0
			_ = unix.Nanosleep(&pause, nil) // A signal only makes this tick shorter.
		}
		n, err := unix.EpollWait(r.poller, events, wait)
		if errors.Is(err, unix.EINTR) {
			continue
		}
		if err != nil {
			return err
		}
		due := time.Now().Add(r.delay)
		for _, event := range events[:n] {
			if f := r.flows[int(event.Fd)]; f != nil {
				r.receive(f, due)
			} else if err := r.accept(); err != nil {
				return err
			}
		}
		r.deliver()
	}
	return nil
}

// accept takes all the connections that wait. It fails if it runs out of descriptors.
func (r *relay) accept() error {
	for {
		near, _, err := unix.Accept4(r.listener, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ECONNABORTED) {
			return nil
		}
		if err != nil {
			return err
		}
		far, err := newSocket()
		if err != nil {
			return errors.Join(err, unix.Close(near))
		}
		_ = unix.Connect(far, r.server) // A failure shows at the first read.
		there := &flow{from: near, to: far}
		there.back = &flow{from: far, to: near, back: there}
		r.flows[near], r.flows[far] = there, there.back
		r.watch(there)
		r.watch(there.back)
	}
}

// watch has the poller tell of a flow's source for just as long as the flow can take more.
func (r *relay) watch(f *flow) {
	wanted := !f.sentAll && !f.ended && f.underWay < window
	if wanted == f.watched {
		return
	}
	op := unix.EPOLL_CTL_DEL
	if wanted {
		op = unix.EPOLL_CTL_ADD
	}
	f.watched = wanted
	_ = r.control(op, f.from) // The descriptor is open.
}

func (r *relay) receive(f *flow, due time.Time) {
	n, err := unix.Read(f.from, r.buffer[:])
	if errors.Is(err, unix.EAGAIN) {
		return
	}
	p := packet{flow: f, due: due}
	if n > 0 {
		p.data = bytes.Clone(r.buffer[:n])
	}
	f.underWay += len(p.data)
	f.sentAll = p.data == nil
	r.queue = append(r.queue, p)
	r.watch(f)
}

func (r *relay) deliver() {
	now := time.Now()
	for len(r.queue) > 0 && !r.queue[0].due.After(now) {
		p := r.queue[0]
		r.queue[0] = packet{}
		r.queue = r.queue[1:]
		if !p.flow.ended {
			p.flow.due = append(p.flow.due, p.data)
			r.blocked[p.flow] = true
		}
	}
	for f := range r.blocked {
		if r.send(f) {
			delete(r.blocked, f)
		}
	}
}

// send reports false if the destination has no room for all that is due.
func (r *relay) send(f *flow) bool {
	for ; len(f.due) > 0; f.due = f.due[1:] {
		data := f.due[0]
		if data == nil {
			r.end(f)
			return true
		}
		n, err := unix.SendmsgN(f.to, data, nil, nil, unix.MSG_NOSIGNAL)
		if errors.Is(err, unix.EAGAIN) {
			return false
		}
		if err != nil {
			r.end(f)
			return true
		}
		f.underWay -= n
		r.watch(f)
		if n < len(data) {
			f.due[0] = data[n:]
			return false
		}
	}
	f.due = nil
	return true
}

// end closes the connection once both of its flows have ended.
func (r *relay) end(f *flow) {
	f.ended, f.due = true, nil
	r.watch(f)
	_ = unix.Shutdown(f.to, unix.SHUT_WR) // It fails if the other side has gone.
	if !f.back.ended {
		return
	}
	for _, fd := range []int{f.from, f.to} {
		delete(r.flows, fd)
		_ = unix.Close(fd)
	}
}
