package sockets

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	// A read stops short at urgent data, as it does before the end of the input.
	shortEvents  = endEvents | unix.EPOLLPRI
	eventsAtOnce = 512
)

// socketSet is an epoll instance, which the runtime waits for as for any file. It is under the Poller's mutex.
type socketSet struct {
	fd      int
	file    *os.File
	sockets map[int32]*socket
}

// socket is an adopted connection. Its events are edge-triggered.
type socket struct {
	poller *Poller
	ready  func()

	using  sync.RWMutex // It keeps the descriptor from being closed, and reused, during a system call.
	fd     int
	closed bool

	arrived  atomic.Bool // If it is false, a read would find nothing.
	ending   atomic.Bool // A short read no longer shows that the next would find nothing.
	readable chan struct{}
	writable chan struct{}
}

func newSocketSet() *socketSet {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		_ = unix.Close(fd)
		return nil
	}
	return &socketSet{fd: fd, file: os.NewFile(uintptr(fd), "epoll"), sockets: map[int32]*socket{}}
}

func duplicate(conn net.Conn) (fd int, err error) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return 0, errors.ErrUnsupported
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(old uintptr) { fd, err = unix.FcntlInt(old, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(closed, err)
}

// add returns nil if it fails, as for want of descriptors. The connection then stays as it was.
func (p *Poller) add(conn net.Conn, ready func()) *socket {
	fd, err := duplicate(conn)
	if err != nil {
		return nil
	}
	s := &socket{poller: p, ready: ready, fd: fd, readable: make(chan struct{}, 1), writable: make(chan struct{}, 1)}
	s.arrived.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.set == nil {
		if p.set = newSocketSet(); p.set == nil {
			_ = unix.Close(fd)
			return nil
		}
		go p.run(p.set)
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | shortEvents | unix.EPOLLET, Fd: int32(fd)}
	if err := unix.EpollCtl(p.set.fd, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		p.remove(fd)
		return nil
	}
	p.set.sockets[event.Fd] = s
	return s
}

// remove closes a descriptor. It needs the mutex.
func (p *Poller) remove(fd int) {
	_ = unix.Close(fd) // That takes it out of the set. An event that was on its way costs its next owner one read.
	delete(p.set.sockets, int32(fd))
	if len(p.set.sockets) == 0 {
		_ = p.set.file.Close()
		p.set = nil
	}
}

// run ends when the set has been closed.
func (p *Poller) run(set *socketSet) {
	raw, _ := set.file.SyscallConn() // Only a nil file has none.
	var events [eventsAtOnce]unix.EpollEvent
	var sockets [eventsAtOnce]*socket
	var n int
	look := func(fd uintptr) bool {
		n, _ = unix.EpollWait(int(fd), events[:], 0) // With no timeout, not even a signal makes it fail.
		return n > 0
	}
	for raw.Read(look) == nil {
		p.mu.Lock()
		for i, e := range events[:n] {
			sockets[i] = set.sockets[e.Fd]
		}
		p.mu.Unlock()
		for i, s := range sockets[:n] {
			if s != nil {
				s.notify(events[i].Events)
			}
		}
		clear(sockets[:n])
		if n < eventsAtOnce {
			time.Sleep(p.Gap())
		}
	}
}

func (s *socket) notify(events uint32) {
	if events&shortEvents != 0 {
		s.ending.Store(true)
	}
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		signal(s.writable)
	}
	if events&(unix.EPOLLIN|shortEvents) != 0 {
		s.arrived.Store(true)
		signal(s.readable)
		s.ready()
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// await may return for an event that has been served already.
func (s *socket) await(event chan struct{}) {
	select {
	case <-event:
	default:
		s.poller.Blocking()
		<-event
	}
}

func (s *socket) call(transfer func(int, []byte) (int, error), b []byte) (int, error) {
	s.using.RLock()
	defer s.using.RUnlock()
	if s.closed {
		return 0, net.ErrClosed
	}
	for {
		if n, err := transfer(s.fd, b); !errors.Is(err, syscall.EINTR) {
			return max(n, 0), err
		}
	}
}

func (s *socket) read(b []byte, wait bool) (int, error) {
	for len(b) > 0 {
		if !s.arrived.Swap(false) {
			if !wait {
				return 0, ErrNoInput
			}
			s.await(s.readable)
			continue
		}
		n, err := s.call(syscall.Read, b)
		if errors.Is(err, syscall.EAGAIN) {
			continue
		}
		if n == len(b) || n == 0 || s.ending.Load() {
			s.arrived.Store(true)
		}
		if n == 0 && err == nil {
			err = io.EOF
		}
		return n, err
	}
	return 0, nil
}

func (s *socket) write(b []byte) (written int, _ error) {
	for written < len(b) {
		n, err := s.call(syscall.Write, b[written:])
		written += n
		if errors.Is(err, syscall.EAGAIN) {
			s.await(s.writable)
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s *socket) close() {
	s.using.Lock()
	wasOpen := !s.closed
	s.closed = true
	s.using.Unlock()
	if !wasOpen {
		return
	}
	s.poller.mu.Lock()
	s.poller.remove(s.fd)
	s.poller.mu.Unlock()
	s.notify(endEvents)
}
