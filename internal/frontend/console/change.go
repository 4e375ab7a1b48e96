package console

import (
	"errors"
	"net/http"
	"path"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A delete or a restore takes two requests. The first shows what will go, as of one
// version. The second carries that version, and commits only if nothing has changed since.

const reviewRows = 12

type reviewPage struct {
	client.Info        // without an Entry if there is nothing at the path
	Arrival     string // what was moved there of late, and may not be known to the person
	Rows        []*client.Entry
	More        bool

	From       client.Info // of a restore: what will come back
	Unfinished string      // This is the first file of that which may be only a part.
	Changes    diffPage
}

// isGuarded reports whether a page is that of such a change.
func isGuarded(page string) bool { return page == "delete" || page == "restore" }

// refusal is the page that tells of a guard which has held. It has an address of its own, since a browser cannot
// go back to the answer to a form.
type refusal struct {
	address string
	page    failurePage
}

func (v *visit) refusalAddress(change string) string {
	return link("refused", "of", change, "path", v.path(), "at", v.query.Get("at"), "seen", v.query.Get("seen"))
}

func (v *visit) refuse(page failurePage) {
	address := v.refusalAddress(page.Change)
	v.session.refusal.Store(&refusal{address, page})
	http.Redirect(v.w, v.r, v.session.home+address, http.StatusSeeOther)
}

// refused shows the session's last refusal. For an earlier one, it has the person look again.
func refused(v *visit) error {
	change, last := v.query.Get("of"), v.session.refusal.Load()
	switch {
	case !isGuarded(change):
		return api.Errorf(client.ErrInvalid, "", "only a delete or a restore is refused here")
	case last != nil && last.address == v.refusalAddress(change):
		write(v.w, http.StatusConflict, "failure", v.frame("failure", last.page))
	default:
		http.Redirect(v.w, v.r, v.session.home+link(change, "path", v.path(), "at", v.query.Get("at")), http.StatusSeeOther)
	}
	return nil
}

func review(v *visit) (page reviewPage, err error) {
	page.Info, err = v.client.Review(v.ctx, v.path())
	if arrival, ok := errors.AsType[*client.ArrivalError](err); ok {
		page.Arrival, err = arrival.What(), nil
	}
	return page, err
}

func reviewDelete(v *visit) error {
	page, err := review(v)
	if err == nil && page.IsDir() {
		page.Rows, err = entries(v.ctx, v.client.At(page.Version), v.path(), client.ListOptions{Limit: reviewRows + 1})
	}
	if err != nil {
		return err
	}
	page.Rows, page.More = page.Rows[:min(len(page.Rows), reviewRows)], len(page.Rows) > reviewRows
	addWriters(v, page.Rows)
	return v.render("delete", page)
}

func commitDelete(v *visit) error {
	seen, err := v.version("seen")
	if err == nil {
		_, err = v.client.RemoveAll(v.ctx, v.path(), client.Guarded{Seen: seen})
	}
	if err != nil {
		return err
	}
	return v.done(link("browse", "path", path.Dir(v.path())), "%s is in the trash.", show(v.path()))
}

func reviewRestore(v *visit) error {
	page, err := review(v)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	if page.From, err = v.stat(v.view()); err != nil {
		return err
	}
	for found, err := range v.client.At(page.From.Version).UnfinishedFiles(v.ctx, v.path()) {
		if err != nil {
			return err
		}
		page.Unfinished = found
		break
	}
	if page.Changes, err = compare(v, v.client.At(page.Version), v.client.At(page.From.Version), 0); err != nil {
		return err
	}
	return v.render("restore", page)
}

// commitRestore replaces something only if the page showed something to replace. It makes the parents that have gone.
func commitRestore(v *visit) error {
	from, err := v.version("at")
	if err != nil {
		return err
	}
	if v.query.Has("replace") {
		err = restoreOver(v, from)
	} else {
		_, err = v.client.PutBack(v.ctx, v.path(), from)
	}
	if err != nil {
		return err
	}
	return v.done(link("browse", "path", v.path()), "%s is back as it was in version %d.", show(v.path()), from)
}

func restoreOver(v *visit, from uint64) error {
	seen, err := v.version("seen")
	if err != nil {
		return err
	}
	o := client.CopyOptions{From: v.client.At(from), Replace: true, Seen: &seen}
	_, err = v.client.Copy(v.ctx, v.path(), v.path(), o)
	return err
}
