package console

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// project returns a project's token, and a version that has a run which has since been deleted.
func (s *site) project() (token string, old uint64) {
	s.put("/reference/genome", "ACGT")
	s.put("/projects/brain/secret", "x")
	s.put("/projects/liver/notes", "x")
	old = s.put("/projects/liver/run/result", "months of work")
	s.must(s.tree.RemoveAll(s.Context(), "/projects/liver/run", client.Guarded{Force: true}))
	credential, err := admin.Of(s.tree).CreateToken(s.Context(), "liver", admin.TokenOptions{Grants: []*admin.Grant{
		{Path: "/reference", Read: true}, {Path: "/projects/liver", Read: true, Write: true, Delete: true},
	}})
	if err != nil {
		s.Fatal(err)
	}
	return credential.Bearer(), old
}

func TestAProjectsTokenIsOfferedNothingThatIsDenied(t *testing.T) {
	s := newSite(t, 1)
	token, old := s.project()
	s.must(s.tree.NameDirectory(t.Context(), "own", "/projects/liver/run", old))
	s.must(s.tree.NameDirectory(t.Context(), "shared", "/reference", old))
	u := s.signIn(token, http.StatusOK)
	u.get("/browse", http.StatusOK)                                     // The overview does not wait long to learn the token's rights.
	newest := regexp.MustCompile(`<a [^>]*>(Go to the newest|Cancel)<`) // A path need not exist any more.
	seen, offered := map[string]bool{}, ""
	next := []string{"./", link("browse", "at", old), link("browse", "path", "/reference", "at", old), link("diff", "from", old)}
	for ; len(next) > 0; next = next[1:] {
		if seen[next[0]] || strings.HasPrefix(next[0], "/static/") {
			continue
		}
		seen[next[0]] = true
		page := u.get(strings.TrimPrefix(next[0], "./"), http.StatusOK)
		page = newest.ReplaceAllString(page, "")
		next = append(next, find(page, `<a [^>]*href="(.*?)"`)...)
		offered += strings.Join(find(page, `method="post" action="(.*?)"`), " ") + " "
	}
	for action, want := range map[string]bool{
		"restore-trash": true, "liver%2Fnotes&seen": true, "liver%2Frun&seen": true,
		"name-version?path=%2Fprojects%2Fliver ": true, "name=own&": true,
		"discard-trash": false, "reference": false, "liver&": false, "name-version?path=%2F ": false, "name=shared&": false,
	} {
		if strings.Contains(offered, action) != want {
			t.Errorf("%q should be offered: %v, but the forms are %s", action, want, offered)
		}
	}
}

func TestARestoreFromTheTrashSaysWhatItLeftThere(t *testing.T) {
	s := newSite(t, 1)
	token, _ := s.project()
	s.put("/projects/liver/rerun/result", "months of work")
	// The file and its directory are two removals, since two tokens make them.
	s.signIn(token, http.StatusOK).post(link("/delete", "path", "/projects/liver/rerun/result", "seen", s.tree.Seen()), http.StatusOK)
	s.must(s.tree.Remove(t.Context(), "/projects/liver/rerun", client.RemoveOptions{}))
	u := s.signIn(s.cluster.Admin, http.StatusOK)
	for _, left := range []bool{true, false} {
		newest := find(u.get("/trash", http.StatusOK), `action="(restore-trash.*?)"`)[0]
		if page := u.post(newest, http.StatusOK); strings.Contains(page, "are still there") != left {
			t.Errorf("something is left: %v, but the page is\n%s", left, page)
		}
	}
}

func TestATokensRequestsAreBoundedAcrossItsSessions(t *testing.T) {
	var all sessions
	var leave func()
	for range maxVisits {
		leave, _ = all.enter("greedy")
	}
	if _, err := all.enter("greedy"); err == nil {
		t.Error("a token has more than its share")
	}
	leave()
	for _, token := range []string{"greedy", "other"} {
		if _, err := all.enter(token); err != nil {
			t.Errorf("%s: %v", token, err)
		}
	}
}

// What has been read ahead needs no server, so a browser that trickles could keep it long after its token has ended.
func TestADownloadEndsWithItsToken(t *testing.T) {
	s := newSite(t, 1)
	token, _ := s.project()
	v := &visit{
		w: httptest.NewRecorder(), r: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil),
		session: &session{config: s.cluster.Config(token)},
	}
	var err error
	if v.client, err = v.session.connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	defer v.client.Close()
	nextPiece := func() error {
		_, err := (&delivery{visit: v, checked: time.Now().Add(-recheckEvery)}).Write([]byte("ACGT"))
		return err
	}
	if err := nextPiece(); err != nil {
		t.Fatal(err)
	}
	if _, err := admin.Of(s.tree).RevokeToken(t.Context(), "liver"); err != nil {
		t.Fatal(err)
	}
	if nextPiece() == nil {
		t.Error("the download goes on after its token was revoked")
	}
}
