package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"os"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/coppicefs/coppice/api"
)

// The environment variables that FromEnv reads.
const (
	EnvServer = "COPPICE_SERVER"
	EnvToken  = "COPPICE_TOKEN"
)

const (
	// A fixed window spares both sides the pings that would size it, and small
	// buffers let one process hold thousands of connections.
	flowWindow   = 4 << 20
	socketBuffer = 8 << 10
)

// Config says how to reach a tree. Only Servers is required.
type Config struct {
	Servers []string // as host:port
	Token   string
	TLS     *tls.Config // nil for plain text

	// InOrder starts with the first of Servers, instead of one at random.
	InOrder bool
	// NoDiscovery keeps to Servers, and ignores the others that they tell of.
	NoDiscovery bool
	// NoRetryOverloaded returns ErrOverloaded at once, for callers that shed load themselves.
	NoRetryOverloaded bool
	// Timeout bounds the wait for each single answer of a server, retries
	// included. It does not bound a whole transfer. Zero leaves it to the context.
	Timeout time.Duration

	DialOptions []grpc.DialOption // applied after the SDK's own
	HTTPClient  *http.Client      // carries large bodies to and from the store
}

// FromEnv reads COPPICE_SERVER (addresses, comma-separated) and COPPICE_TOKEN.
func FromEnv() Config {
	isSeparator := func(r rune) bool { return r == ',' || r == ' ' }
	return Config{Servers: strings.FieldsFunc(os.Getenv(EnvServer), isSeparator), Token: os.Getenv(EnvToken)}
}

// Connect returns a bare connection to one server, with the token and options
// of the Config. It is for calls that concern that very server.
func (c Config) Connect(address string) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if c.TLS != nil {
		transport = credentials.NewTLS(c.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		grpc.WithStaticStreamWindowSize(flowWindow),
		grpc.WithStaticConnWindowSize(flowWindow),
		grpc.WithReadBufferSize(socketBuffer),
		grpc.WithWriteBufferSize(socketBuffer),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxFrame), grpc.MaxCallSendMsgSize(api.MaxFrame)),
	}
	if c.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(c.Token)))
	}
	return grpc.NewClient("passthrough:///"+address, append(options, c.DialOptions...)...)
}

// bound applies Timeout.
func (c Config) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.Timeout <= 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.Timeout)
}

type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return false }
