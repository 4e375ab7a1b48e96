package console

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/coppicefs/coppice/client"
)

func (b *browser) fill(name, text string) {
	b.Helper()
	b.do(chromedp.SendKeys(chromedp.CSS("main [name="+name+"]"), text))
}

// submit types into a field, and presses Enter.
func (b *browser) submit(name, text string, status int64) {
	b.Helper()
	b.load(chromedp.SendKeys(chromedp.CSS("main [name="+name+"]"), text+"\r"), status)
}

func (b *browser) keeps(name, dir string) {
	b.Helper()
	for named, err := range b.tree.Versions(b.Context()) {
		if b.must(0, err); named.GetName() == name && named.GetPath() == dir {
			return
		}
	}
	b.Fatalf("%q does not keep %q", name, dir)
}

func TestBrowserNamesOneDirectory(t *testing.T) {
	b := newBrowser(t)
	token, old := b.project()
	b.enter(token)
	odd, paper := "/projects/liver/"+hostile[0]+"\r\n\xff", hostile[1]
	b.put(odd+"/calls", "")

	b.open(link("/browse", "path", odd))
	b.click("#keep", 200)
	b.submit("name", paper, 200)
	b.keeps(paper, odd)
	b.sees(paper)

	b.open(link("/browse", "path", "/projects/liver/run", "at", old))
	b.click("#keep", 200)
	b.submit("name", "former", 200)
	b.keeps("former", "/projects/liver/run")

	b.fill("path", "/projects/brain")
	b.submit("name", "theirs", http.StatusForbidden)
	b.click("nav a[href=versions]", 200)
	b.fill("path", "/projects/liver/")
	b.submit("name", "project", 200)
	b.keeps("project", "/projects/liver")

	// Above the directory, a name shows neither totals nor rows, and offers no restore.
	for _, page := range []string{"/space", "/restore", "/browse"} {
		b.load(chromedp.Navigate(b.home+link(page, "path", "/projects/liver", "at", paper)), http.StatusGone)
		b.sees(paper + " keeps only")
	}
	b.click("a.kept", 200)
	b.sees("calls")

	b.put(odd+"/later", "")
	b.put("/projects/liver/beside", "")
	b.click("nav a[href=diff]", 200)
	b.submit("from", paper, 200)
	if text := b.text(); !strings.Contains(text, "/later") || strings.Contains(text, "beside") {
		t.Errorf("the changes since a directory was named are\n%s", text)
	}

	b.open("/versions?filter=former")
	b.do(chromedp.Click(chromedp.CSS("summary")))
	b.click("details[open] button", 200)
	b.sees("former is released")
}

func TestBrowserUndoesADeleteOfSingleFiles(t *testing.T) {
	b := newBrowser(t)
	token, _ := b.project()
	b.enter(token)
	const run = "/projects/liver/rerun"
	b.put(run+"/a", "")
	b.put(run+"/sub/b", "")
	removal := b.tree.Begin() // One commit has no pause in it, however slow the machine is.
	for _, name := range []string{"/a", "/sub/b", "/sub", ""} {
		removal.Remove(run+name, client.RemoveOptions{})
	}
	b.must(removal.Commit(t.Context()))

	// A directory that has taken the place gets nothing mixed into it.
	b.put(run+"/newer", "")
	b.do(chromedp.EmulateViewport(375, 667))
	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS(".restore summary")))
	const fits = `[...document.querySelectorAll(".restore summary, details[open] button")].every((e) => e.getBoundingClientRect().right <= 375)
		&& document.querySelector("section").scrollLeft === 0`
	if !evaluate[bool](b, fits) {
		t.Error("on a phone, Restore is off the screen")
	}
	b.click("details[open] button", http.StatusConflict)
	b.expect(run+"/a", false)
	b.must(b.tree.Move(t.Context(), run, run+"2", client.MoveOptions{}))

	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS(".restore summary")))
	b.click("details[open] button", 200)
	b.sees("2 files and 1 directory")
	b.sees("4 items")

	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS(".restore summary")))
	_, err := b.tree.RestorePath(t.Context(), "/projects/liver/run", client.RestoreOptions{})
	b.must(0, err)
	b.click("details[open] button", http.StatusNotFound)
	b.sees("no longer in the trash")
}

func TestBrowserFindsItsWayBack(t *testing.T) {
	b := newBrowser(t)
	old := b.put("/run/a", "ACGT")
	for i, change := range []string{"/delete?path=/run", link("/restore", "path", "/run", "at", old)} {
		b.open(change)
		heading := evaluate[string](b, `document.querySelector("h1").innerText`)
		b.put(fmt.Sprint("/run/unseen", i), "")
		b.click("#confirm", http.StatusConflict)
		b.click("#changes", 200)
		b.load(chromedp.NavigateBack(), http.StatusConflict)
		b.sees("nothing was done")
		b.click("#changes", 200)
		b.click("#again", 200)
		b.sees(heading)
	}

	b.open("/space?by=files")
	b.submit("at", fmt.Sprint(old), 200)
	if by := evaluate[string](b, `document.querySelector("a.primary").innerText`); by != "By files" {
		t.Errorf("a version has changed the map to %q", by)
	}

	b.home = b.url
	b.open("/?next=trash")
	b.do(chromedp.WaitVisible(chromedp.CSS("#resume")))
	b.click("#resume", 200)
	b.sees("Nothing is in the trash")
}

func TestNamesAreShownAsTheyAreSpelt(t *testing.T) {
	for name, asItIs := range map[string]bool{
		"نمونه\u200cها": true, "解析\u3000結果": true, "👩\u200d🔬": true,
		"run\u200c7": false, "\u200cها": false, "ها\u200c\u200c": false, "ها\u202e": false, "a\u00a0b": false,
	} {
		if got := show(name); (got == name) != asItIs {
			t.Errorf("%+q is shown as %s", name, got)
		}
	}
	if got := attachment("caf\xe9.vcf"); got != "attachment; filename=caf_.vcf" {
		t.Errorf("a name that is not UTF-8 is sent as %s", got)
	}
}
