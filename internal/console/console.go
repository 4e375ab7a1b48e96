// Package console is the web console: pages made on the server from what the SDK answers.
//
// It has no rights of its own. Each session has a client with the token that it
// signed in with, so the servers' one check decides everything. The browser gets
// a random cookie, never the token back.
//
// Names in the tree are any bytes, chosen by anybody. They reach a page only
// through html/template, and come back only in a URL's query, which unlike a
// form's field keeps every byte. No file is ever served as what it claims to be.
package console

import (
	"context"
	"embed"
	"net/http"
	"time"

	"github.com/coppicefs/coppice/client"
)

const (
	// patience bounds the making of a page.
	patience = 15 * time.Second
	maxForm  = 16 << 10
	policy   = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

//go:embed static templates
var assets embed.FS

// Config says which tree a Console shows.
type Config struct {
	Client client.Config // without a Token
	Open   bool          // the servers ask for no token
}

// Console is an http.Handler for the root of a site.
type Console struct {
	cfg      Config
	handler  http.Handler
	sessions sessions
	pulse    pulse
}

// New returns a Console. Close it.
func New(cfg Config) *Console {
	c, mux := &Console{cfg: cfg}, http.NewServeMux()
	mux.Handle("GET /static/{file}", http.FileServerFS(assets))
	mux.HandleFunc("GET /signin", c.askForToken)
	mux.HandleFunc("POST /signin", c.signIn)
	for pattern, page := range map[string]func(*visit) error{
		"GET /{$}": c.overview, "GET /live": c.live, "POST /signout": c.signOut,
		"GET /browse": connected(browse), "GET /download": connected(download),
		"GET /space": connected(space), "GET /diff": connected(diff),
		"GET /delete": connected(reviewDelete), "POST /delete": connected(commitDelete),
		"GET /restore": connected(reviewRestore), "POST /restore": connected(commitRestore),
		"GET /versions": connected(versions), "POST /versions/name": connected(nameVersion), "POST /versions/release": connected(releaseVersion),
		"GET /trash": connected(trash), "POST /trash/restore": connected(restoreTrash), "POST /trash/discard": connected(discardTrash),
	} {
		mux.Handle(pattern, c.signedIn(page))
	}
	// SameSite takes every port of a host, and every host of a domain, for one site. This does not.
	c.handler = http.NewCrossOriginProtection().Handler(mux)
	return c
}

func (c *Console) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("Content-Security-Policy", policy)
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Cross-Origin-Resource-Policy", "same-origin")
	h.Set("Cross-Origin-Opener-Policy", "same-origin")
	h.Set("Referrer-Policy", "same-origin")
	h.Set("Cache-Control", "no-store")
	r.Body = http.MaxBytesReader(w, r.Body, maxForm)
	c.handler.ServeHTTP(w, r)
}

// Close ends every session.
func (c *Console) Close() { c.sessions.endAll() }

// signedIn lets a request through only with a session and, if it would change anything, that session's proof.
func (c *Console) signedIn(page func(*visit) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := c.session(r)
		if s == nil {
			http.Redirect(w, r, "/signin", http.StatusSeeOther)
			return
		}
		if r.Method == http.MethodPost && !s.proves(r.PostFormValue("proof")) {
			http.Error(w, "this request did not come from a page of the console", http.StatusForbidden)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		v := &visit{ctx: ctx, w: w, r: r, query: r.URL.Query(), session: s}
		if err := page(v); err != nil {
			v.fail(err)
		}
	}
}

func connected(page func(*visit) error) func(*visit) error {
	return func(v *visit) (err error) {
		if v.client, err = v.session.connect(v.ctx); err != nil {
			return err
		}
		return page(v)
	}
}
