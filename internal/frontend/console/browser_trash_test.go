package console

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

// removeEach removes paths as rm -r does on a mount. One commit has no pause in it, however slow the machine is.
func (b *browser) removeEach(paths ...string) {
	removal := b.tree.Begin()
	for _, path := range paths {
		removal.Remove(path, client.RemoveOptions{})
	}
	b.must(removal.Commit(b.Context()))
}

// act opens a row's form in the trash, and sends it.
func (b *browser) act(row, form string, status int64) {
	b.Helper()
	b.open("/trash")
	b.do(chromedp.Click(chromedp.CSS(row + " ." + form + " summary")))
	b.click("details[open] button", status)
}

func (b *browser) lists(paths ...string) {
	b.Helper()
	left := evaluate[string](b, `document.querySelector("#left")?.innerText ?? ""`)
	for _, path := range paths {
		if !strings.Contains(left, path) {
			b.Fatalf("%s is not listed in\n%s", path, b.text())
		}
	}
}

func TestBrowserActsOnAWholeRemovalOrListsTheRest(t *testing.T) {
	for name, test := range map[string]func(b *browser){
		"files went before their directory": func(b *browser) {
			b.removeEach("/run/a", "/run/b")
			b.must(b.tree.RemoveAll(b.Context(), "/run", client.Guarded{Force: true}))
			b.act("tr", "restore", 200)
			b.expect("/run/sub/c", true)
			b.lists("/run/a", "/run/b")
		},
		"an emptied directory is discarded": func(b *browser) {
			b.removeEach("/run/a", "/run/b", "/run/sub/c", "/run/sub", "/run")
			b.act("tr", "discard", 200)
			b.sees("Only one item")
			b.lists("/run/a", "/run/b", "/run/sub/c")
		},
		"one file came back first": func(b *browser) {
			b.removeEach("/run/a", "/run/b", "/run/sub/c", "/run/sub", "/run")
			b.act("tr:last-child", "restore", 200)
			b.act("tr", "restore", 200)
			for _, path := range []string{"/run/a", "/run/b", "/run/sub/c"} {
				b.expect(path, true)
			}
		},
		"a delete was cut short": func(b *browser) {
			tx, paths := b.tree.Begin(), []string{"/run/a"}
			for i := range pageRows {
				paths = append(paths, fmt.Sprint("/run/sub/", i))
				tx.Put(paths[i+1], nil, client.PutOptions{})
			}
			b.must(tx.Commit(b.Context()))
			b.removeEach(paths...)
			b.open("/trash")
			b.sees("cut short")
			b.click("#next", 200)
			b.sees("/run/a")
			b.submit("filter", "/run", 200)
			b.click("#undo", 200)
			b.sees("201 items")
			b.expect("/run/a", true)
		},
		"the quota is too small": func(b *browser) {
			b.removeEach("/run/a", "/run/b", "/run/sub/c", "/run/sub", "/run")
			b.must(b.tree.SetQuota(b.Context(), "/", client.Quota{Bytes: 1}))
			b.act("tr", "restore", http.StatusConflict)
			b.sees("Only a part is back")
			b.sees("quota")
			b.lists("/run/a", "/run/b", "/run/sub/c")
			b.must(b.tree.SetQuota(b.Context(), "/", client.Quota{}))
			b.click("#stays", 200)
			b.click("#undo", 200)
			b.expect("/run/a", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBrowser(t)
			for _, path := range []string{"/run/a", "/run/b", "/run/sub/c"} {
				b.put(path, "ACGT")
			}
			test(b)
		})
	}
}

func TestBrowserComparesWithANameOfASecondHome(t *testing.T) {
	b := newBrowser(t)
	b.put("/liver/a", "")
	b.put("/brain/a", "")
	grants := []*admin.Grant{{Path: "/liver", Read: true, Write: true}, {Path: "/brain", Read: true, Write: true}}
	credential, err := admin.Of(b.tree).CreateToken(t.Context(), "both", admin.TokenOptions{Grants: grants})
	b.must(0, err)
	b.enter(credential.Bearer())
	for _, dir := range []string{"brain", "liver"} {
		b.must(b.tree.NameDirectory(t.Context(), dir+"-paper", "/"+dir, 0))
		b.put("/"+dir+"/later", "")
		b.click("nav a[href=diff]", 200)
		b.submit("from", dir+"-paper", 200)
		b.sees("/" + dir + "/later")
	}
}
