package server

import "github.com/coppicefs/coppice/internal/core/catalog"

// datedMs returns api.Stats.dated_ms. Only a linearizable read knows it.
func (v view) datedMs() (int64, error) {
	if v.latest == nil {
		return 0, nil
	}
	row, err := catalog.Settings.Get(catalog.Open(v.Source, v.latest.Catalog), catalog.DatedKey)
	return int64(row.Value.GetValue()), err
}
