package access_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// A mark follows its file through moves, and is finished by its number alone. The commit names the file's whole path,
// which moves can make as long as they like. A small write must not make a commit that nobody can be told of.
func TestFinishingMarksCannotMakeACommitOfAnySize(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	l.prepare("mkdir /p/0 -p")
	h := l.holder("rwd:/p")
	version, err := h.Apply(l.Context(), &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	var sequence uint64
	fenced := func(ops ...*api.Op) api.Code {
		request := rawWrite(version, &api.Fence{Lease: &api.Lease{Version: version, Nonce: 7}}, ops...)
		sequence++
		request.GetWrite().Sequence = sequence
		return l.ask(h, request).GetOutcome().GetError().GetCode()
	}
	var marks, finishes []*api.Op
	for i := range uint64(400) {
		path := fmt.Sprint("/p/0/", i)
		marks = append(marks, optest.Parse("put "+path), &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Claim: i, Path: path}}})
		finishes = append(finishes, &api.Op{Op: &api.Op_Mark{Mark: &api.Mark{Claim: i, Finish: true}}})
	}
	if code := fenced(marks...); code != api.Code_OK {
		t.Fatal(code)
	}
	deep := strings.Repeat("/"+strings.Repeat("d", api.MaxName), 250)
	for i := range 4 {
		t.Log("moving them deeper:", fenced(optest.Ops("mkdir /p/%d%s -p; mv /p/%d /p/%[1]d%[2]s/x", i+1, deep, i)...))
	}
	before := l.version()
	t.Log("the write of 4 KiB that finishes them:", fenced(finishes...))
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
