package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

const (
	// keysPerEpoch is how many of an epoch's commits are listed before the rest are skipped.
	keysPerEpoch = 500
	// Records are read for this many epochs before the highest that is known, and this many after it.
	// An epoch that stored nothing has no record, so one that is missing is not the end.
	epochsBehind, epochsAhead = 64, 1024
	parallelProbes            = 256
	// maxProbeRounds ends the pursuit of a log that is still growing. The next outline will differ.
	maxProbeRounds = 64
)

// epoch is what is known of the commits of one epoch.
type epoch struct {
	commitlog.Epoch
	first     uint64 // No commit before this one is known.
	last      uint64 // The last commit that is known to be stored, or first-1.
	published uint64 // A version that was published before the epoch began.
	skipped   bool   // The listing has more of its commits than were read.
	searched  bool   // findEnd has set last.
}

// bucketLog finds a tree's commits. There may be millions, so it takes only samples of the
// listing. The listing may lag, so beyond its end it asks for each key by name.
type bucketLog struct {
	store objstore.Store
	tree  block.Layout
}

func (l bucketLog) key(e commitlog.Epoch, number uint64) string {
	return l.tree.Pack(commitlog.ID{Number: number, Epoch: e}.Pack())
}

func (l bucketLog) copies(e commitlog.Epoch, number uint64) []string {
	return l.tree.Copies(commitlog.ID{Number: number, Epoch: e}.Pack())
}

// stored reports whether the store shows a commit under either of its keys.
func (l bucketLog) stored(ctx context.Context, e commitlog.Epoch, number uint64) (bool, error) {
	var unanswered error
	for _, key := range l.copies(e, number) {
		found, err := exists(ctx, l.store, key)
		switch {
		case errors.Is(err, objstore.ErrUnanswered):
			unanswered = err
		case found || err != nil:
			return found, err
		}
	}
	return false, unanswered
}

// listEpochs returns the epochs that have a commit in the listing, and the number of the highest
// that a committer made. The first epoch of an era is that of a recovery, which may have come to nothing.
func (l bucketLog) listEpochs(ctx context.Context) (epochs map[commitlog.Epoch]*epoch, highest uint32, err error) {
	epochs = map[commitlog.Epoch]*epoch{}
	for after, more := "", true; more; {
		more = false
		for object, err := range l.store.List(ctx, l.tree.LogPrefix(), after) {
			if err != nil {
				return nil, 0, err
			}
			if number, ok := l.tree.ParseEpochRecord(object.Key); ok {
				highest = number
			}
			held, ok := segment.Parse(l.tree, object.Key)
			if !ok {
				continue
			}
			id := commitlog.IDOf(held.Commit(held.Count - 1))
			e := cmp.Or(epochs[id.Epoch], &epoch{Epoch: id.Epoch, first: held.First.Number})
			e.last = id.Number
			epochs[id.Epoch] = e
			if e.last-e.first >= keysPerEpoch {
				after = path.Dir(object.Key) + "/~"
				e.skipped, more = true, true
				break
			}
		}
	}
	l.dropBackups(ctx, epochs)
	for e := range epochs {
		if !e.StartsEra() {
			highest = max(highest, e.Number)
		}
	}
	return epochs, highest, nil
}

// dropBackups removes the epochs with which backups end. An operator may have copied those back with other objects.
func (l bucketLog) dropBackups(ctx context.Context, epochs map[commitlog.Epoch]*epoch) {
	ctx, cancel := context.WithTimeout(ctx, DefaultSettle)
	defer cancel()
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readAhead)
	for _, e := range slices.Collect(maps.Values(epochs)) {
		if e.first != e.last || e.StartsEra() {
			continue
		}
		reads.Go(func() error {
			if c, _ := l.peek(ctx, commitlog.ID{Number: e.last, Epoch: e.Epoch}); c != nil && closesBackup(c) {
				mu.Lock()
				defer mu.Unlock()
				delete(epochs, e.Epoch)
			}
			return nil
		})
	}
	_ = reads.Wait()
}

// epochs returns the epochs of the eras up to lastEra, whether listed or not, the highest first.
func (l bucketLog) epochs(ctx context.Context, lastEra uint32) ([]*epoch, error) {
	epochs, highest, err := l.listEpochs(ctx)
	if err != nil {
		return nil, err
	}
	for era := highest / commitlog.EraEpochs; era <= lastEra; era++ {
		known := max(highest, era*commitlog.EraEpochs)
		for next := known - min(known, epochsBehind); next < known+epochsAhead; {
			records, err := l.readRecords(ctx, next, known+epochsAhead)
			if err != nil {
				return nil, err
			}
			next = known + epochsAhead
			for _, r := range records {
				e := cmp.Or(epochs[r.Epoch], &epoch{Epoch: r.Epoch, last: r.First - 1})
				e.first = r.First
				e.published = r.First - 1
				epochs[r.Epoch] = e
				known = max(known, r.Epoch.Number)
			}
		}
	}
	return slices.SortedFunc(maps.Values(epochs), func(a, b *epoch) int {
		return cmp.Or(cmp.Compare(b.Number, a.Number), cmp.Compare(b.Nonce, a.Nonce))
	}), nil
}

