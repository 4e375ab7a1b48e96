package cli_test

import (
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/server/servertest"
)

func TestAJobPassesOverAServerThatHasNoQuorum(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, servertest.RealTick)
	run := runner(t, strings.Join(c.Addresses, ","))
	c.Await(0, (*api.ServerStatus).GetReady)
	run(0, "", "member", "remove", "--force", c.Addresses[0])
	c.Await(0, func(s *api.ServerStatus) bool { return s.GetCommitter() == "" })
	run(0, "damaged  0", "fsck")
	run(0, "", "gc", "--pause")
}
