// Package stopmarker keeps two registers from sharing one tree.
//
// A recovery makes a new register, and cannot reach the old one, whose servers may
// only be paused or cut off. All that the two have in common is the bucket. So the
// recovery leaves a marker there, and servers stop for good when they see it. There is a
// marker for each era of epochs, and the new register starts in an era that has none.
//
//	recovery    PUT marker ── the store hides it ──┬── Lease ──┬── the store hides them ── read the log
//	old server  the last look that finds nothing ──┘           └── the last commits that it may publish
//
// Invariants:
//   - A commit is published only if it was stored within Lease of the start of a look
//     that found no marker. So a recovery that waits long enough finds every published commit.
//     That is by this machine's clocks and by the store's, which dates the answer to the commit's PUT.
//   - Each delete follows a look of its own.
//   - A look that is too old is replaced by a new one, which counts however long it takes.
//     So a pause or a slow store costs only time.
//   - A marker is never deleted, so a restart finds it again.
//
// This rests on the store's delay and on the servers' clocks, unlike all else in
// Coppice. Only revoking the old servers' credentials is certain.
package stopmarker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// lookEvery is the time between routine looks, and the limit on each.
	lookEvery = 2 * time.Second
	// Lease is how long a look vouches for commits. It outlasts one routine look that fails.
	Lease = 3 * lookEvery
	// readWait is how long reads wait for a look after a pause.
	readWait = time.Second
)

// Content is what a marker holds. One that holds anything else counts once it is listed.
const Content = "coppice recover has replaced a register of this tree. Do not delete this object.\n"

