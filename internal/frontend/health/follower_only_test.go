package health_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
	"github.com/coppicefs/coppice/internal/frontend/health"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// These are the answers in the first seconds after all three members have fallen silent. The server that only
// follows still names the last committer, and knows of no members since none answers its roll call.
func TestAllIsNotWellWhenOnlyAFollowerAnswers(t *testing.T) {
	known.Bug(t)
	silent := api.Errorf(api.Code_UNAVAILABLE, "", "timed out")
	cluster := health.Judge([]client.Report{
		{Address: "a:7300", Err: silent},
		{Address: "b:7300", Err: silent},
		{Address: "c:7300", Err: silent},
		{Address: "d:7300", Status: &api.ServerStatus{Address: "d:7300", Ready: true, Committer: "a:7300", Version: 9}},
	}, &api.Membership{Waiting: "no node answers"})
	if len(cluster.Findings) == 0 {
		t.Error(`no member answers, and nothing is found amiss: status prints "All is well."`)
	}
}
