package commit_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/register"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

// after returns the same client's next write, sent once it has the answer to w.
func after(w *api.Write, format string, args ...any) *api.Write {
	return &api.Write{
		Client: w.GetClient(), Sequence: w.GetSequence() + 1, Awaited: w.GetSequence() + 1, Since: w.GetSince(),
		Ops: optest.Ops(format, args...),
	}
}

func TestARetryGetsTheFirstOutcome(t *testing.T) {
	for _, steps := range []string{"", "failover", "checkpoint", "checkpoint, failover"} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			done, refused := Write("put /f"), Write("put /d/f")
			first := map[*api.Write]*api.Outcome{done: n.Send(done).Outcome(), refused: n.Send(refused).Outcome()}
			n.Do("rm /f; mkdir /d") // now both would succeed
			if steps == "checkpoint" || steps == "checkpoint, failover" {
				Checkpoint()
			}
			if steps == "failover" || steps == "checkpoint, failover" {
				n.Kill()
				n = c.Lead("b", commit.Options{})
			}
			for w, want := range first {
				if got := n.Send(w).Outcome(); !proto.Equal(got, want) {
					t.Errorf("after %q: got {%v}, want {%v}", steps, got, want)
				}
			}
			wantPaths(t, n, "/d")
		})
	}
}

func TestAWriteThatItsClientGaveUpOnIsNotAppliedLate(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n, delayed := c.Lead("a", commit.Options{}), Write("put /delayed")
		wantCode(t, n.Send(after(delayed, "put /next")), api.Code_OK)
		wantCode(t, n.Send(delayed), api.Code_UNKNOWN)
		wantPaths(t, n, "/next")
	})
}

func wantStale(t *testing.T, call *Call) {
	t.Helper()
	if wantCode(t, call, api.Code_UNKNOWN); !call.Outcome().GetStale() {
		t.Errorf("{%v} is not marked stale", call.Outcome())
	}
}

func TestAnExpiredClientIsToldUnknown(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		options := commit.Options{Memory: time.Minute}
		a, old := c.Lead("a", options), Write("put /f")
		wantCode(t, a.Send(old), api.Code_OK)
		Pass(time.Hour)
		now := a.Do("rm /f")
		Checkpoint()
		wantStale(t, a.Send(old))

		// It may carry on, and still cannot repeat the old write, under any committer.
		next := after(old, "put /g")
		next.Awaited, next.Since = 1, now
		wantCode(t, a.Send(next), api.Code_OK)
		a.Kill()
		b := c.Lead("b", options)
		wantStale(t, b.Send(old))
		wantPaths(t, b, "/g")
	})
}

func TestADamagedReplyCacheCostsOnlyItsOutcomes(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a, old := c.Lead("a", commit.Options{}), Write("put /f")
		wantCode(t, a.Send(old), api.Code_OK)
		a.Do("rm /f")
		Checkpoint()
		c.Destroy(a.Latest().Checkpoint.ReplyCache)
		a.Kill()
		b := c.Lead("b", commit.Options{})
		b.Do("put /g")
		wantStale(t, b.Send(old))
		wantPaths(t, b, "/g")
	})
}

// transcript is a log that can be read while it is being written.
type transcript struct {
	mu   sync.Mutex
	text strings.Builder
}

func (t *transcript) Write(b []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.Write(b)
}

func (t *transcript) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.text.String()
}

// Only a stranger can delete it: the collector takes no catalog from the horizon on.
func TestAMissingReplyCacheIsNamedAndAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, log := objstore.NewMemory(), new(transcript)
		c := New(t, store)
		a, old := c.Lead("a", commit.Options{}), Write("put /f")
		wantCode(t, a.Send(old), api.Code_OK)
		Checkpoint()
		c.Logger = slog.New(slog.NewTextHandler(log, nil))
		b := c.Start("b", commit.Options{})
		keys := c.Register.Root().Tree.Copies(b.Latest().Checkpoint.ReplyCache.Pack)
		key := keys[0]
		pack, err := store.Get(t.Context(), key, objstore.Range{})
		if err := errors.Join(err, store.Delete(t.Context(), keys...)); err != nil {
			t.Fatal(err)
		}
		a.Kill()
		c.Register.Lead("b")
		if Pass(time.Minute); !strings.Contains(log.String(), "without the reply cache in "+key) {
			t.Errorf("the log does not name %s:\n%s", key, log)
		}

		if err := store.Put(t.Context(), key, pack); err != nil {
			t.Fatal(err)
		}
		Pass(time.Minute)
		wantCode(t, b.Send(old), api.Code_OK) // its first outcome, not "exists"
	})
}

// Each worker moves its own file one step at a time, so a step that is lost or
// applied twice makes the next fail. All of them also race for the same prizes.
func TestTwoCommittersRaceAndNothingIsLostOrRepeated(t *testing.T) {
	const workers, steps = 12, 25
	synctest.Test(t, func(t *testing.T) {
		c := New(t, fakestore.NewInProcess(fakestore.Hostile(), 1))
		options := commit.Options{CheckpointEvery: 300 * time.Millisecond}
		a := c.Lead("a", options)
		options.Rival = true
		nodes := []*Node{a, c.Start("b", options)}
		c.Register.Intercept(func(swap func() error) error {
			if rand.N(20) == 0 || swap() != nil || rand.N(10) == 0 {
				return register.ErrUnknown
			}
			return nil
		})
		var wg sync.WaitGroup
		var winners sync.Map
		for i := range workers {
			wg.Go(func() {
				w := Write("put /w%02d.0", i)
				wantCode(t, insist(nodes, w), api.Code_OK)
				for step := range steps {
					w = after(w, "mv /w%02d.%d /w%02d.%d", i, step, i, step+1)
					wantCode(t, insist(nodes, w), api.Code_OK)
					if w = after(w, "put /prize%02d", step); insist(nodes, w).Code() == api.Code_OK {
						if other, taken := winners.LoadOrStore(step, i); taken {
							t.Errorf("workers %d and %d both made prize %d", i, other, step)
						}
					}
				}
			})
		}
		wg.Wait()

		var want []string
		for step := range steps {
			want = append(want, fmt.Sprintf("/prize%02d", step))
			if _, won := winners.Load(step); !won {
				t.Errorf("everyone was refused prize %d", step)
			}
		}
		for i := range workers {
			want = append(want, fmt.Sprintf("/w%02d.%d", i, steps))
		}
		for _, n := range nodes {
			t.Logf("%d epochs, %d writes, %d checked again", n.Committer.Epochs.Load(), n.Committer.Writes.Load(), n.Committer.Rechecked.Load())
			if wantPaths(t, n, want...); n.Committer.Rechecked.Load() == 0 {
				t.Error("a committer never lost a race")
			}
		}
		nodes[0].Kill()
		nodes[1].Kill()
		wantPaths(t, c.Start("fresh", commit.Options{}), want...)
	})
}

// insist sends a write to any node, now and then to two at once, until it has an answer.
func insist(nodes []*Node, w *api.Write) *Call {
	for {
		if rand.N(4) == 0 {
			nodes[rand.N(len(nodes))].Send(w)
		}
		if call := nodes[rand.N(len(nodes))].Send(w); !call.Code().Transient() {
			return call
		}
		time.Sleep(time.Millisecond)
	}
}
