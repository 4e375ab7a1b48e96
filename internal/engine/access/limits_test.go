package access_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/credentials"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func newLimitedLab(t *testing.T, limits access.Limits) lab {
	return newLab(t, func(_ int, cfg *server.NodeConfig) { cfg.TokenLimits = limits })
}

func (l lab) until(what string, done func() bool) {
	l.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.Fatalf("still waiting until %s", what)
		}
	}
}

// usage returns what the first server says of a token.
func (l lab) usage(name string) *api.TokenUsage {
	l.Helper()
	status, err := admin.Servers(l.cluster.Config(l.cluster.Admin)).Status(l.Context(), l.cluster.Addresses[0])
	l.ok(err)
	for _, usage := range status.GetTokens() {
		if usage.GetName() == name {
			return usage
		}
	}
	return nil
}

func (l lab) logged(parts ...string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for line := range strings.Lines(l.log.String()) {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
			return true
		}
	}
	return false
}

func (l lab) atLimit(err error, name, flag string) {
	l.Helper()
	if err == nil || !strings.Contains(err.Error(), "token "+name+" is at its limit") || !strings.Contains(err.Error(), flag) {
		l.Errorf("got %v, want the limit %s of %s", err, flag, name)
	}
}

func (l lab) rawConnection(protocols ...string) net.Conn {
	l.catchUp()
	config := l.cluster.Keys.ClientTLS()
	config.NextProtos = protocols
	conn, err := (&tls.Dialer{Config: config}).DialContext(l.Context(), "tcp", l.cluster.Addresses[0])
	l.ok(err)
	l.Cleanup(func() { conn.Close() })
	return conn
}

// stallFramed announces a frame of a session, and sends none of it.
func (l lab) stallFramed(token string, size uint32) net.Conn {
	conn := l.rawConnection("h2")
	b := binary.BigEndian.AppendUint32([]byte("\xc0ppice bare stream 1\r\n\r\n\r\na"), uint32(len(token)))
	b = binary.BigEndian.AppendUint32(append(b, token+"m"...), size)
	l.ok(failure(conn.Write(b)))
	return conn
}

// stallGRPC sends so much of a larger message, or as much as the server takes. Its token must have been used before.
func (l lab) stallGRPC(token string, size int) net.Conn {
	conn := l.rawConnection("h2")
	var headers bytes.Buffer
	encoder := hpack.NewEncoder(&headers)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", api.Tree_SignUpload_FullMethodName}, {":authority", "a"},
		{"content-type", "application/grpc"}, {"authorization", "Bearer " + token},
	} {
		l.ok(encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	l.ok(failure(io.WriteString(conn, http2.ClientPreface)))
	frames := http2.NewFramer(conn, conn)
	l.ok(frames.WriteSettings())
	l.ok(frames.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}))
	err := frames.WriteData(1, false, binary.BigEndian.AppendUint32([]byte{0}, api.MaxFrame))
	for piece := make([]byte, 16<<10); size > 0 && err == nil; size -= len(piece) {
		err = frames.WriteData(1, false, piece)
	}
	return conn
}

// awaitRead returns once the server has read all that stallGRPC has sent, which it shows by answering a ping.
func (l lab) awaitRead(conn net.Conn) {
	l.Helper()
	frames := http2.NewFramer(conn, conn)
	l.ok(frames.WritePing(false, [8]byte{}))
	for {
		frame, err := frames.ReadFrame()
		l.ok(err)
		if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
			return
		}
	}
}

// lastWords returns all that the server sends until it closes the connection.
func (l lab) lastWords(conn net.Conn) string {
	l.Helper()
	l.ok(conn.SetReadDeadline(time.Now().Add(3 * time.Minute)))
	data, err := io.ReadAll(conn)
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		l.Fatal("the server kept the connection open")
	}
	return string(data)
}

