package rollback

// Disks that lack only the last batch look just like a crash before its swing: the root's own epoch has stored commits
// that nothing shows to be published. To stop would make every such crash need a recovery, and to go on without them
// may lose acknowledged writes. To publish them is right in both cases, since nobody was told that they had failed.
//
// That is the very swing which their committer would have sent, so it rests on the compare-and-swap and on their hashes.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

const (
	// leaderFirst is how long a server leaves a sequel to the leader, whose committer may be about to publish it.
	leaderFirst = 2 * time.Second
	// maxPuts is how many objects are stored again at a time. On a thin link, more would starve each other.
	maxPuts = 8
)

// storedCommit is a commit, and its object.
type storedCommit struct {
	*commitlog.Commit
	key  string
	pack []byte
}

// readSequel sets s.sequel. If it fails, there may be more.
func (s *search) readSequel(ctx context.Context) error {
	root := s.root
	if root.OldFormat != 0 {
		return nil
	}
	for last := root.Head; len(s.sequel) < maxAhead; {
		next := make([]*storedCommit, 1+3*len(s.sequel))
		var reads errgroup.Group
		for i := range next {
			reads.Go(func() (err error) {
				next[i], err = s.readCommit(ctx, commitlog.ID{Number: last.Number + 1 + uint64(i), Epoch: root.Epoch})
				return err
			})
		}
		err := reads.Wait()
		for _, c := range next {
			if c == nil || c.Parent != last || c.KnownPublished() > root.Head.Number {
				return err
			}
			s.sequel = append(s.sequel, c)
			last = c.ID
		}
	}
	return nil
}

// publish swings a root to the end of its sequel, unless somebody else moves it first.
func (g *Guard) publish(ctx context.Context, root commitlog.Root, sequel []*storedCommit, timeout time.Duration) error {
	moved, err := g.awaitLeader(ctx, root)
	if moved || err != nil {
		return err
	}
	err = g.storeAgain(ctx, root, sequel, timeout)
	if errors.Is(err, objstore.ErrMissing) {
		return nil // The bucket filled before their committer could swing, and it takes other commits to make room.
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := g.AllowPublish(ctx); err != nil {
		return err
	}
	next := root
	next.Head, next.Unstored = sequel[len(sequel)-1].ID, 0
	err = g.register.SwapCarrying(ctx, root.Encode(), next.Encode(), register.Cargo{Drop: int(root.Unstored)})
	if errors.Is(err, register.ErrConflict) {
		return nil
	}
	return err
}

// awaitLeader reports whether the register has moved on from a root, once another server that leads has had its time.
func (g *Guard) awaitLeader(ctx context.Context, root commitlog.Root) (moved bool, _ error) {
	for began := time.Now(); ; retry.Sleep(ctx, retryPause) {
		now, err := g.readRoot(ctx)
		if err != nil {
			return false, err
		}
		if view, _ := g.register.Watch(); now != root || view.Leading || time.Since(began) >= leaderFirst || ctx.Err() != nil {
			return now != root, ctx.Err()
		}
	}
}

// storeAgain puts all that a committer stores before a swing that leaves nothing carried: the epoch's record, and one
// copy of each commit. The next committer makes the other copies. Only a PUT that has been acknowledged is sure to last.
func (g *Guard) storeAgain(ctx context.Context, root commitlog.Root, sequel []*storedCommit, timeout time.Duration) error {
	objects := map[string][]byte{}
	if root.Head.Epoch != root.Epoch {
		record := commitlog.EpochRecord{Epoch: root.Epoch, First: sequel[0].Number}
		objects[root.Tree.EpochRecord(root.Epoch.Number)] = record.Encode()
	}
	for number := root.Stored() + 1; number <= root.Head.Number; number++ {
		id := commitlog.ID{Number: number, Epoch: root.Head.Epoch}.Pack()
		pack := commitlog.FindParcel(g.register.Parcels(), id)
		if pack == nil {
			return fmt.Errorf("this server does not have commit %d, which the register carries", number)
		}
		objects[root.Tree.Pack(id)] = pack
	}
	for _, c := range sequel {
		objects[c.key] = c.pack
	}

	store := impatient(objstore.FailWhenFull(g.store, ""), timeout)
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(maxPuts)
	for key, data := range objects {
		puts.Go(func() error {
			err := store.Put(ctx, key, data)
			if errors.Is(err, api.Code_OVER_QUOTA) {
				_, err = store.Head(ctx, key) // A full bucket gives no better proof than that it shows the object.
			}
			return err
		})
	}
	return puts.Wait()
}
