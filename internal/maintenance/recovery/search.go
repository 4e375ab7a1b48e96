package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	// readAhead is how many commits are read at a time.
	readAhead  = 64
	showPause  = 250 * time.Millisecond
	cacheBytes = 256 << 20
)

// header is what the search needs of a commit.
type header struct {
	commitlog.ID
	parent     commitlog.ID
	epochStart uint64
	checkpoint uint64
	offline    bool // A recovery or a backup has made it, and no committer.
	condemns   bool // Collection has ended the life of a pack here.

	// If one of these is set, nothing else is.
	missing, damaged bool
	hidden           error // The commit is listed or has not been answered for, and did not come.
}

// search goes down the log from its newest commit.
type search struct {
	log        bucketLog
	loader     commitlog.Log
	reads      *watchedStore // The loader reads through this.
	timeout    time.Duration
	headers    map[block.PackID]*header
	unloadable map[uint64]bool // The checkpoints that lack something.

	passed
	rootless  *candidate // The newest version that loads, if it lacks the root's top block.
	rebuilt   *rebuilt   // This is set if the search has ended at such a version, and the log can make up for the block.
	unrebuilt error      // This is why it cannot.
	collected bool       // One of the commits that have been tried condemns a pack.
}

// candidate is a version, and what would be given up for it.
type candidate struct {
	state *commitlog.State
	passed
}

// passed describes the commits that a search has passed over.
type passed struct {
	stranded  int
	confirmed uint64 // A version that the bucket shows to have been published, or does not show otherwise.
	obstacle  string // What stood in the way of the last commit that was passed over.
}

func newSearch(ctx context.Context, cfg Config, log bucketLog) *search {
	reads := &watchedStore{Store: log.store}
	return &search{
		log: log, loader: bucketLog{reads, log.tree}.loader(ctx), reads: reads, timeout: max(cfg.Settle, DefaultSettle),
		headers: map[block.PackID]*header{}, unloadable: map[uint64]bool{},
	}
}

// loader returns the means to load versions, which fails at once if an object is missing.
func (l bucketLog) loader(ctx context.Context) commitlog.Log {
	store := settledStore{l.store}
	cfg := blockstore.Config{Layout: l.tree, Store: store, Bulk: store, CacheBytes: cacheBytes, GiveUpAfter: objstore.Patience}
	return commitlog.Log{BlockStore: blockstore.New(ctx, cfg)}
}

// settledStore has had its time to show every object, so nobody should wait for one that is missing.
type settledStore struct{ objstore.Store }

func (s settledStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	if errors.Is(err, objstore.ErrMissing) {
		return nil, fmt.Errorf("it is missing: %w", block.ErrMissing)
	}
	return data, err
}

// watchedStore tells a store that fails from one that has lost something. To a loader both are UNAVAILABLE.
type watchedStore struct {
	objstore.Store
	unanswered sync.Map // It has the error for each key whose last read was refused or ran out of time.
}

func (s *watchedStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, key, r)
	switch {
	case err == nil || errors.Is(err, objstore.ErrMissing) || errors.Is(err, objstore.ErrRange):
		s.unanswered.Delete(key)
	case !errors.Is(ctx.Err(), context.Canceled), errors.Is(context.Cause(ctx), objstore.ErrUnanswered):
		s.unanswered.Store(key, err)
	}
	return data, err
}

// wantAnswers fails if some object has not been read, and may still be there.
func (s *watchedStore) wantAnswers() error {
	for key, err := range s.unanswered.Range {
		return api.Errorf(api.Code_UNAVAILABLE, "", "the store did not give %s, so it is not known what is lost: %v", key, err)
	}
	return nil
}

