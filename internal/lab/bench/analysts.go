package bench

import (
	"sync"

	"github.com/coppicefs/coppice/internal/lab/load"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// Actions sums up one kind of the analysts' operations. Each is timed from
// when it was sent, and a listing to its last entry.
type Actions struct {
	Count    int     `json:"count"`
	Changed  int     `json:"changed"` // the others are reads, refusals or failed
	Failed   int     `json:"failed"`
	MaxMS    float64 `json:"max_ms"`
	MaxFiles int64   `json:"max_files"` // in a run that was acted on
}

// analysts collects what the analysts did.
type analysts struct {
	mu     sync.Mutex
	byName map[string]Actions
}

func (a *analysts) note(action workload.Action) {
	a.mu.Lock()
	defer a.mu.Unlock()
	sum := a.byName[action.Name]
	sum.Count++
	switch action.Outcome {
	case load.Changed:
		sum.Changed++
	case load.Failed:
		sum.Failed++
		action.Took = load.Never
	}
	sum.MaxMS, sum.MaxFiles = max(sum.MaxMS, ms(action.Took)), max(sum.MaxFiles, action.Files)
	if a.byName == nil {
		a.byName = map[string]Actions{}
	}
	a.byName[action.Name] = sum
}

// summary is for when the analysts have ended.
func (a *analysts) summary() (byName map[string]Actions, maxMS float64) {
	for _, sum := range a.byName {
		maxMS = max(maxMS, sum.MaxMS)
	}
	return a.byName, maxMS
}
