package health

import (
	"fmt"
	"time"

	"github.com/coppicefs/coppice/api"
)

const (
	// maxOverdue is far longer than a checkpoint takes under any load.
	maxOverdue = 30 * time.Second
	// slowedAt is the share of the tail's bound from which the committer slows writes.
	slowedAt = 0.75
)

func examineCheckpoints(s Server) Finding {
	status := s.Status.GetCheckpoints()
	overdue, fill := time.Duration(status.GetOverdueMs())*time.Millisecond, status.GetTailFill()
	if status.GetFailure() == "" && overdue <= maxOverdue && fill <= slowedAt {
		return fine
	}
	if !s.Status.GetCommitting() {
		return fine // Its tail is the committer's too, and that is reported once.
	}
	f := Finding{
		Problem: fmt.Sprintf("checkpoints are %v behind, and the tail is %.0f%% full", overdue.Round(time.Second), 100*fill),
		Advice:  `Nothing is lost, and they catch up by themselves once the store takes their packs. See "Checkpoints fall behind" in docs/operate/troubleshooting.md.`,
	}
	switch {
	case fill >= 1:
		f.Grave = true
		f.Problem = "writes are refused: " + f.Problem
	case fill > slowedAt:
		f.Problem = "writes are slowed: " + f.Problem
	}
	if failure := status.GetFailure(); failure != "" {
		f.Problem += "; the last failure: " + failure
		f.Advice = `Nothing is lost, but they catch up only when that failure has ended. See "Checkpoints fall behind" in docs/operate/troubleshooting.md.`
	}
	return f
}

func (c Cluster) examineSkippedWrites() Finding {
	for _, s := range c.Servers {
		if name := s.Status.GetSkippedWrites(); name != "" {
			return Finding{
				Problem: "some writes needed a damaged or missing block, and are kept by the version " + name,
				Advice:  `They come back if the block does. Run 'coppice fsck', and see "A damaged block" in docs/operate/troubleshooting.md before you release that name.`,
			}
		}
	}
	return fine
}

// examineDamage names one damaged block, and if it can, one that makes requests fail.
func examineDamage(s Server) Finding {
	var worst *api.DamagedBlock
	for _, damage := range s.Status.GetDamage() {
		if worst == nil || worst.GetSpared() {
			worst = damage
		}
	}
	if worst == nil {
		return fine
	}
	f := Finding{
		Problem: fmt.Sprintf("%s found %s damaged in the store", s.Address, worst.GetBlock()),
		Advice:  `Requests that need it fail. Run 'coppice fsck', and see "A damaged block" in docs/operate/troubleshooting.md.`,
	}
	if others := len(s.Status.GetDamage()) - 1; others > 0 {
		f.Problem += fmt.Sprintf(", and %d more", others)
	}
	if worst.GetSpared() {
		f.Advice = "Another copy is good, and checkpoints will replace both. Run 'coppice fsck' to look for more, and check the store."
	}
	return f
}
