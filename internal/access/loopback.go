package access

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
)

// Loopback reports whether an address, as IP:PORT, can be reached from this machine alone.
func Loopback(address string) bool {
	a, err := netip.ParseAddrPort(address)
	return err == nil && a.Addr().IsLoopback()
}

// LoopbackOnly keeps a handler to the users of this machine. It is for profiles,
// which show the command line and can be made to cost much. A request must also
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

func isHostname(host string) bool {
	return host != "" && strings.Trim(strings.ToLower(host), "abcdefghijklmnopqrstuvwxyz0123456789.-") == ""
}
