package access_test

import (
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

// A request that waits has a goroutine. 700 of those take over 4 MiB, though the requests are a few bytes each.
func TestRequestsThatWaitAreChargedForTheirGoroutines(t *testing.T) {
	const requests = 700
	l := newLimitedLab(t, access.Limits{Memory: 4 << 20})
	l.prepare("put /f")
	h := l.holder("rw:/")
	version, err := h.Apply(l.Context(), &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	lease := &api.Lease{Version: version, Nonce: 7}
	lock := func(claim uint64) *api.Op {
		ranges := []*api.LockRange{{Last: api.LastByte, Exclusive: true}}
		return &api.Op{Op: &api.Op_Lock{Lock: &api.Lock{Claim: claim, Path: "/f", Ranges: ranges, Wait: true}}}
	}
	if refusal := l.ask(h, rawWrite(version, &api.Fence{Lease: lease}, lock(1), lock(2))).GetOutcome().GetError(); refusal != nil {
		t.Fatal(refusal)
	}

	frame := new(api.Requests)
	for range requests {
		frame.Requests = append(frame.Requests, &api.Request{Request: &api.Request_AwaitLock{AwaitLock: &api.AwaitLock{Lease: lease, Claim: 2}}})
	}
	stream, err := api.NewTreeClient(l.connect(h.Bearer())).Session(l.Context())
	l.ok(err)
	l.ok(stream.Send(frame))
	waited, refused := 0, 0
	for waited+refused < requests {
		answers, err := stream.Recv()
		l.ok(err)
		for _, answer := range answers.GetResponses() {
			if answer.GetLockState().GetWaiting() {
				waited++
				continue
			}
			l.atLimit(answer.GetError(), h.name(), "--token-memory")
			refused++
		}
	}
	if waited == 0 || refused == 0 {
		t.Errorf("%d requests waited, and %d were refused", waited, refused)
	}
}
