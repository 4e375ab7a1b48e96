package backup_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/maintenance/backup"
	"github.com/coppicefs/coppice/internal/maintenance/fsck"
	"github.com/coppicefs/coppice/internal/maintenance/gc"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// veiled hides some objects, or never answers for them, until they are written again.
type veiled struct {
	objstore.Store
	veils    sync.Map // A key has true if it hangs, and false if it is hidden.
	afterPut func(key string)
	// If lastFinding is set, the check of a repair is cut short once it has blamed that block.
	lastFinding *block.Ref
}

func (s *veiled) veil(ctx context.Context, key string) error {
	hangs, ok := s.veils.Load(key)
	if !ok {
		return nil
	}
	if hangs.(bool) {
		<-ctx.Done()
		return ctx.Err()
	}
	return objstore.ErrMissing
}

func (s *veiled) Head(ctx context.Context, key string) (objstore.Object, error) {
	if err := s.veil(ctx, key); err != nil {
		return objstore.Object{}, err
	}
	return s.Store.Head(ctx, key)
}

func (s *veiled) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if err := s.veil(ctx, key); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, key, r)
}

func (s *veiled) Put(ctx context.Context, key string, data []byte) error {
	err := s.Store.Put(ctx, key, data)
	s.veils.Delete(key)
	if s.afterPut != nil {
		s.afterPut(key)
	}
	return err
}

// twice is the packs that a tree stores twice, each with the blocks that a check reads. A commit has none.
type twice map[block.PackID][]*block.Ref

// withDeepCatalog returns a tree whose catalog has several levels. With 600 rows it is in several packs.
func withDeepCatalog(t *testing.T, rows int) (*world, twice) {
	w := start(t, objstore.NewMemory(), commitlog.NewRoot())
	for _, count := range []int{rows, 1} {
		var changes []catalog.Change
		for i := range count {
			changes = append(changes, catalog.Settings.Set(fmt.Sprintf("%d-%03d-%s", count, i, strings.Repeat("n", 100)), &catalog.Setting{Value: 1}))
		}
		_, err := w.commit(t.Context(), &commit.Amendment{Change: commit.RowsOf(changes...)})
		w.must(err)
		w.Do("put /%d", count)
		Checkpoint()
	}
	w.stopCheckpoints()
	w.Do("put /late")
	Pass(time.Minute)

	packs, store := twice{w.Register.Root().Head.Pack(): nil}, &veiled{Store: w.Store}
	for object, err := range w.Store.List(t.Context(), "packs/", "") {
		w.must(err)
		if id, _ := w.Register.Root().Tree.ParsePack(object.Key); id.Kind == block.Catalog && strings.HasSuffix(object.Key, "-spare") {
			store.veils.Store(object.Key, false)
		}
	}
	w.must(w.check(t.Context(), store, func(d *api.Damage) {
		ref := fsck.BlockOf(d)
		packs[ref.Pack] = append(packs[ref.Pack], ref)
	}))
	for _, refs := range packs {
		slices.SortFunc(refs, func(a, b *block.Ref) int { return cmp.Compare(a.Offset, b.Offset) })
	}
	return w, packs
}

// readable returns the commits and blocks that a server could get from some copy in a store, and how many there are in all.
func (w *world) readable(store objstore.Store, packs twice) (good map[string]bool, all int) {
	good = map[string]bool{}
	for id, refs := range packs {
		all += max(1, len(refs))
		for _, key := range w.Register.Root().Tree.Copies(id) {
			pack, _ := store.Get(w.t.Context(), key, objstore.Range{})
			if _, err := commitlog.OpenCommit(commitlog.IDOf(id), pack); id.Kind == block.Commit && err == nil {
				good[id.String()] = true
			}
			for _, ref := range refs {
				_, first := ref.Open(pack, 0)
				_, second := ref.OpenSpare(pack)
				if first == nil || second == nil {
					good[fmt.Sprint(id, ref.Offset)] = true
				}
			}
		}
	}
	return good, all
}

