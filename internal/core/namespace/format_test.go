package namespace_test

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// everyForm makes an entry of each form, and uses every field.
func everyForm() []*api.Op {
	a, b := block.Sum([]byte("a")), block.Sum([]byte("b"))
	put := func(p *api.Put) *api.Op { return &api.Op{Op: &api.Op_Put{Put: p}} }
	return append([]*api.Op{
		put(&api.Put{Path: "/body", Content: &api.Put_Data{Data: append(append(a[:], b[:]...), 1)}}),
		put(&api.Put{Path: "/link", Content: &api.Put_Target{Target: "body"}, Metadata: &api.Metadata{Mode: new(uint32(0o700)), Attrs: map[string][]byte{"k": {1}, "j": {2}}}}),
		put(&api.Put{Path: "/ref", Content: &api.Put_Reference{Reference: &api.Reference{Bucket: "b", Key: "k", Etag: "e", Size: 1 << 40}}}),
		put(&api.Put{Path: "/upload", Content: &api.Put_Upload{Upload: &api.Upload{
			WriteLease: &api.Lease{Version: 1, Nonce: 2}, Chunks: []*api.Chunk{{Sha256: a[:], Size: 9}},
		}}}),
		{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/patched", Create: true, Edits: []*api.Edit{{Offset: 1 << 20, Content: &api.Edit_Data{Data: a[:]}}}}}},
		put(&api.Put{Path: "/patched ref", Content: &api.Put_Reference{Reference: &api.Reference{Bucket: "b", Key: "k", Size: 99}}}),
		{Op: &api.Op_Patch{Patch: &api.Patch{Path: "/patched ref", Edits: []*api.Edit{
			{Offset: 5, Content: &api.Edit_Hole{Hole: 7}},
			{Append: true, Content: &api.Edit_Chunk{Chunk: &api.ChunkRange{
				WriteLease: &api.Lease{Version: 1, Nonce: 2}, Chunk: &api.Chunk{Sha256: a[:], IndexSha256: b[:], Size: 1 << 20}, Offset: 3,
			}}},
		}}}},
	}, optest.Ops("mkdir -p /d/e; put /f x; mv /f /d/f; rm /d/e; quota /d bytes=5 entries=6; cp /d/f /g")...)
}

func withEveryForm(t tester, fanout int) (*history, []namespace.Change) {
	h := newHistory(t, fanout)
	var changes []namespace.Change
	for _, op := range everyForm() {
		effect, err := h.apply(op)
		must(t, err)
		changes = append(changes, effect.Change)
	}
	return h, changes
}

// If this fails, buckets written before can no longer be read: the format needs a new number.
func TestTheFormatIsPinned(t *testing.T) {
	for format, want := range map[int]string{
		6: "e42cd7c26234eef6c90ffbabf6cc162fad4f4f6667c000dd4c8e4c76eb86a926",
		7: "11827b2478b484b0c7cafdd072ec6eb40d85c605ee25ce894e50e8c5abb9fead",
	} {
		h, changes := withEveryForm(t, namespace.Format.Fanout)
		for _, c := range changes {
			if format == 6 {
				c.ForgetJourney()
			}
		}
		if got := h.checkpoint().Children.Ref().Hash.String(); got != want {
			t.Errorf("in format %d the root's hash is %s, want %s", format, got, want)
		}
	}
}

// withInsertBuffer returns a directory with fingerprints and a loose leaf.
func withInsertBuffer(t tester) (*history, *namespace.Entry) {
	h := newHistory(t, 4)
	h.do("put /a; put /c; put /e; put /g; put /i")
	h.checkpoint()
	h.do("put /b; put /h")
	return h, h.checkpoint()
}

func TestTheInsertBufferFormatIsPinned(t *testing.T) {
	const want = "3f67fb14a12a400b6c1261050eb16757c37dbbb704f24f1d903e760530887b93"
	h, root := withInsertBuffer(t)
	if n, err := h.Root(root.Children); err != nil || len(n.Children) != len(n.Keys)+1 {
		t.Errorf("it has %d children for %d keys: %v", len(n.Children), len(n.Keys), err)
	}
	if got := root.Children.Ref().Hash.String(); got != want {
		t.Errorf("the root's hash is %s, want %s", got, want)
	}
}

func TestCheckpointingChangesNothingThatClientsSee(t *testing.T) {
	h, _ := withEveryForm(t, 2)
	dirty := h.next()
	checkpointed := h.checkpoint()
	after := h.list(checkpointed, namespace.Listing{Recursive: true})
	for i, e := range h.list(dirty, namespace.Listing{Recursive: true}) {
		data, err := h.Data(after[i].Entry)
		if got, want := after[i].Describe(after[i].Name), e.Describe(e.Name); err != nil || data != e.Data || !proto.Equal(got, want) {
			t.Errorf("got %v holding %q, want %v holding %q: %v", got, data, want, e.Data, err)
		}
	}
}

func TestAnUpdateLeavesItsParentsTimeAlone(t *testing.T) {
	h := newHistory(t, 2)
	h.do("mkdir /d; put /d/f; touch /d mtime=5; touch /d/f mtime=6")
	if got := h.stat("/d").Mtime; got != 5 {
		t.Errorf("the directory's mtime is %d", got)
	}
}

// FuzzNode reads bytes that have the right hash as a directory.
func FuzzNode(f *testing.F) {
	for _, fanout := range []int{2, 64} {
		h, _ := withEveryForm(f, fanout)
		data, err := block.Bytes(h.blocks, h.checkpoint().Children.Ref())
		must(f, err)
		f.Add([]byte(data))
	}
	h, root := withInsertBuffer(f)
	data, err := block.Bytes(h.blocks, root.Children.Ref())
	must(f, err)
	f.Add([]byte(data))
	f.Fuzz(func(t *testing.T, data []byte) {
		h, _ := withInsertBuffer(t) // so that the refs in that seed lead somewhere
		w := block.NewWriter(block.PackID{}, h.blocks.Store)
		dir := &namespace.Entry{Children: btree.At[*namespace.Entry](w.Add(data))}
		w.Flush()
		_, _ = h.Lookup(dir, "/b")
		for e, err := range h.List(dir, namespace.Listing{}) {
			if err != nil {
				if api.CodeOf(err) != api.Code_CORRUPT {
					t.Error(err)
				}
				return
			}
			e.Describe(e.Name)
			for _, err := range h.ExtentReader().Range(e.Extents(), 0, e.Size) {
				if err != nil && api.CodeOf(err) != api.Code_CORRUPT {
					t.Error(err)
				}
			}
			var again namespace.Entry
			in := codec.NewReader(string(e.Append(nil)))
			if again.Decode(in); in.Close() != nil || !bytes.Equal(again.Append(nil), e.Append(nil)) {
				t.Errorf("%+v came back as %+v", e.Entry, again)
			}
		}
	})
}

// FuzzChange replays whatever decodes.
func FuzzChange(f *testing.F) {
	_, changes := withEveryForm(f, 2)
	changes = append(changes,
		namespace.Change{Type: namespace.Remove}, namespace.Change{Type: namespace.Remove, Path: "/"},
		namespace.Change{Type: namespace.Move, From: "/", Path: "/x"}, namespace.Change{Type: namespace.Copy, Path: "/x"},
		namespace.Change{Type: namespace.Put, Path: "/x", Parents: 1 << 24, Entry: new(namespace.Entry)})
	for _, c := range changes {
		f.Add(c.Append(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var c namespace.Change
		in := codec.NewReader(string(data))
		if c.Decode(in); in.Close() != nil {
			return
		}
		if n := len(c.Paths()); n > len(data) {
			t.Errorf("%d bytes make %d paths", len(data), n)
		}
		h, _ := withEveryForm(t, 2)
		_, _ = h.Replay(&c)
		h.checkpoint()
	})
}
