package commit_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// The files lie deep, so that a few cost as much to look at as very many do in a usual run.
func TestTheLocksInADirectoryDoNotMakeItsRemovalTooCostly(t *testing.T) {
	const files, perWrite = 600, 50
	dir := "/run" + strings.Repeat("/"+strings.Repeat("d", 200), 250)
	for kind, want := range map[uint64]api.Code{0: api.Code_OK, api.ByPath: api.Code_FENCED} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("mkdir -p /short")
			holder := newClaimant(t, n, "worker", 60)
			for first := 0; first < files; first += perWrite {
				var ops []*api.Op
				for i := first; i < first+perWrite; i++ {
					path := fmt.Sprint("/short/", i)
					ops = append(ops, optest.Parse("put "+path), lock(kind|uint64(i+1), path, wholeFile))
				}
				holder.want(api.Code_OK, ops...)
			}
			n.Do("mkdir -p %[1]s; mv /short %[1]s/files", dir)

			n.Do("cp /run /copy; cp /copy /run -replace -force")
			holder.want(api.Code_OK, optest.Parse("mkdir /before"))
			n.Do("rm /run -r -force -trash")
			holder.want(want, optest.Parse("mkdir /after"))
		})
	}
}
