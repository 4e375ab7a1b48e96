//go:build linux

package mount

// Under "coppice run", each new file first looks its name up in the pinned mount. The kernel remembers a name that is
// absent, but these all differ. A pinned directory never changes, so once the misses in one have cost about as much
// as a listing would, the mount lists it, and answers the rest itself.

import (
	"context"
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/coppicefs/coppice/api"
)

const (
	// A listing is tried at firstMisses, and each time that they double. It may have namesPerMiss for each.
	firstMisses, namesPerMiss = 16, 200
	// Beyond either of these, all is forgotten.
	maxMissedDirectories, maxKnownNames = 1 << 14, 1 << 22
)

// knownNames is what a pinned mount knows of the names in its directories.
type knownNames struct {
	mu    sync.Mutex
	dirs  map[entryID]*directoryNames
	names int
}

type directoryNames struct {
	misses  uint64
	version uint64   // It is 0 until the directory has been listed.
	hashes  []uint64 // These are sorted.
}

var nameSeed = maphash.MakeSeed()

// lacks returns the version in which a directory is known not to have a name, or 0.
func (k *knownNames) lacks(dir entryID, name string) uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	d := k.dirs[dir]
	if d == nil || api.CheckName(name) != nil {
		return 0
	}
	if _, found := slices.BinarySearch(d.hashes, maphash.String(nameSeed, name)); found {
		return 0
	}
	return d.version
}

// miss counts a name that a server did not find. It returns how many names are now worth listing, or 0.
func (k *knownNames) miss(dir entryID) uint64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.dirs[dir] == nil {
		k.add(dir, new(directoryNames))
	}
	d := k.dirs[dir]
	d.misses++
	if d.version != 0 || d.misses < firstMisses || bits.OnesCount64(d.misses) != 1 {
		return 0
	}
	return min(d.misses*namesPerMiss, maxKnownNames)
}

// add runs under mu.
func (k *knownNames) add(dir entryID, d *directoryNames) {
	k.names += len(d.hashes)
	if k.dirs == nil || len(k.dirs) >= maxMissedDirectories || k.names > maxKnownNames {
		k.dirs, k.names = map[entryID]*directoryNames{}, len(d.hashes)
	}
	k.dirs[dir] = d
}

// missAtOnce answers a lookup in a pinned mount if the name is known to be absent, and reports whether it has.
func (f *fileNames) missAtOnce(parent uint64, name string, out *fuse.EntryOut) bool {
	dir := f.table.node(parent)
	if dir == nil || f.known.lacks(dir.id, name) == 0 {
		return false
	}
	out.SetEntryTimeout(pinnedCache)
	return true
}

// noteMiss follows a lookup that has found nothing in a directory of a pinned mount.
func (f *fileNames) noteMiss(ctx context.Context, dir *api.Ref) {
	id := entryID(dir.GetId())
	limit := f.known.miss(id)
	if limit == 0 {
		return
	}
	listed := new(directoryNames)
	request := &api.ListRequest{Base: dir, Path: "/", At: f.at, Limit: limit, AsIs: true}
	for page, err := range f.conn.Pages(ctx, request) {
		if err != nil {
			return // Lookups go on asking a server.
		}
		listed.version = page.GetVersion()
		for _, e := range page.GetEntries() {
			listed.hashes = append(listed.hashes, maphash.String(nameSeed, e.GetName()))
		}
	}
	if uint64(len(listed.hashes)) < limit {
		slices.Sort(listed.hashes)
		f.known.mu.Lock()
		defer f.known.mu.Unlock()
		f.known.add(id, listed)
	}
}
