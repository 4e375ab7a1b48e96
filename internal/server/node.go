package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/keepalive"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/base/lobby"
	"github.com/coppicefs/coppice/internal/base/sockets"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
)

const (
	// window is gRPC's flow-control window. Fixing it turns off the pings that would size it.
	window = 8 << 20
	// maxHeaders bounds the headers of one call, which a server holds before it knows whose they are.
	maxHeaders = 16 << 10
	// maxStrangers bounds the connections that have shown no token yet.
	maxStrangers = 2048
	// drainTimeout is how long a stopping server waits for its clients to leave.
	drainTimeout = 2 * time.Second
	// retireTimeout is how long it then tries to leave its record with other members.
	retireTimeout = 5 * time.Second
)

// Dialer returns how servers connect to each other.
func Dialer(extra ...grpc.DialOption) register.Dial {
	options := slices.Concat([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxFrame)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: 5 * time.Second}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: 2 * time.Second,
		}),
	}, extra)
	return func(address string) (register.Conn, error) {
		return grpc.NewClient("passthrough:///"+address, options...)
	}
}

// NodeConfig describes a whole node: a Server, its part of the register, and their listener.
type NodeConfig struct {
	Config        // but for Register
	Dir    string // of the register's record
	Disk   register.Disk
	Memory register.Memory // Without one, every start is as after a power cut.
	Tick   time.Duration   // the unit of the register's timeouts; zero for its default
	Follow bool            // serve without being a member of the register
}

// Node is a Server on a listener.
type Node struct {
	*Server
	grpc        *grpc.Server
	tokens      tokens       // for the gate, which is older than the Server
	gate        *access.Gate // nil without keys
	runRegister func(context.Context) error
	retire      func(context.Context) error // It is nil for a server that is not a member.
	endFramed   func()
}

// NewNode opens a node's disk.
func NewNode(cfg NodeConfig) (*Node, error) {
	n := new(Node)
	n.grpc = grpc.NewServer(append(n.entrance(cfg.Config),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window), grpc.MaxRecvMsgSize(api.MaxFrame),
		grpc.MaxConcurrentStreams(4096), grpc.WaitForHandlers(true), grpc.MaxHeaderListSize(maxHeaders),
		grpc.ForceServerCodecV2(countingCodec{encoding.GetCodecV2(proto.Name)}), experimental.BufferPool(access.Buffers),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute}),
	)...)
	if cfg.Follow {
		remote := register.NewRemote(register.RemoteConfig{Peers: cfg.Peers, Dial: cfg.Dial, Tick: cfg.Tick})
		cfg.Register, n.runRegister = remote, func(ctx context.Context) error {
			<-ctx.Done()
			return remote.Close()
		}
	} else {
		member, err := register.Open(register.Config{
			Dir: cfg.Dir, Disk: cfg.Disk, Memory: cfg.Memory,
			Address: cfg.Address, Peers: cfg.Peers, Dial: cfg.Dial, Logger: cfg.Logger, Tick: cfg.Tick,
			Formats: register.Formats{Newest: commitlog.Format, Reads: readsRoot},
		})
		if err != nil {
			return nil, err
		}
		member.Attach(n.grpc)
		n.retire = member.Retire
		cfg.Register, n.runRegister = member, member.Run
	}
	n.Server = New(cfg.Config)
	n.tokens.server = n.Server
	n.Attach(access.Registrar{ServiceRegistrar: n.grpc})
	return n, nil
}

// AdminOnly keeps a handler to the admin of "/", if the node asks for tokens.
func (n *Node) AdminOnly(h http.Handler) http.Handler {
	if n.gate == nil {
		return h
	}
	return n.gate.AdminOnly(h)
}

// entrance returns the options that decide who gets in, and how. A session may
// come as a framed stream, and then goes through the same gate as any other.
func (n *Node) entrance(cfg Config) (options []grpc.ServerOption) {
	session := api.Tree_ServiceDesc.Streams[slices.IndexFunc(api.Tree_ServiceDesc.Streams,
		func(d grpc.StreamDesc) bool { return d.StreamName == "Session" })].Handler
	handle := func(s grpc.ServerStream) error { return session(n.Server, s) }
	if cfg.Keys != nil {
		n.gate = access.NewGate(cfg.Keys, &n.tokens, func() time.Time { return n.clock.forTokens() })
		n.gate.CheckClock = func() error { return n.clock.checkVouched() }
		n.gate.Limits = cfg.TokenLimits
		options, handle = n.gate.ServerOptions(), func(s grpc.ServerStream) error {
			return n.gate.Stream(n.Server, s, &grpc.StreamServerInfo{FullMethod: api.Tree_Session_FullMethodName}, session)
		}
	}
	host, _, _ := net.SplitHostPort(cfg.Address)
	lifetime, end := context.WithCancel(context.Background())
	n.endFramed = end
	admit := func(hello *tls.ClientHelloInfo) error { return n.admit(hello) } // There is no Server yet.
	options = append(options, n.identityChecks()...)
	options = append(options, grpc.ChainStreamInterceptor(n.tellVersion))
	return append(options, grpc.Creds(framing.Server{
		TransportCredentials: cfg.Keys.ServerCredentials(admit, host), Lifetime: lifetime, Limit: api.MaxFrame,
		Check: checkElements, Handle: handle, Hold: access.Hold, Buffer: access.Buffer,
		Knocked: func(k framing.Knock) { n.knocked(k) },
	}))
}

// Serve runs the node until ctx ends, and then stops it dead, as a crash would.
// For a planned stop, call Drain and Retire first.
func (n *Node) Serve(ctx context.Context, l net.Listener) error {
	l = sockets.Listener{Listener: l}
	if n.gate != nil {
		l = lobby.Listen(l, lobby.Limits{Connections: maxStrangers})
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return n.runRegister(ctx) })
	g.Go(func() error { return n.Run(ctx) })
	g.Go(func() error { return n.grpc.Serve(l) })
	if n.gate != nil {
		g.Go(func() error {
			n.tokenGate.Store(n.gate)
			n.gate.Run(ctx, n.cfg.Logger)
			return nil
		})
	}
	<-ctx.Done()
	n.endFramed()
	n.grpc.Stop()
	if err := g.Wait(); !errors.Is(err, context.Canceled) && !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Retire takes the node out of the register in a way that lets it rejoin while another member is down.
func (n *Node) Retire(ctx context.Context) {
	if n.retire == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, retireTimeout)
	defer cancel()
	if err := n.retire(ctx); err != nil {
		n.cfg.Logger.Warn("this member left no final record, so its next start is as after a crash", "error", err)
	}
}

// ServeUntil is Serve, with a planned stop when ctx ends.
func (n *Node) ServeUntil(ctx context.Context, l net.Listener) error {
	lifetime, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	defer context.AfterFunc(ctx, func() {
		defer end()
		drain, cancel := context.WithTimeout(lifetime, drainTimeout)
		defer cancel()
		n.Drain(drain)
		n.Retire(lifetime)
	})()
	return n.Serve(lifetime, l)
}
