package commit_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func TestAWriteFollowsThoseThatItNames(t *testing.T) {
	for name, c := range map[string]struct {
		first string
		delay time.Duration // The first write arrives so long after the second.
		want  api.Code
	}{
		"they come together":   {"mkdir /d", 0, api.Code_OK},
		"the first is late":    {"mkdir /d", 500 * time.Millisecond, api.Code_OK},
		"the first is refused": {"mkdir /no/d", 500 * time.Millisecond, api.Code_NOT_FOUND},
		"the first is lost":    {"mkdir /d", time.Minute, api.Code_UNAVAILABLE},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := committest.New(t, fakestore.NewInProcess(fakestore.Calm(), 1)).Lead("a", commit.Options{})
				first, second := committest.Write("%s", c.first), committest.Write("put /d/f")
				second.Client, second.Sequence, second.After = first.GetClient(), 2, []uint64{1}
				call := n.Send(second)
				time.Sleep(c.delay)
				before := n.Send(first).Outcome().GetVersion()
				if call.Code() != c.want {
					t.Errorf("the second write got %v", call.Outcome())
				}
				if again := n.Send(second).Outcome(); again.GetVersion() < before {
					t.Errorf("a repeat got %v, and the first write is of version %d", again, before)
				}
			})
		})
	}
}
