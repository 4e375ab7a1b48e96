package clustertest

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/client"
)

func TestReadFileRefusesAFileThatNoMemoryCouldHold(t *testing.T) {
	c := start(t)
	hole := &api.Patch{Path: "/hole", Create: true, Edits: []*api.Edit{{Content: &api.Edit_Size{Size: api.MaxFile}}}}
	must(t)(c.Begin().Patch(hole).Commit(t.Context()))
	_, _, err := c.ReadFile(t.Context(), "/hole")
	wantCode(t, err, client.ErrInvalid)
}
