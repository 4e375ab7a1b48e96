package sockets

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"
)

// pair is an adopted connection, and its other end.
type pair struct {
	conn           *Conn
	peer           *net.TCPConn
	ready, blocked chan struct{}
}

func newPair(t *testing.T) pair {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := Listener{l}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = conn.Close(), peer.Close() })
	p := pair{Beneath(conn), peer.(*net.TCPConn), make(chan struct{}, 1), make(chan struct{}, 1)}
	poller := &Poller{Blocking: func() { signal(p.blocked) }, Gap: func() time.Duration { return 0 }}
	if !poller.Adopt(p.conn, func() { signal(p.ready) }) {
		t.Fatal("the connection was not adopted")
	}
	return p
}

// A reader that only reads when it is told to gets every byte, and the end, however they are cut up.
func TestNoInputIsMissed(t *testing.T) {
	for seed := range uint64(50) {
		p, rng := newPair(t), rand.New(rand.NewPCG(seed, 0))
		sent := make([]byte, 1+rng.IntN(1<<(seed%18)))
		for i := range sent {
			sent[i] = byte(rng.Uint32())
		}
		buffer, piece := make([]byte, 1+rng.IntN(5000)), 1+rng.IntN(5000)
		go func() {
			for part := range slices.Chunk(sent, piece) {
				_, _ = p.peer.Write(part)
			}
			_ = p.peer.CloseWrite()
		}()
		p.conn.NoWait = true
		var got []byte
		for {
			n, err := p.conn.Read(buffer)
			got = append(got, buffer[:n]...)
			if errors.Is(err, ErrNoInput) {
				<-p.ready
			} else if err != nil {
				break
			}
		}
		if !bytes.Equal(got, sent) {
			t.Fatalf("seed %d: got %d bytes of %d, or wrong ones", seed, len(got), len(sent))
		}
	}
}

func TestCallsBlockUntilTheyCanGoOn(t *testing.T) {
	const size = 64 << 20 // No socket holds so much.
	write := func(p pair) error { _, err := p.conn.Write(make([]byte, size)); return err }
	read := func(p pair) error { _, err := p.conn.Read(make([]byte, 1)); return err }
	for _, c := range []struct {
		name string
		call func(pair) error
		then func(pair)
		want error
	}{
		{"a write is read", write, func(p pair) { _, _ = io.CopyN(io.Discard, p.peer, size) }, nil},
		{"a write is closed", write, func(p pair) { _ = p.conn.Close() }, net.ErrClosed},
		{"a write times out", write, func(p pair) { _ = p.conn.SetWriteDeadline(time.Now()) }, net.ErrClosed},
		{"a read is answered", read, func(p pair) { _, _ = p.peer.Write([]byte{1}) }, nil},
		{"a read is closed", read, func(p pair) { _ = p.conn.Close() }, net.ErrClosed},
		{"a read is hung up on", read, func(p pair) { _ = p.peer.Close() }, io.EOF},
	} {
		p, result := newPair(t), make(chan error)
		go func() { result <- c.call(p) }()
		<-p.blocked
		c.then(p)
		if err := <-result; !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", c.name, err, c.want)
		}
	}
}
