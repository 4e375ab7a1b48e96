package commit_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

func TestACopyOverTheSendersOwnMarkIsWholeOnlyIfItsSourceIs(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /part half; put /whole all; put /f")
		n.DoOps(mark(&api.Mark{Path: "/part", Count: api.Mark_UNCLAIMED}))
		writer := newClaimant(t, n, "one", 60)
		for _, step := range []struct {
			from       string
			unfinished bool
		}{{"/whole", false}, {"/f", false}, {"/part", true}, {"/f", true}, {"/whole", false}} {
			writer.want(api.Code_OK, mark(&api.Mark{Path: "/f"}))
			writer.want(api.Code_OK, optest.Ops("cp %s /f -replace", step.from)...)
			wantUnfinished(t, n, "/f", true)
			writer.want(api.Code_OK, mark(&api.Mark{Finish: true}))
			wantUnfinished(t, n, "/f", step.unfinished)
		}
	})
}
