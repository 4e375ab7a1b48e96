package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

const (
	parallelCopies = 256
	// bytesInFlight bounds the objects that are being copied. A pack is in memory twice.
	bytesInFlight = 128 << 20
)

// DefaultSettle is how long a store may go on showing an object that has been deleted, or leave a new one out of its listings.
const DefaultSettle = stored.DefaultDelay

// Copier copies a tree's objects from one store to another.
type Copier struct {
	// Objects and Bytes count what has been copied so far, and Skipped the objects that were there already.
	Objects, Bytes, Skipped atomic.Uint64
	// Reread counts the objects that the scrub has read. Rotten and Vanished count those that it had to copy again.
	Reread, Rotten, Vanished atomic.Uint64
	// Inherited is how many objects a finished backup has taken over from the last, or found there.
	Inherited uint64

	// Full has a backup read the whole tree and ask about every object, whatever the last one has.
	// Afterwards it says whether the backup did so.
	Full bool
	// ReadBack has a backup read every one of its objects from the place, and replace those that have rotted.
	ReadBack bool
	// Unsound has the keys of the objects that a backup found rotten or gone, and could not replace.
	// Give them to another try, which then looks at those first.
	Unsound []string
	// Quick has a backup look for only a share of the last one's objects, and take its word for the rest.
	Quick bool
	// Followed marks a backup as one that a Follower may delete.
	Followed bool

	// Settle is how long after the Copier was made it believes that an object is there. Somebody may just have emptied the place.
	Settle time.Duration
	// Confirm is called once a backup has walked the tree. It must fail unless collection has been held off until then.
	Confirm func() error
	// Release lets collection go on, after Confirm. If it is set, a backup may fail with ErrReleasedTooSoon.
	Release func()
	// Lost is told of each object that a restore finds missing or damaged in the backup. The restore goes on if it returns nil.
	Lost func(error) error
	// AcceptLoss lets a repair take a missing pack for lost, and write what the backups have of it in its place.
	// A restore whose Lost accepts losses must have it too.
	AcceptLoss bool
	// Start gives the servers the root of a restore. It fails as EXISTS if they have another.
	Start func(context.Context, commitlog.Root) error
	// Begun says that some of the servers have a root from an earlier try at this restore, and so will take no other.
	Begun bool

	made     time.Time
	from, to objstore.Store
	memory   *semaphore.Weighted
	backups  []*opened       // A repair has looked into these, the newest first.
	doubts   doubts          // They are those of the last check of RepairAll.
	claimed  map[string]bool // Restores may have stored these markers and commits. It is true for those of the last.
	movesOn  bool            // A restore may go on from what that of another backup has copied.
	// onPack, if set, is given the hash of each pack before that is stored under its own key. An error keeps it from being stored.
	onPack func(ctx context.Context, key string, sum block.Hash) error
}

// NewCopier returns a Copier between two stores, which must retry failed requests themselves.
func NewCopier(from, to objstore.Store) *Copier {
	return &Copier{
		Settle: DefaultSettle, Confirm: func() error { return nil }, Lost: func(err error) error { return err },
		Start: func(context.Context, commitlog.Root) error { return nil },
		made:  time.Now(), from: segment.Unpack(from), to: segment.Unpack(to), memory: semaphore.NewWeighted(bytesInFlight),
		claimed: map[string]bool{},
	}
}

// item is one object of a backup.
type item struct {
	Key  string `json:"key"`
	Size uint64 `json:"size"`
	// Aside marks a flawed pack, which is not under its own key.
	Aside bool `json:"aside,omitempty"`
}

// settle waits until the stores show what was done to them before the Copier was made.
func (c *Copier) settle(ctx context.Context) error {
	if wait := c.Settle - time.Since(c.made); wait > 0 && !retry.Sleep(ctx, wait) {
		return ctx.Err()
	}
	return nil
}

// has reports whether the destination holds an object. Only one that shows after the store has settled counts.
func (c *Copier) has(ctx context.Context, it item) (bool, error) {
	for {
		settled := time.Since(c.made) >= c.Settle
		size, shown, err := head(ctx, c.to, it.Key)
		if err != nil || !shown || size != it.Size {
			return false, err
		}
		if settled {
			return true, nil
		}
		if err := c.settle(ctx); err != nil {
			return false, err
		}
	}
}

func (c *Copier) copyIfAbsent(ctx context.Context, from objstore.Store, tree block.Layout, it item) error {
	there, err := c.has(ctx, it)
	if err != nil {
		return err
	}
	if there {
		c.Skipped.Add(1)
		return nil
	}
	return c.copy(ctx, from, tree, it, it.Key)
}

