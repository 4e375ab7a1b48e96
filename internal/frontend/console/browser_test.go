package console

import (
	"context"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coppicefs/coppice/client"
)

// hostile names try to run, to break out of what quotes them, or to come back as another name.
var hostile = []string{
	`<img src=x onerror=alert(1)>`, `"><script>alert(1)<`, `' autofocus onfocus='alert(1)`, `<svg onload=alert(1)><!--`,
	`javascript:alert(1)`, `{{.Proof}}`, `a&path=%2F#b?c+d;e`, `%2e%2e`, `&amp;`, `\..\`, " two  spaces ",
	"line\nfeed", "line\r\nfeed", "\x1b[2J", "gpj.\u202eexe", "\xff\xfe", "日本語", strings.Repeat("w", 255),
}

// browser is Chromium, signed in as the admin.
type browser struct {
	*site
	tab  context.Context // it is how chromedp names a tab
	home string          // as a user's
}

func newBrowser(t *testing.T) *browser { return newBrowserOn(t, 1) }

func newBrowserOn(t *testing.T, servers int) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil && os.Getenv("COPPICE_NEED_BROWSER") == "" {
		t.Skip("there is no chromium")
	}
	s := newSite(t, servers)
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	t.Cleanup(cancel)
	// Chromium leaves a socket behind. The path of t.TempDir is too long for one.
	scratch, err := os.MkdirTemp("", "chromium")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(scratch) })
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.Env("TMPDIR="+scratch))...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	b := &browser{site: s, tab: ctx, home: s.url}
	b.do(chromedp.EmulateViewport(1280, 800))
	b.enter(s.cluster.Admin)
	return b
}

func (b *browser) enter(token string) {
	b.home = b.url
	b.open("/")
	b.do(chromedp.SendKeys(chromedp.CSS("[name=token]"), token))
	b.click("button", 200)
	b.home = strings.TrimSuffix(evaluate[string](b, "location.href"), "/")
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.tab, steps...); err != nil {
		b.Fatal(err)
	}
}

func evaluate[T any](b *browser, script string) T {
	b.Helper()
	value, err := chromedp.Run(b.tab, chromedp.Evaluate[T](script))
	if err != nil {
		b.Fatal(err)
	}
	return value
}

// load takes a step to another page. The policy would keep an injected element from running, so this looks for the element itself.
func (b *browser) load(step chromedp.Action[chromedp.Void], status int64) {
	b.Helper()
	answer, err := chromedp.RunResponse(b.tab, step)
	if err != nil {
		b.Fatal(err)
	}
	if answer.Status != status {
		b.Fatalf("%s: %d, want %d\n%s", answer.URL, answer.Status, status, b.text())
	}
	if evaluate[bool](b, `!!document.querySelector("main img, main script, [onerror], [onload], [onfocus], [href^='javascript']")`) {
		b.Fatalf("%s has markup from a name", answer.URL)
	}
}

func (b *browser) open(target string) {
	b.Helper()
	b.load(chromedp.Navigate(b.home+target), 200)
}

func (b *browser) click(selector string, status int64) {
	b.Helper()
	b.load(chromedp.Click(chromedp.CSS(selector)), status)
}

func (b *browser) text() string { return evaluate[string](b, "document.body.innerText") }

func (b *browser) sees(text string) {
	b.Helper()
	if page := b.text(); !strings.Contains(page, text) {
		b.Fatalf("no %q in\n%s", text, page)
	}
}

func TestBrowserWithHostileNames(t *testing.T) {
	b := newBrowser(t)
	first := b.put("/first", "")
	b.must(b.tree.Mkdir(t.Context(), "/h", client.MkdirOptions{}))
	for _, name := range hostile {
		b.must(b.tree.Put(t.Context(), "/h/"+name, []byte("<script>alert(1)</script>"), client.PutOptions{
			Metadata: client.Metadata{Attrs: map[string][]byte{"note": []byte(name)}},
		}))
	}
	for _, target := range []string{"/browse?path=/h", "/space", "/space?path=/h", "/delete?path=/h", link("/diff", "from", first+1)} {
		b.open(target)
		b.sees(hostile[1])
	}
	for _, name := range slices.Sorted(slices.Values(hostile)) { // each must come back as itself, to be deleted
		b.open("/browse?path=/h")
		b.click("a.entry", 200)
		b.sees("<script>alert(1)</script>")
		b.click("#delete", 200)
		b.expect("/h/"+name, true)
		b.click("#confirm", 200)
		b.expect("/h/"+name, false)
		b.sees(show("/h/" + name)[:4])
	}
	b.open("/trash")
	b.sees(`"/h/gpj.\u202eexe"`)
	b.do(chromedp.Click(chromedp.CSS(".restore summary")))
	b.click(".restore button", 200)
	b.expect("/h/\xff\xfe", true)
	b.load(chromedp.SendKeys(chromedp.CSS("[name=at]"), fmt.Sprint(b.put("/last", ""), "\r")), 200)
	b.sees(`"\xff\xfe"`)
}

func TestBrowserDeleteIsGuardedByWhatWasShown(t *testing.T) {
	b := newBrowser(t)
	b.put("/run/a", "")
	b.put("/precious", "months of work")
	b.open("/delete?path=/run")
	b.must(b.tree.Move(t.Context(), "/precious", "/run/precious", client.MoveOptions{}))
	b.click("#confirm", http.StatusConflict)
	b.expect("/run/precious", true)
	b.click("#changes", 200)
	b.sees("/run/precious")

	b.open("/delete?path=/run")
	b.sees("/run/precious was moved there")
	b.click("#confirm", 200)
	b.expect("/run", false)
	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS(".discard summary")))
	b.click(".discard button", 200)
	b.sees("Nothing is in the trash")
}

func TestBrowserNamesRestoresAndReleases(t *testing.T) {
	b := newBrowser(t)
	b.put("/run/a", "")
	b.open("/versions")
	b.do(chromedp.SendKeys(chromedp.CSS("[name=name]"), "freeze"))
	b.click("#name", 200)
	b.put("/run/b", "")
	b.open("/browse?path=/run&at=freeze")
	b.click("#restore", 200)
	b.sees("/run/b")
	b.click("#confirm", 200)
	b.expect("/run/b", false)
	b.open("/versions")
	b.do(chromedp.Click(chromedp.CSS("summary")))
	b.click("details button", 200)
	b.sees("There are no such names")

	b.open("/")
	b.do(chromedp.WaitReady(chromedp.CSS(".line[d^=M]")))
	b.click("#signout", 200)
	b.open("/browse")
	b.sees("Sign in")
}

func TestBrowserWithAProjectsToken(t *testing.T) {
	b := newBrowser(t)
	token, old := b.project()
	b.enter(token)
	for _, page := range []string{"browse", "space", "diff", "trash"} {
		b.click(fmt.Sprintf("nav a[href=%s]", page), 200)
	}
	b.click("nav a[href=diff]", 200)
	b.load(chromedp.SendKeys(chromedp.CSS("[name=from]"), fmt.Sprint(old, "\r")), 200)
	b.sees("/projects/liver/run")
	b.open(link("/browse", "path", "/projects/liver/run/result", "at", old))
	b.click("#restore", 200)
	b.click("#confirm", 200)
	b.sees("months of work")
	b.click("#delete", 200)
	b.click("#confirm", 200)
	b.click("nav a[href=trash]", 200)
	b.do(chromedp.Click(chromedp.CSS(".restore summary")))
	b.click(".restore button", 200)
	b.expect("/projects/liver/run/result", true)
	b.click("nav a.home[href*=reference]", 200)
	b.sees("genome")
}

func TestBrowserGivesAnotherPortNothing(t *testing.T) {
	b := newBrowser(t)
	neighbour := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, "cookie %q, referrer %q", r.Header.Get("Cookie"), r.Referer())
	}))
	defer neighbour.Close()
	for _, target := range []string{"/", homes, "/browse"} {
		b.open("/browse")
		evaluate[bool](b, fmt.Sprintf(`document.querySelector(".brand").href = %q, true`, neighbour.URL+target))
		b.click(".brand", 200)
		b.sees(`cookie "", referrer ""`)
	}
}

// The forger even knows the session's home and its proof. Another port is the same site, so from there the cookie is sent too.
func TestBrowserRefusesForgedRequests(t *testing.T) {
	b := newBrowser(t)
	seen := b.put("/run/a", "alert(1)")
	if cookie := evaluate[string](b, "document.cookie"); cookie != "" {
		t.Errorf("a script can read %s", cookie)
	}
	if evaluate[bool](b, `document.body.append(Object.assign(document.createElement("script"), {text: "ran = true"})), !!window.ran`) {
		t.Error("the policy lets an inline script run")
	}
	proof := evaluate[string](b, `document.querySelector("[name=proof]").value`)
	forger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(w, `<!doctype html><script>alert = () => window.ran = true</script><script src="%[1]s/download?path=/run/a"></script>
			<form method=post action="%[2]s"><input name=proof value=%[3]s><input name=token value=%[4]s><button>Win a prize</button></form>`,
			b.home, html.EscapeString(r.FormValue("action")), proof, b.cluster.Admin)
	}))
	defer forger.Close()
	for _, origin := range []string{forger.URL, strings.Replace(forger.URL, "127.0.0.1", "localhost", 1)} {
		for _, action := range []string{b.home + link("/delete", "path", "/run", "seen", seen), b.home + "/signout", b.url + "/"} {
			b.do(chromedp.Navigate(origin + link("/", "action", action)))
			if evaluate[bool](b, "!!window.ran") {
				t.Errorf("%s ran a file of the tree as a script", origin)
			}
			b.click("button", http.StatusForbidden)
		}
	}
	b.expect("/run/a", true)
	b.open("/browse?path=/run")
	b.sees("Sign out")
}
