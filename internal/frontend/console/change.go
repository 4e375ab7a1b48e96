package console

import (
	"errors"
	"path"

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
	if page.From, err = v.view().Stat(v.ctx, v.path()); err != nil {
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