// Exists reports whether the store shows the marker with this key. It asks until it has the store's own answer,
// but takes a page of a marker's size for one. A Watcher, which cannot be asked again, does not.
func Exists(ctx context.Context, store objstore.Store, key string) (bool, error) {
	_, err := objstore.Retry(doubting{store}).Head(ctx, key)
	if errors.Is(err, objstore.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// doubting does not take a gateway's page for a marker. To a HEAD, a page that is served from
// a file is like any object. But it has a size of its own, and it cannot pass for a listing.
type doubting struct{ objstore.Store }

func (s doubting) Head(ctx context.Context, key string) (objstore.Object, error) {
	object, err := s.Store.Head(ctx, key)
	if err != nil || object.Size == int64(len(Content)) {
		return object, err
	}
	for listed, err := range s.List(ctx, key, "") {
		if err != nil || listed.Key == key {
			return listed, err
		}
	}
	return objstore.Object{}, fmt.Errorf("an answer shows an object of %d bytes, which is not a marker's size, and is not listed", object.Size)
}

// reading gives a marker's size only to an object that has a marker's content, since a page may happen to have that size.
//
// What a HEAD has shown and a GET does not confirm, for whatever reason, gets no size. So doubting asks the listing, and nothing is allowed meanwhile.
type reading struct {
	objstore.Store
	// cutOff counts the GETs in a row that have run out of time. After one, the next look begins
	// with the GET, in case that and a HEAD do not fit in one. After two it begins with the listing.
	cutOff atomic.Int32
}

func (s *reading) Head(ctx context.Context, key string) (objstore.Object, error) {
	cutOff := s.cutOff.Swap(0)
	if cutOff == 2 {
		return objstore.Object{}, nil
	}
	if cutOff == 0 {
		object, err := s.Store.Head(ctx, key)
		if err != nil || object.Size != int64(len(Content)) {
			return object, err
		}
	}
	data, _ := s.Get(ctx, key, objstore.Range{})
	if string(data) == Content {
		return objstore.Object{Key: key, Size: int64(len(data))}, nil
	}
	if ctx.Err() != nil {
		s.cutOff.Store(cutOff + 1)
	}
	return objstore.Object{}, ctx.Err()
}

// ErrStopped is the answer of a server that has seen its marker.
var ErrStopped = api.Errorf(api.Code_UNAVAILABLE, "", "this cluster has stopped for good, because 'coppice recover' was run on its bucket")

// Watcher looks for one marker on behalf of one server.
type Watcher struct {
	// LastLeap is objstore.S3.LastLeap. It may be replaced before the first look.
	LastLeap func() time.Time

	store   objstore.Store
	key     string
	stopped chan struct{}
	stop    func()

	mu       sync.Mutex
	absentAt time.Time // The start of the newest look that found no marker.
	triedAt  time.Time // The start of the newest look that has ended, in whatever way.
}

// NewWatcher returns a Watcher of the marker with this key.
func NewWatcher(store objstore.Store, key string) *Watcher {
	stopped := make(chan struct{})
	return &Watcher{
		LastLeap: func() time.Time { return time.Time{} },
		store:    &reading{Store: store}, key: key, stopped: stopped, stop: sync.OnceFunc(func() { close(stopped) }),
	}
}

// Run makes routine looks until it has found the marker, and then returns true, or until ctx ends.
func (w *Watcher) Run(ctx context.Context) bool {
	for ctx.Err() == nil && !w.Stopped() {
		round, cancel := context.WithTimeout(ctx, lookEvery)
		_ = w.look(round) // Whoever depends on a look that failed will make another.
		select {
		case <-round.Done():
		case <-w.stopped:
		}
		cancel()
	}
	return w.Stopped()
}

// Stopped reports whether the marker has been seen.
func (w *Watcher) Stopped() bool {
	select {
	case <-w.stopped:
		return true
	default:
		return false
	}
}

// LastAnswer returns the start of the newest look that found no marker.
func (w *Watcher) LastAnswer() time.Time {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.absentAt
}

// look returns nil if the store says that there is no marker, and has never said otherwise.
func (w *Watcher) look(ctx context.Context) error {
	began := time.Now()
	found, err := Exists(ctx, w.store, w.key)
	if found {
		w.stop()
	}
	absent := !found && err == nil

	w.mu.Lock()
	defer w.mu.Unlock()
	if began.After(w.triedAt) {
		w.triedAt = began
	}
	if absent && began.After(w.absentAt) {
		w.absentAt = began
	}
	switch {
	case w.Stopped():
		return ErrStopped
	case absent:
		return nil
	}
	return fmt.Errorf("looking for %s: %w", w.key, err)
}

// recent reports whether the last look that found nothing, and the last look of all, began within Lease.
func (w *Watcher) recent() (absent, tried bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.withinLease(w.absentAt), w.withinLease(w.triedAt)
}

// withinLease asks three clocks. The monotonic one stands still while a machine is suspended, the wall clock may be
// set back, and only the store's goes on while a virtual machine is frozen.
func (w *Watcher) withinLease(t time.Time) bool {
	return time.Since(t) <= Lease && time.Since(t.Round(0)) <= Lease && t.After(w.LastLeap())
}

// AllowPublish returns nil if the commits that are stored by now may be published. Normally it makes no request.
func (w *Watcher) AllowPublish(ctx context.Context) error {
	if w.Stopped() {
		return ErrStopped
	}
	if absent, _ := w.recent(); absent {
		return nil
	}
	return w.look(ctx)
}

// GuardDeletes returns a store that looks for the marker before each Delete.
func (w *Watcher) GuardDeletes(store objstore.Store) objstore.Store { return guardedStore{store, w} }

type guardedStore struct {
	objstore.Store
	watcher *Watcher
}

func (s guardedStore) Delete(ctx context.Context, keys ...string) error {
	if err := s.watcher.look(ctx); err != nil {
		return err
	}
	return s.Store.Delete(ctx, keys...)
}

// GuardReads returns a register that cannot be read once the marker has been seen. After
// a start or a pause it looks first. It does not insist on an answer, so that reads go on while the store is down.
func (w *Watcher) GuardReads(reg register.Register) register.Register { return guardedRegister{reg, w} }

type guardedRegister struct {
	register.Register
	watcher *Watcher
}

func (r guardedRegister) Read(ctx context.Context) ([]byte, error) {
	value, err := r.Register.Read(ctx)
	if err != nil {
		return nil, err
	}
	if _, tried := r.watcher.recent(); !tried {
		ctx, cancel := context.WithTimeout(ctx, readWait)
		defer cancel()
		_ = r.watcher.look(ctx)
	}
	if r.watcher.Stopped() {
		return nil, ErrStopped
	}
	return value, nil
}
