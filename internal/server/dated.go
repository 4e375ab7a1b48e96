package server

import (
	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// tellDating says since when entries get change times. Only a linearizable read knows that.
func (v view) tellDating(stats *api.Stats) error {
	if v.latest == nil {
		return nil
	}
	b := catalog.Open(v.Source, v.latest.Catalog)
	from, err := catalog.Settings.Get(b, catalog.CopiesFromKey) // The first commit of format 6 has made it.
	if err != nil {
		return err
	}
	dated, err := catalog.Settings.Get(b, catalog.DatedKey)
	stats.DatedFrom, stats.DatedMs = from.Value.GetValue(), int64(dated.Value.GetValue())
	return err
}
