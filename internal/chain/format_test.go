package chain

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/block"
	"github.com/coppicefs/coppice/internal/books"
	"github.com/coppicefs/coppice/internal/depot"
	"github.com/coppicefs/coppice/internal/namespace"
	"github.com/coppicefs/coppice/internal/namespace/optest"
	"github.com/coppicefs/coppice/internal/objstore"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/tree"
	"github.com/coppicefs/coppice/internal/wire"
)

func newLog(ctx context.Context) Log {
	store := objstore.NewMemory()
	return Log{depot.New(ctx, depot.Config{Layout: "tree", Store: store, Bulk: store, CacheBytes: 1 << 20, RecentBytes: 1 << 20})}
}

func sampleFold() *Fold {
	ref := &block.Ref{Hash: block.Sum(nil), Pack: block.PackID{Number: 1, Nonce: 2, Part: 3, Kind: block.Books}, Offset: 4, Length: 5}
	return &Fold{
		Number: 1, TimeMs: 6, Root: namespace.NewRoot(), Books: ref, Ledger: ref,
		Packs: []Pack{{ref.Pack, 7}}, BooksSince: 1, BooksWhole: 8, BooksMore: 9,
	}
}

// sampleCommit is version 2, and has something in every field.
func sampleCommit(t testing.TB) *Commit {
	c := &Commit{ID: ID{Number: 2, Epoch: Epoch{3, 4}}, Parent: ID{Number: 1}, EpochStart: 2, TimeMs: 5000, Fold: sampleFold()}
	d := NewDraft(new(block.Memory), genesis().state())
	err := errors.Join(d.Begin(c), d.Set(EpochRow(c), books.Names.Delete("old"), books.Grafts.SetWithEntry("g", &books.Graft{}, namespace.NewRoot())))
	for i, op := range optest.Ops("mkdir -p /a/b; put /a/f data; cp /a /c; mv /a/f /f; touch /f mtime=1; rm -r /a -force") {
		effect, doErr := d.Tree.Do(op)
		err = errors.Join(err, doErr, d.Record(effect, []string{"", "ann", "bob"}[i/2]))
	}
	if err != nil {
		t.Fatal(err)
	}
	c.Outcomes = []Outcome{{ClientID{1}, 7, 6, nil}, {ClientID{2}, 1, 1, &api.Error{Code: api.Code_EXISTS, Op: "put", Path: "/f", Detail: "why"}}}
	return c
}

// If this fails, buckets written before can no longer be read: the format needs a new number.
func TestTheFormatIsPinned(t *testing.T) {
	c := sampleCommit(t)
	c.Seal(0)
	root := Root{Tree: "0123456789abcdef", Epoch: Epoch{5, 6}, Head: c.ID}.Encode()
	for _, pin := range []struct{ what, got, want string }{
		{"commit", c.Hash.String(), "51f3703bf5650ddca2e0681f0f435afb3c6f7bff0fea96d8316c69c25a63322d"},
		{"root", block.Sum(root).String(), "b50ce29e7ee3e6f96b959ca927c42b096fc602cfad9a5ce9960e197c7d435717"},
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
		c, err := openCommit(PackCommit(block.Sum(data), data))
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

func FuzzFold(f *testing.F) {
	f.Add(sampleFold().append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if fold, err := DecodeFold(&books.Fold{Record: data}); err == nil {
			if again, err := DecodeFold(&books.Fold{Record: fold.append(nil)}); err != nil || !reflect.DeepEqual(again, fold) {
				t.Errorf("%+v came back as %+v: %v", fold, again, err)
			}
		}
	})
}

func FuzzRoot(f *testing.F) {
	largest := Root{NewRoot().Tree, Epoch{^uint32(0), 1}, ID{^uint64(0), Epoch{^uint32(0), 1}, block.Sum(nil)}}.Encode()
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

func FuzzLedger(f *testing.F) {
	c := sampleCommit(f)
	ledger, _ := genesis().ReadLedger(nil)
	for _, o := range c.Outcomes {
		ledger.Record(c, o)
	}
	f.Add(ledger.Snapshot(0))
	f.Fuzz(func(t *testing.T, data []byte) {
		ledger, err := decodeLedger(string(data))
		if err != nil {
			return
		}
		o := c.Outcomes[0]
		w := &api.Write{Client: o.Client[:], Sequence: o.Sequence, Awaited: o.Awaited}
		ledger.Recall(w)
		ledger.Record(c, o)
		if _, err := decodeLedger(string(ledger.Snapshot(0))); err != nil {
			t.Error(err)
		}
	})
}

// FuzzBooks reads bytes that have the right hash as the books.
func FuzzBooks(f *testing.F) {
	moved := block.PackID{Number: 2, Kind: block.Nodes}
	rows := []books.Change{
		sampleFold().rows()[0],
		books.Settings.Set(books.HorizonKey, &books.Setting{Value: 3}),
		books.Trash.SetWithEntry("1", &books.Trashed{Path: "/a"}, namespace.NewRoot()),
		books.Forwards.Set(moved.String(), &books.Forward{Target: moved.String(), From: []uint32{1}, Length: []uint32{9}, To: []uint32{3}}),
	}
	leaf := []byte{0, byte(len(rows))}
	for _, row := range rows {
		leaf = wire.AppendString(leaf, row.Key)
	}
	for _, row := range rows {
		leaf, _ = row.Row.Append(leaf, func(b []byte, e *namespace.Entry) ([]byte, error) { return e.Append(b), nil })
	}
	f.Add(leaf)
	f.Fuzz(func(t *testing.T, data []byte) {
		var blocks block.Memory
		w := block.NewWriter(block.PackID{}, blocks.Store)
		b := books.Open(&blocks, tree.At[books.Row](w.Add(data)))
		w.Flush()
		_, _, locateErr := b.Locate(&block.Ref{Pack: moved, Offset: 2, Length: 3})
		_, goneErr := b.Gone(moved)
		_, foldErr := FoldAt(b, 5)
		_, trashErr := books.Trash.First(b, "")
		if err := errors.Join(locateErr, goneErr, foldErr, trashErr, b.CheckBase(3, 1)); bytes.Equal(data, leaf) && err != nil {
			t.Error(err)
		}
	})
}
