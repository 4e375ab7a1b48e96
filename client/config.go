package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/framing"
	"github.com/coppicefs/coppice/internal/base/textfile"
	"github.com/coppicefs/coppice/internal/sdk/conn"
	"github.com/coppicefs/coppice/internal/sdk/read"
	"github.com/coppicefs/coppice/internal/sdk/write"
)

// The environment variables that FromEnv reads.
const (
	EnvServer    = "COPPICE_SERVER"
	EnvToken     = "COPPICE_TOKEN"
	EnvTokenFile = "COPPICE_TOKEN_FILE"
	EnvCA        = "COPPICE_CA"
)

const (
	// A fixed window spares both sides the pings that would size it, and small
	// buffers let one process hold thousands of connections.
	flowWindow   = 4 << 20
	socketBuffer = 8 << 10

	// A framed session's pings say nothing of the connection that carries watches, listings and other calls, which a
	// firewall may forget. So while a call waits, gRPC pings that one, and replaces it if it stays silent.
	// It allows no shorter pause.
	keepaliveAfter, keepaliveWithin = 10 * time.Second, 15 * time.Second
)

// Config says how to reach a tree. Only Servers is required.
type Config struct {
	Servers []string // as host:port
	Token   string
	// TokenFile holds the token, if Token is empty. It is read again when the servers no longer accept that token.
	// The client then goes on as another: its locks and pins are lost, and so are uploads that are under way.
	TokenFile string
	// CA is the path of the cluster's ca.pem, which turns TLS on. TLS takes its
	// place if set. With neither, the token and all else travel in plain text.
	CA  string
	TLS *tls.Config

	// InOrder starts with the first of Servers, instead of one at random.
	InOrder bool
	// NoDiscovery keeps to Servers, and ignores the others that they tell of.
	NoDiscovery bool
	// NoRetryOverloaded returns ErrOverloaded at once, for callers that shed load themselves.
	NoRetryOverloaded bool
	// Timeout bounds each wait for a server's answer, retries included, and each wait for a store that is silent or
	// keeps failing. It does not bound a transfer that is moving. With zero, calls wait through any outage, for as
	// long as their context lasts. Three things may take longer than a short Timeout: bytes that a link still holds
	// get half a minute, and an object that the store does not show yet, or a whole stream, gets three minutes.
	Timeout time.Duration

	// Budget bounds the memory of reads and writes. By default a client and its forks have one of DefaultBudget bytes.
	Budget *Budget
	// DiskCache, if set, keeps what is read of large files on a local disk.
	DiskCache *DiskCache

	DialOptions []grpc.DialOption // applied after the SDK's own
	HTTPClient  *http.Client      // carries large bodies to and from the store, and follows no redirect

	tokenFile *conn.TokenFile
}

// FromEnv reads COPPICE_SERVER (addresses, comma-separated), COPPICE_TOKEN or COPPICE_TOKEN_FILE, and COPPICE_CA.
func FromEnv() Config {
	isSeparator := func(r rune) bool { return r == ',' || unicode.IsSpace(r) }
	return Config{
		Servers:   strings.FieldsFunc(os.Getenv(EnvServer), isSeparator),
		Token:     strings.TrimSpace(os.Getenv(EnvToken)),
		TokenFile: strings.TrimSpace(os.Getenv(EnvTokenFile)),
		CA:        strings.TrimSpace(os.Getenv(EnvCA)),
	}
}

// Connect returns a plain gRPC connection to one server, with the token and options
// of the Config. It is for calls that concern that very server.
func (c Config) Connect(address string) (*grpc.ClientConn, error) {
	if err := c.loadToken(); err != nil {
		return nil, err
	}
	return c.connect(address)
}

func (c *Config) loadToken() (err error) {
	c.tokenFile = nil
	if c.Token != "" || c.TokenFile == "" {
		return conn.CheckToken(c.Token)
	}
	c.tokenFile, err = conn.OpenTokenFile(c.TokenFile)
	return err
}

func (c Config) token() string { return cmp.Or(c.Token, c.tokenFile.Token()) }

