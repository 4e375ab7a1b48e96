// Package s3api serves a tree over the S3 protocol. Top-level directories are
// buckets, and a key is a path below one. It is a backend for versitygw, which
// parses requests and checks signatures, and it reaches the tree only through
// the client package, with the rights of whoever signed the request.
//
// Between requests an endpoint keeps only what guards deletes (listings, sweeps). So any of them may serve the next
// page of a listing or the next part of an upload:
//
//   - What S3 knows of an object beyond its bytes is an attribute of the entry (label).
//   - A continuation names the version that its listing began at (cursor).
//   - A multipart upload is a write lease, and a hidden directory of its parts (upload).
//
// A request reaches the gateway only if all of it is understood (operations, exchange).
//
// A request that changes an object looks at it, decides, and commits a
// transaction that is refused if what it relied on has changed (call.change).
package s3api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"reflect"
	"time"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	gateway "github.com/versity/versitygw/s3api"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/coppicefs/coppice/internal/base/lobby"
	"github.com/coppicefs/coppice/internal/frontend/sweep"
)

// DefaultRegion is the region of a Config that names none.
const DefaultRegion = "us-east-1"

const (
	maxConnections = 16 << 10
	maxRequests    = 6 << 10         // at once; more are told to slow down
	idleTimeout    = 5 * time.Minute // A connection with no request is closed after this.
	// DefaultTokenRequests leaves a third of the requests to other tokens.
	DefaultTokenRequests = 4 << 10
)

// Config describes an endpoint.
type Config struct {
	Listen string // host:port; port 0 is any free one
	Keys   Keyring
	Region string // that requests are signed for
	// TokenRequests bounds the requests that one token has under way.
	TokenRequests int
	// CertFile and KeyFile turn on TLS.
	CertFile, KeyFile string
	// ListingsDir, if set, is a local directory in which the next endpoint with this address and TreeID finds this one's listings.
	ListingsDir, TreeID string
	// Ready, if set, is called with the address once it takes connections.
	Ready func(address string)
}

// Serve runs an endpoint until the context ends, and then lets requests finish for a few seconds.
func Serve(ctx context.Context, config Config) error {
	lifetime, end := context.WithCancel(context.WithoutCancel(ctx))
	defer end()
	b := &backend{lifetime: lifetime, keys: config.Keys, callers: newCallers(lifetime, config), deletes: sweep.NewMemory(nil)}
	go b.deletes.Watch(lifetime)
	server, err := newGateway(b, config)
	if err != nil {
		return err
	}
	listener, err := listen(config)
	if err != nil {
		return err
	}
	defer listener.Close()
	if config.ListingsDir != "" {
		stop := keepListings(b.deletes, config.ListingsDir, config.TreeID, listener.Addr().String())
		defer stop()
	}
	if config.Ready != nil {
		config.Ready(listener.Addr().String())
	}
	app := appOf(server)
	// Or a form of any size is spooled to disk before its signature is looked at.
	app.Server().DisablePreParseMultipartForm = true
	app.Server().Handler = b.around(app.Server().Handler)
	continueInAnyCase(app.Server())
	app.Server().ReadTimeout, app.Server().IdleTimeout = clientTimeout, idleTimeout
	report := app.Server().ErrorHandler
	app.Server().ErrorHandler = func(request *fasthttp.RequestCtx, err error) {
		// The gateway would log each stalled client, and each stranger that the lobby evicts, as an internal error.
		if failure, ok := errors.AsType[net.Error](err); errors.Is(err, net.ErrClosed) || ok && failure.Timeout() {
			refuse(request, errTimeout)
			return
		}
		report(request, err)
	}
	failed := make(chan error, 1)
	go func() { failed <- app.Listener(listener, fiber.ListenConfig{DisableStartupMessage: true}) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		// The wait also runs out on a connection that a client has opened and never used.
		if err := server.ShutDown(); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		return nil
	}
}

func listen(config Config) (net.Listener, error) {
	var certificates []tls.Certificate
	if config.CertFile != "" || config.KeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(config.CertFile, config.KeyFile)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	l, err := net.Listen("tcp", config.Listen)
	if err != nil {
		return nil, err
	}
	l = lobby.Listen(l, lobby.Limits{}) // An exchange admits a connection, at its first good signature
	if certificates != nil {
		l = tls.NewListener(l, &tls.Config{Certificates: certificates})
	}
	return l, nil
}

// appOf reaches the gateway's HTTP server, which it does not export. The gateway itself takes no
// listener and does not tell which port it got, and a port that we found free for it could be
// taken before it binds.
func appOf(server *gateway.S3ApiServer) *fiber.App {
	field := reflect.ValueOf(server).Elem().FieldByName("app")
	return reflect.NewAt(field.Type().Elem(), field.UnsafePointer()).Interface().(*fiber.App)
}

func newGateway(b *backend, config Config) (*gateway.S3ApiServer, error) {
	options := []gateway.Option{
		gateway.WithQuiet(),
		gateway.WithKeepAlive(),
		gateway.WithConcurrencyLimiter(maxConnections, maxRequests),
		gateway.WithMpMaxParts(maxParts),
		gateway.WithMiddleware("/", lendBody),
	}
	// Any top-level directory can be used. Only a new bucket needs a name that S3 would give.
	utils.SetBucketNameValidationStrict(false)
	// The gateway insists on an account that passes every check, so it gets one that nobody knows.
	root := middlewares.RootUserConfig{Access: rand.Text(), Secret: rand.Text()}
	iam := accounts{lifetime: b.lifetime, keys: config.Keys}
	return gateway.New(b, root, cmp.Or(config.Region, DefaultRegion), iam, nil, nil, nil, nil, options...)
}
