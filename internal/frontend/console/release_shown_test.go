package console

import (
	"net/http"
	"net/url"
	"testing"
)

// A name such as "nightly" is released and given anew by a script, while somebody has the page of versions open.
func TestReleaseTakesOnlyTheVersionThatWasShown(t *testing.T) {
	s := newSite(t, 1)
	s.put("/result", "monday")
	s.must(s.tree.NameVersion(t.Context(), "nightly", 0))
	u := s.signIn(s.cluster.Admin, http.StatusOK)
	action := find(u.get("/versions", http.StatusOK), `action="(release-version.*?)"`)[0]

	s.must(s.tree.ReleaseVersion(t.Context(), "nightly"))
	s.put("/result", "tuesday")
	s.must(s.tree.NameVersion(t.Context(), "nightly", 0))

	answer, err := u.http.PostForm(u.home+"/"+action, url.Values{"proof": {u.proof}})
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusConflict {
		t.Errorf("the answer is %s", answer.Status)
	}
	if _, err := s.tree.ParseView("nightly").Stat(t.Context(), "/result"); err != nil {
		t.Errorf("the button beside Monday's version has released Tuesday's: %v", err)
	}
}
