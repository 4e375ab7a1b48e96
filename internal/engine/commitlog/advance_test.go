package commitlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// A guard widens the scope by which the committer sorts a request, but leaves no
// trace in the commit. Replay once gave up on using several cores at the first of those.
func TestAGuardedChangeDoesNotMakeReplaySerial(t *testing.T) {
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
	_, c := commit(before, changes)

	d := NewDraft(blocks, before)
	_ = d.Begin(c)
	for _, i := range d.spread(c.Changes, make([]*namespace.Entry, len(c.Changes))) {
		if change := c.Changes[i]; !strings.HasSuffix(change.Path, "/new") {
			t.Fatalf("%s was left to be done in order", change.Path)
		}
	}
}