// readRecords returns the records of the epochs from one number up to, but not including, another.
func (l bucketLog) readRecords(ctx context.Context, from, to uint32) ([]commitlog.EpochRecord, error) {
	records := make([]commitlog.EpochRecord, to-from)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(parallelProbes)
	for i := range records {
		g.Go(func() error {
			key := l.tree.EpochRecord(from + uint32(i))
			err := retry.WhileDamaged(func() error {
				data, err := l.store.Get(ctx, key, objstore.Range{})
				if err != nil {
					return err
				}
				records[i], err = commitlog.DecodeEpochRecord(data)
				return err
			})
			// A record has one copy. Without it an epoch is found by the listing, once that has caught up.
			if err != nil && !errors.Is(err, objstore.ErrMissing) && !errors.Is(err, api.Code_CORRUPT) {
				return fmt.Errorf("%s: %w", key, err)
			}
			return nil
		})
	}
	err := g.Wait()
	return slices.DeleteFunc(records, func(r commitlog.EpochRecord) bool { return r.First == 0 }), err
}

// findSkippedEnds is findEnd for each epoch that is known to go on beyond its last.
func (l bucketLog) findSkippedEnds(ctx context.Context, epochs []*epoch) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(watchedEpochs)
	for _, e := range epochs {
		if e.skipped {
			g.Go(func() error { return l.findEnd(ctx, e) })
		}
	}
	return g.Wait()
}

// findEnd moves e.last to the epoch's last stored commit, unless it has done so before.
func (l bucketLog) findEnd(ctx context.Context, e *epoch) (err error) {
	if e.searched {
		return nil
	}
	e.searched = true
	e.last, err = gallop(e.last, func(number uint64) (bool, error) {
		key, err := l.listedAfter(ctx, slices.Max(l.copies(e.Epoch, number-1)))
		return key != "", err
	})
	if err != nil {
		return err
	}
	for range maxProbeRounds {
		e.last, err = gallop(e.last, func(number uint64) (bool, error) { return l.stored(ctx, e.Epoch, number) })
		if err != nil {
			return err
		}
		beyond, err := l.lastBeyondGap(ctx, e)
		if err != nil || beyond == 0 {
			return err
		}
		e.last = beyond
	}
	return nil
}

// gallop returns a number, from or later, whose successor fails the test. Unless it is from, it passes the test itself.
func gallop(from uint64, test func(uint64) (bool, error)) (uint64, error) {
	const maxStep = 1 << 32 // A gateway that answers every HEAD with a page would otherwise take the step round to zero.
	step, growing := uint64(1), true
	for {
		passed, err := test(from + step)
		if err != nil {
			return 0, err
		}
		if passed {
			from += step
		}
		growing = growing && passed
		switch {
		case growing:
			step = min(2*step, maxStep)
		case step == 1:
			return from, nil
		default:
			step /= 2
		}
	}
}

// lastBeyondGap returns the last of the commits that could have been in flight together with the one after e.last, or 0.
func (l bucketLog) lastBeyondGap(ctx context.Context, e *epoch) (uint64, error) {
	found := make([]uint64, commit.MaxUnpublished+1)
	g, ctx := errgroup.WithContext(ctx)
	for i := range found {
		g.Go(func() error {
			number := e.last + 1 + uint64(i)
			stored, err := l.stored(ctx, e.Epoch, number)
			if stored {
				found[i] = number
			}
			return err
		})
	}
	err := g.Wait()
	return slices.Max(found), err
}

// listedAfter returns the first key that is listed after a commit's, in the same epoch, or "".
func (l bucketLog) listedAfter(ctx context.Context, before string) (string, error) {
	for object, err := range l.store.List(ctx, path.Dir(before)+"/", before) {
		return object.Key, err
	}
	return "", nil
}

// listed reports whether the listing has a commit under one of its keys, which would come just after before,
// or in a segment.
func (l bucketLog) listed(ctx context.Context, id commitlog.ID, key, before string) (bool, error) {
	for _, held := range segment.Holding(id.Pack()) {
		wanted := held.Copies(l.tree)[slices.Index(l.copies(id.Epoch, id.Number), key)]
		for object, err := range l.store.List(ctx, wanted, "") {
			if err != nil || object.Key == wanted {
				return err == nil, err
			}
		}
	}
	next, err := l.listedAfter(ctx, before)
	return next == key, err
}

func exists(ctx context.Context, store objstore.Store, key string) (bool, error) {
	_, err := store.Head(ctx, key)
	if errors.Is(err, objstore.ErrMissing) {
		return false, nil
	}
	return err == nil, err
}

// onlyTree returns the tree that has commits in the bucket, if any has.
func onlyTree(ctx context.Context, store objstore.Store) (block.Layout, error) {
	const maxShown = 8
	logs := strings.TrimSuffix(block.Layout("").LogPrefix(), "/")
	var trees []string
	for after, more := "", true; more && len(trees) < maxShown; {
		more = false
		for object, err := range store.List(ctx, logs, after) {
			if err != nil {
				return "", err
			}
			tree, _, _ := strings.Cut(object.Key[len(logs):], "/")
			trees, after, more = append(trees, tree), logs+tree+"/~", true // past all of its keys
			break
		}
	}
	if len(trees) > 1 {
		return "", api.Errorf(api.Code_INVALID, "", "the bucket holds several trees, so say which: %s", strings.Join(trees, ", "))
	}
	return block.Layout(strings.Join(trees, "")), nil
}
