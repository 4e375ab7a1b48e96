package commit_test

import (
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A transaction's operations share one instant. So the version that it names holds what it has
// just published, whatever another client does at the same time.
func TestTheVersionThatATransactionNamesHoldsWhatItDid(t *testing.T) {
	known.Bug(t)
	simulate(t, func(t *testing.T, c *Cluster) {
		a := c.Lead("a", commit.Options{})
		a.Do("mkdir /staging; put /staging/result; mkdir /published")
		publish := a.Send(Write("mv /staging/result /published/result; name release"))
		other := a.Send(Write("rm -r /published -force"))
		other.Outcome()
		if publish.Code() != api.Code_OK {
			return // The delete came first.
		}

		s := a.Latest()
		name, err := catalog.Names.Get(a.Log.Catalog(t.Context(), s), "release")
		if err != nil {
			t.Fatal(err)
		}
		named, err := a.Log.Open(t.Context(), s, name.Value.GetVersion(), nil, "/")
		if err != nil {
			t.Fatal(err)
		}
		if paths := a.PathsOf(named); !slices.Contains(paths, "/published/result") {
			t.Errorf("the transaction succeeded, and the version that it named holds only %v", paths)
		}
	})
}