// harm damages the copies of some packs at random, and reports whether it has hidden or hung one.
func (w *world) harm(random *rand.Rand, store *veiled, packs twice, veils bool) (veiled bool) {
	ctx := w.t.Context()
	for _, id := range slices.SortedFunc(maps.Keys(packs), func(a, b block.PackID) int { return strings.Compare(a.String(), b.String()) }) {
		for _, key := range w.Register.Root().Tree.Copies(id) {
			pack, err := store.Store.Get(ctx, key, objstore.Range{})
			if err != nil {
				continue // A backup lacks the packs that only history needs.
			}
			pack = bytes.Clone(pack)
			half := (len(pack) - len(block.PackHeader)) / 2
			harms := []string{"", "", "flip", "alike", "alike", "short", "long", "missing", "missing"}
			if veils {
				harms = append(harms, "hidden", "hidden", "hidden", "hidden", "hidden", "hung")
			}
			harm := harms[random.IntN(len(harms))]
			w.t.Log(key, harm)
			for range 1 + random.IntN(2) {
				at := len(block.PackHeader) + random.IntN(half)
				if refs := packs[id]; refs != nil {
					ref := refs[random.IntN(len(refs))]
					at = int(ref.Offset + ref.Length/2)
				}
				switch harm {
				case "flip":
					pack[at+half*random.IntN(2)] ^= 1
				case "alike":
					pack[at] ^= 1
					pack[at+half] ^= 1
				}
			}
			switch harm {
			case "short":
				pack = pack[:random.IntN(len(pack))]
			case "long":
				pack = append(pack, make([]byte, 1+random.IntN(half))...)
			case "hidden", "hung":
				store.veils.Store(key, harm == "hung")
				veiled = true
			}
			w.must(store.Store.Put(ctx, key, pack))
			if harm == "missing" {
				w.must(store.Store.Delete(ctx, key))
			}
		}
	}
	return veiled
}

// repairCommand does what 'fsck --repair-from' does. It fails the test if it tells of other objects than it writes, or a write loses anything.
func (w *world) repairCommand(vault objstore.Store, store *veiled, packs twice, acceptLoss bool) error {
	ctx := w.t.Context()
	had, _ := w.readable(store.Store, packs)
	written := ""
	store.afterPut = func(key string) {
		has, _ := w.readable(store.Store, packs)
		for what := range had {
			if !has[what] {
				w.t.Errorf("the write of %s has lost %s", key, what)
			}
		}
		had, written = has, key
	}
	cfg := fsck.Config{
		Layout: w.Register.Root().Tree, Store: store, Replica: w.Replica, Rate: gc.DefaultRate, Catalog: w.Log.BlockStore.Source(ctx),
		Commit: func(context.Context, ...*api.Op) (uint64, error) { return 0, errors.New("no pin") },
	}
	check := func(observe func(*api.CheckReport)) error {
		var verdict, cut error
		err := fsck.Check(ctx, cfg, &api.CheckRequest{TimeoutMs: 1000}, func(r *api.CheckReport) {
			if cut != nil {
				return
			}
			observe(r)
			if ref := fsck.BlockOf(r.GetDamage()); ref != nil && store.lastFinding != nil && *ref == *store.lastFinding {
				cut = api.Errorf(api.Code_UNAVAILABLE, "", "the server has gone")
			}
			if r.GetDamage() != nil {
				verdict = api.Errorf(api.Code_CORRUPT, "", "%s", r.GetDamage().GetDetail())
			}
		})
		return cmp.Or(cut, err, verdict)
	}
	copier := backup.NewCopier(vault, store)
	copier.AcceptLoss = acceptLoss
	return copier.RepairAll(ctx, time.Second, check, func(key string, repaired bool, err error) error {
		w.t.Log("repair", key, repaired, err)
		if repaired != (written == key) {
			w.t.Errorf("the repair of %s gives %v, and has written %q", key, repaired, written)
		}
		written = ""
		if errors.Is(err, api.Code_CORRUPT) || errors.Is(err, backup.ErrMayBeHidden) {
			return nil
		}
		return err
	})
}

