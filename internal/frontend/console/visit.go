package console

import (
	"bytes"
	"cmp"
	"context"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/client/admin"
)

//go:embed templates
var sources embed.FS

var templates = template.Must(template.New("").Funcs(functions).ParseFS(sources, "templates/*.html"))

// visit is one request of a session.
type visit struct {
	ctx     context.Context // it lasts as long as the request
	w       http.ResponseWriter
	r       *http.Request
	query   url.Values
	session *session
	client  *client.Client // set by connected
}

// frame is what every page's template gets.
type frame struct {
	Name, Who, Proof string
	Notice           *notice
	Path, At         string // as they were asked for
	May              rights
	Page             any
}

// Title names the page in a browser's tab.
func (f frame) Title() string {
	switch title := strings.ToUpper(f.Name[:1]) + f.Name[1:]; f.Name {
	case "browse":
		return show(f.Path)
	case "diff":
		return "Compare " + show(f.Path)
	case "space", "delete", "restore":
		return title + " " + show(f.Path)
	default:
		return title
	}
}

func (v *visit) path() string {
	return cmp.Or(withoutLastSlash(v.query.Get("path")), v.session.rights().home())
}

func withoutLastSlash(path string) string { return cmp.Or(strings.TrimSuffix(path, "/"), path) }

// parseView takes a time to be in UTC, as the pages show it, and not in the server's zone.
func (v *visit) parseView(text string) client.View {
	if t, err := api.ParseTime(strings.TrimPrefix(text, "@"), time.UTC); err == nil && text[0] == '@' {
		return v.client.AtTime(t)
	}
	return v.client.ParseView(text)
}

func (v *visit) view() client.View { return v.parseView(v.query.Get("at")) }

// stat looks up the visited path. On the way to the directory that a name keeps, a lookup gives totals of 0 and a version
// that may have more than the name. That is refused here, as a listing is.
func (v *visit) stat(view client.View) (client.Info, error) {
	info, err := view.Stat(v.ctx, v.path())
	if err == nil && v.query.Get("at") != "" && info.IsDir() && info.Files+info.Directories == 0 {
		_, err = view.Usage(v.ctx, v.path())
	}
	return info, err
}

// namesBeside returns the names of the visited versions that do not keep the visited path.
// It serves to make sense of a refusal, which stands as it is if the names cannot be had.
func (v *visit) namesBeside() (names []*client.NamedVersion) {
	asked := []string{v.query.Get("at"), v.query.Get("from"), v.query.Get("to")}
	for name, err := range v.client.ReadableVersions(v.ctx) {
		if err != nil || api.Within(v.path(), name.GetPath()) {
			continue
		}
		if slices.Contains(asked, name.GetName()) || slices.Contains(asked, strconv.FormatUint(name.GetVersion(), 10)) {
			names = append(names, name)
		}
	}
	return names
}

// version reads a parameter that must be the number of a version.
func (v *visit) version(name string) (uint64, error) {
	n, err := strconv.ParseUint(v.query.Get(name), 10, 64)
	if err != nil || n == 0 {
		return 0, api.Errorf(client.ErrInvalid, "", "%s is not the number of a version", name)
	}
	return n, nil
}

func (v *visit) render(name string, page any) error {
	write(v.w, http.StatusOK, name, v.frame(name, page))
	return nil
}

func (v *visit) frame(name string, page any) frame {
	f := frame{Name: name, Who: v.session.who(), Proof: v.session.proof, Path: v.path(), At: v.query.Get("at"), May: v.session.rights(), Page: page}
	f.Notice = v.session.notice.Swap(nil)
	return f
}

// notice tells of a change.
type notice struct {
	Text string
	Left []string // This is what the change has left undone.
	From string   // If it is set, the trash may have more from this path.
}

// done ends a change: the next page tells of it, and a reload does not repeat it.
func (v *visit) done(next, format string, args ...any) error {
	return v.tell(next, notice{Text: fmt.Sprintf(format, args...)})
}

// tell is done, for any notice.
func (v *visit) tell(next string, said notice) error {
	v.session.notice.Store(&said)
	http.Redirect(v.w, v.r, v.session.home+next, http.StatusSeeOther)
	return nil
}

func write(w http.ResponseWriter, status int, name string, data any) {
	var page bytes.Buffer
	if err := templates.ExecuteTemplate(&page, name, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.WriteHeader(status)
	_, _ = page.WriteTo(w) // the browser may have gone
}

type failurePage struct {
	Title, Detail string
	Hint, Back    string                 // These say what to try next, and on which page.
	Grants        []*admin.Grant         // after a denial: where the token may go
	Seen, Change  string                 // after a guard has held: its version, and the page on which to look again
	Names         []*client.NamedVersion // These keep other paths of a version that does not have the visited one.
}

var failures = map[api.Code]struct {
	status int
	title  string
}{
	client.ErrInvalid:      {http.StatusBadRequest, "That is not valid"},
	client.ErrNotDirectory: {http.StatusBadRequest, "That is not a directory"},
	client.ErrIsDirectory:  {http.StatusBadRequest, "That is a directory"},
	client.ErrNotFound:     {http.StatusNotFound, "There is no such thing"},
	client.ErrDenied:       {http.StatusForbidden, "Your token does not allow that"},
	client.ErrExpired:      {http.StatusGone, "That version is no longer kept"},
	client.ErrExists:       {http.StatusConflict, "That name is taken"},
	client.ErrConflict:     {http.StatusConflict, "It has changed since you looked, so nothing was done"},
	client.ErrBusy:         {http.StatusConflict, "A file there is being written, so nothing was done"},
	client.ErrUnfinished:   {http.StatusConflict, "That file is unfinished"},
	client.ErrOverQuota:    {http.StatusConflict, "That would exceed a quota"},
	client.ErrUnavailable:  {http.StatusServiceUnavailable, "The cluster cannot answer now; nothing was done"},
	client.ErrOverloaded:   {http.StatusServiceUnavailable, "The cluster is overloaded; nothing was done"},
	client.ErrUnknown:      {http.StatusGatewayTimeout, "That may or may not have happened: look before you try again"},
}

func statusOf(err error) int {
	return cmp.Or(failures[api.CodeOf(err)].status, http.StatusInternalServerError)
}

func (v *visit) fail(err error) {
	code, name := api.CodeOf(err), path.Base(v.r.URL.Path)
	page := failurePage{Title: cmp.Or(failures[code].title, "Something went wrong"), Detail: err.Error()}
	switch {
	case code == client.ErrDenied && v.client != nil:
		token, _ := v.client.Whoami(v.ctx) // it fails if the token has ended
		page.Grants = token.GetGrants()
	case (code == client.ErrConflict || code == client.ErrExists) && v.query.Has("seen") && isGuarded(name):
		page.Seen, page.Change = v.query.Get("seen"), name
		v.refuse(page)
		return
	case code == client.ErrExpired && v.client != nil:
		if page.Names = v.namesBeside(); page.Names != nil {
			page.Title, page.Detail = "That version does not keep this path", ""
		}
	}
	switch name {
	case "restore-trash", "discard-trash":
		page.Back = "trash"
	case "name-version", "release-version":
		page.Back = "versions"
	}
	if page.Back == "trash" && code == client.ErrExists {
		page.Hint = `The item is still in the trash. To restore it beside what is there, fill in "To" with a new path.
To join it to what is there, filter the trash by its path, and undo the last delete.`
	}
	write(v.w, statusOf(err), "failure", v.frame("failure", page))
}
