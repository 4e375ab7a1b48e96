package console

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// cookieName differs between servers, since those on one host share their cookies.
func (c *Console) cookieName() string {
	return fmt.Sprintf("coppice-%08x", crc32.ChecksumIEEE([]byte(c.cfg.Client.Servers[0])))
}

func (c *Console) session(r *http.Request) *session {
	cookie, err := r.Cookie(c.cookieName())
	if err != nil {
		return nil
	}
	return c.sessions.find(cookie.Value)
}

func (c *Console) setCookie(w http.ResponseWriter, r *http.Request, value string, seconds int) {
	http.SetCookie(w, &http.Cookie{ // it cannot be Secure on loopback, which has no TLS
		Name: c.cookieName(), Value: value, Path: "/", MaxAge: seconds, HttpOnly: true, SameSite: http.SameSiteStrictMode,
		Secure: r.TLS != nil || r.Header.Get("X-Forwarded-Proto") == "https",
	})
}

type signInPage struct {
	Open    bool
	Trouble string
}

func (c *Console) askForToken(w http.ResponseWriter, _ *http.Request) {
	write(w, http.StatusOK, "signin", signInPage{Open: c.cfg.Open})
}

// signIn tries the token on Status, which answers even without a quorum: that is when the console is needed most.
func (c *Console) signIn(w http.ResponseWriter, r *http.Request) {
	config := c.cfg.Client
	if !c.cfg.Open {
		config.Token = strings.TrimSpace(r.PostFormValue("token"))
	}
	probe := config
	probe.Timeout = patience
	if _, err := probe.Status(r.Context(), config.Servers[0]); err != nil {
		trouble := "That token could not be checked."
		if errors.Is(err, client.ErrDenied) {
			trouble = "That token is wrong, expired or revoked."
		}
		write(w, statusOf(err), "signin", signInPage{Open: c.cfg.Open, Trouble: trouble})
		return
	}
	if old := c.session(r); old != nil {
		c.sessions.end(old)
	}
	c.setCookie(w, r, c.sessions.begin(config).id, int(sessionLife.Seconds()))
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

func (c *Console) signOut(v *visit) error {
	c.sessions.end(v.session)
	c.setCookie(v.w, v.r, "", -1)
	http.Redirect(v.w, v.r, "/signin", http.StatusSeeOther)
	return nil
}

// who is the token's name, which its public id starts with.
func (s *session) who() string {
	id, _ := api.SplitBearer(s.config.Token)
	if i := strings.LastIndexByte(id, '-'); i > 0 {
		return id[:i]
	}
	return "anyone"
}
