package access_test

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/frontend/console"
)

// visitor asks the console for "METHOD TARGET", and returns the answer. It follows no redirect.
type visitor func(request string) (status int, page string)

// signIn returns a visitor who has tried to sign in with a credential, which may be nil.
func (l lab) signIn(site string, credential *api.Credential) visitor {
	jar, _ := cookiejar.New(nil)
	browser := &http.Client{Jar: jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	form, home := url.Values{"name": {"fresh"}}, ""
	visit := func(request string) (int, string) {
		method, target, _ := strings.Cut(request, " ")
		r, _ := http.NewRequestWithContext(l.Context(), method, site+home+target, strings.NewReader(form.Encode()))
		r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		answer, err := browser.Do(r)
		l.ok(err)
		defer answer.Body.Close()
		page, _ := io.ReadAll(answer.Body)
		if proof := regexp.MustCompile(`name="proof" value="(\w+)"`).FindSubmatch(page); proof != nil {
			form.Set("proof", string(proof[1]))
		}
		next := answer.Header.Get("Location")
		if home == "" {
			home = cmp.Or(strings.TrimSuffix(next, "/"), "/s/guess")
		}
		if next == "/" {
			return http.StatusUnauthorized, ""
		}
		return answer.StatusCode, string(page)
	}
	if credential != nil {
		form.Set("token", credential.Bearer())
	}
	visit("POST /")
	visit("GET /trash") // for the proof, and to open the session's connection
	return visit
}

// consoleRequests have a scene's directory for "@", and its version for "#".
var consoleRequests = map[string]string{
	"list":           "GET /browse?path=@/from",
	"list a version": "GET /browse?path=@/from&at=#",
	"list on":        "GET /browse?path=@/from&cursor=#&after=a",
	"preview":        "GET /browse?path=@/from/file",
	"download":       "GET /download?path=@/from/file",
	"treemap":        "GET /space?path=@",
	"diff":           "GET /diff?path=@&from=#",
	"versions":       "GET /versions",
	"review delete":  "GET /delete?path=@/from",
	"review restore": "GET /restore?path=@/from&at=#",
	"delete":         "POST /delete?path=@/from&seen=#",
	"restore":        "POST /restore?path=@/from&at=#&seen=#&replace=yes",
	"name":           "POST /name-version?path=/",
	"release":        "POST /release-version?name=NAME&version=#",
	"restore trash":  "POST /restore-trash?id=TRASH",
	"discard trash":  "POST /discard-trash?id=TRASH",
}

func TestEveryOperationThroughTheConsole(t *testing.T) {
	l := newLab(t)
	pages := console.New(console.Config{Client: l.cluster.Config("")})
	defer pages.Close()
	site := httptest.NewServer(pages)
	defer site.Close()
	strangers := map[string]visitor{"another prefix": l.signIn(site.URL, l.credential("a:/other", 0))}
	for name, end := range endings {
		credential := l.credential("a:/", lifetime)
		strangers[name] = l.signIn(site.URL, credential)
		end(l, credential)
	}
	nobody, admin := l.signIn(site.URL, nil), l.signIn(site.URL, l.credential("a:/", 0))
	for name, request := range consoleRequests {
		l.run(name, func(l lab) {
			s := l.scene()
			request = strings.NewReplacer("#", fmt.Sprint(s.version), "NAME", s.dir[1:], "TRASH", url.QueryEscape(s.trash)).Replace(s.at(request))
			if got, _ := nobody(request); got != http.StatusUnauthorized {
				l.Errorf("no token: %d", got)
			}
			for who, visit := range strangers {
				got, page := visit(request)
				if name == "versions" && who == "another prefix" { // It is shown the names of its own directories.
					if got != http.StatusOK || strings.Contains(page, s.dir[1:]) {
						l.Errorf("%s: %d, with this page:\n%s", who, got, page)
					}
				} else if got != http.StatusForbidden {
					l.Errorf("%s: %d", who, got)
				}
			}
			l.unchanged(s.version)
			got, page := admin(request)
			if got != http.StatusOK && got != http.StatusSeeOther {
				l.Errorf("the admin: %d", got)
			}
			if name == "versions" && !strings.Contains(page, s.dir[1:]) {
				l.Errorf("the admin is not shown the name %s", s.dir[1:])
			}
		})
	}
}
