package trash

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
)

// rig is a trash, its blocks, and a plain list of what it should hold.
type rig struct {
	*testing.T
	Trash
	editor  Editor
	stored  Stored
	version uint64
	want    []ID

	mu      sync.Mutex
	blocks  block.Memory
	loads   int
	damaged map[block.Hash]bool
}

func newRig(t *testing.T) *rig {
	return &rig{T: t, editor: NewEditor(), damaged: map[block.Hash]bool{}}
}

func (r *rig) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loads++
	if r.damaged[ref.Hash] {
		return nil, ref.Corrupt("the test has damaged it")
	}
	return r.blocks.Load(ref, decode)
}

func (*rig) Prefetch([]*block.Ref, block.Decoder) {}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// commit adds some items in a new version, whose time is its number.
func (r *rig) commit(items int) {
	r.version++
	for i := range uint32(items) {
		at := Position{ID: ID{r.version, i}, TimeMs: int64(r.version)}
		r.editor.Add(&r.Trash, Item{Position: at, Path: "/" + at.ID.String(), Entry: &namespace.Entry{Form: namespace.Small, Size: 1, Data: "x"}})
		r.want = append(r.want, at.ID)
	}
	r.editor.Freeze()
}

func (r *rig) expire(upTo uint64) {
	floor, err := NewReader(r).Cut(r.Trash, int64(upTo))
	r.must(err)
	r.Expire(floor)
	r.want = slices.DeleteFunc(r.want, func(id ID) bool { return id.Version <= upTo })
}

func (r *rig) checkpoint() {
	r.version++
	w := block.NewWriter(block.PackID{Number: r.version, Kind: block.Nodes}, r.blocks.Store)
	stored, unremoved, err := Checkpointer{r, r, r, w, namespace.NewCheckpointer(namespace.NewReader(r), w, w)}.Checkpoint(r.Trash)
	r.must(err)
	w.Flush()
	r.stored = stored
	r.Trash = r.stored.Open()
	for _, id := range unremoved {
		r.editor.Remove(&r.Trash, Removal{ID: id})
	}
}

// list returns the items that can be read, and how many nodes cannot.
func (r *rig) list(t Trash, want Range) (ids []ID, unreadable int) {
	for item, err := range NewReader(r).Scan(t, want) {
		if errors.Is(err, api.Code_CORRUPT) {
			unreadable++
			continue
		}
		r.must(err)
		if item.Path != "/"+item.ID.String() {
			r.Fatalf("item %v has the path %s", item.ID, item.Path)
		}
		ids = append(ids, item.ID)
	}
	return ids, unreadable
}

// reach adds the nodes of a tree, and counts its items.
func (r *rig) reach(t tree, nodes map[block.Ref]bool) (items int) {
	n, err := NewReader(r).load(t)
	r.must(err)
	nodes[*t.Ref()] = true
	for _, child := range n.Children {
		items += r.reach(child, nodes)
	}
	return items + len(n.Values)
}

func TestTheTrashAgreesWithAList(t *testing.T) {
	defer func(old *btree.Format[*namespace.Entry]) { namespace.Format = old }(namespace.Format)
	for seed := range uint64(10) {
		rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(t)
		namespace.Format = namespace.NewFormat(2 + rng.IntN(7))
		for range 150 {
			before, held := r.Trash, slices.Clone(r.want)
			switch rng.IntN(8) {
			case 0:
				r.expire(r.version - min(r.version, rng.Uint64N(30)))
			case 1, 2:
				r.want = slices.DeleteFunc(r.want, func(id ID) bool {
					if rng.IntN(5) > 0 {
						return false
					}
					r.editor.Remove(&r.Trash, Removal{ID: id})
					return true
				})
				r.editor.Freeze()
			case 3, 4:
				r.checkpoint()
				r.checkRoots(r.version - rng.Uint64N(min(r.version, 20)))
			default:
				r.commit(rng.IntN(20))
			}
			if got, _ := r.list(before, Range{To: Newest}); !slices.Equal(got, held) {
				t.Fatalf("seed %d: an earlier state has changed", seed)
			}
			some := func() ID { return ID{rng.Uint64N(r.version + 2), rng.Uint32N(10)} }
			for _, part := range []Range{{To: Newest}, {some(), some(), rng.IntN(2) == 0}} {
				want := slices.DeleteFunc(slices.Clone(r.want), func(id ID) bool { return id.Before(part.From) || !id.Before(part.To) })
				if part.NewestFirst {
					slices.Reverse(want)
				}
				if got, _ := r.list(r.Trash, part); !slices.Equal(got, want) {
					t.Fatalf("seed %d: %v has %v, want %v", seed, part, got, want)
				}
			}
			id := some()
			item, err := NewReader(r).Get(r.Trash, id)
			if err != nil || (item.Entry != nil) != slices.Contains(r.want, id) {
				t.Fatalf("seed %d: getting %v gave %v, %v", seed, id, item, err)
			}
		}
	}
}

