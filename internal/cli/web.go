package cli

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // adds itself to http.DefaultServeMux
	"time"

	"github.com/coppicefs/coppice/internal/access"
	"github.com/coppicefs/coppice/internal/metrics"
	"github.com/coppicefs/coppice/internal/server"
)

// serveWeb serves --http. On loopback that is plain HTTP even with keys: nobody can
// listen in, and a proxy with a certificate that browsers know can stand in front.
func serveWeb(l net.Listener, given string, node *server.Node, cfg server.Config) (stop func()) {
	mux := http.NewServeMux()
	mux.Handle("/debug/", access.LoopbackOnly(http.DefaultServeMux))
	metrics.Attach(mux, node)

	if config := cfg.Keys.ServerTLS(hostOf(given), hostOf(cfg.Address), "localhost"); config != nil && !access.Loopback(l.Addr().String()) {
		l = tls.NewListener(l, config)
	}
	web := &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute,
		ErrorLog: slog.NewLogLogger(cfg.Logger.Handler(), slog.LevelDebug),
	}
	go web.Serve(l) //nolint:errcheck // it ends with Close
	return func() { _ = web.Close() }
}

func hostOf(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}