// copy checks an object, and stores it at the destination under the key as.
func (c *Copier) copy(ctx context.Context, from objstore.Store, tree block.Layout, it item, as string) error {
	weight := int64(min(it.Size, bytesInFlight))
	if err := c.memory.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.memory.Release(weight)
	var previous []byte
	data, err := read(ctx, from, it.Key, func(data []byte) bool {
		good := uint64(len(data)) == it.Size && sound(tree, it.Key, data, previous)
		previous = data
		return good
	})
	if err != nil {
		return err
	}
	if id, ok := tree.ParsePack(as); ok && id.Kind != block.Commit && !it.Aside && c.onPack != nil {
		if err := c.onPack(ctx, as, block.Sum(data)); err != nil {
			return err
		}
	}
	if err := put(ctx, c.to, as, data); err != nil {
		return err
	}
	c.Objects.Add(1)
	c.Bytes.Add(it.Size)
	return nil
}

// verify judges an object in a place of backups as a restore would.
func verify(ctx context.Context, place objstore.Store, memory *semaphore.Weighted, it item) error {
	trial := &Copier{from: place, to: discarding{place}, memory: memory}
	trial.onPack = trial.checkSum
	return trial.copy(ctx, place, treeOf(it.Key), it, it.Key)
}

// discarding is a store whose Put does nothing.
type discarding struct{ objstore.Store }

func (discarding) Put(context.Context, string, []byte) error { return nil }

// saveSum stores a pack's hash beside it in the place of the backups, since a pack has none of its own.
func (c *Copier) saveSum(ctx context.Context, key string, sum block.Hash) error {
	return put(ctx, c.to, sumPrefix+key, sum[:])
}

// errRotten is joined to the error for a pack that has changed since saveSum.
var errRotten = errors.New("it has changed since it was backed up")

// checkSum refuses a pack that has changed since saveSum. The sum of any of its copies will do, since a sum can rot too.
func (c *Copier) checkSum(ctx context.Context, key string, sum block.Hash) error {
	var rotten error
	for _, copyKey := range copiesOf(key) {
		want, err := whole(ctx, c.from, sumPrefix+copyKey)
		if err != nil || bytes.Equal(sum[:], want) {
			return err
		}
		if want != nil {
			rotten = fmt.Errorf("%w: %w", api.Errorf(api.Code_CORRUPT, "", "%s is damaged", key), errRotten)
		}
	}
	return rotten
}

// copiesOf returns all the keys that have the same bytes as one, itself included.
func copiesOf(key string) []string {
	tree := treeOf(key)
	if id, ok := tree.ParsePack(key); ok {
		return tree.Copies(id)
	}
	return []string{key}
}

// sound checks a chunk or a commit against its hash. A pack has none of its own, so it must equal the previous read.
func sound(tree block.Layout, key string, data, previous []byte) bool {
	if _, hash, ok := tree.ParseChunk(key); ok {
		return block.Sum(data) == hash
	}
	if id, ok := tree.ParsePack(key); ok && id.Kind == block.Commit {
		_, err := commitlog.OpenCommit(commitlog.IDOf(id), data)
		return err == nil
	}
	return bytes.Equal(data, previous)
}

// treeOf returns the tree that a key belongs to, which is its second segment.
func treeOf(key string) block.Layout {
	_, rest, _ := strings.Cut(key, "/")
	tree, _, _ := strings.Cut(rest, "/")
	return block.Layout(tree)
}

// patient bounds the wait for a store that keeps failing, or never answers.
func patient(store objstore.Store) objstore.Store { return objstore.Limit(store, objstore.Patience) }

// read gets an object that is known to have been stored, until good accepts it.
func read(ctx context.Context, store objstore.Store, key string, good func([]byte) bool) ([]byte, error) {
	data, err := stored.Reader{Store: patient(store)}.Read(ctx, stored.Object{Keys: []string{key}, Check: func(data []byte) error {
		if !good(data) {
			return api.Errorf(api.Code_CORRUPT, "", "%s is damaged", key)
		}
		return nil
	}})
	if stored.VerdictOf(err) == stored.Unknown {
		return nil, fmt.Errorf("reading %s: %w", key, err)
	}
	return data, err
}

func head(ctx context.Context, store objstore.Store, key string) (size uint64, shown bool, err error) {
	object, err := patient(store).Head(ctx, key)
	if errors.Is(err, objstore.ErrMissing) {
		return 0, false, nil
	}
	return uint64(object.Size), err == nil, err
}

func put(ctx context.Context, store objstore.Store, key string, data []byte) error {
	if err := patient(store).Put(ctx, key, data); err != nil {
		return fmt.Errorf("writing %s: %w", key, err)
	}
	return nil
}
