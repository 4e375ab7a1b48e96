package access_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// Revoking a token drops its locks before it returns, however many it has.
func TestARevocationDropsEveryLockBeforeItReturns(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	const files = 2000
	var puts, locks []*api.Op
	var last *api.Lock
	for i := range uint64(files) {
		put := optest.Ops("put /%d", i)[0]
		last = &api.Lock{Claim: i, Path: put.GetPut().GetPath(), Ranges: []*api.LockRange{{Last: api.LastByte, Exclusive: true}}}
		puts, locks = append(puts, put), append(locks, &api.Op{Op: &api.Op_Lock{Lock: last}})
	}
	l.ok(failure(l.admin.Apply(l.Context(), puts...)))
	h, other := l.holder("rw:/"), l.holder("rw:/")
	version, err := h.Apply(l.Context(), &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	fence := &api.Fence{Lease: &api.Lease{Version: version, Nonce: 7}}
	if refusal := l.ask(h, rawWrite(version, fence, locks...)).GetOutcome().GetError(); refusal != nil {
		t.Fatal(refusal)
	}

	l.ok(failure(l.admin.RevokeToken(l.Context(), h.name())))
	answer := l.ask(other, &api.Request{Request: &api.Request_TestLock{TestLock: &api.TestLock{Lock: last}}})
	if blocker := answer.GetLockState().GetBlocker(); blocker != nil {
		t.Errorf("%s is still locked by the revoked token %s", last.GetPath(), blocker.GetWho())
	}
}
