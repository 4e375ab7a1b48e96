package console

import (
	"fmt"
	"html"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
	"github.com/coppicefs/coppice/internal/server"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// site is a console in front of a cluster with tokens and TLS.
type site struct {
	*testing.T
	cluster *servertest.Cluster
	tree    *client.Client // the admin's
	url     string
	web     *httptest.Server
}

func newSite(t *testing.T, servers int) *site {
	cluster := servertest.Start(t, servers, servertest.WithKeys(t), func(i int, cfg *server.NodeConfig) {
		cfg.Console = fmt.Sprintf("https://server%d.invalid", i)
	})
	console := New(Config{Client: client.Config{Servers: cluster.Addresses[:1], TLS: cluster.Keys.ClientTLS()}})
	web := httptest.NewServer(console)
	t.Cleanup(console.Close)
	t.Cleanup(web.Close)
	return &site{T: t, cluster: cluster, tree: cluster.Client(), url: web.URL, web: web}
}

func (s *site) must(version uint64, err error) uint64 {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
	return version
}

func (s *site) put(path, content string) uint64 {
	s.Helper()
	return s.must(s.tree.Put(s.Context(), path, []byte(content), client.PutOptions{Parents: true, Replace: true}))
}

func (s *site) expect(path string, exists bool) {
	s.Helper()
	if _, err := s.tree.Stat(s.Context(), path); (err == nil) != exists {
		s.Fatalf("%q: %v, but want it to exist: %v", path, err, exists)
	}
}

// user stands in for a browser.
type user struct {
	*site
	http  *http.Client
	home  string // the URL of the overview, without its last slash
	proof string
}

func (s *site) signIn(token string, status int) *user {
	s.Helper()
	jar, _ := cookiejar.New(nil)
	u := &user{site: s, http: &http.Client{Jar: jar}, home: s.url}
	if page := u.post("/", status, "token", token); status == http.StatusOK {
		u.proof = find(page, `name="proof" value="(\w+)"`)[0]
	}
	return u
}

func (u *user) do(method, target string, form url.Values, status int) string {
	u.Helper()
	r, _ := http.NewRequestWithContext(u.Context(), method, u.home+"/"+strings.TrimPrefix(target, "/"), strings.NewReader(form.Encode()))
	r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	answer, err := u.http.Do(r)
	if err != nil {
		u.Fatal(err)
	}
	defer answer.Body.Close()
	if u.home == u.url {
		u.home = strings.TrimSuffix(answer.Request.URL.String(), "/")
	}
	page, _ := io.ReadAll(answer.Body)
	if answer.StatusCode != status {
		u.Fatalf("%s %s: %d, want %d\n%s", method, target, answer.StatusCode, status, page)
	}
	return string(page)
}

func (u *user) get(target string, status int) string {
	u.Helper()
	return u.do(http.MethodGet, target, nil, status)
}

func (u *user) post(target string, status int, field ...string) string {
	u.Helper()
	form := url.Values{"proof": {u.proof}}
	if len(field) > 0 {
		form.Set(field[0], field[1])
	}
	return u.do(http.MethodPost, target, form, status)
}

func find(page, pattern string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(page, -1) {
		found = append(found, html.UnescapeString(match[1]))
	}
	return found
}

func TestPagesOfAListingComeFromOneVersion(t *testing.T) {
	s := newSite(t, 1)
	tx, want := s.tree.Begin().Mkdir("/d", client.MkdirOptions{}), []string(nil)
	for i := range 2*pageRows + 1 {
		want = append(want, fmt.Sprintf("f%04d", i))
		tx.Put("/d/"+want[i], []byte("x"), client.PutOptions{})
	}
	s.must(tx.Commit(t.Context()))
	u, got := s.signIn(s.cluster.Admin, 200), []string(nil)
	const names = `class="entry file"[^>]*><bdi>(.*?)<`
	for next := []string{"/browse?path=/d"}; len(next) > 0; {
		page := u.get(next[0], 200)
		got, next = append(got, find(page, names)...), find(page, `id="next" href="(.*?)"`)
		s.put(fmt.Sprint("/d/late", len(got)), "")
	}
	if !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
	if got := find(u.get("/browse?path=/d&jump=f0333", 200), names); !slices.Equal(got[:2], want[333:335]) {
		t.Errorf("a jump starts with %v", got[:2])
	}
	if page := u.get("/space?path=/d&by=files", 200); !strings.Contains(page, "the rest: 344 files") {
		t.Errorf("the treemap does not account for what it leaves out:\n%s", page)
	}
}

func TestRestoreReplacesOnlyWhatWasShown(t *testing.T) {
	s := newSite(t, 1)
	old := s.put("/run/a", "old")
	s.must(s.tree.RemoveAll(t.Context(), "/run", client.Guarded{Force: true}))
	u := s.signIn(s.cluster.Admin, 200)
	review := func() string {
		return find(u.get(link("/restore", "path", "/run", "at", old), 200), `action="(restore.*?)"`)[0]
	}
	for _, unseen := range []string{"/run/b", "/run/c"} { // first where there was nothing, then into what was shown
		action := review()
		s.put(unseen, "")
		u.post(action, http.StatusConflict)
		s.expect(unseen, true)
	}
	u.post(review(), 200)
	s.expect("/run/a", true)
	s.expect("/run/b", false)
}

func TestAChangeNeedsProofAndAGuard(t *testing.T) {
	s := newSite(t, 1)
	seen := s.put("/run/a", "")
	u := s.signIn(s.cluster.Admin, 200)
	u.post("/delete?path=/run", http.StatusBadRequest)
	u.post("/delete?path=/run&seen=0", http.StatusBadRequest)
	for _, proof := range []string{"", s.signIn(s.cluster.Admin, 200).proof} {
		u.proof = proof
		u.post(link("/delete", "path", "/run", "seen", seen), http.StatusForbidden)
	}
	s.expect("/run", true)
}

func TestASessionHasItsTokensRightsAndNoMore(t *testing.T) {
	s := newSite(t, 1)
	s.put("/brain/secret", "x")
	s.put("/brain/gone/secret", "x")
	s.must(s.tree.RemoveAll(t.Context(), "/brain/gone", client.Guarded{Force: true}))
	seen := s.put("/liver/a", "x")
	s.must(s.tree.NameDirectory(t.Context(), "secret", "/brain", 0))
	s.must(s.tree.NameVersion(t.Context(), "secret-whole", 0))
	token, err := admin.Of(s.tree).CreateToken(t.Context(), "liver", admin.TokenOptions{Grants: []*admin.Grant{{Path: "/liver", Read: true}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, wrong := range []string{"", "x", token.Bearer() + "A", token.Bearer() + "\r\nA", "\x00\xff", strings.Repeat("é", 2000)} {
		if page := s.signIn(wrong, http.StatusForbidden).get(homes+"guess/browse", 200); !strings.Contains(page, `name="token"`) {
			t.Errorf("%q got in", wrong)
		}
	}
	u := s.signIn(token.Bearer(), 200)
	for target, status := range map[string]int{
		"/": 200, "/browse?path=/liver": 200, "/space?path=/liver": 200, "/trash": 200, "/download?path=/liver/a": 200,
		"/browse": 200, "/space": 200, "/diff?from=1": 200, "/versions": 200,
		"/browse?path=/": 403, "/browse?path=/brain": 403, "/space?path=/": 403, "/diff?from=1&path=/": 403, "/delete?path=/brain": 403,
	} {
		if page := u.get(target, status); strings.Contains(page, "secret") || strings.Contains(page, "gone") || strings.Contains(page, token.GetSecret()) {
			t.Errorf("%s tells too much:\n%s", target, page)
		}
	}
	u.post("/name-version?path=/liver", http.StatusForbidden, "name", "mine")
	u.get("/download?path=/brain/secret", http.StatusForbidden)
	u.post(link("/delete", "path", "/liver/a", "seen", seen), http.StatusForbidden)

	if _, err := admin.Of(s.tree).RevokeToken(t.Context(), "liver"); err != nil {
		t.Fatal(err)
	}
	u.get("/browse?path=/liver", http.StatusForbidden)
	u.get("/live", http.StatusForbidden)
	s.signIn(token.Bearer(), http.StatusForbidden)
}

func TestASessionNeedsBothItsCookieAndItsHome(t *testing.T) {
	s := newSite(t, 1)
	u, other := s.signIn(s.cluster.Admin, 200), s.signIn(s.cluster.Admin, 200)
	own, _ := url.Parse(u.home + "/")
	foreign, _ := url.Parse(other.home + "/")
	cookies := u.http.Jar.Cookies(own)
	if u.home = other.home; len(cookies) != 1 || !strings.Contains(u.get("/browse", 200), `name="token"`) {
		t.Errorf("a home lets in without its cookie; the cookies are %v", cookies)
	}
	if u.http.Jar.SetCookies(foreign, cookies); !strings.Contains(u.get("/browse", 200), `name="token"`) {
		t.Error("a cookie lets in to another's home")
	}
}

func TestOnlyStaticFilesAreServedAsTheyAre(t *testing.T) {
	console := New(Config{})
	for target, status := range map[string]int{
		"/static/console.css": 200, "/static/..%2ftemplates%2fframe.html": 404, "/static/%2e%2e%2ftemplates%2ffiles.html": 404,
	} {
		answer := httptest.NewRecorder()
		if console.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)); answer.Code != status {
			t.Errorf("%s: %d, want %d", target, answer.Code, status)
		}
	}
}

func TestHealthIsShownWithoutAQuorum(t *testing.T) {
	s := newSite(t, 3)
	s.cluster.Kill(1)
	s.cluster.Kill(2)
	if page := s.signIn(s.cluster.Admin, 200).get("/live", 200); !strings.Contains(page, "No quorum") || !strings.Contains(page, "Start the missing members") {
		t.Error(page)
	}
}

func TestOneTokenCannotPushOthersOut(t *testing.T) {
	var all sessions
	defer all.endAll()
	other := all.begin(client.Config{Token: "other"})
	for range maxSessions {
		all.begin(client.Config{Token: "greedy"})
	}
	if all.find(other.id) == nil || len(all.all) != maxPerToken+1 {
		t.Errorf("%d sessions, and the other's is %v", len(all.all), all.find(other.id))
	}
}
