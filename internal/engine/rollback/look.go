package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

const (
	// The records of so many epochs are asked for by name, and as many that are listed. An epoch that stored nothing has none.
	maxEpochs = 8
	// A thorough look asks for so many by name, as a recovery does. An outage of the store can make an empty epoch every few seconds.
	maxEpochsIfThorough = 1024
	// maxReads is how many records are asked for at a time.
	maxReads = 128
	// maxAhead is how far beyond the root a commit is looked for.
	maxAhead = 512
	// maxBehind is how far before the root a commit that changes a file is looked for.
	maxBehind = 128
)

// sign is what an object of the log shows of the register under which it was stored.
type sign struct {
	epoch     commitlog.Epoch // It had given this out.
	published uint64          // It had reached this version.
	commit    uint64          // This commit of the epoch was made by then.
	// ended is the version with which a later epoch of the root's own branch began, if the object is of an earlier one. Otherwise it is 0.
	ended uint64
}

// against returns why a root that was read after s was seen cannot be the newest, or "" if it can.
// Another era is a recovery's, which stops the old servers by its own means.
func (s sign) against(root commitlog.Root) string {
	switch {
	case s.epoch.Era() != root.Epoch.Era() || s.epoch.StartsEra():
	case s.published > root.Head.Number:
		return fmt.Sprintf("they have version %d, and it has version %d or later", root.Head.Number, s.published)
	case s.ended != 0 && s.published >= s.ended:
		return fmt.Sprintf("they ended epoch %d before version %d, and it has version %d of that epoch", s.epoch.Number, s.ended, s.published)
	case s.epoch.Number >= root.Epoch.Number && s.epoch != root.Epoch:
		return fmt.Sprintf("they have version %d, and it has epoch %d, of which they know nothing", root.Head.Number, s.epoch.Number)
	}
	return ""
}

// abandoned reports whether s is of a branch that the tree had left before it was last written, as it could under earlier
// releases. No commit is dated before its parent, so this is never so of one that follows the root.
func (s sign) abandoned(ctx context.Context, reader *search, writtenMs int64) (bool, error) {
	c, err := reader.readCommit(ctx, commitlog.ID{Number: s.commit, Epoch: s.epoch})
	return c != nil && c.TimeMs < writtenMs, err
}

// lastWritten returns a date after which the root's commits have changed no file, or 0 if its head cannot be read.
// A committer makes commits of its own, so a start on old disks has a recent head though nobody has written.
func (s *search) lastWritten(ctx context.Context) (timeMs int64, _ error) {
	id := s.root.Head
	for range maxBehind {
		if id.Number <= 1 { // No file has ever been changed.
			return 0, nil
		}
		c, err := s.readCommit(ctx, id)
		if c == nil {
			return timeMs, err
		}
		timeMs, id = c.TimeMs, c.Parent
		if c.HasClientsChange() {
			break
		}
	}
	return timeMs, nil
}

// impatient returns a store that finds commits in segments too, and gives up a request that does not move for so long.
func impatient(store objstore.Store, timeout time.Duration) objstore.Store {
	return segment.Unpack(objstore.Limit(objstore.Retry(store), timeout))
}

// search looks in the bucket beyond one root.
type search struct {
	store objstore.Store
	root  commitlog.Root
	reach uint32 // Records are asked for by name across so many epochs.
	// sequel is the commits that the root's epoch has stored after it, in order.
	sequel []*storedCommit

	mu    sync.Mutex
	signs []sign
}

func (s *search) note(found sign) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.signs = append(s.signs, found)
}

