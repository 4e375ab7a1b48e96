package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// docs/guide/rules.md: a lock stays when its file is rewritten by a restore. After the restore of a directory above
// it, the holder must either still keep others out, or learn that it has lost the lock.
func TestALockOutlastsTheRestoreOfItsDirectory(t *testing.T) {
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

func TestARestoreOfADirectoryKeepsTheLocksOfJustThoseFilesThatItHas(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir -p /old/deep; put /old/deep/kept; put /old/kept; mkdir /old/now-a-directory; put /old/now-a-file")
		n.Do("mkdir -p /run/deep; put /run/deep/kept; put /run/deep/gone; put /run/kept; put /run/now-a-directory; mkdir /run/now-a-file; put /run/now-a-file/f")
		want := map[string]api.Code{
			"/run/deep/kept": api.Code_BUSY, "/run/kept": api.Code_BUSY,
			"/run/deep/gone": api.Code_OK, "/run/now-a-directory": api.Code_OK, "/run/now-a-file/f": api.Code_OK,
		}
		holder, rival := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
		var claim uint64
		for path := range want {
			claim++
			holder.want(api.Code_OK, lock(claim, path, wholeFile))
		}
		Checkpoint()
		n.Do("cp /old /run -replace -force")
		n.Do("put /run/deep/gone; rm /run/now-a-directory; put /run/now-a-directory; rm /run/now-a-file; mkdir /run/now-a-file; put /run/now-a-file/f")
		for path, code := range want {
			claim++
			rival.want(code, lock(claim, path, wholeFile))
		}
	})
}
