// Package metrics times a server's requests, and shows its status to
// Prometheus and to load balancers.
//
// The server keeps plain counters and knows nothing of Prometheus. Each scrape
// translates the same api.ServerStatus that `coppice status` and the console
// read, so the three cannot disagree. None of it names anything in the tree,
// which is why it needs no token.
package metrics

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/coppicefs/coppice/api"
)

const (
	// readyTimeout is how long /readyz waits for a quorum.
	readyTimeout = time.Second
	maxScrapes   = 4
)

// Server is what is watched.
type Server interface {
	Describe() *api.ServerStatus
	// Check returns nil if clients should be sent to it.
	Check(context.Context) error
}

// Attach serves /metrics, /healthz (the process answers) and /readyz (send it clients).
func Attach(mux *http.ServeMux, s Server) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector{s}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	// A restart cures neither a lost quorum nor a lost store, and makes the first worse. So neither fails /healthz.
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
		defer cancel()
		switch {
		case s.Check(ctx) == nil:
			fmt.Fprintln(w, "ok")
		case s.Describe().GetStore().GetDenied():
			http.Error(w, "not ready: the store denies this server; 'coppice status' says more", http.StatusServiceUnavailable)
		default:
			http.Error(w, "not ready: 'coppice status' says why", http.StatusServiceUnavailable)
		}
	})
}
