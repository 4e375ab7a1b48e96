package relay

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/lab/ports"
)

const rtt = 20 * time.Millisecond

// start returns a connection through a relay. Before that, it tells listen the address of the server.
func start(t *testing.T, listen func(address string)) *net.TCPConn {
	t.Helper()
	var reserved ports.Set
	t.Cleanup(reserved.Release)
	port, err := reserved.Consecutive(2)
	if err != nil {
		t.Fatal(err)
	}
	front, server := ports.Address(port), ports.Address(port+1)
	listen(server)
	ctx, cancel := context.WithCancel(t.Context())
	ready, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		if err := Serve(ctx, netip.MustParseAddrPort(front), netip.MustParseAddrPort(server), rtt, func() { close(ready) }); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { cancel(); <-done })
	select {
	case <-ready:
	case <-done:
	}
	conn, err := net.Dial("tcp", front)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn.(*net.TCPConn)
}

func startEcho(t *testing.T) *net.TCPConn {
	return start(t, func(address string) {
		l, err := ports.Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		go func() {
			if conn, err := l.Accept(); err == nil {
				_, _ = io.Copy(conn, conn)
				_ = conn.Close()
			}
		}()
	})
}

func TestNoRoundTripIsShorterThanTheDelay(t *testing.T) {
	conn := startEcho(t)
	for range 10 {
		began := time.Now()
		if _, err := conn.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took < rtt-2*maxTick {
			t.Fatalf("a round trip took %v", took)
		}
	}
}

func TestMoreThanTheWindowArrivesInOrderBeforeTheEnd(t *testing.T) {
	conn := startEcho(t)
	sent := make([]byte, 8*window)
	_, _ = rand.Read(sent)
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() {
		_, _ = conn.Write(sent)
		_ = conn.CloseWrite()
	})
	got, err := io.ReadAll(conn)
	if err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d bytes were sent, and %d came back (%v)", len(sent), len(got), err)
	}
}

func TestAServerThatIsDownEndsTheConnection(t *testing.T) {
	conn := start(t, func(string) {})
	_, _ = conn.Write([]byte{1})
	if n, err := conn.Read(make([]byte, 1)); err == nil {
		t.Errorf("%d bytes came from nowhere", n)
	}
}