// checkRoots requires that the stored tree holds nothing dead, and that the collector would reach all that it must.
func (r *rig) checkRoots(horizon uint64) {
	all, stored := map[block.Ref]bool{}, 0
	for _, run := range r.stored.Runs {
		stored += r.reach(btree.At[*namespace.Entry](run.Root), all)
	}
	reached, items := map[block.Ref]bool{}, 0
	r.must(NewReader(r).Roots(r.stored, horizon, func(e *namespace.Entry) {
		if e.IsDir() {
			items += r.reach(e.Children, reached)
		} else {
			items++
		}
	}))
	old := slices.DeleteFunc(slices.Clone(r.want), func(id ID) bool { return id.Version > horizon })
	if stored != len(r.want) || items != len(old) {
		r.Fatalf("%d items are stored of %d, and %d are reached of %d", stored, len(r.want), items, len(old))
	}
	for ref := range all {
		if ref.Pack.Number <= horizon && !reached[ref] {
			r.Fatalf("%v is not reached from horizon %d", &ref, horizon)
		}
	}
}

func TestExpiryReadsOnePathHoweverMuchExpires(t *testing.T) {
	r := newRig(t)
	for range 100 {
		r.commit(1000)
	}
	r.checkpoint()
	r.loads = 0
	r.expire(90)
	expired := r.Floor.Earlier.Items
	r.commit(1)
	r.checkpoint()
	if expired != 90_000 || r.loads > 15 {
		t.Errorf("%d items expired, and that took %d blocks", expired, r.loads)
	}
	r.checkRoots(r.version)
}

func TestDamageStopsNeitherCheckpointsNorExpiry(t *testing.T) {
	for _, place := range []string{"root", "first leaf", "last leaf"} {
		t.Run(place, func(t *testing.T) {
			r := newRig(t)
			for range 10 {
				r.commit(64)
			}
			r.checkpoint()
			ref, lost := r.stored.Runs[0].Root, 640
			n, err := NewReader(r).load(btree.At[*namespace.Entry](ref))
			r.must(err)
			if child, ok := map[string]tree{"first leaf": n.Children[0], "last leaf": n.Children[9]}[place]; ok {
				ref, lost = child.Ref(), 64
			}
			r.damaged[ref.Hash] = true
			r.commit(5)
			r.checkpoint()
			if got, unreadable := r.list(r.Trash, Range{To: Newest}); len(got) != 645-lost || unreadable != 1 {
				t.Errorf("%d items can be read, and %d nodes cannot", len(got), unreadable)
			}
			for version := range uint64(10) {
				r.expire(version + 1)
				r.checkpoint()
			}
			if got, unreadable := r.list(r.Trash, Range{To: Newest}); !slices.Equal(got, r.want) || unreadable > 0 {
				t.Errorf("%d items are left of %d, and %d damaged nodes", len(got), len(r.want), unreadable)
			}
			r.checkRoots(r.version)
		})
	}
}

// FuzzNode reads bytes that have the right hash as a node of the trash.
func FuzzNode(f *testing.F) {
	key := Item{Position: Position{ID: ID{Version: 1}}, Path: "/a"}.key()
	f.Add(namespace.NewRoot().Append(fmt.Appendf(nil, "\x00\x01%c%s", len(key), key)))
	f.Fuzz(func(_ *testing.T, data []byte) {
		var blocks block.Memory
		w := block.NewWriter(block.PackID{Number: 9}, blocks.Store)
		end := Position{ID: ID{Version: 9}, TimeMs: 9}
		s, r := Stored{Summary{End: end}, []Run{{w.Add(data), end}}}, NewReader(&blocks)
		w.Flush()
		_, _ = r.Get(s.Open(), ID{Version: 1})
		_, _ = r.Cut(s.Open(), 5)
		_ = r.Roots(s, 5, func(*namespace.Entry) {})
	})
}
