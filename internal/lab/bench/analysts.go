package bench

import (
	"slices"
	"sync"
	"time"

	"github.com/coppicefs/coppice/internal/lab/load"
	"github.com/coppicefs/coppice/internal/lab/workload"
)

// Actions sums up one kind of the analysts' operations. Each is timed from
// when it was sent, and a listing to its last entry.
type Actions struct {
	Count    int     `json:"count"`
	Changed  int     `json:"changed"` // the others are reads, refusals or failed
	Failed   int     `json:"failed"`
	P99MS    float64 `json:"p99_ms"`
	MaxMS    float64 `json:"max_ms"`
	MaxFiles int64   `json:"max_files"` // in a run that was acted on

	took []time.Duration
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
	sum.took = append(sum.took, action.Took)
	sum.MaxMS, sum.MaxFiles = max(sum.MaxMS, ms(action.Took)), max(sum.MaxFiles, action.Files)
	if a.byName == nil {
		a.byName = map[string]Actions{}
	}
	a.byName[action.Name] = sum
}

// summary is for when the analysts have ended.
func (a *analysts) summary() (byName map[string]Actions, maxMS float64) {
	for name, sum := range a.byName {
		slices.Sort(sum.took)
		sum.P99MS = ms(sum.took[(len(sum.took)*99-1)/100])
		a.byName[name] = sum
		maxMS = max(maxMS, sum.MaxMS)
	}
	return a.byName, maxMS
}