// Forty unfinished frames held 3.8 GB, and went on holding it after their token was revoked.
func TestUnfinishedMessagesAreBoundedAndFreedByRevocation(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Memory: 8 << 20})
	abuser, other := l.dial(l.credential("rw:/", 0), 0), l.dial(l.credential("rw:/", 0), 0)
	held := func() int64 { return l.usage(abuser.name()).GetMemoryBytes() }

	framed := l.stallFramed(abuser.Bearer(), 3<<20)
	plain := l.stallGRPC(abuser.Bearer(), 3<<20)
	l.awaitRead(plain) // Otherwise its last bytes could be the ones that find no room, and leave room for the next.
	l.until("both are charged", func() bool { return held() > 5<<20+1<<19 })

	l.atLimit(errors.New(l.lastWords(l.stallFramed(abuser.Bearer(), 3<<20))), abuser.name(), "--token-memory")
	l.lastWords(l.stallGRPC(abuser.Bearer(), 3<<20))
	l.ok(failure(other.Put(l.Context(), "/other", make([]byte, api.MaxInline), client.PutOptions{})))

	findings := health.Survey(l.Context(), l.cluster.Config(l.cluster.Admin)).Findings
	if !slices.ContainsFunc(findings, func(f health.Finding) bool { return strings.Contains(f.Problem, "token "+abuser.name()+" is at") }) {
		l.Errorf("the status does not name the token: %v", findings)
	}
	l.until("it is logged", func() bool { return l.logged("at a limit", "token="+abuser.name()) })

	endings["revoked"](l, abuser.Credential)
	l.lastWords(framed)
	l.lastWords(plain)
	l.until("all is freed", func() bool { return held() == 0 && l.usage(abuser.name()).GetConnections() == 0 })
	l.until("its client is told why", func() bool { return errors.Is(l.do(abuser.Client, "mkdir /late"), client.ErrDenied) })
}

func TestUnreadAnswersAreBounded(t *testing.T) {
	const limit = 4 << 20
	l := newLimitedLab(t, access.Limits{Memory: limit})
	l.ok(failure(l.admin.Put(l.Context(), "/file", make([]byte, api.MaxInline), client.PutOptions{})))
	abuser := l.credential("r:/", 0)
	name := abuser.GetToken().GetName()
	ctx, hangUp := context.WithCancel(l.Context())
	defer hangUp()
	stream, err := framing.Open(ctx, l.cluster.Addresses[0], credentials.NewTLS(l.cluster.Keys.ClientTLS()), abuser.Bearer(), api.MaxFrame)
	l.ok(err)
	var frame api.Requests
	for id := range uint64(1000) {
		frame.Requests = append(frame.Requests, &api.Request{Id: id, Request: &api.Request_Read{Read: &api.Read{Path: "/file"}}})
	}
	l.ok(stream.SendMsg(&frame))
	l.until("answers are refused", func() bool { return l.usage(name).GetLimited() > 0 })
	if held := l.usage(name).GetMemoryBytes(); held > 2*limit {
		l.Errorf("it holds %d bytes", held)
	}
	hangUp()
	l.until("all is freed", func() bool { return l.usage(name).GetMemoryBytes() == 0 })
}

// A charge that is not given back would, some day, lock an honest token out.
func TestAnIdleTokenHoldsNoMemory(t *testing.T) {
	l := newLab(t)
	h := l.dial(l.credential("rwd:/", 0), 0)
	for range h.WatchPages(l.Context(), "/", 0) { // An open call keeps the connection's count from being reset.
		l.until("the watch is charged", func() bool { return l.usage(h.name()).GetMemoryBytes() < 1<<10 })
		before := l.usage(h.name()).GetMemoryBytes()
		for _, size := range []int{1, api.MaxInline, 1 << 20} {
			l.ok(failure(h.Put(l.Context(), "/file", make([]byte, size), client.PutOptions{Replace: true})))
			_, _, err := h.ReadFile(l.Context(), "/file")
			l.ok(err)
			for _, err := range h.List(l.Context(), "/", client.ListOptions{}) {
				l.ok(err)
			}
		}
		l.until("only the watch is left", func() bool {
			usage := l.usage(h.name())
			return usage.GetMemoryBytes() <= before && usage.GetCalls() == 0
		})
		break
	}
	l.until("nothing is left", func() bool { return l.usage(h.name()).GetMemoryBytes() == 0 })
}

