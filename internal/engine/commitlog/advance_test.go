package commitlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// A guard widens the scope by which the committer sorts a request, but leaves no trace in the commit. Writes that
// have waited come first, and a copy may come anywhere. None of those may keep the others from several cores.
func TestChangesOutOfOrderDoNotMakeReplaySerial(t *testing.T) {
	blocks := new(block.Memory)
	commit := func(s *State, lines []string) (*State, *Commit) {
		d, c := NewDraft(blocks, s), &Commit{ID: ID{Number: s.Number + 1}, Checkpoint: s.Checkpoint}
		_ = d.Begin(c)
		for _, line := range lines {
			effect, err := d.Tree.Do(optest.Parse(line))
			if err != nil || d.Record(effect, "") != nil {
				t.Fatal(line, err)
			}
		}
		return d.Freeze(), c
	}
	var dirs, changes []string
	for run := range 10 {
		changes = append(changes, fmt.Sprintf("mkdir /run%d/z/new -p", run)) // as if guarded by its run
		for task := range 100 {
			dirs = append(dirs, fmt.Sprintf("mkdir /run%d/task%02d -p", run, task))
			changes = append(changes, fmt.Sprintf("put /run%d/task%02d/f x", run, task))
		}
	}
	slices.Reverse(changes)
	before, _ := commit(genesis().state(), dirs)
	for _, strays := range [][]string{
		nil, {"put /run0/task00/early"}, {"put /run3/a", "cp /run1 /run1.1", "put /run7/a"},
	} {
		for _, at := range []int{0, 500} {
			_, c := commit(before, slices.Insert(slices.Clone(changes), at, strays...))
			d := NewDraft(blocks, before)
			_ = d.Begin(c)
			serial, err := d.replayRuns(c, make([]*namespace.Entry, len(c.Changes)))
			if err != nil || serial > 10+len(strays) {
				t.Errorf("with %q at %d, %d changes were left to be done in order: %v", strays, at, serial, err)
			}
		}
	}
}
