package console

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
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

func TestARestoreKeepsAMissingParentPrivate(t *testing.T) {
	s := newSite(t, 1)
	private := client.Metadata{Mode: new(uint32(0o700)), Attrs: map[string][]byte{api.UIDAttr: []byte("1001")}}
	s.must(s.tree.Mkdir(t.Context(), "/home", client.MkdirOptions{Metadata: private}))
	old := s.put("/home/notes/patients", "names")
	s.must(s.tree.RemoveAll(t.Context(), "/home", client.Guarded{Force: true}))
	u := s.signIn(s.cluster.Admin, http.StatusOK)
	u.post(link("/restore", "path", "/home/notes/patients", "at", old), http.StatusOK)
	s.expect("/home/notes/patients", true)
	home, err := s.tree.Stat(t.Context(), "/home")
	if err != nil || home.Mode != 0o700 || string(home.Attrs[api.UIDAttr]) != "1001" {
		t.Errorf("/home has come back as {%v}: %v", home.Entry, err)
	}
}

func TestARestoreNamesAnUnfinishedFileThatWouldComeBack(t *testing.T) {
	s := newSite(t, 1)
	whole := s.put("/runs/42/out", "results")
	servertest.DeadWriter(t, s.tree, "/runs/42/out")
	partial := s.put("/runs/42/log", "started")
	u := s.signIn(s.cluster.Admin, http.StatusOK)
	for _, version := range []uint64{whole, partial} {
		page := u.get(link("/restore", "path", "/runs", "at", version), http.StatusOK)
		if warned := strings.Contains(page, "/runs/42/out</bdi> is unfinished"); warned != (version == partial) {
			t.Errorf("the file is unfinished in version %d, and the page for %d says:\n%s", partial, version, page)
		}
	}
}
