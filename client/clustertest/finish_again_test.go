package clustertest

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

// The file is too deep for a claim, so its live writer is counted as its dead one is.
func TestAFinishThatIsRepeatedDoesNotFinishForADeadWriter(t *testing.T) {
	cluster, ctx := servertest.Start(t, 1, servertest.WithKeys(t)), t.Context()
	var s saboteur
	c := dialWith(t, cluster, s.use)
	path := strings.Repeat("/d", api.MaxClaimDepth) + "/log"
	put(t, c, path)
	dead, live := c.NewMark(), c.NewMark()
	must(t)(c.Begin().Mark(dead, path, false).Commit(ctx))
	dead.Abandon(ctx)
	must(t)(c.Begin().Mark(live, path, false).Commit(ctx))

	s.arm(false)
	wantCode(t, second(c.Begin().Finish(live, path, false).Commit(ctx)), client.ErrUnknown)
	wantUnfinished(t, c, path, true)
	must(t)(c.Begin().Finish(live, path, false).Commit(ctx))
	wantUnfinished(t, c, path, true)
}
