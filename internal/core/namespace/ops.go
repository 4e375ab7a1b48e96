package namespace

import (
	"cmp"
	"encoding/hex"
	"path"
	"slices"
	"strings"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/codec"
)

const (
	// maxTotal keeps totals from wrapping.
	maxTotal = 3 << 61
	// maxCopied is how far copies may take them. A directory copied into itself
	// doubles, and one who does that must leave room for everyone else's files.
	maxCopied = 1 << 62
)

// Effect is what an operation did. One that had nothing to do has no Type.
type Effect struct {
	Change
	Displaced *Entry
	Patched   *api.Patched
}

// Do checks a tree operation that has passed Check against the tree as it
// stands and, if its preconditions hold, applies it. If not, nothing changes.
func (e *Editor) Do(op *api.Op) (Effect, error) {
	switch op := op.GetOp().(type) {
	case *api.Op_Put:
		return e.put(op.Put)
	case *api.Op_Patch:
		return e.Patch(op.Patch, nil)
	case *api.Op_Mkdir:
		return e.mkdir(op.Mkdir)
	case *api.Op_Move:
		return e.rename(op.Move)
	case *api.Op_Copy:
		return e.clone(op.Copy)
	case *api.Op_Remove:
		return e.remove(op.Remove)
	case *api.Op_Update:
		return e.setMetadata(op.Update)
	case *api.Op_Guard:
		return Effect{}, e.checkGuard(op.Guard)
	}
	return Effect{}, api.Errorf(api.Code_INVALID, "", "not an operation on the tree")
}

func (e *Editor) put(op *api.Put) (Effect, error) {
	to, err := e.walkToParent(op.GetPath(), 0)
	switch {
	case err != nil:
		return Effect{}, err
	case to.entry != nil && !op.GetReplace() && !planted.On(planted.SkipExistsCheck):
		return Effect{}, refuse(api.Code_EXISTS, op.GetPath())
	case to.entry != nil && to.entry.IsDir():
		return Effect{}, refuse(api.Code_IS_DIRECTORY, op.GetPath())
	}
	form := Small
	if op.GetTarget() != "" {
		form = Symlink
	}
	file := e.newEntryAt(to, form, op.GetMetadata().GetDefaults())
	e.overtake(to, file)
	switch content := op.GetContent().(type) {
	case *api.Put_Data:
		file.Data, file.Size = codec.Freeze(content.Data), uint64(len(content.Data))
	case *api.Put_Upload:
		if err := e.reader().setUpload(file, content.Upload); err != nil {
			return Effect{}, err
		}
	case *api.Put_Reference:
		file.SetReference(content.Reference)
	case *api.Put_Target:
		file.Data, file.Size = content.Target, uint64(len(content.Target))
	}
	if err := file.setMetadata(op.GetMetadata()); err != nil {
		return Effect{}, err
	}
	return e.insert(to, file, Change{Type: Put, Path: op.GetPath(), Entry: file, Trash: !op.GetSkipTrash()})
}

// insert links an entry that is not yet shared at to, if the quotas above allow it. The change may have its identity.
func (e *Editor) insert(to place, entry *Entry, c Change) (Effect, error) {
	if err := checkQuota(to.dirs, entry.Totals().minus(to.entry.Totals()), c.Path); err != nil {
		return Effect{}, err
	}
	c.Before = to.entry.Totals()
	c.After = entry.Totals()
	entry.ident = cmp.Or(c.ident, e.newIdentity(to, entry))
	if entry != c.Entry {
		c.ident = entry.ident
	}
	if c.Entry != nil {
		e.stamp(c.Entry)
	}
	e.bindWriters(to, entry)
	e.linkFor(&c, to, entry)
	return Effect{Change: c, Displaced: to.entry}, nil
}

// checkQuota checks that dirs have room for more. One over its quota may still shrink.
func checkQuota(dirs []*Entry, more Totals, path string) error {
	over := func(have, more, quota uint64) bool {
		return int64(more) > 0 && (have+more > maxTotal || quota != 0 && have+more > quota)
	}
	for _, dir := range dirs {
		x := dir.extra()
		if over(dir.Size, more.Bytes, x.QuotaBytes) {
			return api.Errorf(api.Code_OVER_QUOTA, path, "a directory above it would hold too many bytes")
		}
		if over(dir.Files+dir.Dirs, more.Files+more.Dirs, x.QuotaEntries) {
			return api.Errorf(api.Code_OVER_QUOTA, path, "a directory above it would hold too many entries")
		}
	}
	return nil
}

