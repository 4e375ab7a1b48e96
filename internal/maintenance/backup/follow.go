package backup

// A follower takes one backup after another, and prunes its older ones. To drop a day's backup can take an hour, so the
// prune runs beside the next backups. Between processes that is refused, since the store has no lock (overlap.go).
// Within one, each of the two gets a view of the store, and the views share a lock:
//   - A backup claims each object that it stores or asks about. The prune neither lists nor deletes what is claimed,
//     so it knows nothing of the backups that began after it.
//   - A backup that claims what the prune has just deleted waits until the delete must have shown.
//
// What those backups take over from their base is safe, since the prune keeps that. So while it runs they are not
// shown a newer manifest of another process, which it may be giving up.

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// thinEvery is the least time from the start of one of a follower's prunes to that of the next.
const thinEvery = 15 * time.Minute

var errOvertaken = errors.New("the backups beside the prune have come to too many objects")

// Follower keeps a place of backups close behind the tree.
type Follower struct {
	Store    objstore.Store
	Settle   time.Duration
	Pause    time.Duration // This is the time from the end of one backup to the start of the next.
	KeepDays int
	// Take makes one backup into a store, which stands for Store. An error ends Run.
	Take func(ctx context.Context, to objstore.Store) error
	// Pruned is told how each prune has ended.
	Pruned func(*Pruned, error)
}

// Run goes on until ctx ends. It begins with a pause.
func (f Follower) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var pruning sync.WaitGroup
	defer pruning.Wait()
	defer cancel()
	s := &sharedPlace{
		seed: maphash.MakeSeed(), lingers: deleteWithin + f.Settle, deleted: map[uint64]time.Time{}, signs: map[string]time.Time{},
	}
	for thinned := time.Now(); retry.Sleep(ctx, f.Pause); {
		if err := f.Take(ctx, backupView{f.Store, s}); err != nil {
			return cmp.Or(ctx.Err(), err)
		}
		if time.Since(thinned) < thinEvery {
			continue
		}
		s.findNewest(ctx, f.Store)
		base, begun := s.beginPrune()
		if !begun {
			continue
		}
		choose := func(all []*Manifest) []*Manifest { return f.choose(all, base) }
		thinned = time.Now()
		pruning.Go(func() {
			pruned, err := Prune(ctx, pruneView{f.Store, s}, PruneOptions{Settle: f.Settle, choose: choose, yields: true})
			s.endPrune(err)
			if ctx.Err() == nil {
				f.Pruned(pruned, err)
			}
		})
	}
	return ctx.Err()
}

// choose keeps every backup that no follower took, the newest two that one did, and the newest sound one.
// It also keeps the first, and the first sound one, of each hour for a day, and of each day for KeepDays.
// And it keeps those that the next backups may build on, from the one at or before base, which is a manifest's key.
// Another follower may have taken the newest two.
func (f Follower) choose(all []*Manifest, base string) []*Manifest {
	followed := slices.DeleteFunc(slices.Clone(all), func(m *Manifest) bool { return !m.Followed })
	sound := slices.DeleteFunc(slices.Clone(followed), func(m *Manifest) bool { return m.Damaged > 0 })
	kept := slices.Concat(followed[max(0, len(followed)-2):], sound[max(0, len(sound)-1):])
	for _, m := range slices.Backward(all) {
		if kept = append(kept, m); manifestPrefix+m.ID <= base {
			break
		}
	}
	for period, count := range map[int64]int{time.Hour.Milliseconds(): 24, day.Milliseconds(): f.KeepDays} {
		from := all[len(all)-1].TimeMs/period - int64(count)
		kept = slices.Concat(kept, firstOfEach(sound, period, from), firstOfEach(followed, period, from))
	}
	return slices.DeleteFunc(slices.Clone(all), func(m *Manifest) bool {
		return m.Followed && !slices.Contains(kept, m)
	})
}

// firstOfEach returns the first backup of each period of so many milliseconds, from the period with a number on.
func firstOfEach(backups []*Manifest, period, from int64) (firsts []*Manifest) {
	for _, m := range backups {
		if m.TimeMs/period >= from {
			firsts = append(firsts, m)
			from = m.TimeMs/period + 1
		}
	}
	return firsts
}

// sharedPlace is what the two views share. Keys are held as hashes: a collision only spares an object, or delays one.
type sharedPlace struct {
	seed    maphash.Seed
	lingers time.Duration // So long after a delete was begun, it has either shown or will never happen.

	mu      sync.Mutex
	claimed map[uint64]bool      // It is nil while no prune is under way.
	deleted map[uint64]time.Time // It says when each delete was begun.
	tidied  time.Time
	newest  string               // This is the key of the last manifest that the follower has stored, or else found.
	signs   map[string]time.Time // It says when the follower's own backups last wrote each marker or sign of life.
	markers []string             // These are the markers of the last prune, unless that has failed.
}

// maxClaims bounds the memory of the claims. Beyond it, the prune fails.
const maxClaims = 1 << 22

func (s *sharedPlace) hashOf(key string) uint64 {
	return maphash.String(s.seed, strings.TrimPrefix(key, sumPrefix))
}

