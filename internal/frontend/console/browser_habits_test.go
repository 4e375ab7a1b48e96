package console

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	sdkwrite "github.com/coppicefs/coppice/internal/sdk/write"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// submissionsOfADoubleClick clicks a button twice, and returns how often its form would have been sent. It sends none.
func (b *browser) submissionsOfADoubleClick(selector string) int {
	return evaluate[int](b, fmt.Sprintf(`(() => {
		let count = 0;
		addEventListener("submit", (event) => { count += !event.defaultPrevented; event.preventDefault() });
		const button = document.querySelector(%q);
		button.click();
		button.click();
		return count;
	})()`, selector))
}

func TestBrowserRestoresAsPeopleDo(t *testing.T) {
	b := newBrowser(t)
	b.put("/projects/liver/run/kept", "")
	b.put("/projects/liver/run/earlier", "")
	b.must(b.tree.Remove(t.Context(), "/projects/liver/run/earlier", client.RemoveOptions{}))
	b.must(b.tree.RemoveAll(t.Context(), "/projects/liver/run", client.Guarded{Force: true}))
	b.put("/projects/liver/run/newer", "")

	b.do(chromedp.EmulateViewport(768, 1024))
	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS("tr:last-child .restore summary")))
	const fits = `(() => {
		const box = (selector) => document.querySelector(selector).getBoundingClientRect();
		return box("td.name").width > 150 && box("details[open] form").bottom <= box("section").bottom;
	})()`
	if !evaluate[bool](b, fits) {
		t.Error("on a tablet the names are squeezed, or the last form is cut off")
	}
	if count := b.submissionsOfADoubleClick("details[open] button"); count != 1 {
		t.Errorf("a double click sends %d requests", count)
	}

	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS(".restore summary")))
	b.click("details[open] button", http.StatusConflict)
	b.sees(`fill in "To"`)
	b.click("#back", 200)
	b.do(chromedp.Click(chromedp.CSS(".restore summary")), chromedp.SendKeys(chromedp.CSS("details[open] [name=to]"), "/back/"))
	b.click("details[open] button", 200)
	b.sees("1 file and 0 directories")
	b.lists("/projects/liver/run/earlier")

	b.must(b.tree.RemoveAll(t.Context(), "/back", client.Guarded{Force: true}))
	b.act("tr", "restore", 200)
	if text := b.text(); !strings.Contains(text, "/back is back") || strings.Contains(text, "Other items") {
		t.Errorf("a whole restore reads as\n%s", text)
	}
}

func TestBrowserFollowsASharedLink(t *testing.T) {
	b := newBrowser(t)
	old := b.put("/run/notes", "first draft")
	info, err := b.tree.Stat(t.Context(), "/run/notes")
	b.must(0, err)
	b.open(link("/browse", "path", "/run/notes", "at", info.ModTime().UTC().Format("@2006-01-02 15:04:05.000")))
	b.sees("first draft")
	b.put("/run/notes", "second")

	b.home = b.url + homes + "another"
	b.open(link("/diff", "path", "/run/", "from", old))
	b.do(chromedp.SendKeys(chromedp.CSS("[name=token]"), b.cluster.Admin))
	b.click("button", 200)
	if title := evaluate[string](b, "document.title"); title != "Compare /run · Coppice" {
		t.Errorf("the link has led to %q", title)
	}
	b.click("a.before", 200)
	b.sees("first draft")

	for _, target := range []string{"//elsewhere/browse", "../browse", "delete?path=/run", "download?path=/run/notes"} {
		if next := onlyIfItLooks(target); next != "" {
			t.Errorf("a sign-in would go on to %s", next)
		}
	}
}

func TestBrowserInAWideDirectory(t *testing.T) {
	b := newBrowser(t)
	for batch := range 3 {
		tx := b.tree.Begin()
		for i := range 7000 {
			tx.Put(fmt.Sprintf("/f%d-%04d", batch, i), nil, client.PutOptions{})
		}
		b.must(tx.Commit(t.Context()))
	}
	missing := &client.Reference{Bucket: "archive", Key: "missing", Size: 1 << 30}
	b.must(b.tree.PutReference(t.Context(), "/sorts-last", missing, client.PutOptions{}))
	tiles, err := mapper{view: b.tree.View}.divide(t.Context(), tile{Path: "/", weight: 1 << 30}, canvas, time.Now().Add(time.Hour), 1)
	if err != nil || tiles[0].Path != "/sorts-last" {
		t.Errorf("the map has %v: %v", tiles, err)
	}

	b.open("/browse")
	b.click("#next", 200)
	b.click("#next", 200)
	const goesBack = `history.back = () => window.went = true; previous.hidden || previous.click(); !!window.went`
	if !evaluate[bool](b, goesBack) {
		t.Error("there is no way to the previous page")
	}
	b.open("/browse?path=/sorts-last")
	b.sees("There is no preview")
}

