package server

// This file finds the home of a save: the newest state of the content that it is made to. Each step looks in turn at
//
//  1. the tree, which may still have the content;
//  2. its row in the catalog, which a save has written if it has gone to the trash or has come back;
//  3. the history, for the last version that had it;
//  4. the trash, which is kept for longer, and where the file still has the writer's record.
//
// A restore has given the content another id or birth, and the next step looks for that.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// maxReturns is how often content may have come back to the tree between two saves of one writer.
const maxReturns = 64

// maxItemsSearched bounds each search of the trash, or of what has been restored from it. Only tests change it.
var maxItemsSearched = 100_000

var (
	errNoHome = api.Errorf(api.Code_NOT_FOUND, "", "nothing tells what became of the file")
	// errSearchCut is errNoHome for a search that has reached a bound, so that there may yet be a home.
	errSearchCut = fmt.Errorf("%w, as far as it was looked for", errNoHome)
)

// content is what a file has had since a birth. The Ref says where the file was, at some time since then.
type content struct {
	*api.Ref
	born uint64
	// parter is the name of the writer who has it to itself in the trash, or 0.
	parter uint64
}

func (c content) id() namespace.ID { return namespace.ID(c.GetId()) }

// homeID is the id by which the catalog knows its home.
func (c content) homeID() namespace.ID { return namespace.PartedID(c.id(), c.parter) }

// home is the newest state of a content.
type home struct {
	content
	file *namespace.Entry // It is nil if the content has only been followed to its next id and birth.
	path string           // The tree had it there last.
	// takenOut is the version of the restore that has been followed, if that went to another path.
	takenOut uint64
	found    *commit.FoundHome // It is nil if the tree still has it.
	at       *api.FileAt       // A version has the file there. If this is nil, only the trash has.
	known    bool              // It has no change that the writer has not seen.
	trashID  string            // It is set if the file is an item by itself.
}

// homeSearch looks for the home of one save, in one state.
type homeSearch struct {
	*core
	ctx   context.Context
	state *commitlog.State
	save  *api.Save
	// ofEarlier says that it follows an earlier state of the content, for overEarlier.
	ofEarlier bool
}

func (s homeSearch) find(c content) (home, error) {
	var takenOut uint64
	for range maxReturns {
		h, err := s.step(c)
		takenOut = cmp.Or(h.takenOut, takenOut)
		if err == nil && h.found != nil && h.found.GetRow() == 0 && h.file.Changed <= takenOut {
			return home{}, errNoHome // Somebody has only had a look at it, and its writer's output keeps its own path.
		}
		if err != nil || h.file != nil {
			return h, err
		}
		c = h.content
	}
	return home{}, errSearchCut
}

func (s homeSearch) step(c content) (home, error) {
	now := c
	path, err := s.replica.Locate(s.ctx, &s.state.Version, c.Ref)
	if err != nil && !errors.Is(err, api.Code_STALE) {
		return home{}, err
	}
	var successor namespace.Found
	if err == nil {
		now.Ref = &api.Ref{Id: c.GetId(), Path: path, Version: s.state.Number}
		successor, err = s.reader(s.ctx).Lookup(s.state.Root, path)
		if err != nil || successor.Born() == c.born {
			return home{content: now, file: successor.Entry, path: path}, err
		}
	}
	rows := s.log.Catalog(s.ctx, s.state)
	row, err := catalog.Homes.Get(rows, catalog.HomeKey(c.homeID(), c.born))
	var h home
	switch back := row.Value; {
	case err != nil:
	case row.Value == nil && c.parter != 0:
		err = errNoHome
	case row.Value == nil:
		h, err = s.asItLeft(c, successor.Entry)
	case row.Value.GetTrashId() != "":
		h, err = s.itemOf(row.Value)
	default:
		h.content = content{Ref: &api.Ref{Id: back.GetId(), Path: back.GetPath(), Version: back.GetVersion()}, born: back.GetVersion()}
	}
	isReplaced := successor.Entry != nil
	if err == nil && !isReplaced && h.file != nil { // It may have been moved there before the history starts.
		isReplaced, err = s.reader(s.ctx).Holds(s.state.Root, h.path, c.id())
		if isReplaced {
			now.Ref = &api.Ref{Id: c.GetId(), Path: h.path, Version: s.state.Number}
		}
	}
	switch {
	case err != nil:
		return home{}, err
	case h.file == nil && isReplaced && h.id() != c.id():
		return home{}, errNoHome // A replaced content that is restored beside its successor is a copy.
	case h.file == nil:
		return h, nil
	}
	id := c.homeID()
	h.content, h.found.Id, h.found.Born = now, id[:], c.born
	if isReplaced {
		h.found.TrashedIn = 0
		return h, nil
	}
	restore, rest, err := rows.RestoreOf(h.found.GetTrashedIn(), h.found.GetTrashedAt(), c.born)
	if err != nil {
		return home{}, err
	}
	if restore == nil {
		return s.overEarlier(h, row.Value)
	}
	restored, _, err := s.restored(restore, rest, c.born)
	return followed(restored, h.path, restore.GetVersion()), err
}

