package access_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// These calls have far more to send than their connection takes.
var stalledCalls = map[string]func(ctx context.Context, l lab, tree api.TreeClient, start uint64){
	"listing": func(ctx context.Context, l lab, tree api.TreeClient, _ uint64) {
		call, err := tree.List(ctx, &api.ListRequest{Path: "/p", Recursive: true})
		l.ok(err)
		l.ok(failure(call.Recv()))
	},
	"diff": func(ctx context.Context, l lab, tree api.TreeClient, start uint64) {
		var puts []*api.Op // A diff does not enter a directory that only one side has.
		for i := range 2000 {
			puts = append(puts, optest.Parse(fmt.Sprintf("put /p/%0250d -replace", i)))
		}
		l.ok(failure(l.admin.Apply(ctx, puts...)))
		call, err := tree.Diff(ctx, &api.DiffRequest{Path: "/p", From: &api.At{Which: &api.At_Number{Number: start}}})
		l.ok(err)
		l.ok(failure(call.Recv()))
	},
}

func TestAStalledCallKeepsNothingOfWhatChangedElsewhere(t *testing.T) {
	for name, open := range stalledCalls {
		t.Run(name, func(t *testing.T) { wantNoTailKept(t, "/elsewhere", open) })
	}
}

func TestAStalledListingIsChargedForTheChangesThatItKeeps(t *testing.T) {
	wantNoTailKept(t, "/p/busy", stalledCalls["listing"])
}
