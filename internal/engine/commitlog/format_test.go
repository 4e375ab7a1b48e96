package commitlog

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/blockstore"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func newLog(ctx context.Context) Log {
	store := objstore.NewMemory()
	return Log{BlockStore: blockstore.New(ctx, blockstore.Config{Layout: "tree", Store: store, Bulk: store, CacheBytes: 1 << 20, RecentBytes: 1 << 20})}
}

func sampleCheckpoint() *Checkpoint {
	ref := &block.Ref{Hash: block.Sum(nil), Pack: block.PackID{Number: 1, Nonce: 2, Part: 3, Kind: block.Catalog}, Offset: 4, Length: 5}
	end := trash.Position{ID: trash.ID{Version: 1, Index: 2}, TimeMs: 3, Earlier: trash.Tally{Items: 4, Entries: 5, Bytes: 6}}
	return &Checkpoint{
		Trash:  trash.Stored{Summary: trash.Summary{End: end, Discarded: end.Earlier}, Runs: []trash.Run{{Root: ref, End: end}}},
		Number: 1, TimeMs: 6, Root: namespace.NewRoot(), Catalog: ref, ReplyCache: ref,
		Packs: []Pack{{ref.Pack, 7}}, CatalogSince: 1, Renewal: CatalogRenewal{8, btree.Renewal{Start: 9, Next: "p"}},
	}
}

// sampleCommit is version 2, and has something in every field.
func sampleCommit(t testing.TB) *Commit {
	c := &Commit{ID: ID{Number: 2, Epoch: Epoch{3, 4}}, Parent: ID{Number: 1}, EpochStart: 2, TimeMs: 5000, Checkpoint: sampleCheckpoint()}
	d := NewDraft(new(block.Memory), genesis().state())
	err := errors.Join(d.Begin(c), d.Set(EpochRow(c), catalog.Names.Delete("old"), catalog.Externals.SetWithEntry("g", &catalog.ExternalSubtree{}, namespace.NewRoot())))
	for i, op := range optest.Ops("mkdir -p /a/b; put /a/f data; patch /a/f more -append; cp /a /c; mv /a/f /f; touch /f mtime=1; rm -r /a -force") {
		effect, doErr := d.Tree.Do(op)
		err = errors.Join(err, doErr, d.Record(effect, []string{"", "ann", "bob", "bob"}[i/2]))
	}
	if err != nil {
		t.Fatal(err)
	}
	d.Untrash(trash.Removal{ID: trash.ID{Version: 1, Index: 1}, Discarded: trash.Tally{Items: 1, Entries: 2, Bytes: 3}})
	d.ExpireTrash(c.Checkpoint.Trash.End)
	c.Outcomes = []Outcome{
		{Client: ClientID{1}, Sequence: 7, Awaited: 6},
		{Client: ClientID{2}, Sequence: 1, Awaited: 1, Who: "ann", Refusal: &api.Error{Code: api.Code_EXISTS, Op: "put", Path: "/f", Detail: "why"}},
		{Client: ClientID{3}, Sequence: 1, Awaited: 1, Patched: &api.Patched{Size: 9, Base: 2, BaseContent: 7, Trashed: true, Unseen: true}},
	}
	return c
}

