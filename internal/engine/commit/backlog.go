package commit

// A tree's owner chooses when a write is answered. Under the rule "stored" the bucket has each commit before its
// swing. Under "replicated" the swing carries the commit to the members' disks, as a parcel, and the bucket gets it
// later:
//
//	stored      sealed ─▶ PUT ─▶ gate ─▶ swing ─▶ answers
//	replicated  sealed ───────▶ gate ─▶ swing with parcels ─▶ answers
//	                             └─▶ PUT of a segment ─▶ a later swing drops the parcels ─▶ answers that were held
//
// The gate lets a commit pass if it is stored, or if the register has room to carry it. So a commit that is too large,
// a store that has fallen behind and a register of one member all fall back on the first rule.
//
// Invariants:
//   - The register's parcels are exactly the commits after the root's Stored.
//   - An epoch has one rule. Its first commit is stored before it is published, and after all that it has inherited.
//     So a recovery finds the last epoch that answered anybody, and no number in it stands for another commit.
//   - No commit passes the gate over MaxExposure after the sealing of one that is not stored.
//   - What has been published is stored even if its epoch ends: there may be no quorum for another.
//
// model/ack.pml is a model of these rules.

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

const (
	// MaxExposure bounds the time that the acknowledged commits which the bucket lacks can span.
	MaxExposure = 2 * time.Second
	// segmentWait is how long a commit waits for others to fill its segment.
	segmentWait = MaxExposure / 4
	// segmentLull ends that wait if no commit has come for so long, and somebody needs the bucket to have it.
	segmentLull = 20 * time.Millisecond
)

// backlog is the commits of one epoch, and those that it has inherited, that are ready and not known to be stored.
type backlog struct {
	wake chan struct{} // It tells storeBacklog to look again.

	mu       sync.Mutex
	stored   uint64        // The bucket has every commit up to this one.
	advanced chan struct{} // It is closed, and replaced, when a segment raises stored.
	commits  []unstored    // These follow stored.
	sent     int           // The PUTs of so many of them have begun.
	wanted   uint64        // Somebody waits for this commit to be stored.
	rushed   uint64        // The commits up to this one wait for no others.
}

// unstored is a commit in a backlog.
type unstored struct {
	id     commitlog.ID
	pack   []byte
	sealed time.Time // It is zero for a commit that is inherited.
	landed bool      // It is stored, but one before it is not.
}

func newBacklog(root commitlog.Root) *backlog {
	b := &backlog{stored: root.Stored(), wake: make(chan struct{}, 1), advanced: make(chan struct{})}
	if planted.On(planted.SkipInherited) {
		b.stored = root.Head.Number
	}
	return b
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// add takes the next commits. One without a pack is stored already, as are all before it.
func (b *backlog) add(commits ...unstored) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range commits {
		if c.pack == nil {
			b.stored = c.id.Number
			continue
		}
		b.commits = append(b.commits, c)
		signal(b.wake)
	}
}

// want says that somebody waits for a commit to be stored. It returns nil if it is, and otherwise a channel to wait on.
func (b *backlog) want(number uint64) <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.stored >= number {
		return nil
	}
	b.wanted = max(b.wanted, number)
	signal(b.wake)
	return b.advanced
}

