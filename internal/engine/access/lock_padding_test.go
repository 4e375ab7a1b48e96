package access_test

import (
	"crypto/rand"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// The ranges of a lock are kept in the catalog, where they count against no quota. Protobuf keeps the fields that
// it does not know, so a range must not be stored as it came: a reader could put 4 MiB in each row.
func TestALockStoresNothingButItsRanges(t *testing.T) {
	known.Bug(t)
	l := newLab(t)
	l.prepare("put /f")
	reader := l.holder("r:/f")
	version, err := reader.Apply(l.Context(), &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	stored := func() (bytes uint64) {
		for i := range l.cluster.Addresses {
			for _, traffic := range l.cluster.Status(i).GetStore().GetByVerb() {
				bytes = max(bytes, traffic.GetBytes())
			}
		}
		return bytes
	}
	before := stored()

	padding := make([]byte, 3<<20)
	_, _ = rand.Read(padding)
	padded := &api.LockRange{Last: 9}
	padded.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), padding))
	lock := &api.Op{Op: &api.Op_Lock{Lock: &api.Lock{Claim: 1, Path: "/f", Ranges: []*api.LockRange{padded}}}}
	fence := &api.Fence{Lease: &api.Lease{Version: version, Nonce: 7}}
	t.Log("the lock is answered:", l.ask(reader, rawWrite(version, fence, lock)).GetOutcome().GetError().GetCode())

	if grown := stored() - before; grown > 1<<20 {
		t.Errorf("one shared lock of one range has put %d bytes in the bucket", grown)
	}
	test := &api.TestLock{Lock: &api.Lock{Path: "/f", Ranges: []*api.LockRange{{Last: 9, Exclusive: true}}}}
	state := l.ask(l.holder("r:/"), &api.Request{Request: &api.Request_TestLock{TestLock: test}}).GetLockState()
	if kept := len(state.GetBlockedBy().ProtoReflect().GetUnknown()); kept > 0 {
		t.Errorf("the catalog's row of the lock holds %d bytes that are no part of it", kept)
	}
}
