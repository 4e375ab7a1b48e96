package commit

// Each checkpoint leaves packs, and rows of the catalog, for as long as anything that it wrote is kept. A tree that is
// always a little busy would so gain 21,600 checkpoints a day, however little each held. So small checkpoints are
// rationed. A tree that is written now and then never uses up its ration, and gets each as soon as a busy one does.

import "time"

const (
	defaultCheckpointEvery = 4 * time.Second
	// QuietCheckpointEvery is the time between small checkpoints in the long run. A check of the tree waits 30 s for
	// one.
	QuietCheckpointEvery = 20 * time.Second
	// A checkpoint of fewer changes than this is small.
	quietChanges = 20_000
	// quietBurst is how many small checkpoints can be saved up.
	quietBurst = 100
)

// rationsCheckpoints is false if an operator has chosen another time between them.
func (o Options) rationsCheckpoints() bool { return o.CheckpointEvery == defaultCheckpointEvery }

func (o Options) longestCheckpointWait() time.Duration {
	if o.rationsCheckpoints() {
		return QuietCheckpointEvery
	}
	return o.CheckpointEvery
}

// ration is the small checkpoints that an epoch may still write. The zero ration is full.
type ration struct {
	fullAt time.Time
}

// wait returns how much longer a checkpoint of so many changes must wait.
func (r ration) wait(changes int) time.Duration {
	if changes >= quietChanges || r.fullAt.IsZero() {
		return 0
	}
	return time.Until(r.fullAt) - (quietBurst-1)*QuietCheckpointEvery
}

// after returns what is left once such a checkpoint has begun.
func (r ration) after(changes int) ration {
	if changes >= quietChanges {
		return r
	}
	return ration{time.Now().Add(max(0, time.Until(r.fullAt)) + QuietCheckpointEvery)}
}
