package console

import (
	"io"
	"net/http"
	"net/url"
	"testing"

	"github.com/coppicefs/coppice/client"
)

// A file whose directory has gone comes back, with that directory.
func TestARestoreThatIsOfferedWorksWithoutTheParent(t *testing.T) {
	s := newSite(t, 1)
	old := s.put("/runs/42/result", "months of work")
	s.must(s.tree.RemoveAll(t.Context(), "/runs/42", client.Guarded{Force: true}))
	u := s.signIn(s.cluster.Admin, http.StatusOK)

	review, err := u.http.Get(u.home + link("/restore", "path", "/runs/42/result", "at", old))
	if err != nil {
		t.Fatal(err)
	}
	defer review.Body.Close()
	page, _ := io.ReadAll(review.Body)
	actions := find(string(page), `method="post" action="(restore.*?)"`)
	if len(actions) == 0 {
		t.Fatalf("no restore is offered:\n%s", page)
	}
	answer, err := u.http.PostForm(u.home+"/"+actions[0], url.Values{"proof": {u.proof}})
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if _, err := s.tree.Stat(t.Context(), "/runs/42/result"); err != nil {
		t.Errorf("the page said that the file would come back, and its button gave %s: %v", answer.Status, err)
	}
}
