package conn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/byteset"
)

// maxUnstored bounds the writes that are remembered. It is reached only by so many pauses, of a minute at least.
const maxUnstored = 1 << 14

// unstored has the writes of a Conn that were answered before the bucket had them. A recovery may have undone those.
// Of the writes between which there can have been no recovery, the last stands for all.
type unstored struct {
	mu       sync.Mutex
	versions []uint64
	stored   uint64 // The bucket had this version when the last of them was answered.
	// The writes that no longer fit lie between these versions, so any recovery there may have undone one.
	forgottenFrom, forgottenUntil uint64
}

// isWork reports whether op does more than look after a lease or a lock.
func isWork(op *api.Op) bool {
	return needsFence(op) && op.GetLock() == nil && op.GetTakeClaimLease() == nil && op.GetEndClaimLease() == nil
}

func (u *unstored) add(ops []*api.Op, outcome *api.Outcome) {
	if outcome.GetUnstored() == 0 || outcome.GetError() != nil || !slices.ContainsFunc(ops, isWork) {
		return
	}
	version, stored := outcome.GetVersion(), outcome.GetVersion()-outcome.GetUnstored()
	u.mu.Lock()
	defer u.mu.Unlock()
	last := len(u.versions) - 1
	switch {
	case last < 0 || max(version, u.versions[last]) >= min(stored, u.stored)+api.LeastGap:
		if len(u.versions) == maxUnstored {
			oldest := u.versions[0]
			u.forgottenFrom, u.forgottenUntil = min(cmp.Or(u.forgottenFrom, oldest), oldest), max(u.forgottenUntil, oldest+1)
			u.versions = u.versions[1:]
		}
		u.versions = append(u.versions, version)
		u.stored = stored
	case version > u.versions[last]:
		u.versions[last] = version
		u.stored = stored
	}
}

// Unstored returns versions, in order, that stand for the Conn's writes which a recovery may have undone.
// They are from start on, and before end.
func (c *Conn) Unstored(start, end uint64) []uint64 {
	c.unstored.mu.Lock()
	defer c.unstored.mu.Unlock()
	outside := func(version uint64) bool { return version < start || version >= end }
	return slices.DeleteFunc(slices.Sorted(slices.Values(c.unstored.versions)), outside)
}

// CheckNotUndone fails as EXPIRED if a recovery has undone one of the versions of this Conn's writes.
func (c *Conn) CheckNotUndone(ctx context.Context, versions []uint64) error {
	if len(versions) == 0 {
		return nil
	}
	stats, err := c.Stat(ctx, new(api.Stat))
	if err != nil {
		return err
	}
	return c.unstored.check(versions, stats.GetUndone())
}

// check takes versions that start with the oldest which is remembered for all those before it too.
func (u *unstored) check(versions []uint64, undone byteset.Set) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	reachesBack := u.forgottenFrom != 0 && versions[0] <= slices.Min(u.versions)
	if reachesBack && len(byteset.Between(u.forgottenFrom, u.forgottenUntil).Within(undone)) > 0 {
		return api.Errorf(api.Code_EXPIRED, "", "a recovery may have undone a write of this client before version %d", u.forgottenUntil)
	}
	for _, version := range versions {
		if len(byteset.Between(version, version+1).Within(undone)) > 0 {
			return api.Errorf(api.Code_EXPIRED, "", "a recovery has undone this client's write of version %d", version)
		}
	}
	return nil
}

// AwaitStored returns once the bucket has a version. It fails as EXPIRED if a recovery has undone that, or an earlier write
// of this Conn. Unless since is zero, it also fails so if one that may have undone any write was made after that time.
func (c *Conn) AwaitStored(ctx context.Context, version uint64, since time.Time) (uint64, error) {
	var stored *api.Stored
	err := c.Call(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		request := &api.Stored{Version: version}
		if !since.IsZero() {
			request.WaitedMs = uint64(time.Since(since).Milliseconds()) + 1
		}
		stored, err = api.NewAdminClient(conn).AwaitStored(ctx, request)
		return err
	})
	if err != nil {
		return 0, err
	}
	c.Saw(stored.GetVersion())
	if err := c.CheckNotUndone(ctx, c.Unstored(0, version)); err != nil {
		return 0, err
	}
	return stored.GetVersion(), nil
}
