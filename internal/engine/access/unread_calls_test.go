package access_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// deafClient makes calls of gRPC, and gives the server no room to send their answers.
type deafClient struct {
	lab
	conn   net.Conn
	frames *http2.Framer
	stream uint32 // This is that of the next call.
}

func (l lab) dialDeaf() *deafClient {
	conn := l.rawConnection("h2")
	l.ok(failure(io.WriteString(conn, http2.ClientPreface)))
	d := &deafClient{lab: l, conn: conn, frames: http2.NewFramer(conn, conn), stream: 1}
	l.ok(d.frames.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0}))
	return d
}

func (d *deafClient) begin(token, method string) uint32 {
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", method}, {":authority", "a"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + token},
	} {
		d.ok(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true}))
	}
	stream := d.stream
	d.stream += 2
	d.ok(d.frames.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: headers.Bytes(), EndHeaders: true}))
	return stream
}

// call returns once the server has begun to answer, and reports whether that is with a refusal.
func (d *deafClient) call(token, method string, request proto.Message) (refused bool, err error) {
	data, err := proto.Marshal(request)
	d.ok(err)
	stream := d.begin(token, method)
	err = d.frames.WriteData(stream, true, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...))
	for err == nil {
		var frame http2.Frame
		frame, err = d.frames.ReadFrame()
		if headers, ok := frame.(*http2.HeadersFrame); ok && headers.StreamID == stream {
			return headers.StreamEnded(), nil
		}
	}
	return true, err
}

// gRPC takes the last answer of a call at once, and keeps it after the call has ended. It measures the heap, so it runs alone.
func TestTheUnreadAnswersOfCallsThatHaveEndedAreCharged(t *testing.T) {
	const limit = 4 << 20
	limited := func(_ int, cfg *server.NodeConfig) { cfg.TokenLimits = access.Limits{Memory: limit} }
	l := lab{t, &shared{cluster: servertest.Start(t, 1, servertest.WithKeys(t), limited)}}
	l.admin = l.cluster.Client()
	tx := l.admin.Begin().Mkdir("/p", client.MkdirOptions{})
	for i := range 200 {
		tx.Put(fmt.Sprint("/p/", strings.Repeat("n", 200), i), nil, client.PutOptions{})
	}
	l.ok(failure(tx.Commit(l.Context())))
	heap := func() int64 {
		runtime.GC()
		runtime.GC()
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	for method, request := range map[string]proto.Message{
		api.Tree_List_FullMethodName:     &api.ListRequest{Path: "/p"},
		api.Access_Whoami_FullMethodName: &api.WhoamiRequest{},
	} {
		owner, other := l.holder("r:/p"), l.holder("r:/p")
		before, deaf := heap(), l.dialDeaf()
		refused, err := deaf.call(owner.Bearer(), method, request)
		if refused {
			t.Fatalf("%s: the first call is refused: %v", method, err)
		}
		// A second token on the same connection is no way round the limit.
		for calls := 1; !refused; calls++ {
			if calls == 4000 || calls%500 == 100 && heap()-before > 6*limit {
				t.Fatalf("%s: after %d calls, tokens with limits of %d MiB make the server hold %d MiB, and are charged for %d bytes", method, calls,
					limit>>20, (heap()-before)>>20, l.usage(owner.name()).GetMemoryBytes()+l.usage(other.name()).GetMemoryBytes())
			}
			refused, _ = deaf.call(other.Bearer(), method, request) // The server may hang up.
		}
		_ = deaf.conn.Close()
		l.until("all is freed", func() bool { return l.usage(owner.name()).GetMemoryBytes() == 0 })
	}
}

// A mount has a watch under way all the time, on the connection that also carries its other calls.
func TestCallsThatAreGivenUpLeaveNoChargeBesideAWatch(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Memory: 8 << 20})
	h := l.holder("rw:/")
	d := l.dialDeaf()
	refused, err := d.call(h.Bearer(), api.Tree_Watch_FullMethodName, &api.WatchRequest{Path: "/"})
	if refused {
		t.Fatalf("the watch is refused: %v", err)
	}
	send := func(stream uint32) {
		l.ok(d.frames.WriteData(stream, false, binary.BigEndian.AppendUint32([]byte{0}, 1<<20)))
		for range 32 {
			l.ok(d.frames.WriteData(stream, false, make([]byte, 16<<10)))
		}
	}
	held := func() int64 {
		// The answer to a later call shows that the server has read all before it, and written its refusals.
		l.ok(failure(d.call(h.Bearer(), api.Access_Whoami_FullMethodName, &api.WhoamiRequest{})))
		return l.usage(h.name()).GetMemoryBytes()
	}
	for range 3 {
		stream := d.begin(h.Bearer(), api.Tree_SignUpload_FullMethodName)
		send(stream)
		l.ok(d.frames.WriteRSTStream(stream, http2.ErrCodeCancel))
		send(d.begin("forged", api.Tree_SignUpload_FullMethodName)) // The server ends this one.
	}
	if held := held(); held > 100<<10 {
		t.Errorf("the token is still charged for %d bytes", held)
	}
	send(d.begin(h.Bearer(), api.Tree_SignUpload_FullMethodName))
	if held := held(); held < 512<<10 {
		t.Errorf("a call that is under way is charged for only %d bytes", held)
	}
}

func TestALargeAnswerIsNotChargedForALargerOneBeforeIt(t *testing.T) {
	const links, target, earlier = 300, 4000, 32 << 20
	l := newLimitedLab(t, access.Limits{})
	l.prepare("mkdir /p")
	stat, tx := new(api.Stat), l.admin.Begin()
	for i := range links {
		stat.Paths = append(stat.Paths, fmt.Sprint("/p/", i))
		tx.Symlink(strings.Repeat("t", target), stat.Paths[i], client.PutOptions{})
	}
	l.ok(failure(tx.Commit(l.Context())))
	data, err := proto.Marshal(&api.Requests{Requests: []*api.Request{{Request: &api.Request_Stat{Stat: stat}}}})
	l.ok(err)
	h, d := l.holder("r:/p"), l.dialDeaf()
	stream := d.begin(h.Bearer(), api.Tree_Session_FullMethodName)
	for range 4 { // Each processor hides one from the others.
		access.Buffers.Put(new(make([]byte, earlier)))
	}
	l.ok(d.frames.WriteData(stream, false, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(data))), data...)))

	var held, most int64
	l.until("the answer is encoded", func() bool {
		held = l.usage(h.name()).GetMemoryBytes()
		return held >= links*target
	})
	for range 20 {
		most = max(most, l.usage(h.name()).GetMemoryBytes())
	}
	if most > earlier/4 {
		t.Errorf("an answer of %d bytes is charged with %d", links*target, most)
	}
}
