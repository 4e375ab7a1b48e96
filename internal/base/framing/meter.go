package framing

import (
	"encoding/binary"
	"errors"
	"maps"
	"net"
)

// metered is a connection of HTTP/2 that reports the bytes of messages as they arrive.
//
// gRPC buffers a whole message before any code of ours sees it, and has no limit for
// a connection's messages together. So the headers of the frames are read here, beneath it.
//
// gRPC also keeps each frame of an unfinished message apart, which takes about 50 bytes.
// So the bytes say what is held only if the frames are not tiny, and a message in tiny frames ends the connection.
type metered struct {
	net.Conn
	ledger ledger

	header [http2HeaderSize]byte
	filled int
	skip   int    // So many bytes of the preface, or of a frame's payload, are still to come.
	data   bool   // That payload carries messages.
	stream uint32 // It belongs to this stream.
	padded bool   // Its next byte says how long its padding is.
	pad    int    // So many of its last bytes are padding.

	unfinished map[uint32]progress // It has the streams that are in the middle of a message.
}

const (
	http2PrefaceSize = 24
	http2HeaderSize  = 9
	http2Data        = 0 // the type of frame that carries messages
	http2Headers     = 1 // the type of frame that begins a stream, or with which the server ends it
	http2Reset       = 3 // the type of frame that gives up a stream
	http2EndStream   = 1 // a flag
	http2Padded      = 8 // a flag

	// A message may come in spareFrames frames, and one more for each leastFrame of its bytes.
	spareFrames, leastFrame = 64, 256
	// maxUnfinished is above the number of calls that a connection can have under way.
	maxUnfinished = 8192
)

var errFragmented = errors.New("the connection brings messages in too many pieces")

// progress is how much of one message has arrived. On the wire, a message starts with a flag and its length.
type progress struct {
	prefix        [headerSize]byte
	bytes, frames int64
}

func newMetered(conn net.Conn, report func(arrived, ceiling int64) error) *metered {
	return &metered{
		Conn: conn, ledger: ledger{report: report, calls: map[uint32]int64{}}, skip: http2PrefaceSize, unfinished: map[uint32]progress{},
	}
}

func (m *metered) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	bytes, refusal := m.count(b[:n])
	if refusal == nil {
		refusal = m.ledger.settle(bytes)
	}
	if refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (m *metered) Write(b []byte) (int, error) {
	ended := m.ledger.followWrites(b)
	if ended {
		_ = m.ledger.settle(0) // Giving back never fails.
	}
	return m.Conn.Write(b)
}

// count follows the frames through the next bytes of the connection, and returns how many are of messages.
func (m *metered) count(b []byte) (bytes int64, err error) {
	for len(b) > 0 {
		if m.skip > 0 {
			n := min(m.skip, len(b))
			if m.data {
				bytes += int64(n)
				m.ledger.add(m.stream, int64(n))
				m.follow(b[:n])
			}
			m.skip -= n
			b = b[n:]
			continue
		}
		n := copy(m.header[m.filled:], b)
		m.filled += n
		b = b[n:]
		if m.filled < http2HeaderSize {
			break
		}
		if err := m.beginFrame(); err != nil {
			return 0, err
		}
	}
	return bytes, nil
}

func (m *metered) beginFrame() error {
	m.filled = 0
	m.skip = int(binary.BigEndian.Uint32(m.header[:]) >> 8)
	m.data = m.header[3] == http2Data
	m.padded = m.header[4]&http2Padded != 0
	m.pad = 0
	m.stream = binary.BigEndian.Uint32(m.header[5:]) &^ (1 << 31)
	switch m.header[3] {
	case http2Headers:
		if err := m.ledger.begin(m.stream); err != nil {
			return err
		}
	case http2Reset:
		delete(m.unfinished, m.stream)
		m.ledger.end(m.stream)
	}
	p, continues := m.unfinished[m.stream]
	if m.data && continues {
		p.frames++
		m.unfinished[m.stream] = p
	}
	// A client need not say that it gives up a message once the server has ended the call. No more than half are of open calls, so this is rare.
	if len(m.unfinished) > 2*maxUnfinished {
		maps.DeleteFunc(m.unfinished, func(stream uint32, _ progress) bool { return !m.ledger.isOpen(stream) })
	}
	if p.frames > spareFrames+p.bytes/leastFrame {
		return errFragmented
	}
	return nil
}

// follow takes the next bytes of a frame's payload, and notes whether they leave a message unfinished.
func (m *metered) follow(b []byte) {
	left := m.skip
	if m.padded {
		m.padded = false
		m.pad = int(b[0])
		b = b[1:]
		left--
	}
	b = b[:max(0, min(len(b), left-m.pad))]
	p := m.unfinished[m.stream]
	for len(b) > 0 {
		b = p.take(b)
	}
	if p.bytes == 0 {
		delete(m.unfinished, m.stream)
		return
	}
	m.unfinished[m.stream] = p
}

// take advances through the prefix or the body, and returns the rest of b. At the end of a message it starts afresh.
func (p *progress) take(b []byte) []byte {
	var n int
	if p.bytes < headerSize {
		n = copy(p.prefix[p.bytes:], b)
	} else {
		n = int(min(int64(len(b)), p.size()-p.bytes))
	}
	p.bytes += int64(n)
	if p.bytes == p.size() {
		*p = progress{}
	}
	return b[n:]
}

// size is that of the whole message, once the prefix has arrived. It is never less than that of the prefix.
func (p *progress) size() int64 { return headerSize + int64(binary.BigEndian.Uint32(p.prefix[1:])) }
