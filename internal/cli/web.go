package cli

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/lobby"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/frontend/console"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/metrics"
)

const (
	// maxWebStrangers bounds the connections to --http on which nobody has signed in.
	maxWebStrangers = 256
	// maxWebHeaders leaves room for the cookies that a browser has for other ports of the host.
	maxWebHeaders = 32 << 10
)

// serveWeb serves --http. On loopback that is plain HTTP even with keys: nobody can
// listen in, and a proxy with a certificate that browsers know can stand in front.
func serveWeb(l net.Listener, given string, node *server.Node, cfg server.Config) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("/debug/", access.LoopbackOnly(node.AdminOnly(profiles())))
	metrics.Attach(mux, node)
	pages := console.New(console.Config{
		Client: client.Config{Servers: []string{cfg.Address}, TLS: cfg.Keys.ClientTLS()}, Open: cfg.Keys == nil,
	})
	loopback := access.Loopback(l.Addr().String())
	if cfg.Keys == nil && loopback { // or any web page could rebind its name to it, and walk in
		mux.Handle("/", access.LoopbackOnly(pages))
	} else {
		mux.Handle("/", pages)
	}

	if cfg.Keys != nil {
		l = lobby.Listen(l, lobby.Limits{Connections: maxWebStrangers})
	}
	if config := cfg.Keys.ServerTLS(hostOf(given), hostOf(cfg.Address), "localhost"); config != nil && !loopback {
		l = tls.NewListener(l, config)
	}
	web := &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxWebHeaders,
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle || state == http.StateActive { // Prometheus keeps one connection, and never signs in
				lobby.Renew(c.LocalAddr())
			}
		},
		ErrorLog: slog.NewLogLogger(cfg.Logger.Handler(), slog.LevelDebug),
	}
	go web.Serve(l) //nolint:errcheck // it ends with Close
	return func() {
		_ = web.Close()
		pages.Close()
	}
}

// consoleURL says where a browser finds what serveWeb serves.
func consoleURL(l net.Listener, given string, cfg server.Config) string {
	host, scheme := hostOf(given), "http://"
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = hostOf(cfg.Address)
	}
	if cfg.Keys.ClientTLS() != nil && !access.Loopback(l.Addr().String()) {
		scheme = "https://"
	}
	_, port, _ := net.SplitHostPort(l.Addr().String())
	return scheme + net.JoinHostPort(host, port)
}

// profiles are those of net/http/pprof, without the command line, which may hold the store's secret.
func profiles() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
