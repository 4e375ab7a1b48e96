package access_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

// These requests come from loopback, as those of a proxy on the server's machine do.
func TestProfilesAreForTheAdmin(t *testing.T) {
	l := newLab(t)
	site := httptest.NewServer(l.cluster.Node(0).AdminOnly(http.NotFoundHandler()))
	defer site.Close()
	strangers := map[string]string{
		"no token": "", "a wrong secret": l.cluster.Admin + "A",
		"another prefix": l.credential("a:/other", 0).Bearer(), "all but admin": l.credential("rwd:/", 0).Bearer(),
	}
	for name, end := range endings {
		credential := l.credential("a:/", lifetime)
		strangers[name] = credential.Bearer()
		end(l, credential)
	}
	for who, token := range strangers {
		if status, _ := l.fetch(site.URL, map[string]string{"Authorization": "Bearer " + token}); status != http.StatusForbidden {
			l.Errorf("%s: %d", who, status)
		}
	}
	if status, _ := l.fetch(site.URL, map[string]string{"Authorization": "Bearer " + l.cluster.Admin}); status != http.StatusNotFound {
		l.Errorf("the admin: %d", status)
	}
}
