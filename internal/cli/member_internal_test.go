package cli

import (
	"testing"

	"github.com/coppicefs/coppice/api"
)

// Just after a change the leader has yet to hear from the others, as if their disks hung.
func TestOnlyATroubleThatLastsIsReportedAfterAChangeOfMembers(t *testing.T) {
	for _, later := range []string{"", "c:7300 does not answer"} {
		got := settled(t.Context(), &api.Membership{Waiting: "b:7300 does not confirm writes"}, func() (*api.Membership, error) {
			return &api.Membership{Waiting: later}, nil
		})
		if got.GetWaiting() != later {
			t.Errorf("it reports %q, want %q", got.GetWaiting(), later)
		}
	}
}
