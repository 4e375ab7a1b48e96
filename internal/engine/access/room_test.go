package access_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// The directories on the way to a token's path do not show their totals. Nor may the room that it is told of.
func TestAnAllowanceDoesNotTellTheTotalsOfTheTree(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	l.prepare("mkdir /liver; mkdir /kidney")
	h := l.holder("rw:/liver")
	room := func() *api.Allowance {
		stat := &api.Stat{Paths: []string{"/liver/f"}, Allowances: true}
		return l.ask(h, &api.Request{Request: &api.Request_Stat{Stat: stat}}).GetStats().GetFound()[0].GetAllowance()
	}
	before := room()
	l.prepare("patch /kidney/f size=123456 -create")
	if after := room(); after.GetBytes() != before.GetBytes() || after.GetEntries() != before.GetEntries() {
		t.Errorf("with no quota anywhere, the token learns that another project has gained %d bytes and %d entries",
			before.GetBytes()-after.GetBytes(), before.GetEntries()-after.GetEntries())
	}
}
