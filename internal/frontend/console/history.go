package console

import (
	"cmp"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// maxScan bounds how much of the names or of the trash is read for one page.
const maxScan = 200_000

type diffPage struct {
	From, To uint64
	Rows     []*client.Difference
	Swapped  bool // Nothing differs, but the path has another entry.
	Later    bool // This is not the first page.
	Next     int  // how many rows the next page skips; 0 on the last
}

type diffForm struct {
	From, To string
	Changes  *diffPage // nil until there are versions to compare
	For      string    // This is the page of a change that was refused, to which the person may go back.
}

func diff(v *visit) error {
	form := diffForm{From: v.query.Get("from"), To: v.query.Get("to")}
	if change := v.query.Get("for"); isGuarded(change) {
		form.For = change
	}
	if form.From != "" {
		skip, _ := strconv.Atoi(v.query.Get("skip")) // none is 0
		from, to := v.parseView(form.From), v.parseView(form.To)
		page, err := compare(v, from, to, max(skip, 0))
		if errors.Is(err, client.ErrExpired) && v.descendToNames(form.From, form.To) {
			page, err = compare(v, from, to, max(skip, 0))
		}
		if err != nil {
			return err
		}
		form.Changes = &page
	}
	return v.render("diff", form)
}

// descendToNames takes the visit down to the directory that some names keep, and reports whether there is one beneath it.
// A page that was given no path is at just one of a token's homes, so from there it goes to the others too.
func (v *visit) descendToNames(asked ...string) (descended bool) {
	atHome := v.path() == v.session.rights().home()
	for _, name := range v.namesBeside() {
		if slices.Contains(asked, name.GetName()) && (atHome || api.Within(name.GetPath(), v.path())) {
			v.query.Set("path", name.GetPath())
			descended, atHome = true, false
		}
	}
	return descended
}

func compare(v *visit, from, to client.View, skip int) (page diffPage, _ error) {
	passed := 0
	page.Later = skip > 0
	for batch, err := range v.client.DiffPages(v.ctx, from, to, v.path()) {
		if err != nil {
			return page, err
		}
		page.From, page.To = batch.GetFrom(), batch.GetTo()
		for _, d := range batch.GetDifferences() {
			if len(page.Rows) == pageRows {
				page.Next = passed
				return page, nil
			}
			if passed++; passed > skip {
				page.Rows = append(page.Rows, d)
			}
		}
	}
	if passed == 0 {
		before, beforeErr := v.client.At(page.From).Stat(v.ctx, v.path())
		after, afterErr := v.client.At(page.To).Stat(v.ctx, v.path())
		page.Swapped = beforeErr == nil && afterErr == nil && before.PathAttached != after.PathAttached
	}
	return page, nil
}

// row is a named version, or an item of the trash.
type row interface{ GetTimeMs() int64 }

// newestPage is the newest rows that match a filter.
type newestPage[T row] struct {
	Filter  string
	Rows    []T
	Matches uint64
	Partial bool // not all was searched
}

func newest[T row](v *visit, rows iter.Seq2[T, error], text func(T) string) (newestPage[T], error) {
	page, scanned := newestPage[T]{Filter: v.query.Get("filter")}, 0
	trim := func() {
		slices.SortStableFunc(page.Rows, func(a, b T) int { return cmp.Compare(b.GetTimeMs(), a.GetTimeMs()) })
		page.Rows = page.Rows[:min(len(page.Rows), pageRows)]
	}
	for r, err := range rows {
		if err != nil {
			return page, err
		}
		if scanned++; scanned > maxScan {
			page.Partial = true
			break
		}
		if strings.Contains(text(r), page.Filter) {
			page.Rows, page.Matches = append(page.Rows, r), page.Matches+1
		}
		if len(page.Rows) >= 2*pageRows {
			trim()
		}
	}
	trim()
	return page, nil
}

func versions(v *visit) error {
	page, err := newest(v, v.client.ReadableVersions(v.ctx), (*client.NamedVersion).GetName)
	if err != nil {
		return err
	}
	return v.render("versions", page)
}

// nameVersion names the directory that was typed, or else the visited one.
func nameVersion(v *visit) (err error) {
	dir := cmp.Or(withoutLastSlash(v.r.PostFormValue("path")), v.path())
	name, version := v.r.PostFormValue("name"), uint64(0)
	if at := v.r.PostFormValue("at"); at != "" {
		version, err = v.parseView(at).Version(v.ctx)
	}
	if err == nil {
		_, err = v.client.NameDirectory(v.ctx, name, dir, version)
	}
	if err != nil {
		return err
	}
	return v.done("versions", "%s is kept until it is released. It has all that is in %s.", show(name), show(dir))
}

// releaseVersion is refused if the name has been given to another version or directory since the page showed it.
func releaseVersion(v *visit) error {
	name := v.query.Get("name")
	shown, err := v.version("version")
	if err != nil {
		return err
	}
	release := &api.Op_ReleaseVersion{ReleaseVersion: &api.ReleaseVersion{Name: name, Version: shown, Directory: v.query.Get("path")}}
	if _, err := v.client.Begin().Add(&api.Op{Op: release}).Commit(v.ctx); err != nil {
		return err
	}
	return v.done("versions", "%s is released.", show(name))
}
