package access

import (
	"net"
	"net/http"
	"net/netip"

	"google.golang.org/grpc/metadata"

	"github.com/coppicefs/coppice/internal/base/lobby"
)

// Loopback reports whether an address, as IP:PORT, can be reached from this machine alone.
func Loopback(address string) bool {
	a, err := netip.ParseAddrPort(address)
	return err == nil && a.Addr().IsLoopback()
}

// LoopbackOnly keeps a handler to the users of this machine. A request must also
// be addressed to this machine, which one that a web page rebinds to it is not.
func LoopbackOnly(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host, _, _ := net.SplitHostPort(r.Host)
		if !Loopback(r.RemoteAddr) || host != "localhost" && !Loopback(r.Host) {
			http.Error(w, "this is served on loopback only", http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r)
	})
}

// AdminOnly keeps a handler to requests whose Authorization header has a token with
// the admin right on "/". Loopback alone proves nothing: a proxy may be the one who asks.
func (g *Gate) AdminOnly(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		const unlisted = ""
		ctx := metadata.NewIncomingContext(r.Context(), metadata.Pairs("authorization", r.Header.Get("Authorization")))
		if _, denial := g.authorize(ctx, unlisted, nil); denial != nil {
			http.Error(w, denial.GetDetail(), http.StatusForbidden)
			return
		}
		lobby.AdmitRequest(r)
		h.ServeHTTP(w, r)
	})
}