// newest returns the state of the last commit, of the highest epoch, from which a server could start.
//
// Without the root's top block nothing can be read or written. Unless the log can rebuild that, it passes over such a version, but only for one that has its root.
// It does not go back past a collection for that: an earlier catalog would look for old files where they no longer are.
func (s *search) newest(ctx context.Context, epochs []*epoch) (*commitlog.State, error) {
	for _, e := range epochs {
		if err := s.log.findEnd(ctx, e); err != nil {
			return nil, err
		}
		s.confirmed = max(s.confirmed, e.published)
		for number := e.last; number >= max(e.first, 1); number-- {
			state, err := s.try(ctx, commitlog.ID{Number: number, Epoch: e.Epoch}, e.first)
			if state != nil || err != nil {
				return state, err
			}
		}
	}
	if s.rootless != nil {
		return s.backToRootless(), nil
	}
	return nil, api.Errorf(api.Code_CORRUPT, "", "no version can be rebuilt from the %d commits in the bucket: %s", s.stranded, s.obstacle)
}

// backToRootless takes back all that was passed over in looking for a root.
func (s *search) backToRootless() *commitlog.State {
	s.passed = s.rootless.passed
	return s.rootless.state
}

// try returns the state at id if a tree can carry on from there.
func (s *search) try(ctx context.Context, id commitlog.ID, first uint64) (*commitlog.State, error) {
	if s.rootless != nil && s.collected {
		return s.backToRootless(), nil
	}
	h, err := s.header(ctx, id, first)
	switch {
	case err != nil || h.missing:
		return nil, err
	case h.offline && h.Number != s.confirmed:
		// It may be from a backup, or an attempt that failed, while the tree went on in a lower
		// epoch. If it did become the root, it has no write and any successor is found first.
		return nil, nil
	case h.damaged:
		s.passOver(id.Number) // Nothing says that this one was not acknowledged.
		return nil, nil
	}

	s.collected = s.collected || h.condemns
	linked, err := s.linked(ctx, h)
	if err != nil {
		return nil, err
	}
	if !linked {
		inFlight := uint64(commit.MaxUnpublished)
		if segment.Marked(h.Epoch.Nonce) {
			inFlight += register.MaxParcels
		}
		s.passOver(max(h.checkpoint, h.epochStart-1, h.Number-min(h.Number, inFlight)))
		return nil, nil
	}

	if !s.unloadable[h.checkpoint] {
		state, err := s.load(ctx, h)
		if err == nil {
			return state, nil
		}
		if state != nil && s.rootless == nil {
			s.rebuilt, s.unrebuilt = rebuild(ctx, s.loader, state)
		}
		if failure := cmp.Or(ctx.Err(), s.reads.wantAnswers()); failure != nil {
			return nil, failure // Each way on from here may give something up.
		}
		switch {
		case s.rebuilt != nil:
			return s.rebuilt.forChecking(ctx, s.loader)
		case state == nil && s.rootless != nil:
			return s.backToRootless(), nil // The catalogs from here back have probably been collected.
		case state != nil && s.rootless == nil:
			s.rootless = &candidate{state, s.passed}
		}
		s.unloadable[h.checkpoint] = true
		s.obstacle = api.AsError(err).GetDetail()
	}
	s.passOver(h.Number)
	return nil, nil
}

// load returns the state at h. If that lacks the root's top block, it returns an error too.
func (s *search) load(ctx context.Context, h *header) (*commitlog.State, error) {
	state, err := loadPastDamage(ctx, s.loader, h.ID)
	if err != nil {
		return nil, err
	}
	if err := readRoot(ctx, s.loader, state.Root); block.Unreadable(err) {
		return state, err
	}
	return state, nil
}

// loadPastDamage returns the state at head, and guides the log by it.
// Servers go on without a block that the tail changes, and make no checkpoint meanwhile. So the tail may be hours of writes.
func loadPastDamage(ctx context.Context, log commitlog.Log, head commitlog.ID) (*commitlog.State, error) {
	state, err := (&commitlog.Loader{Log: log, PastDamage: true}).StateAt(ctx, nil, head)
	if err != nil {
		return nil, err
	}
	log.BlockStore.Guide(state.Number, state.Catalog, state.CatalogSince)
	return state, nil
}

func (s *search) passOver(confirmed uint64) {
	s.stranded++
	s.confirmed = max(s.confirmed, confirmed)
}