func (e *Editor) mkdir(op *api.Mkdir) (Effect, error) {
	find := e.walkToParent
	if op.GetParents() {
		find = e.approach
	}
	to, err := find(op.GetPath(), 0)
	switch {
	case err != nil:
		return Effect{}, err
	case to.entry != nil && to.entry.IsDir() && op.GetParents():
		return Effect{}, nil
	case to.entry != nil:
		return Effect{}, refuse(api.Code_EXISTS, op.GetPath())
	}
	c := Change{Type: Put, Path: op.GetPath(), Entry: e.newEntryAt(to, Directory, op.GetMetadata().GetDefaults())}
	if err := c.Entry.setMetadata(op.GetMetadata()); err != nil {
		return Effect{}, err
	}
	if to.missing != "" {
		c.Parents = strings.Count(to.missing, "/") + 1
	}
	return e.insert(to, e.withParents(to, c.Entry), c)
}

func (e *Editor) rename(op *api.Move) (Effect, error) {
	from, err := e.walkToEntry(op.GetFrom(), 1)
	switch {
	case err != nil:
		return Effect{}, err
	case op.GetFrom() == op.GetTo() && op.GetReplace():
		return Effect{}, nil
	case op.GetFrom() != op.GetTo() && from.entry.IsDir() && api.Within(op.GetTo(), op.GetFrom()) &&
		!planted.On(planted.SkipCycleCheck):
		return Effect{}, api.Errorf(api.Code_CYCLE, op.GetTo(), "it lies inside %s", op.GetFrom())
	}
	to, err := e.walkToParent(op.GetTo(), 0)
	if err == nil && to.entry != nil {
		err = cmp.Or(replaceable(op, from.entry, to.entry), from.entry.checkFits(to.entry, op.GetTo()))
	}
	if err == nil {
		err = checkQuota(to.dirs[shared(from, to):], from.entry.Totals().minus(to.entry.Totals()), op.GetTo())
	}
	if err != nil {
		return Effect{}, err
	}
	c := Change{
		Type: Move, Path: op.GetTo(), From: op.GetFrom(), Trash: !op.GetSkipTrash(),
		Before: to.entry.Totals(), After: from.entry.Totals(), ident: e.movedIdentity(from, to),
	}
	e.move(from, to, c.ident)
	e.vacate(op.GetFrom())
	return Effect{Change: c, Displaced: to.entry}, nil
}

func replaceable(op *api.Move, moved, old *Entry) error {
	switch {
	case !op.GetReplace():
		return refuse(api.Code_EXISTS, op.GetTo())
	case old.IsDir() && !moved.IsDir():
		return refuse(api.Code_IS_DIRECTORY, op.GetTo())
	case moved.IsDir() && !old.IsDir():
		return refuse(api.Code_NOT_DIRECTORY, op.GetTo())
	case old.HasEntries():
		return refuse(api.Code_NOT_EMPTY, op.GetTo())
	}
	return nil
}

func (e *Editor) clone(op *api.Copy) (Effect, error) {
	entry, err := e.source(op.GetFrom())
	if err != nil {
		return Effect{}, err
	}
	return e.copyTo(op, entry, Change{Type: Copy, From: op.GetFrom()})
}

// External is a Copy whose source is a checkpointed entry from outside the tree: an
// older version, the trash, or an import.
func (e *Editor) External(op *api.Copy, entry *Entry) (Effect, error) {
	entry = e.attached(entry)
	return e.copyTo(op, entry, Change{Type: Put, Entry: entry})
}

