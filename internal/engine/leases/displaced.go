package leases

// A place covers what was read since the last write that could have broken it, even if that was before its grant.
// Otherwise a mount would have to read each place again, after waiting for the grant's version to be published.

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/coppicefs/coppice/api"
)

// displaced remembers the last version in which a directory at some path may have been moved, removed or replaced, or
// given another mode or owner. Paths share slots, so it may give a later version, but never an earlier one.
type displaced struct {
	seed     maphash.Seed
	versions [1 << 12]atomic.Uint64
}

func (d *displaced) slot(key string) *atomic.Uint64 {
	return &d.versions[maphash.String(d.seed, key)%uint64(len(d.versions))]
}

// last returns the last such version for any of some paths, or for a directory above one.
func (d *displaced) last(paths []string) (version uint64) {
	for _, path := range paths {
		for above := range keysAbove(keyOf(path)) {
			version = max(version, d.slot(above).Load())
		}
	}
	return version
}

// coveredFrom returns the oldest version whose answers the places of a notice cover. They were granted during a batch
// that has ended with the version applied.
func (t *Table) coveredFrom(n *api.Notice, applied uint64) uint64 {
	return min(max(n.GetVersion(), t.displaced.last(n.GetPlaces())), applied) // A batch may have committed nothing.
}
