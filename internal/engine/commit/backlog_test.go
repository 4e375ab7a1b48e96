package commit_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/base/retry"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	"github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
	"github.com/coppicefs/coppice/internal/storage/objstore"
	"github.com/coppicefs/coppice/internal/storage/segment"
)

// sluggishLog is a store that takes 30 ms for each PUT of the log, or as long as it is stalled.
type sluggishLog struct {
	objstore.Store
	stalled atomic.Bool
	puts    atomic.Int64
}

func (s *sluggishLog) Put(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, block.AllLogs) {
		s.puts.Add(1)
		for waits := true; waits; waits = s.stalled.Load() {
			if !retry.Sleep(ctx, 30*time.Millisecond) {
				return ctx.Err()
			}
		}
	}
	return s.Store.Put(ctx, key, data)
}

// replicatedTree is a tree under the rule "replicated", which a leads and has stored up to version 7.
type replicatedTree struct {
	*committest.Cluster
	store *sluggishLog
	a     *committest.Node
}

func underReplicated(t *testing.T, story func(*testing.T, replicatedTree)) {
	synctest.Test(t, func(t *testing.T) {
		root, store := commitlog.NewRoot(), &sluggishLog{Store: objstore.NewMemory()}
		root.Replicated = true
		c := committest.At(t, store, root)
		a := c.Lead("a", commit.Options{})
		for i := range 6 {
			a.Do("mkdir /first%d", i)
		}
		committest.Pass(time.Second)
		story(t, replicatedTree{c, store, a})
	})
}

func (r replicatedTree) wantInBucket(t *testing.T, id commitlog.ID) {
	t.Helper()
	for _, key := range r.Register.Root().Tree.Copies(id.Pack()) {
		if _, err := segment.Unpack(r.store).Head(t.Context(), key); err != nil {
			t.Error(err)
		}
	}
}

func TestWhichWritesWaitForTheBucket(t *testing.T) {
	var large []*api.Op
	for i := range 20 {
		data := make([]byte, 60<<10)
		_, _ = rand.Read(data)
		put := &api.Put{Path: fmt.Sprint("/large", i), Content: &api.Put_Data{Data: data}}
		large = append(large, &api.Op{Op: &api.Op_Put{Put: put}})
	}
	name := &api.Op{Op: &api.Op_NameVersion{NameVersion: &api.NameVersion{Name: "kept"}}}
	amendment := &commit.Amendment{Change: commit.RowsOf(catalog.Revoked.Set("token", &catalog.Hold{}))}
	for what, c := range map[string]struct {
		request *commit.Request
		behind  time.Duration // An earlier write has waited for the bucket for so long.
		stored  uint64        // The answer comes only once the bucket has this version.
	}{
		"an ordinary one":      {&commit.Request{Write: committest.Write("mkdir /d")}, commit.MaxExposure / 2, 7},
		"one beyond the bound": {&commit.Request{Write: committest.Write("mkdir /d")}, commit.MaxExposure + 1, 8},
		"a large one":          {&commit.Request{Write: committest.WriteOf(large...)}, 0, 9},
		"a name":               {&commit.Request{Write: committest.WriteOf(name)}, 0, 9},
		"an amendment":         {&commit.Request{Write: committest.WriteOf(), Amendment: amendment}, 0, 9},
	} {
		t.Run(what, func(t *testing.T) {
			underReplicated(t, func(t *testing.T, r replicatedTree) {
				r.store.stalled.Store(true)
				r.a.Do("mkdir /earlier")
				committest.Pass(c.behind)
				call := r.a.SendRequest(c.request)
				committest.Pass(time.Second)
				if call.Answered() != (c.stored == 7) {
					t.Fatalf("answered while the store stalls: %v", call.Answered())
				}
				r.store.stalled.Store(false)
				outcome := call.Outcome()
				if outcome.GetError() != nil || outcome.Stored() < c.stored ||
					outcome.Stored() > r.Register.Root().Stored() {
					t.Errorf("the outcome is %v, want it to say that version %d is stored", outcome, c.stored)
				}
			})
		})
	}
}

func TestWhatWasAnsweredReachesTheBucket(t *testing.T) {
	for what, befall := range map[string]func(*testing.T, replicatedTree){
		"when no more writes come": func(*testing.T, replicatedTree) {},
		"when the quorum is lost":  func(_ *testing.T, r replicatedTree) { r.Register.Lead() },
		"when the rule changes":    func(t *testing.T, r replicatedTree) { r.a.Committer.OfferRule(t.Context(), false) },
		"from the register alone": func(_ *testing.T, r replicatedTree) {
			r.a.Kill()
			r.Lead("b", commit.Options{})
		},
	} {
		t.Run(what, func(t *testing.T) {
			underReplicated(t, func(t *testing.T, r replicatedTree) {
				r.a.Do("mkdir /d")
				root := r.Register.Root()
				if root.Unstored != 1 || len(r.Register.Parcels()) != 1 {
					t.Fatalf("the root is %+v, with %d parcels", root, len(r.Register.Parcels()))
				}
				befall(t, r)
				committest.Pass(commit.MaxExposure)
				r.wantInBucket(t, root.Head)
			})
		})
	}
}

func TestAFastWriterMakesFewPutsAndANewCommitterAddsNone(t *testing.T) {
	underReplicated(t, func(t *testing.T, r replicatedTree) {
		const writes = 1000
		for i := range writes {
			r.a.Do("mkdir /d%d", i)
		}
		committest.Pass(commit.MaxExposure)
		puts := r.store.puts.Load()
		if puts > writes/10 || len(r.Register.Parcels()) > 0 {
			t.Errorf("%d writes made %d PUTs, and left %d parcels", writes, puts, len(r.Register.Parcels()))
		}
		r.a.Kill()
		b := r.Lead("b", commit.Options{})
		committest.Pass(time.Second)
		if got := len(b.Paths()); got != writes+6 || r.store.puts.Load() != puts {
			t.Errorf("a new committer has %d paths, and has made %d PUTs", got, r.store.puts.Load()-puts)
		}
	})
}