// If this fails, buckets written before can no longer be read: the format needs a new number.
func TestTheFormatIsPinned(t *testing.T) {
	c := sampleCommit(t)
	c.Published = 1
	c.Seal(0)
	newest := c.Hash
	c.OldFormat = 7
	c.Seal(0)
	seventh := c.Hash
	c.Published = 0
	move := block.Sum(c.Changes[4].Append(nil))
	c.Changes[4].ForgetJourney()
	c.OldFormat = 6 // Format 7 changes none of the other fields.
	c.Seal(0)
	withTotals := c.Hash
	for i := range c.Changes { // Changes once had no totals, and those must stay readable.
		c.Changes[i].Before = namespace.Totals{}
		c.Changes[i].After = namespace.Totals{}
	}
	c.Seal(0)
	root := Root{OldFormat: 6, Tree: "0123456789abcdef", Epoch: Epoch{5, 6}, Head: c.ID, Store: NewLocation([]string{"https://s3.example"}, "lab", "tree")}.Encode()
	for _, pin := range []struct{ what, got, want string }{
		{"commit", c.Hash.String(), "858e0d4bb8aefecb823b01d28492649bf2c3760cceffe3d067e283ee63e55378"},
		{"commit with totals", withTotals.String(), "d9800ce09a3e6a0e7e303cd1a03a92af09c7d8b5da009cad88ce72dd48f574d3"},
		{"commit of format 8", newest.String(), "d95c8c4f002b576d35f9d0db0652de3a9540b342c6f98472aafe2645fed3726c"},
		{"commit of format 7", seventh.String(), "f511cc1fa79e49bdc5bc4d04ff5b8aee4b286fb0ad06e8d494fb26a57f61200d"},
		{"move of format 7", move.String(), "6ba2f374d015c2432b363c773b9e3616f572ee135a8821dea227168a09b92caa"},
		{"root", block.Sum(root).String(), "6878ad143fc9d94f10cef0656d8a9234684bf0bd83755dd192ee99129f12214c"},
		{"key", block.Layout("tree").Pack(c.Pack()), "log/tree/00000003-0000000000000004/0000000000000002"},
	} {
		if pin.got != pin.want {
			t.Errorf("the %s is %s, want %s", pin.what, pin.got, pin.want)
		}
	}
}

func TestACommitIsCheckedWithOrWithoutItsHash(t *testing.T) {
	c := sampleCommit(t)
	canonical := c.Seal(0)
	pack := PackCommit(c.Hash, canonical)
	for _, id := range []ID{c.ID, IDOf(c.Pack())} {
		if got, err := OpenCommit(id, pack); err != nil || !bytes.Equal(got.Seal(0), canonical) {
			t.Errorf("opening %v: %v", id, err)
		}
		for i := range pack {
			flipped := bytes.Clone(pack)
			flipped[i] ^= 4
			if got, err := OpenCommit(id, flipped); !errors.Is(err, api.Code_CORRUPT) && !bytes.Equal(got.Seal(0), canonical) {
				t.Errorf("a flip in byte %d went unnoticed", i)
			}
		}
	}
	for _, other := range []ID{{Number: 3, Epoch: c.Epoch}, {Number: 2}, {2, c.Epoch, block.Hash{1}}} {
		if _, err := OpenCommit(other, pack); !errors.Is(err, api.Code_CORRUPT) {
			t.Errorf("it passes for %v", other)
		}
	}
}

// FuzzCommit replays, on the empty tree, whatever has the right hash and decodes.
func FuzzCommit(f *testing.F) {
	f.Add(sampleCommit(f).Seal(0))
	log := newLog(f.Context())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = OpenCommit(ID{}, data)
		c, err := unpackCommit(decodeCommit, PackCommit(block.Sum(data), data))
		if err != nil {
			return
		}
		canonical := c.Seal(0)
		if again, err := decodeCommit(string(canonical)); err != nil || !bytes.Equal(again.Seal(0), canonical) {
			t.Errorf("it does not survive encoding: %v", err)
		}
		ended, cancel := context.WithCancel(t.Context()) // so as not to wait for blocks that it makes up
		cancel()
		_, _ = log.Advance(ended, genesis().state(), []*Commit{c})
	})
}

func FuzzCheckpoint(f *testing.F) {
	f.Add(sampleCheckpoint().append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if checkpoint, err := DecodeCheckpoint(&catalog.Checkpoint{Record: data}); err == nil {
			if again, err := DecodeCheckpoint(&catalog.Checkpoint{Record: checkpoint.append(nil)}); err != nil || !reflect.DeepEqual(again, checkpoint) {
				t.Errorf("%+v came back as %+v: %v", checkpoint, again, err)
			}
		}
	})
}

