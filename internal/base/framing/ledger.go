package framing

import (
	"encoding/binary"
	"errors"
	"sync"
)

// ledger counts the bytes that have arrived for those calls of a connection that have not ended.
//
// gRPC throws away what a call has not read when it ends, and tells nobody how much that was.
// So this sum, which is the most that it can still hold, is all that is known of that.
type ledger struct {
	report func(arrived, ceiling int64) error // See Server.Buffer.

	mu    sync.Mutex
	calls map[uint32]int64 // These are the bytes, by stream.
	sum   int64

	// These follow the frames that the server writes, which one goroutine does.
	header [http2HeaderSize]byte
	filled int
	skip   int
}

var errTooManyCalls = errors.New("the connection begins calls faster than they can be refused")

func (l *ledger) begin(stream uint32) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.calls) >= maxUnfinished {
		return errTooManyCalls
	}
	if _, open := l.calls[stream]; !open {
		l.calls[stream] = 0
	}
	return nil
}

func (l *ledger) isOpen(stream uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, open := l.calls[stream]
	return open
}

// add passes over the bytes of a call that has ended, as gRPC does.
func (l *ledger) add(stream uint32, bytes int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, open := l.calls[stream]; open {
		l.calls[stream] += bytes
		l.sum += bytes
	}
}

func (l *ledger) end(stream uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sum -= l.calls[stream]
	delete(l.calls, stream)
}

// settle reports under the lock, so that the last sum to be reported is the newest.
func (l *ledger) settle(arrived int64) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.report(arrived, l.sum)
}

// followWrites ends the calls that the server ends in these bytes, and reports whether there was one.
func (l *ledger) followWrites(b []byte) (ended bool) {
	for len(b) > 0 {
		n := min(l.skip, len(b))
		l.skip -= n
		b = b[n:]
		n = copy(l.header[l.filled:], b)
		l.filled += n
		b = b[n:]
		if l.filled < http2HeaderSize {
			break
		}
		l.filled = 0
		l.skip = int(binary.BigEndian.Uint32(l.header[:]) >> 8)
		if kind := l.header[3]; kind == http2Reset || kind == http2Headers && l.header[4]&http2EndStream != 0 {
			l.end(binary.BigEndian.Uint32(l.header[5:]))
			ended = true
		}
	}
	return ended
}