// overEarlier addresses a home to an earlier state of its content, if that is back at its path and has not been written
// since. A restore cannot help choosing such a one while the writer keeps saving.
func (s homeSearch) overEarlier(h home, row *catalog.Home) (_ home, err error) {
	restore, rest := row.GetEarlier(), ""
	if restore == nil && row != nil {
		restore, rest, err = s.log.Catalog(s.ctx, s.state).RestoreOf(row.GetLeftIn(), row.GetLeftAt(), h.born)
	}
	if err != nil || restore == nil || s.ofEarlier {
		return h, err
	}
	earlier, was, err := s.restored(restore, rest, h.born)
	if isTransient(err) {
		return home{}, err
	}
	if was == nil {
		return h, nil
	}
	s.ofEarlier = true
	is, err := s.find(earlier) // It may have been removed and restored again.
	if isTransient(err) {
		return home{}, err
	}
	if err != nil || is.found != nil || is.path != h.path || !is.file.IsUntouched(is.id(), was) {
		return h, nil
	}
	h.Ref = is.Ref
	h.found.Supersedes = is.file.Changed
	return h, nil
}

// followed returns the step to where a restore has put what was at a path.
func followed(restored content, from string, version uint64) home {
	if restored.GetPath() == from {
		return home{content: restored}
	}
	return home{content: restored, takenOut: version}
}

// itemOf returns the home that a save has put in the trash. It may have been restored since.
func (s homeSearch) itemOf(row *catalog.Home) (home, error) {
	item, err := s.trashReader(s.ctx).Get(s.state.Trash, trash.IDOf(row.GetTrashId()))
	if err != nil {
		return home{}, err
	}
	if item.Entry != nil {
		found := &commit.FoundHome{Row: row.GetVersion(), TrashedIn: row.GetVersion(), TrashedAt: item.Path}
		return home{file: item.Entry, path: row.GetPath(), found: found, trashID: row.GetTrashId()}, item.Entry.Unknown()
	}
	restore, err := catalog.Restores.Get(s.log.Catalog(s.ctx, s.state), catalog.RestoreKey(row.GetVersion(), row.GetItemPath()))
	if err != nil {
		return home{}, err
	}
	if restore.Value == nil {
		return home{}, errNoHome
	}
	return followed(restoredFile(restore.Value), row.GetPath(), restore.Value.GetVersion()), nil
}

func restoredFile(r *catalog.Restore) content {
	return content{Ref: &api.Ref{Id: r.GetId(), Path: r.GetPath(), Version: r.GetVersion()}, born: r.GetVersion()}
}

// restored returns what a restore has made of a file in its item, and a state of that file if one is at hand.
func (s homeSearch) restored(r *catalog.Restore, rest string, born uint64) (content, *namespace.Entry, error) {
	path := api.Beneath(r.GetPath(), "/"+strings.TrimPrefix(rest, "/"))
	if rest == "" {
		born = r.GetVersion()
	}
	for _, version := range []uint64{r.GetVersion(), s.state.Number} {
		top, errTop := s.entryAt(s.ctx, &api.FileAt{Path: r.GetPath(), Version: version})
		file, errFile := s.entryAt(s.ctx, &api.FileAt{Path: path, Version: version})
		if err := cmp.Or(errTop, errFile); isTransient(err) {
			return content{}, nil, err
		}
		if errTop == nil && errFile == nil && top.ID == namespace.ID(r.GetId()) && file.Born() == born {
			return content{Ref: &api.Ref{Id: file.ID[:], Path: path, Version: version}, born: born}, file.Entry, nil
		}
	}
	if rest == "" {
		return restoredFile(r), nil, nil
	}
	return content{}, nil, errNoHome
}