// look finds what has followed a root. A listing may lag, and what comes just after an old root may have been collected.
// So it both lists and asks by name. If it fails, what it has found so far still stands.
//
// A look is thorough if nothing but disks stands behind the root. It then asks further, and needs every answer.
// Any other can do without the listings, and without the commits that lead to the root.
func look(ctx context.Context, store objstore.Store, root commitlog.Root, timeout time.Duration, thorough bool) (*search, error) {
	s := &search{store: impatient(store, timeout), root: root, reach: maxEpochs}
	if thorough {
		s.reach = maxEpochsIfThorough
	}
	var steps errgroup.Group
	need := func(step func(context.Context) error) { steps.Go(func() error { return step(ctx) }) }
	try := need
	if !thorough {
		try = func(step func(context.Context) error) {
			steps.Go(func() error {
				_ = step(ctx)
				return nil
			})
		}
	}
	need(s.readSequel)
	need(s.readRecords)
	try(s.listEpochs)
	try(s.probeEarlierEpochs)
	for _, epoch := range slices.Compact([]commitlog.Epoch{root.Head.Epoch, root.Epoch}) {
		need(func(ctx context.Context) error { return s.probeCommits(ctx, epoch, root.Head.Number) })
		try(func(ctx context.Context) error { return s.listCommits(ctx, epoch) })
	}
	return s, steps.Wait()
}

// readRecords asks by name for the records of the epochs around the root's.
func (s *search) readRecords(ctx context.Context) error {
	epoch := s.root.Epoch.Number
	behind := min(epoch-s.root.Head.Epoch.Number, s.reach) // An old root's epoch may have been raised since, as by a relocation.
	return forEachEpoch(ctx, epoch-behind, epoch+s.reach, s.readRecord)
}

// forEachEpoch visits the epochs from first on and before end, many at a time. It begins no more once a visit has failed.
func forEachEpoch(ctx context.Context, first, end uint32, visit func(context.Context, uint32) error) error {
	visits, unfailed := errgroup.WithContext(ctx)
	visits.SetLimit(maxReads)
	for epoch := first; epoch < end && unfailed.Err() == nil; epoch++ {
		visits.Go(func() error { return visit(ctx, epoch) })
	}
	return cmp.Or(visits.Wait(), ctx.Err())
}

// listEpochs reads the records of the next few epochs that are listed. A commit alone proves nothing: a backup
// ends with one of an epoch of its own, which somebody may have copied back with the rest.
func (s *search) listEpochs(ctx context.Context) error {
	epoch := s.root.Epoch.Number
	for range maxEpochs {
		next, err := s.listedAfter(ctx, epoch)
		if err != nil || next == 0 {
			return err
		}
		if err := s.readRecord(ctx, next); err != nil {
			return err
		}
		epoch = next
	}
	return nil
}

// listedAfter returns the first epoch that is listed after one, or 0.
func (s *search) listedAfter(ctx context.Context, epoch uint32) (uint32, error) {
	tree := s.root.Tree
	for object, err := range s.store.List(ctx, tree.LogPrefix(), tree.EpochRecord(epoch)) {
		if err != nil {
			return 0, err
		}
		if held, ok := segment.Parse(tree, object.Key); ok && held.First.Part > epoch {
			return held.First.Part, nil
		}
	}
	return 0, nil
}

// listCommits reads the last commit of an epoch that is listed beyond the root.
func (s *search) listCommits(ctx context.Context, epoch commitlog.Epoch) error {
	tree, head := s.root.Tree, commitlog.ID{Number: s.root.Head.Number, Epoch: epoch}
	key, last := tree.Pack(head.Pack()), head.Number
	for object, err := range s.store.List(ctx, path.Dir(key)+"/", key) {
		if err != nil {
			return err
		}
		if held, ok := segment.Parse(tree, object.Key); ok {
			last = max(last, held.Commit(held.Count-1).Number)
		}
		if last >= head.Number+maxAhead {
			break
		}
	}
	if last == head.Number {
		return nil
	}
	_, err := s.readCommit(ctx, commitlog.ID{Number: last, Epoch: epoch})
	return err
}

