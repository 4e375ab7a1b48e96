package server

import "github.com/coppicefs/coppice/internal/core/catalog"

// maxUndoneTold is how many of the latest gaps a client is told of.
const maxUndoneTold = 8

// knownGaps is api.Stats.undone for one era. Only a new era adds a gap.
type knownGaps struct {
	era    uint32
	undone []uint64
}

// undoneVersions returns api.Stats.undone for a view.
func (t *core) undoneVersions(v view) ([]uint64, error) {
	if v.latest == nil || v.latest.Head.Epoch.Era() == 0 {
		return nil, nil
	}
	era := v.latest.Head.Epoch.Era()
	if known := t.gaps.Load(); known != nil && known.era == era {
		return known.undone, nil
	}
	gaps, err := catalog.Open(v.Source, v.latest.Catalog).Gaps()
	if err != nil {
		return nil, err
	}
	known := &knownGaps{era: era}
	for _, gap := range gaps[max(0, len(gaps)-maxUndoneTold):] {
		known.undone = append(known.undone, gap.After+1, gap.Resumes)
	}
	t.gaps.Store(known)
	return known.undone, nil
}