// asItLeft returns the state in which a content left the tree. Successor is what has its id now, or nil.
func (s homeSearch) asItLeft(c content, successor *namespace.Entry) (home, error) {
	for _, from := range []*api.FileAt{{Path: c.GetPath(), Version: c.GetVersion()}, s.save.GetStart()} {
		if h, err := s.inHistory(c, from); err == nil || isTransient(err) {
			return h, err
		}
	}
	since := s.save.GetStart().GetVersion() + 1
	// A file that has replaced the writer's tells when that was, however much has gone to the trash meanwhile.
	if successor != nil {
		w, _ := successor.FindWriter(s.save.GetWriter(), successor.Opened(c.id()))
		if w.Rested > since {
			if h, err := s.inTrash(c, w.Rested); !errors.Is(err, errNoHome) {
				return h, err
			}
		}
	}
	failure := error(errNoHome)
	for _, search := range []func(content, uint64) (home, error){s.amongRestored, s.inTrash, s.anywhereInTrash} {
		h, err := search(c, since)
		if !errors.Is(err, errNoHome) {
			return h, err
		}
		if errors.Is(err, errSearchCut) {
			failure = err
		}
	}
	return home{}, failure
}

func (s homeSearch) inHistory(c content, from *api.FileAt) (home, error) {
	isIt := func(at *api.FileAt) (*namespace.Entry, error) {
		file, err := s.entryAt(s.ctx, at)
		if err == nil && (file.ID != c.id() || file.Born() != c.born || file.Kind() != api.Kind_FILE) {
			return nil, errNoHome
		}
		return file.Entry, err
	}
	if _, err := isIt(from); err != nil {
		return home{}, err
	}
	ref := &api.Ref{Id: c.GetId(), Path: from.GetPath(), Version: from.GetVersion()}
	last, err := s.replica.LastSeen(s.ctx, &s.state.Version, ref, c.born)
	if err != nil {
		return home{}, err
	}
	file, err := isIt(last)
	found := &commit.FoundHome{TrashedIn: last.GetVersion() + 1, TrashedAt: last.GetPath()}
	return home{file: file, path: last.GetPath(), found: found, at: last}, err
}

// paths returns where the writer has known a content to be.
func (s homeSearch) paths(c content) []string {
	return slices.Compact([]string{s.save.GetStart().GetPath(), c.GetPath()})
}

// inTrash returns the last state of a content that went to the trash from some version on.
// The earlier ones are what saves have overwritten.
func (s homeSearch) inTrash(c content, since uint64) (home, error) {
	var h home
	for item, err := range s.itemsSince(since) {
		if err != nil {
			return home{}, err
		}
		for _, path := range s.paths(c) {
			file, err := s.fileIn(item, path)
			if err != nil {
				return home{}, err
			}
			if file != nil && file.HasSavesOf(s.save, c.id(), c.born) {
				found := &commit.FoundHome{TrashedIn: item.ID.Version, TrashedAt: path}
				h = home{file: file, path: path, found: found}
			}
			if file != nil && h.file != nil && (!item.Replaced || file.Born() != c.born) {
				return h, nil
			}
		}
	}
	if h.file == nil {
		return home{}, errNoHome
	}
	return h, nil
}

// anywhereInTrash is inTrash for a file that had been moved. The counts of unfinished files lead to it.
func (s homeSearch) anywhereInTrash(c content, since uint64) (home, error) {
	h, failure, left := home{}, error(errNoHome), maxItemsSearched
	for item, err := range s.itemsSince(since) {
		if err != nil {
			return home{}, err
		}
		for file, err := range s.reader(s.ctx).OpenBeneath(namespace.Found{Entry: item.Entry}, item.Path) {
			left--
			switch {
			case isTransient(err):
				return home{}, err
			case left < 0:
				return home{}, errSearchCut
			case err == nil && file.HasSavesOf(s.save, c.id(), c.born) && (h.file == nil || file.Changed > h.file.Changed):
				found := &commit.FoundHome{TrashedIn: item.ID.Version, TrashedAt: file.Name}
				h, failure = home{file: file.Entry, path: file.Name, found: found}, nil
				if !item.Replaced { // No later state can follow a removal.
					return h, nil
				}
			}
		}
	}
	return h, failure
}

