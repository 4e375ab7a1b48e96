package framing

import "net"

// metered is a connection of HTTP/2 that reports the bytes of messages as they arrive.
//
// gRPC buffers a whole message before any code of ours sees it, and has no limit for
// a connection's messages together. So the headers of the frames are read here, beneath it.
type metered struct {
	net.Conn
	hold func(bytes int64) error

	skip   int // So many bytes of the preface, or of a frame's payload, are still to come.
	data   bool
	header [http2HeaderSize]byte
	filled int
}

const (
	http2PrefaceSize = 24
	http2HeaderSize  = 9
	http2Data        = 0 // the type of frame that carries messages
)

func newMetered(conn net.Conn, hold func(int64) error) *metered {
	return &metered{Conn: conn, hold: hold, skip: http2PrefaceSize}
}

func (m *metered) Read(b []byte) (int, error) {
	n, err := m.Conn.Read(b)
	if bytes := m.count(b[:n]); bytes > 0 {
		if refusal := m.hold(bytes); refusal != nil {
			return 0, refusal
		}
	}
	return n, err
}

// count follows the frames through the next bytes of the connection, and returns how many are of messages.
func (m *metered) count(b []byte) (bytes int64) {
	for len(b) > 0 {
		if m.skip > 0 {
			n := min(m.skip, len(b))
			if m.data {
				bytes += int64(n)
			}
			m.skip -= n
			b = b[n:]
			continue
		}
		n := copy(m.header[m.filled:], b)
		m.filled += n
		b = b[n:]
		if m.filled == http2HeaderSize {
			m.skip = int(m.header[0])<<16 | int(m.header[1])<<8 | int(m.header[2])
			m.data = m.header[3] == http2Data
			m.filled = 0
		}
	}
	return bytes
}
