package console

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

// removalTimeout bounds the restore of a directory that was deleted file by file.
const removalTimeout = time.Hour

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
	place := cmp.Or(withoutLastSlash(to), v.path())
	if endsARemoval(v, place) {
		return restoreRemoval(v, place)
	}
	restored, err := v.client.RestoreItem(v.ctx, v.query.Get("id"), to)
	if err != nil {
		return unlessGone(v, err)
	}
	notice := "%s is back from the trash."
	if len(restored.Shut) > 0 {
		notice += " It is now open only to its owner, since its former directory may have been private."
	}
	// A directory that went with files in it went whole. Whatever else the trash has from there was deleted earlier.
	if back, _ := v.client.Stat(v.ctx, place); back.GetFiles() == 0 && leftBeneath(v) {
		notice += " Other items from beneath it are still there: rm -rf on a mount, or a delete through S3, leaves one for each file." +
			" 'coppice trash restore PATH' brings back all of one removal."
	}
	if hasNewerItems(v) {
		notice += " Newer items from there stay in the trash. If a file was being written when it was deleted, they have its last bytes."
	}
	return v.done(link("browse", "path", place), notice, show(place))
}

// endsARemoval reports whether the visited item is a directory with no files that was the last thing to go from its path,
// and is to come back to a free place. That is how rm -rf on a mount, or a delete through S3, ends.
func endsARemoval(v *visit, place string) bool {
	for item, err := range v.client.ListTrash(v.ctx, client.TrashOptions{Path: v.path(), NewestFirst: true}) {
		isVisited := err == nil && item.GetId() == v.query.Get("id") && item.GetPath() == v.path()
		if !isVisited || item.GetReplaced() || item.GetEntry().GetKind() != api.Kind_DIRECTORY || item.GetEntry().GetFiles() > 0 {
			return false
		}
		_, err = v.client.Shallow().Stat(v.ctx, place)
		return errors.Is(err, client.ErrNotFound)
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
	items := counted(uint64(restored.Items), "item", "items")
	if err != nil && restored.Items > 0 {
		return api.Errorf(client.ErrUnknown, place, "only a part is back, %s; 'coppice trash restore --since' finds the rest: %v", items, err)
	}
	if err != nil {
		return unlessGone(v, err)
	}
	notice := "%s is back from the trash, where it was %s."
	if len(restored.Shut) > 0 {
		notice += " Some of it is now open only to its owner, since its former directory may have been private."
	}
	if restored.Older.Items+restored.Others+len(restored.Left) > 0 {
		notice += " Other items from beneath it are still there: they were deleted earlier, or by somebody else."
	}
	return v.done(link("browse", "path", place), notice, show(place), items)
}

// unlessGone returns the refusal of a change to the visited item, unless that has left the trash. The servers deny
// a missing item to most tokens, since they cannot tell whose it was.
func unlessGone(v *visit, refusal error) error {
	if !errors.Is(refusal, client.ErrDenied) || !v.query.Has("path") || !v.session.rights().Read(v.path()) {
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
		return unlessGone(v, err)
	}
	return v.done("trash", "%s is gone from the trash.", show(v.path()))
}
