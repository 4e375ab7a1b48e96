package recovery_test

import (
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/maintenance/recovery"
)

func TestOneCopyOfEachCommitIsEnough(t *testing.T) {
	for name, test := range map[string]struct {
		copy              int
		damaged, unlisted bool
	}{
		"the first is lost":                 {},
		"the spare is lost":                 {copy: 1},
		"the first is damaged":              {damaged: true},
		"the first is lost, and not listed": {unlisted: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateOn(t, fakestore.Hostile(), func(t *testing.T, c *Cluster, fake *fakestore.InProcess) {
				n := c.Lead("a", commit.Options{CheckpointEvery: time.Hour})
				n.Do("put /0")
				Pass(time.Minute)
				if test.unlisted {
					lagging := fakestore.Hostile()
					lagging.ListLag = 10_000 * time.Hour
					fake.SetFaults(lagging)
				}
				tree := c.Register.Root().Tree
				var ids []commitlog.ID
				for _, path := range []string{"/1", "/2", "/3"} {
					n.Do("put %s", path)
					ids = append(ids, c.Register.Root().Head)
				}
				n.Kill()
				Pass(time.Minute)
				for _, id := range ids {
					if key := tree.Copies(id.Pack())[test.copy]; test.damaged {
						FlipBit(t, c.Store, key, 20)
					} else {
						must(t, c.Store.Delete(t.Context(), key))
					}
				}
				Pass(time.Minute)

				spared := 0
				c, n, _ = rebuild(t, recovery.Config{Store: c.Store, Damage: func(d *api.Damage) {
					if d.GetSpared() {
						spared++
					}
				}})
				wantPaths(t, n, "/0", "/1", "/2", "/3")
				if spared != len(ids) {
					t.Errorf("%d copies were reported, of %d", spared, len(ids))
				}
				Pass(time.Minute)
				for _, id := range append(ids, c.Register.Root().Head) {
					for _, key := range tree.Copies(id.Pack()) {
						_, err := c.Store.Head(t.Context(), key)
						must(t, err)
					}
				}
			})
		})
	}
}

func TestALostPackOfTheCatalogCostsNoVersion(t *testing.T) {
	simulateOn(t, fakestore.Calm(), func(t *testing.T, c *Cluster, _ *fakestore.InProcess) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /early")
		Checkpoint()
		n.Do("put /late")
		key := c.Register.Root().Tree.Pack(n.Latest().Checkpoint.Catalog.Pack)
		n.Kill()
		must(t, c.Store.Delete(t.Context(), key))
		_, n, _ = rebuild(t, recovery.Config{Store: c.Store})
		wantPaths(t, n, "/early", "/late")
	})
}