// findNewest gives a follower that has finished no backup yet the one that it builds on. The place may be too full for
// another until it has been pruned. It must not be called during a backup.
func (s *sharedPlace) findNewest(ctx context.Context, store objstore.Store) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newest != "" {
		return
	}
	if ids, err := finishedIDs(ctx, store); err == nil && len(ids) > 0 {
		s.newest = manifestPrefix + ids[len(ids)-1]
	}
}

func (s *sharedPlace) beginPrune() (newest string, begun bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.claimed != nil || s.newest == "" {
		return "", false
	}
	s.claimed, s.markers = map[uint64]bool{}, nil
	return s.newest, true
}

// endPrune leaves the marker of a prune that has failed for the next backup to find, and remove.
func (s *sharedPlace) endPrune(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.claimed = nil
	if err != nil {
		s.markers = nil
	}
}

// noteSign remembers a sign for longer than it can count.
func (s *sharedPlace) noteSign(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.signs, func(_ string, at time.Time) bool { return time.Since(at) > 2*aliveFor })
	s.signs[key] = time.Now()
}

// withOwnSignsExpired returns a listing in which the follower's backups that have failed do not put its prune off.
func (s *sharedPlace) withOwnSignsExpired(all listing) listing {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range all {
			s.mu.Lock()
			if _, own := s.signs[object.Key]; own {
				object.Modified = object.Modified.Add(-day)
			}
			s.mu.Unlock()
			if !yield(object, err) {
				return
			}
		}
	}
}

func (s *sharedPlace) claim(ctx context.Context, key string) error {
	hash := s.hashOf(key)
	s.mu.Lock()
	if s.claimed != nil && len(s.claimed) < maxClaims {
		s.claimed[hash] = true
	}
	deleted, recently := s.deleted[hash]
	s.mu.Unlock()
	if recently && !retry.Sleep(ctx, s.lingers-time.Since(deleted)) {
		return ctx.Err()
	}
	return nil
}

// condemn returns those of some keys that may be deleted, and notes that they are.
func (s *sharedPlace) condemn(keys []string) (free []string, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.claimed) == maxClaims {
		return nil, errOvertaken
	}
	now := time.Now()
	if now.Sub(s.tidied) > s.lingers {
		maps.DeleteFunc(s.deleted, func(_ uint64, at time.Time) bool { return now.Sub(at) > s.lingers })
		s.tidied = now
	}
	for _, key := range keys {
		if hash := s.hashOf(key); !s.claimed[hash] {
			s.deleted[hash] = now
			free = append(free, key)
		}
	}
	return free, nil
}

type listing = iter.Seq2[objstore.Object, error]

// without returns a listing that lacks some keys. It calls hidden under the lock.
func (s *sharedPlace) without(all listing, hidden func(key string) (bool, error)) listing {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range all {
			skip := false
			if err == nil {
				s.mu.Lock()
				skip, err = hidden(object.Key)
				s.mu.Unlock()
			}
			if !skip && !yield(object, err) {
				return
			}
		}
	}
}

type backupView struct {
	objstore.Store
	shared *sharedPlace
}

func (v backupView) Put(ctx context.Context, key string, data []byte) error {
	if err := v.shared.claim(ctx, key); err != nil {
		return err
	}
	if strings.HasPrefix(key, begunPrefix) {
		v.shared.noteSign(key)
	}
	err := v.Store.Put(ctx, key, data)
	if err == nil && strings.HasPrefix(key, manifestPrefix) {
		v.shared.mu.Lock()
		v.shared.newest = key
		v.shared.mu.Unlock()
	}
	return err
}

func (v backupView) Head(ctx context.Context, key string) (objstore.Object, error) {
	if !strings.HasPrefix(key, givenUpPrefix) { // The prune must see what another has given up.
		if err := v.shared.claim(ctx, key); err != nil {
			return objstore.Object{}, err
		}
	}
	return v.Store.Head(ctx, key)
}

func (v backupView) List(ctx context.Context, prefix, after string) listing {
	s := v.shared
	return s.without(v.Store.List(ctx, prefix, after), func(key string) (bool, error) {
		another := s.claimed != nil && strings.HasPrefix(key, manifestPrefix) && key > s.newest
		return another || slices.Contains(s.markers, key), nil
	})
}

type pruneView struct {
	objstore.Store
	shared *sharedPlace
}

func (v pruneView) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, pruningPrefix) {
		v.shared.mu.Lock()
		v.shared.markers = append(v.shared.markers, key)
		v.shared.mu.Unlock()
	}
	return v.Store.Put(ctx, key, data)
}

func (v pruneView) Delete(ctx context.Context, keys ...string) error {
	free, err := v.shared.condemn(keys)
	if len(free) == 0 {
		return err
	}
	return v.Store.Delete(ctx, free...)
}

func (v pruneView) List(ctx context.Context, prefix, after string) listing {
	return v.shared.without(v.shared.withOwnSignsExpired(v.Store.List(ctx, prefix, after)), func(key string) (bool, error) {
		if len(v.shared.claimed) == maxClaims {
			return false, errOvertaken
		}
		return v.shared.claimed[v.shared.hashOf(key)], nil
	})
}