func (e *Editor) copyTo(op *api.Copy, entry *Entry, c Change) (Effect, error) {
	c.Path, c.Trash = op.GetTo(), true
	to, err := e.walkToParent(c.Path, 0)
	switch {
	case err != nil || to.entry == nil:
	case !op.GetReplace():
		err = refuse(api.Code_EXISTS, c.Path)
	case len(to.dirs) == 0 && !entry.IsDir(), op.GetSpareDirectory() && to.entry.IsDir():
		err = refuse(api.Code_IS_DIRECTORY, c.Path)
	case op.GetSeen() != 0:
		err = e.guard(c.Path, op.GetSeen(), true)
	case !op.GetForce() && to.entry.HasEntries():
		err = api.Errorf(api.Code_NOT_EMPTY, c.Path, "replacing it needs the version seen, or force")
	}
	if err == nil {
		limits := Entry{Size: e.root.Size, Files: e.root.Files, Dirs: e.root.Dirs, Extra: &Extra{QuotaBytes: maxCopied, QuotaEntries: maxCopied}}
		err = checkQuota([]*Entry{&limits}, entry.Totals().minus(to.entry.Totals()), c.Path)
	}
	if err != nil {
		return Effect{}, err
	}
	source := entry.metadata()
	if err := entry.keepQuota(to.entry, c.Path); err != nil {
		return Effect{}, err
	}
	if op.GetAsPut() != nil {
		entry.setOwnership(e.newEntryAt(to, entry.Form, op.GetAsPut()).ownership())
	} else if !op.GetSameOwner() && op.GetFrom() != op.GetTo() {
		entry.setOwnership(copiedOwnership(to, entry))
	}
	if op.GetDraft() == api.Copy_MAKE {
		err = e.markDraft(entry, op.GetFrom())
	} else if op.GetDraft() == api.Copy_SWAP {
		c.ident, err = e.unmarkDraft(entry, to)
	}
	if err != nil {
		return Effect{}, err
	}
	e.overtake(to, entry)
	effect, err := e.insert(to, entry, c)
	if err == nil && c.Type == Copy && (entry.Mode != source.Mode || entry.extra() != source.extra()) {
		effect.Entry = entry.metadata()
		effect.alwaysLogWriters(source)
	}
	return effect, err
}

// keepQuota gives a directory that is not yet shared the quota of one that it replaces, or the lack of one, if it fits that.
func (e *Entry) keepQuota(former *Entry, path string) error {
	if former == nil || !former.IsDir() || !e.IsDir() {
		return nil
	}
	x, limits := e.extra(), former.extra()
	x.QuotaBytes, x.QuotaEntries = limits.QuotaBytes, limits.QuotaEntries
	e.setExtra(x)
	return e.checkFits(former, path)
}

// KeepQuota gives the directory at a path, if there is one, the quota of another that was there before a copy
// replaced a directory above. It reports whether that took a change.
func (e *Editor) KeepQuota(path string, former *Entry) (_ Effect, changed bool, _ error) {
	found, err := e.reader().Lookup(e.root, path)
	if err != nil || !found.IsDir() {
		return Effect{}, false, unlessAbsent(err)
	}
	if err := found.checkFits(former, path); err != nil {
		return Effect{}, false, err
	}
	has, had := found.extra(), former.extra()
	if has.QuotaBytes == had.QuotaBytes && has.QuotaEntries == had.QuotaEntries {
		return Effect{}, false, nil
	}
	effect, err := e.setMetadata(&api.Update{Path: path, Quota: &api.Quota{Bytes: had.QuotaBytes, Entries: had.QuotaEntries}})
	return effect, true, err
}

// IsOverQuota reports whether a directory holds more than its own quota allows.
func (e *Entry) IsOverQuota() bool {
	return checkQuota([]*Entry{{Extra: e.Extra}}, e.Totals(), "") != nil
}

// checkFits checks e against the quota of an entry that it replaces.
func (e *Entry) checkFits(former *Entry, path string) error {
	if checkQuota([]*Entry{former}, e.Totals().minus(former.Totals()), path) != nil {
		return api.Errorf(api.Code_OVER_QUOTA, path, "it would hold more than its quota allows")
	}
	return nil
}

// addQuota is for a directory that is not yet shared, and is moved over another. Both quotas then hold.
func (e *Entry) addQuota(former *Entry) {
	tighter := func(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	x, limits := e.extra(), former.extra()
	x.QuotaBytes = tighter(x.QuotaBytes, limits.QuotaBytes)
	x.QuotaEntries = tighter(x.QuotaEntries, limits.QuotaEntries)
	e.setExtra(x)
}

func (e *Editor) remove(op *api.Remove) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	switch {
	case err != nil:
	case op.GetOnly() == api.Kind_DIRECTORY && !at.entry.IsDir():
		err = refuse(api.Code_NOT_DIRECTORY, op.GetPath())
	case op.GetOnly() == api.Kind_FILE && at.entry.IsDir():
		err = refuse(api.Code_IS_DIRECTORY, op.GetPath())
	case !op.GetRecursive() && at.entry.HasEntries():
		err = refuse(api.Code_NOT_EMPTY, op.GetPath())
	case op.GetSeen() != 0 && !planted.On(planted.DropDeleteGuard):
		err = e.guard(op.GetPath(), op.GetSeen(), true)
	}
	if err != nil {
		return Effect{}, err
	}
	if err := e.checkLook(at, op.GetLook()); err != nil {
		return Effect{}, err
	}
	e.retire(at)
	e.link(at, nil)
	e.vacate(op.GetPath())
	c := Change{Type: Remove, Path: op.GetPath(), Trash: op.GetRecursive() || !op.GetSkipTrash(), Before: at.entry.Totals()}
	return Effect{Change: c, Displaced: at.entry}, nil
}

