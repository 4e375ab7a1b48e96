package rollback

// Disks that lack only the last batch look just like a crash before its swing: the root's own epoch has stored commits
// that nothing shows to be published. To stop would make every such crash need a recovery, and to go on without them
// may lose acknowledged writes. To publish them is right in both cases, since nobody was told that they had failed.
//
// That is the very swing which their committer would have sent, so it rests on the compare-and-swap and on their hashes.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// leaderFirst is how long a server leaves a sequel to the leader, whose committer may be about to publish it.
const leaderFirst = 2 * time.Second

// storedCommit is a commit, and its object.
type storedCommit struct {
	*commitlog.Commit
	pack []byte
}

// readSequel sets s.sequel. Under the rule "replicated", a root that carries commits is left as it is.
func (s *search) readSequel(ctx context.Context) error {
	root := s.root
	if root.Unstored != 0 || root.OldFormat != 0 {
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
	ctx, cancel := context.WithTimeout(ctx, leaderFirst+timeout)
	defer cancel()
	moved, err := g.awaitLeader(ctx, root)
	if moved || err != nil {
		return err
	}
	err = g.storeAgain(ctx, root, sequel)
	if errors.Is(err, api.Code_OVER_QUOTA) {
		return nil // It takes commits to make room.
	}
	if err != nil {
		return err
	}
	if err := g.AllowPublish(ctx); err != nil {
		return err
	}
	next := root
	next.Head = sequel[len(sequel)-1].ID
	err = g.register.Swap(ctx, root.Encode(), next.Encode())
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

// storeAgain puts all that a committer stores before its swing. Only a PUT that has been acknowledged is sure to last.
func (g *Guard) storeAgain(ctx context.Context, root commitlog.Root, sequel []*storedCommit) error {
	store := objstore.Retry(objstore.FailWhenFull(g.once, ""))
	puts, ctx := errgroup.WithContext(ctx)
	if root.Head.Epoch != root.Epoch {
		record := commitlog.EpochRecord{Epoch: root.Epoch, First: sequel[0].Number}
		puts.Go(func() error { return store.Put(ctx, root.Tree.EpochRecord(root.Epoch.Number), record.Encode()) })
	}
	for _, c := range sequel {
		for _, key := range root.Tree.Copies(c.Pack()) {
			puts.Go(func() error { return store.Put(ctx, key, c.pack) })
		}
	}
	return puts.Wait()
}
