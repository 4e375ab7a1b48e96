package clustertest

import (
	"errors"
	"testing"

	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestARedirectedMarkCountsInItsNewFileOnlyOnceItIsSetThere(t *testing.T) {
	t.Parallel()
	cluster, ctx := servertest.Start(t, 1), t.Context()
	for path, inDoubt := range map[string]bool{"/answered": false, "/in doubt": true} {
		var s saboteur
		c := dialWith(t, cluster, s.use)
		put(t, c, path)
		m, _, err := c.Mark(ctx, path, client.MarkOptions{})
		ok(t, err)
		wantCounted := func(when string, version uint64, want bool) {
			t.Helper()
			if got, err := m.Counted(ctx, version); err != nil || got != want {
				t.Errorf("%s, %s: Counted gives %v, %v", path, when, got, err)
			}
		}
		attached, err := dialWith(t, cluster, func(*client.Config) {}).Put(ctx, path, nil, client.PutOptions{Replace: true, Force: true})
		ok(t, err)
		ok(t, m.Redirect(ctx, attached))
		wantCounted("before it is set", attached, false)

		if inDoubt {
			s.arm(false)
		}
		_, err = c.Begin().Mark(m, path, false).Commit(ctx)
		if inDoubt != errors.Is(err, client.ErrUnknown) {
			t.Fatal(err)
		}
		_, set, err := m.LastSet(ctx)
		ok(t, err)
		wantCounted("in an earlier version", attached, false)
		wantCounted("once it is set", set, true)
	}
}
