package bench

import (
	"fmt"
	"time"
)

// A rate is sustained only by a run that is this long, with this many collections that freed data.
const (
	sustainedFor   = 10 * time.Minute
	minCollections = 2
	// maxGarbageGrowth allows for where the windows of a trend cut the rise and fall between collections.
	maxGarbageGrowth = 0.05
)

// trend averages the sizes of the bucket and of the live tree over each third of the measured time.
type trend [3]struct{ samples, bytes, files float64 }

// add notes a sample that was taken when this share of the measured time had passed.
func (t *trend) add(share float64, bucketBytes, liveFiles uint64) {
	third := &t[min(max(int(3*share), 0), 2)]
	third.samples++
	third.bytes += float64(bucketBytes)
	third.files += float64(liveFiles)
}

// garbageGrowth is the share by which the bucket grew from the middle third to the last, beyond any
// growth of the live tree. It is nil if that is not known. In the first third the history is still filling.
func (t *trend) garbageGrowth() *float64 {
	middle, last := t[1], t[2]
	if middle.bytes == 0 || middle.files == 0 || last.samples == 0 {
		return nil
	}
	bucket := (last.bytes / last.samples) / (middle.bytes / middle.samples)
	tree := (last.files / last.samples) / (middle.files / middle.samples)
	return new(round(bucket/max(tree, 1) - 1))
}

// shortfalls lists why the run does not show a sustained rate. It is empty if the run does.
func (r *Report) shortfalls() (reasons []string) {
	if !r.Holds {
		reasons = append(reasons, "it does not hold")
	}
	if r.DurationS < sustainedFor.Seconds() {
		reasons = append(reasons, fmt.Sprintf("it is shorter than %.0f minutes", sustainedFor.Minutes()))
	}
	if r.Collections < minCollections {
		reasons = append(reasons, fmt.Sprintf("fewer than %d collections freed data", minCollections))
	}
	if r.GarbageGrowth == nil {
		reasons = append(reasons, "garbage was not measured")
	} else if *r.GarbageGrowth > maxGarbageGrowth {
		reasons = append(reasons, fmt.Sprintf("garbage still grew by %.0f%%", 100**r.GarbageGrowth))
	}
	if r.Store != "hostile" {
		reasons = append(reasons, "the store is not the hostile one")
	}
	if !r.Tokens {
		reasons = append(reasons, "tokens were off")
	}
	if !r.Audit.Restarted {
		reasons = append(reasons, "the servers were not killed before the audit")
	}
	return reasons
}
