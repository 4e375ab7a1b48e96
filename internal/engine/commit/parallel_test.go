package commit

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// The mount and the S3 endpoint send whatever they displace to the trash.
func TestWritesThatUseTheTrashCanBeAppliedSideBySide(t *testing.T) {
	for _, ops := range []string{"guard /d seen=1; put /d/f x -replace -trash", "rm /d/f -trash", "mv /d/f /d/g -replace -trash"} {
		if !oneStep(&Request{Write: &api.Write{Ops: optest.Ops("%s", ops)}}) {
			t.Errorf("%q is left to the batch loop", ops)
		}
	}
}
