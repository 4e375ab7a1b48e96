package fakestore

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/google/btree"

	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// maxMisses is how many 404s the negative cache remembers at least.
const maxMisses = 1 << 19

// An object is a key's content at one time.
type object struct {
	objstore.Object
	body body
}

// A version is one put or delete of a key, and how long it takes to be seen.
type version struct {
	object  *object // nil for a delete
	at      time.Time
	hidden  time.Duration // reads find nothing
	stale   time.Duration // reads may find the version before
	listLag time.Duration // listings show the version before
}

// A history is a key's versions that someone might still be shown, oldest first.
type history struct {
	key      string
	versions []version
}

func (h *history) newest() version { return h.versions[len(h.versions)-1] }

// A keyspace decides which version of each key is seen when.
type keyspace struct {
	dice *dice

	mu        sync.Mutex
	histories *btree.BTreeG[*history]
	misses    [2]map[uint64]bool // hashes of keys that got a 404 while absent: the newer ones, the older ones
}

func newKeyspace(d *dice) *keyspace {
	return &keyspace{
		dice:      d,
		histories: btree.NewG(32, func(a, b *history) bool { return a.key < b.key }),
		misses:    [2]map[uint64]bool{{}, {}},
	}
}

// write records a put, or a delete if o is nil. It returns the object that this
// replaced, if any, and when no one can be shown that object any longer.
func (k *keyspace) write(key string, o *object, at time.Time) (replaced *object, settled time.Duration) {
	faults := k.dice.current()
	v := version{object: o, at: at, listLag: k.dice.upTo(faults.ListLag)}

	k.mu.Lock()
	defer k.mu.Unlock()
	h, known := k.histories.Get(&history{key: key})
	var last version
	if known {
		last = h.newest()
		// A repeated PUT must not get a second chance to be seen early.
		v.hidden = last.at.Add(last.hidden).Sub(at)
		v.listLag = max(v.listLag, last.at.Add(last.listLag).Sub(at))
	}
	switch {
	case last.object != nil:
		v.stale = k.dice.upTo(faults.Stale)
	case o == nil:
		return nil, 0
	case k.forgetMiss(key) && faults.Hidden > 0:
		k.dice.count(FaultNegativeCache)
		v.hidden = faults.Hidden
	default:
		v.hidden = k.dice.upTo(faults.Hidden)
	}
	if !known {
		h = &history{key: key}
		k.histories.ReplaceOrInsert(h)
	}
	h.versions = append(h.versions, v)
	return last.object, max(v.stale, v.listLag)
}

// forget drops an object that was replaced and has settled.
func (k *keyspace) forget(o *object) {
	k.mu.Lock()
	defer k.mu.Unlock()
	h, _ := k.histories.Get(&history{key: o.Key})
	h.versions = slices.DeleteFunc(h.versions, func(v version) bool { return v.object == o })
	for len(h.versions) > 0 && h.versions[0].object == nil {
		h.versions = h.versions[1:]
	}
	if len(h.versions) == 0 {
		k.histories.Delete(h)
	}
}

// read returns what a GET or HEAD of key finds now, or nil.
func (k *keyspace) read(key string) *object {
	faults := k.dice.current()
	k.mu.Lock()
	defer k.mu.Unlock()
	h, ok := k.histories.Get(&history{key: key})
	if !ok {
		k.noteMiss(key)
		return nil
	}
	v := k.pick(h, faults)
	if v.object == nil {
		k.noteMiss(key)
		return nil
	}
	left := min(v.hidden, faults.Hidden) - time.Since(v.at)
	if left > 0 && (left > faults.Flicker || k.dice.coin()) {
		k.dice.count(FaultHidden)
		return nil
	}
	return v.object
}

func (k *keyspace) pick(h *history, faults Faults) version {
	i := len(h.versions) - 1
	for i > 0 && time.Since(h.versions[i].at) < min(h.versions[i].stale, faults.Stale) && k.dice.coin() {
		i--
	}
	if i < len(h.versions)-1 {
		k.dice.count(FaultStale)
	}
	return h.versions[i]
}

func (k *keyspace) noteMiss(key string) {
	if len(k.misses[0]) >= maxMisses {
		k.misses = [2]map[uint64]bool{{}, k.misses[0]}
	}
	k.misses[0][xxhash.Sum64String(key)] = true
}

func (k *keyspace) forgetMiss(key string) bool {
	hash := xxhash.Sum64String(key)
	missed := k.misses[0][hash] || k.misses[1][hash]
	delete(k.misses[0], hash)
	delete(k.misses[1], hash)
	return missed
}

// from yields what a listing shows now, from key on. It holds the lock meanwhile.
func (k *keyspace) from(key string) iter.Seq[objstore.Object] {
	return func(yield func(objstore.Object) bool) {
		faults := k.dice.current()
		k.mu.Lock()
		defer k.mu.Unlock()
		k.histories.AscendGreaterOrEqual(&history{key: key}, func(h *history) bool {
			o := h.listed(faults)
			if o != h.newest().object {
				k.dice.count(FaultListLag)
			}
			return o == nil || yield(o.Object)
		})
	}
}

func (h *history) listed(faults Faults) *object {
	for _, v := range slices.Backward(h.versions) {
		if time.Since(v.at) >= min(v.listLag, faults.ListLag) {
			return v.object
		}
	}
	return nil
}

// Usage is what a store truly holds, whatever its listings say.
type Usage struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

func (k *keyspace) usage(prefix string) (u Usage) {
	k.each(prefix, func(o *object) {
		u.Objects++
		u.Bytes += o.Size
	})
	return u
}