// itemsSince yields the items from a version on, or errSearchCut after maxItemsSearched of them.
func (s homeSearch) itemsSince(version uint64) iter.Seq2[trash.Item, error] {
	return func(yield func(trash.Item, error) bool) {
		left := maxItemsSearched
		for item, err := range s.trashReader(s.ctx).Scan(s.state.Trash, trash.Range{From: trash.ID{Version: version}, To: trash.Newest}) {
			left--
			if left < 0 {
				err = errSearchCut
			}
			if !yield(item, err) || left < 0 {
				return
			}
		}
	}
}

// fileIn returns what an item has taken from a path, or nil.
func (s homeSearch) fileIn(item trash.Item, path string) (*namespace.Entry, error) {
	if path == item.Path {
		return item.Entry, nil
	}
	rest, beneath := strings.CutPrefix(path, item.Path+"/")
	if !beneath {
		return nil, nil
	}
	file, err := s.reader(s.ctx).Lookup(item.Entry, "/"+rest)
	if namespace.Absent(err) || errors.Is(err, api.Code_CORRUPT) {
		return nil, nil
	}
	return file.Entry, err
}

// amongRestored is inTrash for the items that have been restored.
func (s homeSearch) amongRestored(c content, since uint64) (home, error) {
	rows := s.log.Catalog(s.ctx, s.state)
	for left := maxItemsSearched; left > 0; left-- {
		next, err := catalog.Restores.First(rows, catalog.Ascending(since))
		if err != nil {
			return home{}, err
		}
		if next.Value == nil {
			return home{}, errNoHome
		}
		for _, path := range s.paths(c) {
			restore, rest, err := rows.RestoreOf(catalog.Number(next.Key), path, c.born)
			if err != nil {
				return home{}, err
			}
			if restore == nil || restore.GetReplaced() {
				continue // What was replaced may be only an earlier state, which a save has overwritten.
			}
			restored, file, err := s.restored(restore, rest, c.born)
			if isTransient(err) || (err == nil && (file == nil || file.HasWriter(s.save.GetWriter()))) {
				return followed(restored, path, restore.GetVersion()), err
			}
		}
		if h, err := s.anywhereInRestored(c, next.Value, &left); !errors.Is(err, errNoHome) {
			return h, err
		}
		since = catalog.Number(next.Key) + 1
	}
	return home{}, errSearchCut
}

// anywhereInRestored is anywhereInTrash for one item that has been restored.
// It counts the files that it looks at against left.
func (s homeSearch) anywhereInRestored(c content, r *catalog.Restore, left *int) (home, error) {
	top, err := s.entryAt(s.ctx, &api.FileAt{Path: r.GetPath(), Version: s.state.Number})
	if isTransient(err) {
		return home{}, err
	}
	if r.GetReplaced() {
		return home{}, errNoHome
	}
	if err != nil || top.ID != namespace.ID(r.GetId()) {
		return s.removedAgain(c, r, left)
	}
	for file, err := range s.reader(s.ctx).OpenBeneath(top, r.GetPath()) {
		*left--
		switch {
		case isTransient(err):
			return home{}, err
		case *left <= 0:
			return home{}, errNoHome
		case err == nil && file.HadWriter(s.save.GetWriter(), c.id(), c.born):
			restored, _, err := s.restored(r, strings.TrimPrefix(file.Name, r.GetPath()), c.born)
			return home{content: restored}, err
		}
	}
	return home{}, errNoHome
}

// removedAgain is anywhereInRestored for a file that is no longer where its restore has put it.
func (s homeSearch) removedAgain(c content, r *catalog.Restore, left *int) (home, error) {
	for item, err := range s.itemsSince(r.GetVersion()) {
		*left--
		switch {
		case err != nil:
			return home{}, err
		case *left <= 0:
			return home{}, errNoHome
		case item.Entry.Unknown() == nil && item.Entry.Born() == r.GetVersion() && item.Entry.HadWriter(s.save.GetWriter(), c.id(), c.born):
			return home{content: restoredFile(r)}, nil
		}
	}
	return home{}, errNoHome
}

func isTransient(err error) bool { return api.AsError(err).GetCode().Transient() }

func (t *core) entryAt(ctx context.Context, at *api.FileAt) (namespace.Found, error) {
	v, err := t.replica.ResolveFor(ctx, at.At(), at.GetPath())
	if err != nil {
		return namespace.Found{}, err
	}
	found, err := t.reader(ctx).Identify(v.Root, at.GetPath())
	return found, t.replica.Explain(ctx, v.Number, err)
}
