package simtest

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/maintenance/ingest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// After the last piece there is nothing to resume, so no later run would name its keys.
func TestAnImportWhoseLastAnswerIsLostHasNamedWhatItSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := committest.New(t, objstore.NewMemory()).Lead("a", commit.Options{})
		bucket := objstore.NewMemory()
		for _, key := range []string{"..", "reads"} {
			if err := bucket.Put(t.Context(), key, []byte("x")); err != nil {
				t.Fatal(err)
			}
		}
		var skipped []string
		err := ingest.Run(t.Context(), ingest.Config{
			Log: node.Log, Latest: node.Replica.Latest, Source: objstore.Source{List: bucket.List}, Owned: func(string) bool { return false },
			Commit: func(_ context.Context, req *commit.Request, ops ...*api.Op) (uint64, error) {
				req.Write = committest.WriteOf(ops...)
				outcome := node.SendRequest(req).Outcome()
				if slices.Contains(node.Paths(), "/in/reads") {
					return 0, api.Code_UNKNOWN
				}
				return outcome.GetVersion(), nil
			},
			Report: func(p *api.ImportProgress) {
				for _, skip := range p.GetSkips() {
					skipped = append(skipped, skip.GetKey())
				}
			},
		}, &api.ImportRequest{Bucket: "archive", Path: "/in"})
		if api.CodeOf(err) != api.Code_UNKNOWN || !slices.Equal(skipped, []string{".."}) {
			t.Errorf("it named %q, and ended with %v", skipped, err)
		}
	})
}
