package access_test

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// A write may hold the committer for about half a second before it is refused as too costly. So all its work on claims has to count.
func TestAllOfAWritesWorkOnClaimsCounts(t *testing.T) {
	lock := &api.Op{Op: &api.Op_Lock{Lock: &api.Lock{Claim: 1, Path: "/p/d/f", Ranges: []*api.LockRange{{Last: 9}}}}}
	var opens []*api.Op
	for writer := range uint64(4000) {
		save := &api.Save{Writer: 1 + writer, Number: 1}
		opens = append(opens, &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/p/d/f", Save: save}}})
	}
	deep := "/p/e" + strings.Repeat("/e", 4000)
	for name, c := range map[string]struct {
		before []*api.Op
		again  *api.Op
	}{
		"each replacement carries all the writers over": {opens, optest.Parse("put /p/d/f -replace")},
		"each change of a lock reads its whole path":    {append(optest.Ops("mkdir %s -p", deep), lock, optest.Parse("mv /p/d "+deep+"/d")), lock},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t)
			l.prepare("mkdir /p/d -p; put /p/d/f")
			h := l.holder("rwd:/p")
			version, err := h.Apply(l.Context(), &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
			l.ok(err)
			fence := &api.Fence{Lease: &api.Lease{Version: version, Nonce: 7}}
			var sequence uint64
			for some := range slices.Chunk(c.before, api.MaxPatches) {
				request := rawWrite(version, fence, some...)
				sequence++
				request.GetWrite().Sequence = sequence
				if err := l.ask(h, request).GetOutcome().GetError(); err != nil {
					t.Fatal(err)
				}
			}

			costly := rawWrite(version, fence, slices.Repeat([]*api.Op{c.again}, api.MaxOps/2)...)
			costly.GetWrite().Sequence = sequence + 1
			// The work is counted in allocations, which a busy machine does not change.
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			code := l.ask(h, costly).GetOutcome().GetError().GetCode()
			runtime.ReadMemStats(&after)
			if allocations := after.Mallocs - before.Mallocs; allocations > 20e6 {
				t.Errorf("one write held the committer for %d million allocations, and was answered: %v", allocations/1e6, code)
			}
		})
	}
}
