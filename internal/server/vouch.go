package server

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/announce"
)

// voucher says which directories the answer to one Stat vouches for. The zero voucher vouches for none.
type voucher struct {
	announced *announce.View
	settled   uint64
}

// voucherFor returns the zero voucher unless the Stat asks for more, is linearizable, and finds the rows.
func (t *core) voucherFor(v view, req *api.Stat) voucher {
	if req.GetSettled() == 0 || v.latest == nil {
		return voucher{}
	}
	announced := t.announced.Load()
	if announced == nil || announced.Version != v.latest.Number {
		var err error
		announced, err = announce.ViewOf(catalog.Open(v.Source, v.latest.Catalog), v.latest.Number)
		if err != nil {
			return voucher{}
		}
		t.announced.Store(announced)
	}
	return voucher{announced, req.GetSettled()}
}

func (w voucher) vouches(path string, found namespace.Found) bool {
	return w.announced != nil && found.IsDir() && found.PathBorn <= w.settled && w.announced.Clears(path)
}

// vouchesWithin is vouches, for a directory whose parent is vouched for.
func (w voucher) vouchesWithin(dir namespace.Named) bool {
	return dir.Born() <= w.settled && w.announced.ClearsWithin(dir.Name)
}

func (w voucher) expired() uint64 {
	if w.announced == nil {
		return 0
	}
	return w.announced.Expired
}
