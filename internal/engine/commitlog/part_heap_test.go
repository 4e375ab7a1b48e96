package commitlog

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// follow commits each list of operations, and returns the root of a server that has replayed them.
func follow(t *testing.T, commits [][]*api.Op) Part {
	start := &State{Version: Version{Number: 1, Base: 1, Root: namespace.NewRoot()}, Checkpoint: &Checkpoint{Number: 1, Root: namespace.NewRoot()}}
	committer, follower := NewDraft(nil, start), NewDraft(nil, start)
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, ops := range commits {
		head := committer.Freeze()
		c := &Commit{ID: ID{Number: head.Number + 1}, Parent: ID{Number: head.Number}, Checkpoint: start.Checkpoint}
		must(committer.Begin(c))
		for _, op := range ops {
			effect, err := committer.Tree.Do(op)
			must(err)
			must(committer.Record(effect, ""))
		}
		decoded, err := decodeCommit(codec.Freeze(c.Seal(0)))
		must(err)
		must(follower.Replay(decoded))
		follower.Freeze()
	}
	s := follower.Freeze()
	return s.Part(s.Root)
}

// Each case writes several MiB, and then drops nearly all. It measures the heap, so it runs alone.
func TestAPartWeighsWhatItKeeps(t *testing.T) {
	body := make([]byte, api.MaxInline)
	put := func(path string, data []byte) *api.Op {
		return &api.Op{Op: &api.Op_Put{Put: &api.Put{Path: path, Replace: true, Content: &api.Put_Data{Data: data}}}}
	}
	patch := func(path string, edits ...*api.Edit) *api.Op {
		return &api.Op{Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Create: true, Edits: edits}}}
	}
	appendOf := func(data []byte) *api.Edit { return &api.Edit{Append: true, Content: &api.Edit_Data{Data: data}} }
	size := func(n uint64) *api.Edit { return &api.Edit{Content: &api.Edit_Size{Size: n}} }
	each := func(n int, op func(i int) *api.Op) (ops []*api.Op) {
		for i := range n {
			ops = append(ops, op(i))
		}
		return ops
	}
	appends := func(n int) (edits []*api.Edit) {
		for range n {
			edits = append(edits, appendOf(body))
		}
		return edits
	}
	deep := strings.Repeat("/"+strings.Repeat("d", api.MaxName), 128)

	for name, commits := range map[string][][]*api.Op{
		"an earlier patch": {
			{patch("/log", size(1<<20))},
			append(each(64, func(int) *api.Op { return put("/other", body) }), patch("/log", appendOf(body[:5000]))),
			{patch("/log", appendOf(body[:1])), put("/other", nil)},
		},
		"names at the end of long paths": {
			{optest.Parse("mkdir -p " + deep)},
			each(256, func(i int) *api.Op { return put(fmt.Sprint(deep, "/", i), nil) }),
			each(256, func(i int) *api.Op { return put(fmt.Sprint(deep, "/", i), nil) }),
			{put("/other", nil)},
			{optest.Parse("mv " + deep + " /near")},
		},
		"what is left of inline extents": {
			each(64, func(i int) *api.Op { return patch(fmt.Sprint("/", i), size(1<<20), appendOf(body)) }),
			each(64, func(i int) *api.Op { return patch(fmt.Sprint("/", i), size(1<<20+1)) }),
		},
		"the neighbours of a leaf of extents": {
			{patch("/f"), patch("/f", appends(60)...)},
			{patch("/f", size(2*api.MaxInline))},
		},
		"the neighbours of a parent of extents": {
			{patch("/f"), patch("/f", appends(63)...)},
			{patch("/f", size(32*api.MaxInline))},
		},
		"the half of a leaf that was split off": {
			each(65, func(i int) *api.Op { return put(fmt.Sprintf("/%02d", 64-i), body[:min(1, max(0, 33-i))*len(body)]) }),
			each(33, func(i int) *api.Op { return put(fmt.Sprintf("/%02d", 64-i), nil) }),
		},
	} {
		before := heapBytes()
		part := follow(t, commits)
		kept := heapBytes() - before
		runtime.KeepAlive(commits)
		if weight := part.Weight(1 << 30); kept > weight+512<<10 {
			t.Errorf("%s: a part that keeps %d KiB weighs %d KiB", name, kept>>10, weight>>10)
		}
	}
}

func heapBytes() int64 {
	runtime.GC()
	runtime.GC() // This one empties the pools.
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
