package access_test

import (
	"bytes"
	"crypto/tls"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// flood is far more than the kernel's buffers hold, so a sender gets to its end only if the server reads on.
const flood = 64 << 20

func TestAStrangerIsNotReadForEver(t *testing.T) {
	l := newLab(t)
	var block bytes.Buffer
	l.ok(hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: "x-padding", Value: string(bytes.Repeat([]byte("~"), 15_000)), Sensitive: true}))

	for name, send := range map[string]struct {
		frame func(f *http2.Framer, i int) error
		limit int
	}{
		"unfinished headers": {limit: 15 << 20, frame: func(f *http2.Framer, i int) error { // gRPC's own limit is 16 MiB
			if i == 0 {
				return f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes()})
			}
			return f.WriteContinuation(1, false, block.Bytes())
		}},
		"data for no call": {limit: flood, frame: func(f *http2.Framer, _ int) error { return f.WriteData(1, false, block.Bytes()) }},
	} {
		config := l.cluster.Keys.ClientTLS()
		config.NextProtos = []string{"h2"}
		conn, err := tls.Dial("tcp", l.cluster.Addresses[0], config)
		l.ok(err)
		_, err = conn.Write([]byte(http2.ClientPreface))
		l.ok(err)
		framer := http2.NewFramer(conn, conn)
		err = framer.WriteSettings()
		for i := 0; err == nil && i*block.Len() < send.limit; i++ {
			err = send.frame(framer, i)
		}
		if err == nil {
			t.Errorf("%s: the server took %d bytes", name, send.limit)
		}
		conn.Close()
	}
}
