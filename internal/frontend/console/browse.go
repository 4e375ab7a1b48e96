package console

import (
	"cmp"
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

const (
	pageRows     = 200
	previewBytes = 32 << 10
	// recheckEvery is how often a download asks about its token. What it has read ahead needs no server, which would tell that the token has ended.
	recheckEvery = 2 * time.Second
)

type browsePage struct {
	client.Info
	Rows    []*client.Entry
	Later   bool   // this is not the first page
	Next    string // the name that the next page starts after; empty on the last
	Preview string
	Unread  bool // The file could not be read in time for a preview.
	Cut     bool // The file goes on after its preview.
}

// browse shows one entry. A directory's pages all come from the version of the
// first, which is the cursor, and each costs the same however far in it is.
func browse(v *visit) error {
	info, err := v.stat(v.parseView(cmp.Or(v.query.Get("cursor"), v.query.Get("at"))))
	if err != nil {
		return err
	}
	page, view := browsePage{Info: info}, v.client.At(info.Version)
	switch info.GetKind() {
	case api.Kind_DIRECTORY:
		err = page.list(v, view)
	case api.Kind_FILE:
		text, failure := preview(v.ctx, view, v.path())
		page.Preview, page.Unread = text, failure != nil
		page.Cut = info.GetSize() > previewBytes
	default:
	}
	if err != nil {
		return err
	}
	if v.query.Get("at") == "" {
		addWriters(v, page.Rows)
	}
	return v.render("browse", page)
}

// addWriters tells who is writing the rows of the visited directory now, which a listing of a version cannot.
// If that fails, they only show as unfinished.
func addWriters(v *visit, rows []*client.Entry) {
	var unfinished []*client.Entry
	var paths []string
	for _, row := range rows {
		if row.GetUnfinished() {
			unfinished = append(unfinished, row)
			paths = append(paths, api.Join(v.path(), row.GetName()))
		}
	}
	infos, _ := v.client.StatAll(v.ctx, paths)
	for i, info := range infos {
		unfinished[i].Writer = info.GetWriter()
	}
}

func (p *browsePage) list(v *visit, view client.View) error {
	jump := v.query.Get("jump")
	after := cmp.Or(jump, v.query.Get("after"))
	if api.CheckName(jump) == nil { // a listing starts after a name, and a jump at it
		if info, err := view.Stat(v.ctx, api.Join(v.path(), jump)); err == nil {
			p.Rows = append(p.Rows, info.Entry)
		}
	}
	rows, err := entries(v.ctx, view, v.path(), client.ListOptions{After: after, Limit: pageRows + 1})
	if p.Rows, p.Later = append(p.Rows, rows...), after != ""; len(p.Rows) > pageRows {
		p.Rows, p.Next = p.Rows[:pageRows], p.Rows[pageRows-1].GetName()
	}
	return err
}

func entries(ctx context.Context, view client.View, dir string, o client.ListOptions) (all []*client.Entry, _ error) {
	for page, err := range view.Pages(ctx, dir, o) {
		if err != nil {
			return nil, err
		}
		all = append(all, page.GetEntries()...)
	}
	return all, nil
}

// preview returns the start of a file, or nothing if that is not text. It fails if that does not come soon.
func preview(ctx context.Context, view client.View, name string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	file, err := view.WithUnfinished().Open(ctx, name)
	if err != nil {
		return "", err
	}
	defer file.Close()
	head := make([]byte, previewBytes)
	n, err := file.ReadAt(head, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	if !strings.HasPrefix(http.DetectContentType(head[:n]), "text/") {
		return "", nil
	}
	return strings.ToValidUTF8(string(head[:n]), string(utf8.RuneError)), nil
}

// download may take any time. Should it break off, the length tells the browser so.
func download(v *visit) error {
	view := v.view()
	if v.query.Has("unfinished") {
		view = view.WithUnfinished()
	}
	file, err := view.Open(v.r.Context(), v.path())
	if err != nil {
		return err
	}
	defer file.Close()
	h := v.w.Header()
	h.Set("Content-Type", "application/octet-stream")
	h.Set("Content-Disposition", attachment(path.Base(v.path())))
	h.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	h.Set("Content-Length", strconv.FormatInt(file.Size(), 10))
	// WriteTo would keep a whole buffer of the file, outside the budget, for as long as the browser stalls.
	if _, err := io.Copy(&delivery{visit: v, checked: time.Now()}, struct{ io.Reader }{file}); err != nil {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// attachment returns the Content-Disposition of a download. Browsers would undo what looks like an escape in a plain name.
func attachment(name string) string {
	name = strings.ToValidUTF8(name, "_") // A browser would drop the whole name.
	if strings.ContainsAny(name, "%=") {
		return "attachment; filename*=utf-8''" + strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	}
	return mime.FormatMediaType("attachment", map[string]string{"filename": name})
}

// delivery writes a download. It waits for a slow browser, but not for one that takes nothing, and it ends with its token.
type delivery struct {
	visit   *visit
	checked time.Time
}

func (d *delivery) Write(data []byte) (int, error) {
	v := d.visit
	if v.session.config.Token != "" && time.Since(d.checked) >= recheckEvery {
		if _, err := v.client.Whoami(v.r.Context()); err != nil {
			return 0, err
		}
		d.checked = time.Now()
	}
	allowWrite(v.w)
	return v.w.Write(data)
}
