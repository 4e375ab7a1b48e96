package commit_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

// FuzzWrite sends any write at all. The committer must answer it, and be left with a tree that others can rebuild.
func FuzzWrite(f *testing.F) {
	writeLease := &api.Lease{Version: 2, Nonce: 1}
	for _, ops := range [][]*api.Op{
		nil, {{}}, {{Op: &api.Op_Put{}}},
		optest.Ops("mkdir -p /d/e/f; cp /d /d/e/g; mv /d/e /e; rm -r /d seen=2; quota /e bytes=1; put /e/f/x data"),
		optest.Ops("guard /d seen=2 -unchanged; cp /d / -replace -force; name x at=1; release v"),
		{{Op: &api.Op_Put{Put: &api.Put{Path: "/up", Content: &api.Put_Upload{Upload: &api.Upload{
			WriteLease: writeLease, Chunks: []*api.Chunk{{Sha256: make([]byte, 32), Size: 1}},
		}}, Metadata: &api.Metadata{Attrs: map[string][]byte{"a": {1}}}}}}},
		{{Op: &api.Op_RenewLease{RenewLease: &api.RenewLease{Lease: writeLease, Seconds: 1}}}, {Op: &api.Op_DropLease{DropLease: &api.DropLease{Lease: writeLease}}}},
		{{Op: &api.Op_Copy{Copy: &api.Copy{From: "/d", To: "/e", At: &api.At{Which: &api.At_Number{Number: 2}}}}}},
		{{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: "0000000000000002-00000003"}}}},
	} {
		seed, _ := proto.Marshal(WriteOf(ops...))
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w := new(api.Write)
		if proto.Unmarshal(data, w) != nil || commit.Check(w) != nil || len(w.GetOps()) > 12 { // each copy may double the listing
			return
		}
		simulate(t, func(t *testing.T, c *Cluster) {
			a := c.Lead("a", commit.Options{})
			a.DoOps(append(optest.Ops("mkdir /d; put /d/f x; put /t; rm /t -trash; name v"),
				&api.Op{Op: &api.Op_TakeLease{TakeLease: &api.TakeLease{Nonce: 1, Seconds: 60}}})...)
			Checkpoint()
			before := a.Paths()
			if code := a.Send(w).Code(); code != api.Code_OK && !slices.Equal(a.Paths(), before) {
				t.Errorf("it was refused with %v, and left %v", code, a.Paths())
			}
			want := a.Paths()
			wantPaths(t, c.Start("replays", commit.Options{}), want...)
			Checkpoint()
			wantPaths(t, c.Start("restarted", commit.Options{}), want...)
		})
	})
}
