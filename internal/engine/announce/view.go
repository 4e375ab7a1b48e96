package announce

import (
	"github.com/coppicefs/coppice/internal/base/planted"
	"github.com/coppicefs/coppice/internal/core/catalog"
)

// View is what one version tells a server about vouching. It is immutable.
type View struct {
	Version uint64
	Expired uint64 // This is api.Stats.expired.
	paths   map[string]bool
}

// ViewOf reads the catalog of a version.
func ViewOf(rows catalog.Catalog, version uint64) (*View, error) {
	row, err := catalog.Announced.Get(rows, "")
	if err != nil {
		return nil, err
	}
	expired, err := catalog.Settings.Get(rows, catalog.VouchesExpiredKey)
	if err != nil {
		return nil, err
	}
	v := &View{Version: version, Expired: expired.Value.GetValue(), paths: make(map[string]bool, len(row.Value.GetPaths()))}
	for _, path := range row.Value.GetPaths() {
		v.paths[path] = true
	}
	return v, nil
}

// Clears reports whether a settled directory may be vouched for.
func (v *View) Clears(path string) bool {
	for above := range upFrom(path) {
		if !v.ClearsWithin(above) {
			return false
		}
	}
	return true
}

// ClearsWithin is Clears, for a directory whose parent has been cleared.
func (v *View) ClearsWithin(path string) bool {
	return len(path) <= MaxPath && (!v.paths[path] || planted.On(planted.VouchAnnounced))
}
