package commit_test

import (
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// Only a write that has waited can replace a file that others keep appending to. One token's writes that wait for another
// file fill their lane, and then far more come in one batch. They leave at one a commit, so the lane stays as full for long.
func TestOneTokenCannotTakeAllTheRoomForWritesThatWait(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{MaxQueue: 1 << 20})
		n.Do("put /hot; put /log")
		for range 700 {
			n.SendRequest(&commit.Request{Write: Write("put /hot %01000d -replace", 0), Who: "flood"})
		}
		var appenders sync.WaitGroup
		for range 20 {
			appenders.Go(func() {
				for range 20 {
					n.SendRequest(&commit.Request{Write: Write("patch /log x -append"), Who: "modest"}).Outcome()
				}
			})
		}
		time.Sleep(100 * time.Millisecond)

		// The second of these must wait for the first, at least.
		first := n.SendRequest(&commit.Request{Write: Write("put /log 1 -replace"), Who: "modest"})
		second := n.SendRequest(&commit.Request{Write: Write("put /log 2 -replace"), Who: "modest"})
		wantCode(t, first, api.Code_OK)
		wantCode(t, second, api.Code_OK)
		appenders.Wait()
	})
}