// linked reports whether parent hashes lead, without a gap, from head to the checkpoint that it names.
func (s *search) linked(ctx context.Context, head *header) (bool, error) {
	for h := head; h.parent.Number > head.checkpoint; {
		parent, err := s.header(ctx, h.parent, head.checkpoint+1)
		if err != nil || parent.ID != h.parent {
			return false, err
		}
		h = parent
	}
	return true, nil
}

// header returns that of one commit. It reads those before it too, but none before first.
func (s *search) header(ctx context.Context, id commitlog.ID, first uint64) (*header, error) {
	if s.headers[id.Pack()] == nil {
		err := s.readDownFrom(ctx, id, min(readAhead, id.Number+1-first))
		if err != nil {
			return nil, err
		}
	}
	h, key := s.headers[id.Pack()], s.log.key(id.Epoch, id.Number)
	switch {
	case h.missing:
		s.obstacle = key + " is missing"
	case h.damaged:
		s.obstacle = key + " is damaged"
	}
	return h, h.hidden
}

func (s *search) readDownFrom(ctx context.Context, last commitlog.ID, count uint64) error {
	idOf := func(i int) commitlog.ID { return commitlog.ID{Number: last.Number - uint64(i), Epoch: last.Epoch} }
	headers := make([]*header, count)
	g, ctx := errgroup.WithContext(ctx)
	for i := range headers {
		g.Go(func() (err error) {
			headers[i], err = s.read(ctx, idOf(i))
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	for i, h := range headers {
		s.headers[idOf(i).Pack()] = h
	}
	return nil
}

// read takes a commit for stored if either of its copies is good. It may have been published, and lost the other since.
// If it never was, it is like any commit that was stored and not published: its writes' outcome was unknown.
func (s *search) read(ctx context.Context, id commitlog.ID) (*header, error) {
	var h *header
	before := slices.Max(s.log.copies(id.Epoch, id.Number-1))
	for _, key := range s.log.copies(id.Epoch, id.Number) {
		found, err := s.readCopy(ctx, id, key, before)
		if err != nil || found.Number != 0 {
			return found, err
		}
		if h == nil || h.missing || found.hidden != nil {
			h = found
		}
		before = key
	}
	return h, nil
}

// readCopy reads a commit from one key. A listing would have that key just after before.
// The log has stood still for the store's delay, so it waits only for a key that is listed.
func (s *search) readCopy(ctx context.Context, id commitlog.ID, key, before string) (*header, error) {
	var c *commitlog.Commit
	object := stored.Object{Keys: []string{key}, Check: func(pack []byte) (err error) {
		c, err = commitlog.OpenCommit(id, pack)
		return err
	}}
	reader := stored.Reader{Store: objstore.Limit(s.log.store, s.timeout), Delay: s.timeout}
	reader.Since = time.Now().Add(-s.timeout)
	_, err := reader.Read(ctx, object)
	if stored.VerdictOf(err) == stored.Lost {
		listed, listErr := s.log.listed(ctx, id, key, before)
		if listErr != nil || !listed {
			return &header{missing: true}, listErr
		}
		reader.Since = time.Now()
		_, err = reader.Read(ctx, object)
	}
	switch verdict := stored.VerdictOf(err); {
	case verdict == stored.Lost: // It may be a collected one that nobody needs.
		return &header{hidden: fmt.Errorf("the store does not show %s: %w", key, context.DeadlineExceeded)}, nil
	case verdict == stored.Damaged:
		return &header{damaged: true}, nil
	case errors.Is(err, objstore.ErrUnanswered):
		return &header{hidden: err}, nil // The other copy may do.
	case err != nil:
		return nil, err
	}
	return &header{
		ID: c.ID, parent: c.Parent, epochStart: c.EpochStart, checkpoint: c.Checkpoint.Number,
		offline: madeByRecovery(c) || closesBackup(c), condemns: condemns(c),
	}, nil
}

// condemns reports whether a commit ends the life of a pack.
func condemns(c *commitlog.Commit) bool {
	return slices.ContainsFunc(c.Rows, func(row catalog.Change) bool { return row.Delete && strings.HasPrefix(row.Key, catalog.Packs.Key("")) })
}
