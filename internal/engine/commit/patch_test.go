package commit_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestARepeatedAppendIsToldWhereItFirstLanded(t *testing.T) {
	for name, wait := range map[string]time.Duration{"from the tail": 0, "from a checkpoint": 2 * CheckpointEvery} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, c *Cluster) {
				a := c.Lead("a", commit.Options{})
				a.Do("put /log first")
				w := Write("patch /log second -append")
				want := a.Send(w).Outcome()
				a.Do("patch /log third -append")
				Pass(wait)
				a.Kill()
				b := c.Lead("b", commit.Options{})
				b.Do("mkdir /later")
				if got := b.Send(w).Outcome(); !proto.Equal(got, want) || got.GetPatched().GetSize() != 11 {
					t.Errorf("the repeat got %v, and the first %v", got, want)
				}
				if size := b.Latest().Root.Size; size != 16 {
					t.Errorf("the log has %d bytes", size)
				}
			})
		})
	}
}

// roundsStore counts rounds of GETs: each takes a second, and those that start together are one round.
type roundsStore struct {
	objstore.Store
	lastStart, rounds atomic.Int64
}

func (s *roundsStore) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if now := time.Now().Unix(); s.lastStart.Swap(now) != now {
		s.rounds.Add(1)
	}
	time.Sleep(time.Second)
	return s.Store.Get(ctx, key, r)
}

// Each commit patches another file. Half of the files have a tree of extents, and the others a body of their own.
func TestReplayFetchesTheBlocksOfAllPatchesSideBySide(t *testing.T) {
	const files = 60
	synctest.Test(t, func(t *testing.T) {
		store := objstore.NewMemory()
		c := New(t, store)
		leader := c.Lead("leader", commit.Options{})
		for i := range files {
			ops := optest.Ops("put /%d %s", i, strings.Repeat(fmt.Sprint(i), 100))
			for piece := range uint64(100 * (i % 2)) {
				edit := &api.Edit{Offset: piece << 20, Content: &api.Edit_Data{Data: fmt.Append(nil, i)}}
				ops = append(ops, &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: fmt.Sprint("/", i), Edits: []*api.Edit{edit}}}})
			}
			leader.DoOps(ops...)
		}
		Checkpoint()
		for i := range files {
			leader.Do("patch /%d x at=%d", i, 50<<20*(i%2))
		}
		want := leader.Latest()
		leader.Kill()

		slow := &roundsStore{Store: store}
		root := c.Register.Root()
		log := commitlog.Log{BlockStore: blockstore.New(t.Context(), blockstore.Config{Layout: root.Tree, Store: slow, Bulk: slow, CacheBytes: 64 << 20})}
		got, err := log.StateAt(t.Context(), nil, root.Head)
		if err != nil || got.Root.Size != want.Root.Size || got.Changes < files {
			t.Fatalf("the replay came to %+v: %v", got, err)
		}
		t.Logf("%d rounds", slow.rounds.Load())
		if slow.rounds.Load() > files/4 {
			t.Error("the blocks came one by one")
		}
		Pass(time.Minute) // Reads that are still under way end.
	})
}

// So many go to one batch that it is shared out among cores.
func TestPatchesOfOneBatchAllApplyAndCheckTheirLeases(t *testing.T) {
	const dirs, each = 8, 60
	simulate(t, func(t *testing.T, c *Cluster) {
		leader := c.Lead("leader", commit.Options{})
		follower := c.Start("follower", commit.Options{})
		for d := range dirs {
			leader.Do("mkdir /%d", d)
		}
		var calls []*Call
		for i := range dirs * each {
			calls = append(calls, leader.Send(Write("patch /%d/log x -append -create", i%dirs)))
		}
		chunk := &api.ChunkRange{WriteLease: &api.Lease{Version: 2, Nonce: 1}, Chunk: &api.Chunk{Sha256: make([]byte, 32), Size: 5}}
		patch := &api.Patch{Path: "/3/log", Edits: []*api.Edit{{Append: true, Content: &api.Edit_Chunk{Chunk: chunk}}}}
		if code := leader.Send(WriteOf(&api.Op{Op: &api.Op_Patch{Patch: patch}})).Code(); code != api.Code_EXPIRED {
			t.Errorf("a chunk with no lease got %v", code)
		}
		landed := map[[2]uint64]bool{}
		for i, call := range calls {
			landed[[2]uint64{uint64(i % dirs), call.Outcome().GetPatched().GetSize()}] = true
		}
		if size := follower.Latest().Root.Size; len(landed) != dirs*each || size != dirs*each {
			t.Errorf("the appends landed in %d places, and make %d bytes", len(landed), size)
		}
	})
}
