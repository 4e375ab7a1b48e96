package commit_test

import (
	"fmt"
	"testing"
	"time"

	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// loneBursts makes large commits with a pause before each.
func loneBursts(a *Node, files int) {
	for i := range 8 {
		Pass(2 * time.Second)
		a.Burst(fmt.Sprint("/lone", i, "-"), files, 1)
	}
}

func healthyStore(f *fakestore.Faults) {
	*f = fakestore.Faults{PutTime: fakestore.Latency{P50: 50 * time.Millisecond, P99: 60 * time.Millisecond}}
}

// stallThrice holds three large commits for a second each. It lets later PUTs through, so it looks just like a thin link.
func stallThrice(a *Node, store *fakestore.InProcess) {
	var healthy fakestore.Faults
	healthyStore(&healthy)
	for i := range 3 {
		Pass(2 * time.Second)
		store.SetFaults(fakestore.Faults{SlowRate: 1, SlowMin: time.Second, SlowMax: time.Second})
		time.AfterFunc(150*time.Millisecond, func() { store.SetFaults(healthy) })
		a.Burst(fmt.Sprint("/held", i, "-"), 56, 1)
	}
}

func TestBriefStallsDoNotCostLaterCommitsTheirSpares(t *testing.T) {
	withTail(t, healthyStore, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		stallThrice(a, store)
		loneBursts(a, 16)
		wantSpares(t, c, a, store, before)
	})
}

func TestBriefStallsDoNotCostTheVeryNextCommitItsSpare(t *testing.T) {
	known.Bug(t)
	withTail(t, healthyStore, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		stallThrice(a, store)
		a.Burst("/next", 16, 1)
		wantSpares(t, c, a, store, before)
	})
}

func TestSlowConnectionsDoNotCostLoneCommitsTheirSpares(t *testing.T) {
	slow := fakestore.Faults{BytesPerSecond: 8 << 20, PutTime: fakestore.Latency{P50: 30 * time.Millisecond, P99: 40 * time.Millisecond}}
	withTail(t, func(f *fakestore.Faults) { *f = slow }, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		loneBursts(a, 64)
		wantSpares(t, c, a, store, before)
	})
}