func (e *Editor) setMetadata(op *api.Update) (Effect, error) {
	at, err := e.walkToEntry(op.GetPath(), 0)
	if err != nil {
		return Effect{}, err
	}
	if at.entry.shutsOut(op.GetOpened()) {
		return Effect{}, api.Errorf(api.Code_STALE, at.path, "it has been replaced by a file of another owner")
	}
	if err := at.entry.checkAttrConditions(op); err != nil {
		return Effect{}, err
	}
	like := at.entry.metadata()
	if err := like.setMetadata(op.GetMetadata()); err != nil {
		return Effect{}, err
	}
	if name := op.GetIdAttr(); name != "" {
		if err := e.setIDAttr(like, at.path, name); err != nil {
			return Effect{}, err
		}
	}
	if quota := op.GetQuota(); quota != nil {
		if !at.entry.IsDir() {
			return Effect{}, refuse(api.Code_NOT_DIRECTORY, op.GetPath())
		}
		x := like.extra()
		x.QuotaBytes, x.QuotaEntries = quota.GetBytes(), quota.GetEntries()
		like.setExtra(x)
	}
	return e.update(at, like), nil
}

func (e *Entry) checkAttrConditions(op *api.Update) error {
	has := func(name string) bool { return len(decodeAttrs(e.extra().Attrs)[name]) > 0 }
	if name := op.GetIfLacks(); name != "" && has(name) {
		return api.Errorf(api.Code_EXISTS, op.GetPath(), "it has the attribute %q", name)
	}
	if name := op.GetIfHas(); name != "" && !has(name) {
		return api.Errorf(api.Code_CONFLICT, op.GetPath(), "it lacks the attribute %q", name)
	}
	return nil
}

// setIDAttr gives like, which is not yet shared, an attribute with the id of the entry at path.
func (e *Editor) setIDAttr(like *Entry, path, name string) error {
	id, err := e.IDAt(path)
	if err != nil {
		return err
	}
	return like.setMetadata(&api.Metadata{Attrs: map[string][]byte{name: hex.AppendEncode(nil, id[:])}})
}

func (e *Editor) checkOwner(path string, owners []string) error {
	found, err := e.reader().Lookup(e.root, path)
	if err != nil {
		return unlessAbsent(err)
	}
	if !slices.Contains(owners, found.ownership().uid) {
		return api.Errorf(api.Code_CONFLICT, path, "it has another owner")
	}
	return nil
}

func (e *Editor) checkGuard(op *api.Guard) error {
	if len(op.GetOwners()) != 0 {
		return e.checkOwner(op.GetPath(), op.GetOwners())
	}
	if len(op.GetId()) != 0 {
		id, err := e.IDAt(op.GetPath())
		if err != nil {
			return err
		}
		if id != ID(op.GetId()) {
			return api.Errorf(api.Code_CONFLICT, op.GetPath(), "it is another entry")
		}
	}
	if op.GetSeen() == 0 && len(op.GetId()) != 0 && !op.GetUnchanged() {
		return nil
	}
	if op.GetThroughEmptyings() && !op.GetUnchanged() {
		return e.guardThroughEmptyings(op.GetPath(), op.GetSeen())
	}
	return e.guard(op.GetPath(), op.GetSeen(), op.GetUnchanged())
}

// guardThroughEmptyings is guard, but also passes a file that was there at version seen and has been emptied since.
func (e *Editor) guardThroughEmptyings(file string, seen uint64) error {
	found, err := e.reader().Lookup(e.root, file)
	if err == nil && found.placed() <= seen {
		return e.guard(path.Dir(file), seen, false)
	}
	return e.guard(file, seen, false)
}

// guard checks that path leads where it did at version seen. Every step counts:
// swapping an ancestor puts another directory, with old stamps, under the same name.
func (e *Editor) guard(path string, seen uint64, unchanged bool) error {
	found, err := e.reader().Lookup(e.root, path)
	switch {
	case err != nil:
		return err
	case seen >= e.version:
		return api.Errorf(api.Code_INVALID, path, "there is no version %d yet", seen)
	case found.PathAttached > seen:
		return api.Errorf(api.Code_CONFLICT, path, "it, or a directory above it, was put there in version %d, after %d", found.PathAttached, seen)
	case unchanged && found.Changed > seen:
		return api.Errorf(api.Code_CONFLICT, path, "it changed in version %d, after %d", found.Changed, seen)
	}
	return nil
}
