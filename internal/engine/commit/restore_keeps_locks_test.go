package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// docs/locks.md: a lock stays when its file is rewritten by a restore. After the restore of a directory above
// it, the holder must either still keep others out, or learn that it has lost the lock.
func TestALockOutlastsTheRestoreOfItsDirectory(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /run; put /run/lock; cp /run /monday")
		holder, rival := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
		holder.want(api.Code_OK, lock(1, "/run/lock", wholeFile))
		n.Send(Write("cp /monday /run -replace seen=%d", n.Latest().Number)).Outcome()

		granted := rival.send(lock(1, "/run/lock", wholeFile)).Code() == api.Code_OK
		if granted && holder.send(Write("put /run/under-the-lock").GetOps()...).Code() == api.Code_OK {
			t.Error("a second client has locked /run/lock, and the first still writes under its lock")
		}
	})
}