// probeEarlierEpochs follows the root's branch back to where a client last changed a file, and looks beyond the end of each
// epoch on the way. A start on old disks begins an epoch of its own, and the real tree goes on in one of those before it.
func (s *search) probeEarlierEpochs(ctx context.Context) error {
	id := s.root.Head
	for range maxEpochs {
		if id.Number <= 1 { // Version 1 has no objects.
			return nil
		}
		c, err := s.readCommit(ctx, id)
		if c != nil && c.Number != c.EpochStart && !c.HasClientsChange() {
			c, err = s.readCommit(ctx, commitlog.ID{Number: c.EpochStart, Epoch: c.Epoch})
		}
		if c == nil || c.HasClientsChange() || c.Epoch.StartsEra() {
			return err
		}
		if err := s.probeBefore(ctx, c.Commit); err != nil {
			return err
		}
		id = c.Parent
	}
	return nil
}

// probeBefore looks for other commits than first that have followed its parent: in the parent's epoch, and in those between the two.
func (s *search) probeBefore(ctx context.Context, first *commitlog.Commit) error {
	earlier, parent := &search{store: s.store, root: s.root}, first.Parent
	var probes errgroup.Group
	if parent.Number > 1 {
		probes.Go(func() error { return earlier.probeCommits(ctx, parent.Epoch, parent.Number) })
	}
	probes.Go(func() error {
		end := min(first.Epoch.Number, parent.Epoch.Number+s.reach)
		return forEachEpoch(ctx, parent.Epoch.Number+1, end, func(ctx context.Context, number uint32) error {
			record, err := earlier.getRecord(ctx, number)
			if record.First == 0 {
				return err
			}
			return earlier.probeCommits(ctx, record.Epoch, parent.Number)
		})
	})
	err := probes.Wait()
	for _, found := range earlier.signs {
		found.ended = first.Number
		s.note(found)
	}
	return err
}

// probeCommits reads an epoch's commits ever further beyond a version, until one is missing or shows that it was published.
// The very next may have been stored and never published, and so would show nothing.
func (s *search) probeCommits(ctx context.Context, epoch commitlog.Epoch, beyond uint64) error {
	for ahead := uint64(2); ahead <= maxAhead; ahead *= 2 {
		c, err := s.readCommit(ctx, commitlog.ID{Number: beyond + ahead, Epoch: epoch})
		if c == nil || c.KnownPublished() > beyond {
			return err
		}
	}
	return nil
}

// readCommit notes and returns a commit. It returns nil if the store shows no good copy.
func (s *search) readCommit(ctx context.Context, id commitlog.ID) (_ *storedCommit, failure error) {
	for _, key := range s.root.Tree.Copies(id.Pack()) {
		pack, err := s.store.Get(ctx, key, objstore.Range{})
		if err != nil && !errors.Is(err, objstore.ErrMissing) {
			failure = err
		}
		if c, _ := commitlog.OpenCommit(id, pack); c != nil {
			s.note(sign{epoch: c.Epoch, published: c.KnownPublished(), commit: c.Number})
			return &storedCommit{c, key, pack}, nil
		}
	}
	return nil, failure
}

// getRecord returns the zero record if the store shows no good one.
func (s *search) getRecord(ctx context.Context, epoch uint32) (commitlog.EpochRecord, error) {
	data, err := s.store.Get(ctx, s.root.Tree.EpochRecord(epoch), objstore.Range{})
	if err != nil && !errors.Is(err, objstore.ErrMissing) {
		return commitlog.EpochRecord{}, err
	}
	record, _ := commitlog.DecodeEpochRecord(data)
	return record, nil
}

func (s *search) readRecord(ctx context.Context, epoch uint32) error {
	record, err := s.getRecord(ctx, epoch)
	if record.First == 0 {
		return err
	}
	s.note(sign{epoch: record.Epoch, published: record.First - 1, commit: record.First})
	if epoch > s.root.Head.Epoch.Number && epoch < s.root.Epoch.Number {
		return s.probeCommits(ctx, record.Epoch, s.root.Head.Number)
	}
	return nil
}
