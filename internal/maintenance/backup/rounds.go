package backup

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
)

// maxRepairsPerCheck bounds the findings that one check collects. The next check finds the rest.
const maxRepairsPerCheck = 1 << 20

// RepairAll checks, and repairs the objects to blame, until that changes nothing. A mended directory may show more damage beneath it.
// It returns the last check's verdict. It passes what each Repair gives to tell, which may end it.
// For as long as settle, a store may serve an object's old bytes, or hide what a backup has just stored.
func (c *Copier) RepairAll(
	ctx context.Context, settle time.Duration, check func(func(*api.CheckReport)) error, tell func(key string, repaired bool, err error) error,
) error {
	tried := map[string]bool{}
	for {
		blamed, count := map[string][]*api.Damage{}, 0
		c.doubts = doubts{unfinished: true, objects: map[string]bool{}}
		began := time.Now()
		verdict := check(func(r *api.CheckReport) {
			c.doubts.note(r)
			d := r.GetDamage()
			if d.GetObject() == "" || tried[subject(d)] || count == maxRepairsPerCheck {
				return
			}
			tried[subject(d)] = true
			count++
			d = proto.CloneOf(d)
			d.Path = "" // It may be long, and a repair does not need it.
			blamed[d.GetObject()] = append(blamed[d.GetObject()], d)
		})
		if len(blamed) > 0 && !retry.Sleep(ctx, settle-time.Since(began)) {
			return ctx.Err()
		}
		before := c.Objects.Load()
		for key, findings := range blamed {
			repaired, err := c.Repair(ctx, key, findings...)
			if err := tell(key, repaired, err); err != nil {
				return err
			}
			for _, d := range findings {
				if !repaired && d.GetMissing() && ofCatalog(d) {
					delete(tried, subject(d)) // The other copy may stand in for it once that is mended.
				}
			}
		}
		if c.Objects.Load() == before {
			return verdict
		}
		if !retry.Sleep(ctx, settle) {
			return ctx.Err()
		}
	}
}

// doubts is what a check says against letting a pack of the catalog stand in for its other copy.
// Such a pack has no hash, so it is known to be good only if the check has come to every block of the catalog, and has not blamed it.
type doubts struct {
	unfinished bool
	blind      bool            // A loss may have kept the check from some blocks.
	objects    map[string]bool // These are blamed for a block of the catalog.
}

func (s *doubts) note(r *api.CheckReport) {
	if r.GetTotals().GetStep() == "done" {
		s.unfinished = false
	}
	d := r.GetDamage()
	if d == nil {
		return
	}
	if ofCatalog(d) {
		s.objects[d.GetObject()] = true
	}
	if !d.GetSpared() && (ofCatalog(d) || d.GetObject() == "" && d.GetHolder() == fsck.CatalogHolder) {
		s.blind = true
	}
}

// allowStandIn reports whether the other copy of a missing pack may take its place.
func (s *doubts) allowStandIn(key string) bool {
	return !s.unfinished && !s.blind && !slices.ContainsFunc(copiesOf(key), func(other string) bool { return other != key && s.objects[other] })
}

// ofCatalog reports whether a finding blames a block of the catalog.
func ofCatalog(d *api.Damage) bool {
	ref := fsck.BlockOf(d)
	return ref != nil && ref.Pack.Kind == block.Catalog
}

// subject names the object that a finding blames, and the block in it.
func subject(d *api.Damage) string { return d.GetObject() + string(d.GetBlock()) }