// No repair loses what could be read, hidden or not. And unless something is hidden, one run mends all if everything is good somewhere.
func TestRepairsOfRandomDamage(t *testing.T) {
	seeds, _ := strconv.Atoi(os.Getenv("COPPICE_REPAIR_SEEDS"))
	for seed := range cmp.Or(seeds, 8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, packs := withDeepCatalog(t, []int{200, 600}[seed%2])
				backups := objstore.NewMemory()
				_, _, err := w.take(backups)
				w.must(err)
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				for trial := 0; trial < 25 && !t.Failed(); trial++ {
					t.Log("trial", trial)
					w.repairRandomDamage(random, backups, packs)
				}
			})
		})
	}
}

func (w *world) repairRandomDamage(random *rand.Rand, backups objstore.Store, packs twice) {
	store, vault := &veiled{Store: w.cloneOf(w.Store)}, &veiled{Store: objstore.NewMemory()}
	veils := random.IntN(2) == 0
	hidden := w.harm(random, store, packs, veils)
	if random.IntN(3) > 0 {
		vault.Store = w.cloneOf(backups)
		hidden = w.harm(random, vault, packs, veils) || hidden
	}
	good, all := w.readable(store.Store, packs)
	saved, _ := w.readable(vault.Store, packs)
	maps.Copy(good, saved)
	acceptLoss := !hidden && random.IntN(2) == 0
	err := w.repairCommand(vault, store, packs, acceptLoss)
	if has, _ := w.readable(store.Store, packs); err == nil && len(has) < all {
		w.t.Errorf("the repair succeeds with %d of %d", len(has), all)
	}
	if acceptLoss && len(good) == all && err != nil {
		w.t.Errorf("everything is good somewhere, and the repair gives %v", err)
	}
}

func (w *world) cloneOf(store objstore.Store) objstore.Store {
	clone := objstore.NewMemory()
	for object, err := range store.List(w.t.Context(), "", "") {
		w.must(err)
		data, err := store.Get(w.t.Context(), object.Key, objstore.Range{})
		w.must(err)
		w.must(clone.Put(w.t.Context(), object.Key, data))
	}
	return clone
}

// One copy is hidden, and has the last good bytes of a block. The check does not come to that block, so nothing blames the other copy for it.
func TestARepairKeepsAHiddenCopyOfABlockThatTheCheckHasNotComeTo(t *testing.T) {
	for _, why := range []string{"it is beneath a lost one", "the check is cut short"} {
		t.Run(why, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w, packs := withDeepCatalog(t, 200)
				top, backups := w.Latest().Checkpoint.Catalog, objstore.NewMemory()
				keys, leaf := w.Register.Root().Tree.Copies(top.Pack), packs[top.Pack][len(packs[top.Pack])/2]
				w.harmHalves(keys[0], "both", leaf)
				first, err := w.Store.Get(t.Context(), keys[0], objstore.Range{})
				w.must(err)
				if why == "it is beneath a lost one" {
					w.must(backups.Put(t.Context(), keys[0], first))
					w.harmHalves(keys[0], "both", top)
				}
				for range 20 { // The objects are repaired in any order.
					store := &veiled{Store: w.cloneOf(w.Store)}
					store.veils.Store(keys[1], false)
					if why == "the check is cut short" {
						store.lastFinding = top
					}
					if err := w.repairCommand(backups, store, packs, false); err == nil {
						t.Error("the repair finds the tree sound")
					}
				}
			})
		})
	}
}

// Each block is good in some half, so the check says that a repair needs no backup.
func TestOneRepairMendsACopyAndThenItsMissingSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, packs := withDeepCatalog(t, 200)
		top := w.Latest().Checkpoint.Catalog
		keys := w.Register.Root().Tree.Copies(top.Pack)
		w.harmHalves(keys[0], "first", top)
		w.harmHalves(keys[1], "missing", top)
		for range 20 { // The objects are repaired in any order.
			w.must(w.repairCommand(objstore.NewMemory(), &veiled{Store: w.cloneOf(w.Store)}, packs, false))
		}
	})
}