func (c Config) connect(address string, extra ...grpc.DialOption) (*grpc.ClientConn, error) {
	transport, err := c.transport()
	if err != nil {
		return nil, err
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		grpc.WithStaticStreamWindowSize(flowWindow),
		grpc.WithStaticConnWindowSize(flowWindow),
		grpc.WithReadBufferSize(socketBuffer),
		grpc.WithWriteBufferSize(socketBuffer),
		grpc.WithDisableRetry(),
		grpc.WithIdleTimeout(0),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveAfter, Timeout: keepaliveWithin}),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxFrame), grpc.MaxCallSendMsgSize(api.MaxFrame)),
	}
	if c.token() != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearer(c.token)))
	}
	return grpc.NewClient("passthrough:///"+address, slices.Concat(options, extra, c.DialOptions)...)
}

// openSession opens a framed stream if it can, which costs both sides far less,
// and leaves conn idle until it is needed. DialOptions apply to gRPC alone.
func (c Config) openSession(
	ctx context.Context, address string, conn *grpc.ClientConn, k *framing.Knock,
) (api.Tree_SessionClient, error) {
	var protocols []string
	if k != nil {
		protocols = []string{k.Protocol()}
	}
	if transport, err := c.transport(protocols...); err == nil && len(c.DialOptions) == 0 {
		switch stream, err := framing.Open(ctx, address, transport, c.token(), api.MaxFrame); {
		case err == nil:
			return &grpc.GenericClientStream[api.Requests, api.Responses]{ClientStream: stream}, nil
		case !errors.Is(err, framing.ErrPlainOnly):
			return nil, err
		}
	}
	return api.NewTreeClient(conn).Session(ctx)
}

func (c Config) transport(protocols ...string) (credentials.TransportCredentials, error) {
	switch {
	case c.TLS != nil:
		config := c.TLS.Clone()
		config.NextProtos = slices.Concat(config.NextProtos, protocols)
		return credentials.NewTLS(config), nil
	case c.CA == "":
		return insecure.NewCredentials(), nil
	}
	pem, err := textfile.Read(c.CA)
	if err != nil {
		return nil, err
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no certificate", c.CA)
	}
	return credentials.NewTLS(&tls.Config{
		MinVersion: tls.VersionTLS13, RootCAs: authority, ServerName: api.ServerName, NextProtos: protocols,
	}), nil
}

func (c Config) knock(ctx context.Context, address string, k framing.Knock) error {
	switch {
	case c.TLS != nil:
		host, _, _ := net.SplitHostPort(address)
		return k.Send(ctx, address, cmp.Or(c.TLS.ServerName, host, api.ServerName))
	case c.CA != "":
		return k.Send(ctx, address, api.ServerName)
	}
	return k.Send(ctx, address, "")
}

func (c Config) options() conn.Options {
	o := conn.Options{
		Servers: c.Servers, InOrder: c.InOrder, NoDiscovery: c.NoDiscovery, NoRetryOverloaded: c.NoRetryOverloaded,
		Timeout: c.Timeout, TokenFile: c.tokenFile, Connect: c.connect, OpenSession: c.openSession,
	}
	if len(c.DialOptions) == 0 { // They may say how servers are reached, and apply to gRPC alone.
		o.Knock = c.knock
	}
	return o
}

// DefaultBudget is the size of the Budget of a client that is given none.
const DefaultBudget = 256 << 20

// Budget bounds the memory that writes of large files take, however many files are open. What does not fit waits
// in a local file, or holds its writer up. Reads of large files may take as many bytes again.
type Budget struct {
	writing *write.Budget
	reading *read.Pool
}

// NewBudget returns a budget that any number of clients may share through their Config.
func NewBudget(bytes int64) *Budget {
	return &Budget{writing: write.NewBudget(bytes), reading: read.NewPool(bytes)}
}

// DiskCache keeps the pieces of large files that have been read, in one local file of fixed size. Any number of
// clients and processes may share that file. What is found there is checked as the store's answer would be,
// and a token gets nothing from it that it could not get from the store. Call its Close method when done.
type DiskCache = read.DiskCache

// OpenDiskCache returns the cache in a file, which only this user can read. It
// makes the file if need be, or anew if its size differs. The size is at least 1 MiB.
func OpenDiskCache(path string, size int64) (*DiskCache, error) {
	return read.OpenDiskCache(path, size)
}

type bearer func() string

// GetRequestMetadata escapes what no header can carry, and no token has, so that the server refuses it as any other
// wrong token.
func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + url.PathEscape(b())}, nil
}

func (bearer) RequireTransportSecurity() bool { return false }
