package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
)

func simulate(t *testing.T, test func(*testing.T, *Cluster)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, New(t, fakestore.NewInProcess(fakestore.Hostile(), 1))) })
}

func byNumber(n uint64) *api.At  { return &api.At{Which: &api.At_Number{Number: n}} }
func byName(name string) *api.At { return &api.At{Which: &api.At_Name{Name: name}} }
func byTime(t time.Time) *api.At { return &api.At{Which: &api.At_TimeMs{TimeMs: t.UnixMilli()}} }
func atLeast(n uint64) *api.At   { return &api.At{Which: &api.At_AtLeast{AtLeast: n}} }

func wantAt(t *testing.T, n *Node, at *api.At, want ...string) {
	t.Helper()
	v, err := n.Replica.Resolve(t.Context(), at)
	if err != nil {
		t.Fatalf("at {%v}: %v", at, err)
	}
	if got := n.PathsOf(v); !slices.Equal(got, want) {
		t.Errorf("at {%v}: got %v, want %v", at, got, want)
	}
}

func wantRefusal(t *testing.T, n *Node, at *api.At, want api.Code) {
	t.Helper()
	if _, err := n.Replica.Resolve(t.Context(), at); !errors.Is(err, want) {
		t.Errorf("at {%v}: got %v, want %v", at, err, want)
	}
}

// moment is a version in which the tree's one file had this path.
type moment struct {
	version uint64
	time    time.Time
	path    string
}

// makeHistory renames one file again and again, through several checkpoints and committers.
func makeHistory(c *Cluster) (last *Node, moments []moment) {
	for i := range 40 {
		if i%13 == 0 {
			last = c.Lead(fmt.Sprint("n", i), commit.Options{})
		}
		op := fmt.Sprintf("mv /%d /%d; name v%d", i-1, i, i)
		if i == 0 {
			op = "put /0; name v0"
		}
		moments = append(moments, moment{last.Do("%s", op), time.Now(), fmt.Sprint("/", i)})
		Pass(1500 * time.Millisecond)
	}
	return last, moments
}

func TestVersionsByNumberNameAndTime(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		start := time.Now()
		Pass(time.Second)
		leader, moments := makeHistory(c)
		for _, n := range []*Node{leader, c.Start("fresh", commit.Options{})} {
			newest := n.Latest().Number
			for i := range moments {
				i = i * 7 % len(moments) // out of order, so that some are built from a neighbour and some from a checkpoint
				wantAt(t, n, byNumber(moments[i].version), moments[i].path)
				wantAt(t, n, byName(fmt.Sprint("v", i)), moments[i].path)
				wantAt(t, n, byTime(moments[i].time), moments[i].path)
			}
			wantAt(t, n, byNumber(1))
			wantAt(t, n, byTime(start))
			wantRefusal(t, n, byNumber(0), api.Code_INVALID)
			wantRefusal(t, n, byNumber(newest+100), api.Code_INVALID)
			wantRefusal(t, n, byName("v"), api.Code_NOT_FOUND)
		}
	})
}

func TestOnlyHeldVersionsOutliveTheHorizon(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n, moments := makeHistory(c)
		released, named := moments[3], moments[4]
		n.Do("release v3")
		horizon := catalog.Settings.Set(catalog.HorizonKey, &catalog.Setting{Value: n.Latest().Checkpoint.Number})
		n.SendRequest(&commit.Request{Write: WriteOf(), Amendment: &commit.Amendment{Change: commit.RowsOf(horizon)}}).Outcome()
		n.Latest()

		wantAt(t, n, byName("v4"), named.path)
		wantAt(t, n, byNumber(named.version), named.path)
		wantRefusal(t, n, byNumber(released.version), api.Code_EXPIRED)
		wantRefusal(t, n, byTime(released.time), api.Code_EXPIRED)
		if code := n.Send(Write("name late at=%d", released.version)).Code(); code != api.Code_EXPIRED {
			t.Errorf("naming a version that is gone: %v", code)
		}
	})
}

func TestAFollowerThatHearsNothing(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a, b := c.Lead("a", commit.Options{}), c.Start("b", commit.Options{})
		first := a.Do("put /0")
		wantAt(t, b, nil, "/0")
		c.Register.Deafen("b")

		second := a.Do("mv /0 /1")
		wantAt(t, b, atLeast(first), "/0")
		wantAt(t, b, atLeast(second), "/1")

		a.Do("mv /1 /2")
		wantAt(t, b, nil, "/2")

		for i := 2; i < 5; i++ {
			a.Do("mv /%d /%d", i, i+1)
			Checkpoint()
		}
		wantAt(t, b, nil, "/5")
		wantAt(t, b, byNumber(second), "/1")
	})
}

func TestAFollowerAdoptsEachCheckpoint(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		a, b := c.Lead("a", commit.Options{}), c.Start("b", commit.Options{})
		for i := range 3 {
			version := a.Do("put /%d", i)
			Checkpoint()
			if s := b.Latest(); s.Base != version || !s.Root.Checkpointed() {
				t.Errorf("version %d is checkpointed, and the follower builds on %d", version, s.Base)
			}
		}
	})
}

// The last commits and the last checkpoint are still hidden by the store, and no peer has them.
func TestEveryServerIsKilled(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		var want []string
		for round := range 3 {
			n := c.Lead("a", commit.Options{CheckpointEvery: 200 * time.Millisecond})
			for i := range 10 {
				want = append(want, fmt.Sprintf("/%d%d", round, i))
				n.Do("put /%d%d", round, i)
			}
			n.Kill()
		}
		if got := c.Start("b", commit.Options{}).Paths(); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