func TestWatchersAreBounded(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Watchers: 2})
	abuser, other := l.credential("r:/", 0), l.credential("r:/", 0)
	watch := func(ctx context.Context, c *api.Credential) error {
		return l.insist(func() error {
			stream, err := api.NewTreeClient(l.connect(c.Bearer())).Watch(ctx, &api.WatchRequest{Path: "/"})
			l.ok(err)
			return failure(stream.Recv())
		})
	}
	ctx, stop := context.WithCancel(l.Context())
	defer stop()
	l.ok(watch(ctx, abuser))
	l.ok(watch(ctx, abuser))
	err := watch(ctx, abuser)
	l.is("a third", err, client.ErrOverQuota)
	l.atLimit(err, abuser.GetToken().GetName(), "--token-watchers")
	l.ok(watch(l.Context(), other))
	stop()
	l.until("there is room again", func() bool { return watch(l.Context(), abuser) == nil })
}

func TestConnectionsAreBounded(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Connections: 50})
	abuser := l.credential("r:/", 0)
	name := abuser.GetToken().GetName()
	var conns []net.Conn
	for range 50 {
		conns = append(conns, l.stallFramed(abuser.Bearer(), 1))
	}
	l.until("all are counted", func() bool { return l.usage(name).GetConnections() == 50 })
	l.atLimit(errors.New(l.lastWords(l.stallFramed(abuser.Bearer(), 1))), name, "--token-connections")
	l.atLimit(l.call(l.connect(abuser.Bearer()), api.Access_Whoami_FullMethodName), name, "--token-connections")
	l.ok(conns[0].Close())
	l.until("there is room again", func() bool { return l.call(l.connect(abuser.Bearer()), api.Access_Whoami_FullMethodName) == nil })
}

func TestLeasesAreBoundedListedAndDropped(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Leases: 4})
	ctx := l.Context()
	abuser, other := l.dial(l.credential("rw:/", 0), 0), l.holder("rw:/")
	list := func(h holder) []*admin.HeldLease {
		leases, err := admin.Of(l.admin).Leases(ctx, &admin.LeaseFilter{Token: h.name()})
		l.ok(err)
		return leases
	}
	l.ok(other.PinFor(ctx, 0, time.Hour))
	upload, err := abuser.NewWriteLease(ctx, time.Hour)
	l.ok(err)
	l.until("it is refused", func() bool {
		err = abuser.PinFor(ctx, 0, time.Hour)
		return err != nil
	})
	l.is("one pin too many", err, client.ErrOverQuota)
	l.atLimit(err, abuser.name(), "--token-leases")

	if _, err := abuser.NewWriteLease(ctx, time.Hour); err != nil {
		l.Errorf("its pins leave no room for an upload: %v", err)
	}

	held := list(abuser)
	if len(held) < 2 || held[0].GetKind() != api.HeldLease_UPLOAD || held[1].GetKind() != api.HeldLease_PIN {
		l.Fatalf("it holds %v", held)
	}
	dropped, err := admin.Of(l.admin).DropLeases(ctx, &admin.LeaseFilter{Id: held[0].GetId()})
	l.ok(err)
	l.is("renewing a dropped lease", upload.Renew(ctx), client.ErrExpired)
	if dropped > 1 || len(list(abuser)) != len(held)-1 {
		l.Errorf("dropping one dropped %d, and left %v", dropped, list(abuser))
	}
	l.ok(failure(admin.Of(l.admin).DropLeases(ctx, &admin.LeaseFilter{Token: abuser.name()})))
	l.until("there is room again", func() bool { return abuser.PinFor(ctx, 0, time.Hour) == nil })

	endings["revoked"](l, abuser.Credential)
	if len(list(abuser)) != 0 || len(list(other)) != 1 {
		l.Errorf("after the revocation it holds %v, and the other %v", list(abuser), list(other))
	}
}