func FuzzRoot(f *testing.F) {
	long := strings.Repeat("x", 1000)
	longest := NewLocation([]string{long, long}, long, long)
	delay := catalog.Delay{First: ^uint64(0), UntilMs: 1 << 48}
	largest := Root{NewRoot().Tree, Epoch{^uint32(0), 1}, ID{^uint64(0), Epoch{^uint32(0), 1}, block.Sum(nil)}, longest, 0, true, 1 << 20, delay}.Encode()
	if len(largest) > register.MaxValue {
		f.Errorf("a root can take %d bytes", len(largest))
	}
	f.Add(largest)
	f.Fuzz(func(t *testing.T, data []byte) {
		if root, err := DecodeRoot(data); err == nil {
			if again, err := DecodeRoot(root.Encode()); err != nil || again != root {
				t.Errorf("%+v came back as %+v: %v", root, again, err)
			}
		}
	})
}

// FuzzReplyCache takes its input for an index, and for a segment.
func FuzzReplyCache(f *testing.F) {
	c, limits := sampleCommit(f), ReplyLimits{Age: time.Hour, Bytes: 1 << 20}
	sample := newReplyCache(limits)
	for _, o := range c.Outcomes {
		sample.Record(c, o)
	}
	snapshot := sample.Snapshot(0, 0)
	snapshot.write(block.NewWriter(block.PackID{}, nil))
	f.Add(snapshot.index.append(nil))
	f.Add(append(snapshot.fresh[0].data, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		replyCache := newReplyCache(limits)
		if index, err := decodeReplyIndex(string(data)); err == nil {
			replyCache.open(index)
		}
		if clients, err := decodeSegment(string(data)); err == nil {
			segment := &Segment{ref: new(block.Ref)}
			replyCache.segments = append(replyCache.segments, segment)
			replyCache.Merge(&LoadedSegment{segment: segment, clients: clients})
		}
		o := c.Outcomes[0]
		replyCache.Recall("", &api.Write{Client: o.Client[:], Sequence: o.Sequence, Awaited: o.Awaited})
		replyCache.Record(c, o)
		for _, w := range replyCache.Snapshot(0, 0).fresh {
			if _, err := decodeSegment(string(append(w.data, 0))); err != nil {
				t.Error(err)
			}
		}
	})
}

// FuzzCatalog reads bytes that have the right hash as the catalog.
func FuzzCatalog(f *testing.F) {
	moved := block.PackID{Number: 2, Kind: block.Nodes}
	rows := []catalog.Change{
		sampleCheckpoint().rows()[0],
		catalog.Externals.SetWithEntry("1", &catalog.ExternalSubtree{}, namespace.NewRoot()),
		catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: 3}),
		catalog.Forwards.Set(moved.String(), &catalog.Forward{Target: moved.String(), From: []uint32{1}, Length: []uint32{9}, To: []uint32{3}}),
	}
	leaf := []byte{0, byte(len(rows))}
	for _, row := range rows {
		leaf = codec.AppendString(leaf, row.Key)
	}
	for _, row := range rows {
		leaf, _ = row.Row.Append(leaf, func(b []byte, e *namespace.Entry) ([]byte, error) { return e.Append(b), nil })
	}
	f.Add(leaf)
	f.Fuzz(func(t *testing.T, data []byte) {
		var blocks block.Memory
		w := block.NewWriter(block.PackID{}, blocks.Store)
		b := catalog.Open(&blocks, btree.At[catalog.Row](w.Add(data)))
		w.Flush()
		_, _, locateErr := b.Locate(&block.Ref{Pack: moved, Offset: 2, Length: 3})
		_, goneErr := b.Gone(moved)
		_, checkpointErr := CheckpointAt(b, 5)
		_, externalErr := catalog.Externals.First(b, "")
		if err := errors.Join(locateErr, goneErr, checkpointErr, externalErr, b.CheckBase(3, 1)); bytes.Equal(data, leaf) && err != nil {
			t.Error(err)
		}
	})
}
