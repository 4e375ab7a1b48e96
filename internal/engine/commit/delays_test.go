package commit_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestATimeGivesTheVersionThatReadersSawThen(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir /first")
		saw := map[int64]uint64{}
		look := func() {
			Pass(100 * time.Millisecond)
			saw[time.Now().UnixMilli()] = n.Latest().Number
			for ms, want := range saw {
				got, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_TimeMs{TimeMs: ms}})
				if err != nil {
					t.Fatal(err)
				}
				if got.Number != want {
					t.Fatalf("the time at which readers saw version %d gives %d", want, got.Number)
				}
			}
			Pass(time.Millisecond)
		}
		for round, next := range []string{"", "", "b", "c"} {
			stop := n.StopAt(commit.BeforeStore)
			call := n.Send(Write("mkdir /%d", round))
			stop.Await()
			Pass(2 * time.Second)
			look()
			stop.Release()
			wantCode(t, call, api.Code_OK)
			look()
			if next != "" {
				n = c.Lead(next, commit.Options{})
				n.Do("mkdir /%s", next)
			}
			look()
		}
	})
}
