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
}

func diff(v *visit) error {
	form := diffForm{From: v.query.Get("from"), To: v.query.Get("to")}
	if form.From != "" {
		skip, _ := strconv.Atoi(v.query.Get("skip")) // none is 0
		page, err := compare(v, v.parseView(form.From), v.parseView(form.To), max(skip, 0))
		if err != nil {
			return err
		}
		form.Changes = &page
	}
	return v.render("diff", form)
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

func newest[T row](v *visit, name string, rows iter.Seq2[T, error], text func(T) string) error {
	page, scanned := newestPage[T]{Filter: v.query.Get("filter")}, 0
	trim := func() {
		slices.SortStableFunc(page.Rows, func(a, b T) int { return cmp.Compare(b.GetTimeMs(), a.GetTimeMs()) })
		page.Rows = page.Rows[:min(len(page.Rows), pageRows)]
	}
	for r, err := range rows {
		if err != nil {
			return err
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
	return v.render(name, page)
}

func versions(v *visit) error {
	return newest(v, "versions", v.client.Versions(v.ctx), (*client.NamedVersion).GetName)
}

func nameVersion(v *visit) (err error) {
	name, version := v.r.PostFormValue("name"), uint64(0)
	if at := v.r.PostFormValue("at"); at != "" {
		version, err = v.parseView(at).Version(v.ctx)
	}
	if err == nil {
		_, err = v.client.NameVersion(v.ctx, name, version)
	}
	if err != nil {
		return err
	}
	return v.done("versions", "%s is kept until it is released.", show(name))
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

func trash(v *visit) error {
	filter := v.query.Get("filter")
	holders, err := holdersOf(v, withoutLastSlash(filter))
	if err != nil {
		return err
	}
	return newest(v, "trash", v.client.ListTrash(v.ctx, client.TrashOptions{NewestFirst: true}), func(item *client.TrashItem) string {
		if holders[item.GetId()] {
			return filter
		}
		return item.GetPath()
	})
}

// holdersOf returns the ids of the directories that have taken a path to the trash with them.
func holdersOf(v *visit, path string) (map[string]bool, error) {
	holders, scanned := map[string]bool{}, 0
	if path == "/" || api.CheckPath(path) != nil {
		return holders, nil
	}
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: path, Holders: true, NewestFirst: true}) {
		scanned++
		if errors.Is(err, client.ErrDenied) || scanned > maxScan { // The filter may be only the start of a name.
			break
		}
		if err != nil {
			return nil, err
		}
		if item.GetEntry() != nil && !api.Within(item.GetPath(), path) {
			holders[item.GetId()] = true
		}
	}
	return holders, nil
}

func restoreTrash(v *visit) error {
	to := v.r.PostFormValue("to")
	restored, err := v.client.RestoreItem(v.ctx, v.query.Get("id"), to)
	if err != nil {
		return err
	}
	to = cmp.Or(withoutLastSlash(to), v.path())
	notice := "%s is back from the trash."
	if len(restored.Shut) > 0 {
		notice += " It is now open only to its owner, since its former directory may have been private."
	}
	// A directory that went with files in it went whole. Whatever else the trash has from there was deleted earlier.
	if back, _ := v.client.Stat(v.ctx, to); back.GetFiles() == 0 && leftBeneath(v) {
		notice += " Other items from beneath it are still there: rm -rf on a mount, or a delete through S3, leaves one for each file." +
			" 'coppice trash restore PATH' brings back all of one removal."
	}
	if hasNewerItems(v) {
		notice += " Newer items from there stay in the trash. If a file was being written when it was deleted, they have its last bytes."
	}
	return v.done(link("browse", "path", to), notice, show(to))
}

// hasNewerItems reports whether the trash has something from the visited path that came after the visited item.
func hasNewerItems(v *visit) bool {
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: v.path(), After: v.query.Get("id")}) {
		if err == nil && item.GetEntry() != nil {
			return true
		}
	}
	return false
}

// leftBeneath reports whether the trash has something that was beneath the visited path.
func leftBeneath(v *visit) bool {
	scanned := 0
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: v.path(), NewestFirst: true}) {
		scanned++
		if err != nil || scanned > pageRows {
			break
		}
		if item.GetPath() != v.path() {
			return true
		}
	}
	return false
}

func discardTrash(v *visit) error {
	if _, err := v.client.EmptyTrash(v.ctx, v.query.Get("id")); err != nil {
		return err
	}
	return v.done("trash", "%s is gone from the trash.", show(v.path()))
}
