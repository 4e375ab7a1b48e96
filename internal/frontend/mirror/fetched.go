package mirror

// A fetched copy may have another mode and owner than its source, by the umask, by root's fetching it, or by lying in
// a directory of mktemp. No mode tells that from a chmod. So a fetch remembers what it has made, and a sync into the
// tree leaves an entry's owner, group and mode alone while those of both sides are as they were then.
// If that memory is lost, the copy counts as any other local file, and nobody can read more than at its source.

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/base/localmode"
	"github.com/coppicefs/coppice/internal/base/usercache"
)

// fetches is what is remembered of the fetches into a local directory. The zero value knows of none.
type fetches struct {
	own   *matches
	above []*matches // These are of fetches into the directories that hold it.
}

// fetchRecord returns where the fetches of a path into a directory are remembered. It goes by that directory's
// identity, so another that takes its name has no past.
func fetchRecord(cache, tree, path, local string) string {
	info, err := os.Stat(local)
	if err != nil || cache == "" {
		return ""
	}
	identity := fmt.Sprint(statOf(info).Ino, " ", local)
	if born := birthNs(local, info); born != 0 {
		identity = fmt.Sprint(statOf(info).Ino, born)
	}
	return recordName(filepath.Join(cache, "fetched"), tree, path, identity)
}

// openFetches starts a record only for a fetch.
func openFetches(cache, tree, at, local string, fetching bool) (f fetches) {
	local, err := filepath.Abs(local)
	if err != nil {
		return f
	}
	name := fetchRecord(cache, tree, at, local)
	if _, err := os.Stat(name); err == nil || fetching && name != "" {
		f.own = openRecord(name)
	}
	for at != "/" && filepath.Base(local) == path.Base(at) {
		at, local = path.Dir(at), filepath.Dir(local)
		if known := readRecord(fetchRecord(cache, tree, at, local)); known != nil {
			f.above = append(f.above, &matches{known: known})
		}
	}
	return f
}

func (f fetches) none() bool { return f.own == nil && len(f.above) == 0 }

func (f fetches) has(s stamp) bool {
	return f.own.has(s) || slices.ContainsFunc(f.above, func(m *matches) bool { return m.has(s) })
}

// accessStamps returns one stamp for who may read and write a local entry, and one for that together with who may do
// so in the tree.
func accessStamps(local fs.FileInfo, at string, tree client.Info) (alone, both stamp) {
	rights := uint32(0o066)
	if local.IsDir() {
		rights = 0o077
	}
	alone = hash(at, local.Mode().Type(), permOf(local)&rights, statOf(local).Uid, statOf(local).Gid)
	return alone, hash(alone, tree.GetMode()&rights, tree.GetAttrs()[api.UIDAttr], tree.GetAttrs()[api.GIDAttr])
}

// inodeStamp stands for the very file that a fetch has made.
func inodeStamp(local string, info fs.FileInfo, at string) stamp {
	return hash(at, statOf(info).Ino, birthNs(local, info))
}

// lookWithoutACL returns nil if there is nothing to be seen at a local path.
func lookWithoutACL(local string) fs.FileInfo {
	info, err := os.Lstat(local)
	if err != nil {
		return nil
	}
	info, _ = withoutACL(local, info)
	return info
}

// expect is called before an entry of the tree is copied to a local path, and returns what to call after that.
// A mode that the user has given to what is there outlasts the copy, and so is not remembered as the fetch's.
func (f fetches) expect(local, at string, tree client.Info) (done func()) {
	if f.own == nil {
		return func() {}
	}
	if old := lookWithoutACL(local); old != nil {
		if alone, _ := accessStamps(old, at, tree); !f.has(alone) && (!old.IsDir() || hasEntries(local)) {
			return func() {}
		}
	}
	source := client.Info{Entry: &api.Entry{Mode: tree.Mode, Attrs: tree.Attrs}} // A shield may yet change the tree's side.
	return func() {
		if made := lookWithoutACL(local); made != nil {
			alone, both := accessStamps(made, at, source)
			f.own.add(alone, both, inodeStamp(local, made, at))
		}
	}
}

// isAsFetched reports whether both sides of a pair are as open as a fetch has left them. It keeps what it finds.
func (s *syncing) isAsFetched(p pair) bool {
	f, local := s.fetches, filepath.Join(s.local, p.name)
	if !p.onBothSides() || f.none() {
		return false
	}
	info, err := withoutACL(local, p.local)
	if err != nil {
		return false
	}
	alone, both := accessStamps(info, path.Join(s.tree, p.name), p.tree)
	if !f.has(alone) {
		return false
	}
	f.own.add(alone)
	inode := inodeStamp(local, info, path.Join(s.tree, p.name))
	if f.has(inode) {
		f.own.add(inode)
	}
	if !f.has(both) && (s.up || !p.same) { // A fetch that finds an equal copy counts as one that makes it.
		return false
	}
	f.own.add(both)
	if !p.same && !f.has(inode) && !s.showsAsMany(info, p.tree) {
		return false // An editor's new file cannot be told from a private one that was moved there.
	}
	// Bytes that are older than their file, or than the copy, are no edit. They have come by mv or cp -p, with their own mode.
	return p.same || p.local.ModTime().UnixNano() >= max(birthNs(local, p.local), birthNs(s.local, s.top.local))
}

// showsAsMany reports whether a local file's own mode lets all read it who may read one of the tree.
func (s *syncing) showsAsMany(local fs.FileInfo, tree client.Info) bool {
	mode := permOf(local)
	if statOf(local).Gid != s.user.groupOf(tree) {
		mode = localmode.InOtherGroup(mode)
	}
	return tree.Mode&^mode&0o044 == 0 && (mode&0o040 != 0 || statOf(local).Uid == ownerOf(tree))
}

// modeOfEdit returns the mode for an entry of the tree whose copy is as it was fetched, but perhaps for the owner's
// rights and those to execute. Those who cannot read the copy follow its owner in the latter.
func modeOfEdit(tree client.Info, local uint32) uint32 {
	if tree.IsDir() {
		return tree.Mode
	}
	hidden := ^local & 0o044 >> 2 * 7
	source := local&^hidden | tree.Mode&hidden
	if (local^tree.Mode)&0o100 != 0 {
		source = source&^(hidden&0o011) | hidden&(local&0o100>>6*0o011)
	}
	return modeOver(tree.Mode, source, false)
}

// DefaultCache returns the user's own directory for what copies remember, or "" if there is none.
func DefaultCache() string { return usercache.Dir("sync") }