func TestLocksAreListedAndDropped(t *testing.T) {
	l := newLab(t)
	ctx := l.Context()
	l.ok(failure(l.admin.Put(ctx, "/file", nil, client.PutOptions{})))
	h := l.holder("rw:/")
	taken, err := h.Apply(ctx, &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 1, Seconds: 60, Machine: "m"}}})
	l.ok(err)
	var sequence uint64
	lock := func() *api.Error {
		sequence++
		op := &api.Lock{Claim: 1, Path: "/file", Ranges: []*api.LockRange{{Last: api.LastByte, Exclusive: true}}}
		return l.ask(h, &api.Request{Request: &api.Request_Write{Write: &api.Write{
			Client: bytes.Repeat([]byte{1}, api.ClientSize), Sequence: sequence, Awaited: sequence, Since: taken,
			Fence: &api.Fence{Lease: &api.Lease{Version: taken, Nonce: 1}}, Ops: []*api.Op{{Op: &api.Op_Lock{Lock: op}}},
		}}}).GetOutcome().GetError()
	}
	if err := lock(); err != nil {
		l.Fatal(err)
	}
	held, err := admin.Of(l.admin).Leases(ctx, &admin.LeaseFilter{Token: h.name()})
	l.ok(err)
	if len(held) != 1 || held[0].GetMachine() != "m" || !slices.Equal(held[0].GetPaths(), []string{"/file"}) {
		l.Fatalf("it holds %v", held)
	}
	l.ok(failure(admin.Of(l.admin).DropLeases(ctx, &admin.LeaseFilter{Id: held[0].GetId()})))
	if err := lock(); err.GetCode() != api.Code_FENCED {
		l.Errorf("a write under a dropped lease: %v", err)
	}
}

func TestDenialsAreCountedAndLogged(t *testing.T) {
	l := newLab(t)
	h := l.dial(l.credential("rw:/a", 0), 0)
	l.denied("a write", l.do(h.Client, "mkdir /b"))
	l.denied("a stat", failure(h.Stat(l.Context(), "/b")))
	l.denied("a listing", first(h.List(l.Context(), "/b", client.ListOptions{})))
	l.denied("a stranger", l.call(l.connect(""), api.Access_Whoami_FullMethodName))
	if usage := l.usage(h.name()); usage.GetDenied() < 3 || usage.GetRequests() < 3 || l.usage("(no valid token)").GetDenied() == 0 {
		l.Errorf("the usage is %v", usage)
	}
	l.until("it is logged", func() bool { return l.logged("denied", "token="+h.name()) && l.logged("was used", "token="+h.name()) })

	status, err := admin.Servers(l.cluster.Config(h.Bearer())).Status(l.Context(), l.cluster.Addresses[0])
	l.ok(err)
	if tokens := status.GetTokens(); len(tokens) != 1 || tokens[0].GetName() != h.name() {
		l.Errorf("it is told of %v", tokens)
	}
}

func TestTheStatusReportsAStoreThatTakesUnsignedHeaders(t *testing.T) {
	l := newLab(t, func(_ int, cfg *server.NodeConfig) {
		cfg.Probe = func(context.Context) (objstore.Traits, error) {
			return objstore.Traits{TakesUnsignedHeaders: true}, nil
		}
	})
	l.until("it is reported", func() bool {
		findings := health.Survey(l.Context(), l.cluster.Config(l.cluster.Admin)).Findings
		return slices.ContainsFunc(findings, func(f health.Finding) bool { return strings.Contains(f.Problem, "did not sign") })
	})
}