// await returns once the bucket has every commit up to a number.
func (b *backlog) await(ctx context.Context, number uint64) error {
	for advanced := b.want(number); advanced != nil; advanced = b.want(number) {
		select {
		case <-advanced:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// passage is how far the gate lets the root move.
type passage struct {
	head, stored uint64
	cargo        register.Cargo
	advanced     <-chan struct{} // It is closed when the gate may let more pass.
}

// gate says how far the root may move now.
func (b *backlog) gate(root commitlog.Root, mayCarry bool) passage {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := passage{head: max(root.Head.Number, b.stored), stored: b.stored, advanced: b.advanced}
	p.cargo.Drop = int(min(b.stored, root.Head.Number) - root.Stored())
	var carried, added int
	for i, c := range b.commits {
		size := commitlog.MaxParcelOverhead + len(c.pack)
		carried += size
		if c.id.Number <= p.head {
			continue
		}
		added += size
		fits := i < register.MaxParcels && carried <= register.MaxParcelBytes && added <= register.MaxAddedBytes
		timely := time.Since(b.commits[0].sealed) <= MaxExposure || planted.On(planted.CarryForEver)
		if !mayCarry || !fits || !timely {
			b.rushed = max(b.rushed, b.stored+uint64(len(b.commits)))
			signal(b.wake)
			break
		}
		p.head = c.id.Number
		p.cargo.Add = append(p.cargo.Add, commitlog.Parcel(c.id.Pack(), c.pack))
	}
	return p
}

// take returns the next object to store. If none is due, it returns no packs, and how long it is until one is.
func (b *backlog) take() (id segment.ID, packs [][]byte, wait time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	unsent := b.commits[b.sent:]
	if len(unsent) == 0 {
		return segment.ID{}, nil, math.MaxInt64
	}
	for _, c := range unsent {
		packs = append(packs, c.pack)
	}
	first, last := unsent[0], unsent[len(unsent)-1]
	id, couldGrow := segment.Longest(first.id.Pack(), packs)
	if couldGrow && first.id.Number > b.rushed {
		wait = segmentWait - time.Since(first.sealed)
	}
	if first.id.Number <= b.wanted {
		wait = min(wait, segmentLull-time.Since(last.sealed))
	}
	if wait > 0 {
		return segment.ID{}, nil, wait
	}
	b.sent += id.Count
	return id, packs[:id.Count], 0
}

// land notes that the store has taken a copy of an object.
func (b *backlog) land(id segment.ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range id.Count {
		b.commits[id.Commit(i).Number-b.stored-1].landed = true
	}
	n := 0
	for n < len(b.commits) && b.commits[n].landed {
		n++
	}
	b.commits = slices.Delete(b.commits, 0, n)
	b.sent -= n
	b.stored += uint64(n)
	close(b.advanced)
	b.advanced = make(chan struct{})
}

// rush lets no commit wait for others any more.
func (b *backlog) rush() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.rushed = math.MaxUint64
}

// storeBacklog sends each object on its way when it is due. Once ctx ends it sends all that are left.
func (seq *sequencer) storeBacklog(ctx context.Context) {
	due := time.NewTimer(math.MaxInt64)
	defer due.Stop()
	for over := false; ; {
		id, packs, wait := seq.backlog.take()
		if packs != nil {
			seq.owed.tasks.Go(func() { seq.storeSegment(id, packs) })
			continue
		}
		if over {
			return
		}
		due.Reset(wait)
		select {
		case <-seq.backlog.wake:
		case <-due.C:
		case <-ctx.Done():
			over = true
			seq.backlog.rush()
		}
	}
}

// storeSegment goes on for as long as the server does, even if a recovery's marker has stopped its committer.
func (seq *sequencer) storeSegment(id segment.ID, packs [][]byte) {
	if err := seq.raceCopies(seq.cfg.Log.BlockStore.Lifetime(), id, segment.Encode(packs), 0); err != nil {
		seq.end(fmt.Errorf("%w: %w", errNoStore, err))
		return
	}
	seq.backlog.land(id)
}

// inheritBacklog takes on the commits that the last committer published, and may not have stored.
func (seq *sequencer) inheritBacklog(ctx context.Context) error {
	if planted.On(planted.SkipInherited) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*seq.cfg.StoreTimeout)
	defer cancel()
	blocks := seq.cfg.Log.BlockStore
	commits := make([]unstored, seq.root.Unstored)
	for i := range commits {
		id := commitlog.ID{Number: seq.root.Stored() + 1 + uint64(i), Epoch: seq.root.Head.Epoch}
		err := blocks.Pack(ctx, id.Pack(), func(pack []byte) error {
			commits[i] = unstored{id: id, pack: pack}
			_, err := commitlog.OpenCommit(id, pack)
			return err
		})
		if err != nil {
			return fmt.Errorf("%w: %w", errNoStore, err)
		}
		blocks.Keep(id.Pack(), commits[i].pack) // The register will drop it before the store must show it.
	}
	seq.backlog.add(commits...)
	return nil
}
