// Package console is the web console: pages made on the server from what the SDK answers.
//
// It has no rights of its own. Each session has a client with the token that it
// signed in with, so the servers' one check decides everything. The browser gets
// a random cookie, for a random path, and never the token back.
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
	"github.com/coppicefs/coppice/internal/base/lobby"
)

const (
	// timeout bounds the making of a page.
	timeout = 15 * time.Second
	// browserTimeout is how long a browser may take to send a form, or to accept a page or the next piece of a download.
	browserTimeout = time.Minute
	// readBytes is the memory for reading files, which all sessions share. The console runs inside a server.
	readBytes = 64 << 20
	maxForm   = 16 << 10
	policy    = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"form-action 'self'; frame-ancestors 'none'; base-uri 'none'"
)

//go:embed static
var static embed.FS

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
	if cfg.Client.Budget == nil {
		cfg.Client.Budget = client.NewBudget(readBytes)
	}
	c, mux := &Console{cfg: cfg}, http.NewServeMux()
	mux.Handle("GET /static/{file}", http.FileServerFS(static))
	mux.HandleFunc("GET /{$}", c.askForToken)
	mux.HandleFunc("POST /{$}", c.signIn)
	// All pages are side by side in a session's home, so their links are relative.
	get := func(name string, p page) { mux.Handle("GET "+homes+"{home}/"+name, c.signedIn(p)) }
	post := func(name string, p page) { mux.Handle("POST "+homes+"{home}/"+name, c.signedIn(p)) }
	get("{$}", c.overview)
	get("live", c.live)
	post("signout", c.signOut)
	get("browse", connected(browse))
	get("download", connected(download))
	get("space", connected(space))
	get("diff", connected(diff))
	get("delete", connected(reviewDelete))
	post("delete", connected(commitDelete))
	get("restore", connected(reviewRestore))
	post("restore", connected(commitRestore))
	get("refused", refused)
	get("versions", connected(versions))
	post("name-version", connected(nameVersion))
	post("release-version", connected(releaseVersion))
	get("trash", connected(trash))
	post("restore-trash", connected(restoreTrash))
	post("discard-trash", connected(discardTrash))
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
	if r.ContentLength != 0 {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(browserTimeout)) // A closed connection fails the read.
	}
	allowWrite(w)
	c.handler.ServeHTTP(w, r)
}

// allowWrite gives the browser a while to take what is written next.
func allowWrite(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(browserTimeout)) // A closed connection fails the write.
}

// Close ends every session.
func (c *Console) Close() { c.sessions.endAll() }

// A page answers a visit, or returns why it cannot.
type page func(*visit) error

// signedIn lets a request through only with a session and, if it would change anything, that session's proof.
func (c *Console) signedIn(p page) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		s := c.session(r)
		if s == nil {
			http.Redirect(w, r, link("/", "next", wantedPage(r)), http.StatusSeeOther)
			return
		}
		lobby.AdmitRequest(r)
		ctx, cancel := context.WithTimeout(r.Context(), timeout)
		defer cancel()
		v := &visit{ctx: ctx, w: w, r: r, query: r.URL.Query(), session: s}
		leave, err := c.sessions.enter(s.config.Token)
		if err != nil {
			v.fail(err)
			return
		}
		defer leave()
		if r.Method == http.MethodPost && !s.proves(r.PostFormValue("proof")) {
			http.Error(w, "this request did not come from a page of the console", http.StatusForbidden)
			return
		}
		if err := p(v); err != nil {
			v.fail(err)
		}
	}
}

// connected gives a page the session's client.
func connected(p page) page {
	return func(v *visit) (err error) {
		if v.client, err = v.session.connect(v.ctx); err != nil {
			return err
		}
		return p(v)
	}
}
