package access_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/engine/access"
)

func rawWrite(since uint64, fence *api.Fence, ops ...*api.Op) *api.Request {
	w := &api.Write{Client: make([]byte, api.ClientSize), Sequence: 1, Since: since, Fence: fence, Ops: ops}
	return &api.Request{Request: &api.Request_Write{Write: w}}
}

func TestCopiedRangesCountAgainstATokensMemory(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Memory: 1 << 20})
	const length = 2 << 20
	for range length / api.MaxInline {
		edit := &api.Edit{Append: true, Content: &api.Edit_Data{Data: make([]byte, api.MaxInline)}}
		l.ok(failure(l.admin.Apply(l.Context(), &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/f", Create: true, Edits: []*api.Edit{edit}}}})))
	}
	h := l.holder("rw:/")
	edit := &api.Edit{Content: &api.Edit_File{File: &api.FileRange{Path: "/f", Length: length}}}
	op := &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/g", Create: true, Edits: []*api.Edit{edit}}}}
	l.atLimit(l.ask(h, rawWrite(l.version(), nil, op)).GetOutcome().GetError(), h.name(), "--token-memory")
}

func TestAttributesCountForWhatTheyTakeInMemory(t *testing.T) {
	l := newLimitedLab(t, access.Limits{Memory: 2 << 20})
	metadata := &api.Metadata{Attrs: map[string][]byte{}}
	for i := range 800 {
		metadata.Attrs[strconv.Itoa(i)] = []byte{1}
	}
	var puts []*api.Op
	for i := range 10 {
		puts = append(puts, &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: fmt.Sprint("/", i), Metadata: metadata}}})
	}
	l.ok(failure(l.admin.Apply(l.Context(), puts...)))
	h := l.holder("r:/")

	// This answer is under 1 MiB once it is encoded, and over 7 MiB until then.
	stat := &api.Stat{Paths: slices.Repeat([]string{"/0"}, 100)}
	l.atLimit(l.ask(h, &api.Request{Request: &api.Request_Stat{Stat: stat}}).GetError(), h.name(), "--token-memory")

	pages, err := api.NewTreeClient(l.connect(l.cluster.Admin)).List(l.Context(), &api.ListRequest{Path: "/"})
	l.ok(err)
	page, err := pages.Recv()
	l.ok(err)
	if len(page.GetEntries()) > 2 {
		t.Errorf("a page holds %d entries of about 80 KiB each", len(page.GetEntries()))
	}
}

func TestAWriteCannotCompareLocksWithoutBound(t *testing.T) {
	l := newLab(t)
	l.prepare("put /f")
	h := l.holder("rw:/")
	version, err := h.Apply(l.Context(), &api.Op{Op: &api.Op_TakeClaimLease{TakeClaimLease: &api.TakeClaimLease{Nonce: 7, Seconds: 60}}})
	l.ok(err)
	var locks []*api.Op
	for claim := range uint64(200) {
		lock := &api.Lock{Claim: claim, Path: "/f"}
		for i := range uint64(api.MaxLockRanges) {
			offset := claim*api.MaxLockRanges + i
			lock.Ranges = append(lock.Ranges, &api.LockRange{First: offset, Last: offset, Exclusive: true})
		}
		locks = append(locks, &api.Op{Op: &api.Op_Lock{Lock: lock}})
	}
	fence := &api.Fence{Lease: &api.Lease{Version: version, Nonce: 7}}
	if got := l.ask(h, rawWrite(version, fence, locks...)).GetOutcome().GetError(); got.GetCode() != api.Code_INVALID {
		t.Errorf("got %v, want a refusal", got)
	}
}
