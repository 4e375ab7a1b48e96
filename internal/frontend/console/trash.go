package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// A row is one item, but rm -r on a mount, or a delete through S3, leaves an item for each file. So a restore or
// a discard acts on the whole removal, or lists what it has left.

const (
	// removalTimeout bounds the restore of a directory that was deleted file by file.
	removalTimeout = time.Hour
	// maxListed bounds the list of what a change has left.
	maxListed = 20
)

type trashPage struct {
	newestPage[*client.TrashItem]
	Later bool   // This is not the first page.
	Next  string // The next page starts after this id. It is empty on the last.
	Undo  string // The filter is this path, and something from at or beneath it is in the trash.
}

func trash(v *visit) error {
	filter, after := v.query.Get("filter"), v.query.Get("after")
	dir := withoutLastSlash(filter)
	holders, err := holdersOf(v, dir)
	if err != nil {
		return err
	}
	page := trashPage{Later: after != ""}
	items := v.client.ListTrash(v.ctx, client.TrashOptions{NewestFirst: true, After: after})
	page.newestPage, err = newest(v, items, func(item *client.TrashItem) string {
		if holders[item.GetId()] {
			return filter
		}
		if api.CheckPath(dir) == nil && api.Within(item.GetPath(), dir) && !item.GetReplaced() {
			page.Undo = dir
		}
		return item.GetPath()
	})
	if err != nil {
		return err
	}
	if page.Matches > uint64(len(page.Rows)) {
		page.Next = page.Rows[len(page.Rows)-1].GetId()
	}
	return v.render("trash", page)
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

// restoreTrash restores a row. Without an id, it undoes the last removal at or beneath the visited path.
func restoreTrash(v *visit) error {
	to := v.r.PostFormValue("to")
	place := cmp.Or(withoutLastSlash(to), v.path())
	if !v.query.Has("id") || endsARemoval(v, place) {
		return restoreRemoval(v, place)
	}
	restored, err := v.client.RestoreItem(v.ctx, v.query.Get("id"), to)
	if err != nil {
		return unlessGone(v, err)
	}
	said := notice{Text: show(place) + " is back from the trash."}
	if len(restored.Shut) > 0 {
		said.Text += " It is now open only to its owner, since its former directory may have been private."
	}
	if hasNewerItems(v) {
		said.Text += " Newer items from there stay in the trash. If a file was being written when it was deleted, they have its last bytes."
	}
	said.listStaying(v)
	return v.tell(link("browse", "path", place), said)
}

// endsARemoval reports whether the visited item is a directory that was the last thing to go from its path, and whether
// all that went with it may come back at a place. Nothing is mixed into a directory that somebody has made there since.
func endsARemoval(v *visit, place string) bool {
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: v.path(), NewestFirst: true}) {
		isVisited := err == nil && item.GetId() == v.query.Get("id") && item.GetPath() == v.path()
		if !isVisited || item.GetReplaced() || item.GetEntry().GetKind() != api.Kind_DIRECTORY {
			return false
		}
		there, err := v.client.Shallow().Stat(v.ctx, place)
		return errors.Is(err, client.ErrNotFound) || err == nil && there.IsDir() && wasMadeByRestore(v, place, there.Attached)
	}
	return false
}

// wasMadeByRestore reports whether the history shows that the version which made a directory did so to restore something into it.
func wasMadeByRestore(v *visit, dir string, version uint64) bool {
	for page, err := range v.client.WatchPages(v.ctx, dir, version-1) {
		for _, e := range page.GetEvents() {
			if e.GetVersion() == version && e.GetRestored() != "" && e.GetPath() != dir && api.Within(e.GetPath(), dir) {
				return true
			}
		}
		if err != nil || page.GetThrough() >= version {
			break
		}
	}
	return false
}

// restoreRemoval brings back all of the last removal from the visited path. That takes a write for each item, so it may
// outlast a page's time, and it does not stop halfway because the browser has given up.
func restoreRemoval(v *visit, place string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(v.ctx), removalTimeout)
	defer cancel()
	restored, err := v.client.RestorePath(ctx, v.path(), client.RestoreOptions{To: place})
	allowWrite(v.w)
	if err != nil && restored.Items == 0 {
		return unlessGone(v, err)
	}
	items := counted(uint64(restored.Items), "item", "items")
	if err != nil {
		v.ctx, cancel = context.WithTimeout(context.WithoutCancel(v.ctx), timeout)
		defer cancel()
		said := notice{Text: fmt.Sprintf("%s came back to %s.", items, show(place))}
		said.listStaying(v)
		v.session.notice.Store(&said)
		page := failurePage{Title: "Only a part is back", Detail: err.Error(), Back: "trash"}
		page.Hint = "Once that is mended, undo the last delete there again, from the list of all that stays."
		write(v.w, statusOf(err), "failure", v.frame("failure", page))
		return nil
	}
	said := notice{Text: fmt.Sprintf("%s is back from the trash, where it was %s.", show(place), items)}
	if omissions := restored.Omissions(); omissions != nil {
		said.Text = fmt.Sprintf("%s came back to %s, but that may not be all.", items, show(place))
		said.Left, said.From = omissions[:min(len(omissions), maxListed)], v.path()
	}
	if len(restored.Shut) > 0 {
		said.Text += " Some of it is now open only to its owner, since its former directory may have been private."
	}
	if restored.Older.Items+restored.Others+len(restored.Left) > 0 {
		said.Text += " Other items from beneath it are still there."
	}
	return v.tell(link("browse", "path", place), said)
}

// listStaying adds to a notice the newest of the items from at or beneath the visited path.
func (n *notice) listStaying(v *visit) {
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: v.path(), NewestFirst: true}) {
		n.From = v.path()
		if err != nil {
			n.Text += " The trash could not be searched for other items from there."
			return
		}
		if len(n.Left) == maxListed {
			n.Left = append(n.Left, "and more")
			break
		}
		n.Left = append(n.Left, item.GetPath())
	}
	if n.Left != nil {
		n.Text += " These items from that path are still there, since each has a row of its own:"
	}
}

// unlessGone returns the refusal of a change to the visited item, unless that has left the trash. The servers deny
// a missing item to most tokens, since they cannot tell whose it was.
func unlessGone(v *visit, refusal error) error {
	if !errors.Is(refusal, client.ErrDenied) || !v.query.Has("id") || !v.query.Has("path") || !v.session.rights().Read(v.path()) {
		return refusal
	}
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: v.path(), NewestFirst: true}) {
		if err != nil || item.GetId() == v.query.Get("id") {
			return refusal
		}
	}
	return api.Errorf(client.ErrNotFound, v.path(), "that item is no longer in the trash: it has been restored or discarded, or has expired")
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

func discardTrash(v *visit) error {
	if _, err := v.client.EmptyTrash(v.ctx, v.query.Get("id")); err != nil {
		return unlessGone(v, err)
	}
	var said notice
	said.listStaying(v)
	if said.From == "" {
		return v.done("trash", "%s is gone from the trash.", show(v.path()))
	}
	said.Text = "Only one item from " + show(v.path()) + " has been discarded." + said.Text
	return v.tell("trash", said)
}
