// Package ports reserves loopback addresses for servers that stop and start again.
//
// A server that lives once listens on port 0, and needs none of this. But a port
// that the system chose goes back to it when the server stops, and any listener or
// outgoing connection on the machine may be given it next.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"time"
)

const (
	// The system hands out ports from 32768 by default, but from 16384 on some machines.
	first, last = 10_000, 16_000
	tries       = 100
	timeout     = 10 * time.Second
)

// Set is the ports that one cluster has reserved. Each number is held under UDP,
// which keeps other sets from choosing it and leaves it free for TCP.
type Set struct{ held []net.PacketConn }

// Address returns the loopback address of a port.
func Address(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

// Any reserves some free port, and returns its address.
func (s *Set) Any() (string, error) {
	port, err := s.Consecutive(1)
	return Address(port), err
}

// Consecutive reserves n free ports in a row, and returns the lowest.
func (s *Set) Consecutive(n int) (port int, err error) {
	for range tries {
		port, err = first+rand.IntN(last-first-n), nil
		for i := 0; i < n && err == nil; i++ {
			err = s.Reserve(Address(port + i))
		}
		if err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("find a free port: %w", err)
}

// Reserve reserves an address at which nothing listens.
func (s *Set) Reserve(address string) error {
	held, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	if Listens(address) {
		return errors.Join(fmt.Errorf("%s: %w", address, syscall.EADDRINUSE), held.Close())
	}
	s.held = append(s.held, held)
	return nil
}

// Listens reports whether anything listens at an address. To find that out by
// listening would take the port, for a moment, from whoever is about to use it.
func Listens(address string) bool {
	conn, err := net.DialTimeout("tcp", address, timeout)
	return err == nil && conn.Close() == nil
}

// Release gives up all the ports.
func (s *Set) Release() {
	for _, held := range s.held {
		_ = held.Close()
	}
	s.held = nil
}

// Listen listens at a reserved address. It waits for the last listener there to be gone:
// a child that this process was starting when that one closed has a copy until its exec.
func Listen(address string) (net.Listener, error) {
	for start := time.Now(); ; time.Sleep(time.Millisecond) {
		l, err := net.Listen("tcp", address)
		if !errors.Is(err, syscall.EADDRINUSE) || time.Since(start) > timeout {
			return l, err
		}
	}
}
