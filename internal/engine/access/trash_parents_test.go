package access_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A patch that goes straight to the trash makes each missing directory of its path, and removes each again.
// Every one of those changes names its whole path, so they come to the square of the depth. The same
// path in "mkdir -p" is refused for that. One write must not make a commit that nobody can be told of.
func TestAPatchToTheTrashCannotMakeACommitOfAnySize(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	before := l.prepare("mkdir /drop")
	h := l.holder("w:/drop")

	deep := strings.Repeat("/"+strings.Repeat("d", api.MaxName), 250)
	var ops []*api.Op
	for i := range 6 {
		ops = append(ops, &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: fmt.Sprint("/drop/", i, deep), ToTrash: true}}})
	}
	t.Log("the write of 380 KiB is answered:", l.ask(h, rawWrite(before, nil, ops...)).GetOutcome().GetError().GetCode())
	after := l.prepare("put /later")

	ctx, cancel := context.WithTimeout(l.Context(), time.Minute)
	defer cancel()
	watch, err := api.NewTreeClient(l.connect(l.cluster.Admin)).Watch(ctx, &api.WatchRequest{Path: "/", After: before})
	l.ok(err)
	told := 0
	for through := before; through < after; {
		events, err := watch.Recv()
		if err != nil {
			t.Fatalf("a watcher cannot get past that write: %v", err)
		}
		through = events.GetThrough()
		for _, event := range events.GetEvents() {
			told += len(event.GetPath())
		}
	}
	if told > api.MaxFrame {
		t.Errorf("the paths of the changes of one write come to %d MiB", told>>20)
	}
}