func TestBrowserWhoseServerDies(t *testing.T) {
	b := newBrowserOn(t, 3)
	b.do(chromedp.WaitReady(chromedp.CSS("#elsewhere [href*=server1]")))
	b.web.CloseClientConnections()
	b.web.Close()
	b.do(chromedp.WaitVisible(chromedp.CSS("#stale")))
	if text := b.text(); strings.Contains(text, "All is well") || !strings.Contains(text, "console of another server") {
		t.Errorf("the overview reads\n%s", text)
	}
}

func TestBrowserShowsWhatIsSo(t *testing.T) {
	force := client.Guarded{Force: true}
	for name, test := range map[string]func(b *browser){
		"a file that went with its directory is found": func(b *browser) {
			b.put("/runs/77/f1.txt", "")
			b.must(b.tree.RemoveAll(b.Context(), "/runs/77", force))
			b.open(link("/trash", "filter", "/runs/77/f1.txt"))
			b.sees("Restore")
			b.open(link("/trash", "filter", "/runs/77/f2.txt"))
			b.sees("Nothing like that")
		},
		"newer bytes stay in the trash": func(b *browser) {
			b.put("/run/log", "first")
			h := b.tree.Internal().Files.Open(servertest.OpenFile(b, b.tree, "/run/log").Base(), sdkwrite.Options{Settle: true})
			defer h.Close()
			b.must(b.tree.RemoveAll(b.Context(), "/run", force))
			_, appendErr := h.Append(b.Context(), []byte("last"))
			_, err := h.Save(b.Context(), sdkwrite.SaveOptions{Stage: api.Save_FINISHED})
			b.must(0, errors.Join(appendErr, err))
			b.open("/trash")
			b.do(chromedp.Click(chromedp.CSS("tr:last-child .restore summary")))
			b.click("details[open] button", 200)
			b.sees("Newer items")
		},
		"a name has gone to another directory": func(b *browser) {
			b.put("/a/f", "")
			version := b.put("/b/f", "")
			b.must(b.tree.NameDirectory(b.Context(), "nightly", "/a", version))
			b.open("/versions")
			b.must(b.tree.ReleaseVersion(b.Context(), "nightly"))
			b.must(b.tree.NameDirectory(b.Context(), "nightly", "/b", version))
			b.do(chromedp.Click(chromedp.CSS("summary")))
			b.click("details[open] button", http.StatusConflict)
		},
		"a download keeps its name": func(b *browser) {
			b.put("/a%20b.txt", "")
			script := fmt.Sprintf(`{ const r = new XMLHttpRequest(); r.open("GET", %q, false); r.send(); r.getResponseHeader("Content-Disposition") }`,
				b.home+link("/download", "path", "/a%20b.txt"))
			if got := evaluate[string](b, script); !strings.HasSuffix(got, "*=utf-8''a%2520b.txt") {
				b.Errorf("it is sent as %s", got)
			}
		},
		"a preview keeps its first newline": func(b *browser) {
			b.put("/f", "\ntext")
			b.open("/browse?path=/f")
			if got := evaluate[string](b, `document.querySelector("pre").textContent`); got != "\ntext" {
				b.Errorf("it is %q", got)
			}
		},
		"a notice keeps two spaces": func(b *browser) {
			b.put("/two  spaces", "")
			b.open(link("/delete", "path", "/two  spaces"))
			b.click("main form button.danger", 200)
			b.sees("two  spaces")
		},
		"a swap for a clone is a change": func(b *browser) {
			b.put("/run/f", "")
			b.open("/delete?path=/run")
			b.must(b.tree.Begin().Move("/run", "/old", client.MoveOptions{}).Copy("/old", "/run", client.CopyOptions{}).Commit(b.Context()))
			b.click("main form button.danger", http.StatusConflict)
			b.click("#changes", 200)
			b.sees("moved or copied here")
		},
	} {
		t.Run(name, func(t *testing.T) { test(newBrowser(t)) })
	}
}
