package console

import (
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/lab/known"
)

func TestThePreviewOfALongFileDoesNotPassForAllOfIt(t *testing.T) {
	known.Bug(t)
	s := newSite(t, 1)
	s.put("/log", strings.Repeat("step ok\n", 6000)+"step FAILED\n")
	page := s.signIn(s.cluster.Admin, http.StatusOK).get("/browse?path=/log", http.StatusOK)
	_, main, _ := strings.Cut(page, "<main>")
	text := regexp.MustCompile(`<[^>]*>`).ReplaceAllString(main, " ")
	admits := regexp.MustCompile(`(?i)\b(first|only|start|beginning|more|rest|cut|truncated|preview)\b`)
	if strings.Contains(text, "step ok") && !strings.Contains(text, "step FAILED") && !admits.MatchString(text) {
		t.Error("the page shows the start of the file, and nothing says that it goes on")
	}
}
