package commit_test

import (
	"errors"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/access"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// The server that sends a revocation may not know of the newest children, and may die before it can look again.
func TestARevocationEndsTheDescendantsThatItDoesNotName(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		latest := func() catalog.Catalog { return n.Log.Catalog(t.Context(), n.Latest()) }
		amend := func(changes ...catalog.Change) {
			amendRows(t, n, uint64(len(changes)), func(i uint64) catalog.Change { return changes[i] })
		}
		adopt := func(name string, maker *api.Token) *api.Token {
			child := &api.Token{Name: name}
			access.Descend(child, maker)
			_, family, err := access.Adoption(latest(), child, time.Now)
			if err != nil {
				t.Fatal(err)
			}
			amend(family, catalog.Tokens.Set(name, child))
			return child
		}
		founder := &api.Token{Name: "founder"}
		maker := adopt("maker", founder)
		adopt("sibling", founder)
		adopt("grandchild", adopt("child", maker))
		amend(access.Revocation(maker, 1)...)
		for name, want := range map[string]bool{"founder": false, "sibling": false, "maker": true, "child": true, "grandchild": true} {
			if err := access.CheckRevoked(latest(), name); errors.Is(err, api.Code_DENIED) != want {
				t.Errorf("checking %s gave %v", name, err)
			}
		}
	})
}
