package console

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

const cookieName = "coppice"

// session returns the one whose cookie a request has, if the request is for one of its pages.
func (c *Console) session(r *http.Request) *session {
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return nil
	}
	if s := c.sessions.find(cookie.Value); s != nil && strings.HasPrefix(r.URL.Path, s.home) {
		return s
	}
	return nil
}

// setCookie confines the cookie to the session's home. A browser offers a host's
// cookies to every port of that host, but only for paths that their servers cannot guess.
func (s *session) setCookie(w http.ResponseWriter, r *http.Request, seconds int) {
	http.SetCookie(w, &http.Cookie{ // it cannot be Secure on loopback, which has no TLS
		Name: cookieName, Value: s.id, Path: s.home, MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https",
	})
}

type signInPage struct {
	Open    bool
	Trouble string
	Next    string // This is the page to go on to.
}

// wantedPage returns where a person without a session was going, such as by a link from somebody else's.
func wantedPage(r *http.Request) string {
	if r.Header.Get("Sec-Fetch-Mode") != "navigate" {
		return ""
	}
	return onlyIfItLooks(path.Base(r.URL.Path) + "?" + r.URL.RawQuery)
}

// onlyIfItLooks returns a page with its query if that only shows something, and otherwise "".
func onlyIfItLooks(target string) string {
	page, query, _ := strings.Cut(target, "?")
	values, err := url.ParseQuery(query)
	if err != nil || !slices.Contains([]string{"browse", "space", "diff", "versions", "trash"}, page) {
		return ""
	}
	return page + "?" + values.Encode()
}

func nextPage(r *http.Request) string { return onlyIfItLooks(r.URL.Query().Get("next")) }

func (c *Console) askForToken(w http.ResponseWriter, r *http.Request) {
	write(w, http.StatusOK, "signin", signInPage{Open: c.cfg.Open, Next: nextPage(r)})
}

// signIn tries the token on Status, which answers even without a quorum: that is when the console is needed most.
func (c *Console) signIn(w http.ResponseWriter, r *http.Request) {
	config := c.cfg.Client
	if !c.cfg.Open {
		config.Token = strings.TrimSpace(r.PostFormValue("token"))
	}
	probe := config
	probe.Timeout = timeout
	if _, err := admin.Servers(probe).Status(r.Context(), config.Servers[0]); err != nil {
		trouble := "That token could not be checked."
		if errors.Is(err, client.ErrDenied) {
			trouble = "That token is wrong, expired or revoked."
		}
		write(w, statusOf(err), "signin", signInPage{Open: c.cfg.Open, Trouble: trouble, Next: nextPage(r)})
		return
	}
	s := c.sessions.begin(config)
	s.setCookie(w, r, int(sessionLifetime.Seconds()))
	http.Redirect(w, r, s.home+nextPage(r), http.StatusSeeOther)
}

func (c *Console) signOut(v *visit) error {
	c.sessions.end(v.session)
	v.session.setCookie(v.w, v.r, -1)
	http.Redirect(v.w, v.r, "/", http.StatusSeeOther)
	return nil
}

// who is the token's name, which its public id starts with.
func (s *session) who() string {
	id, _ := api.SplitBearer(s.config.Token)
	return cmp.Or(api.TokenName(id), "anyone")
}
