package commit_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/lab/fakestore"
	"github.com/coppicefs/coppice/internal/lab/known"
)

// commitFiles makes one commit of so many files, of 48 KiB each.
func commitFiles(t *testing.T, a *Node, prefix string, files int) {
	t.Helper()
	var puts []*api.Op
	for i := range files {
		data := make([]byte, 48<<10)
		_, _ = rand.Read(data)
		puts = append(puts, putOf(fmt.Sprint(prefix, "-", i), data))
	}
	wantCode(t, a.Send(WriteOf(puts...)), api.Code_OK)
}

// loneCommits makes large commits with a pause before each.
func loneCommits(t *testing.T, a *Node, files int) {
	t.Helper()
	for i := range 8 {
		Pass(2 * time.Second)
		commitFiles(t, a, fmt.Sprint("/lone", i), files)
	}
}

func healthyStore(f *fakestore.Faults) {
	*f = fakestore.Faults{PutTime: fakestore.Latency{P50: 50 * time.Millisecond, P99: 60 * time.Millisecond}}
}

// stallThrice holds three large commits for a second each. It lets later PUTs through, so it looks just like a thin link.
func stallThrice(t *testing.T, a *Node, store *fakestore.InProcess) {
	var healthy fakestore.Faults
	healthyStore(&healthy)
	for i := range 3 {
		Pass(2 * time.Second)
		store.SetFaults(fakestore.Faults{SlowRate: 1, SlowMin: time.Second, SlowMax: time.Second})
		time.AfterFunc(150*time.Millisecond, func() { store.SetFaults(healthy) })
		commitFiles(t, a, fmt.Sprint("/held", i), 56)
	}
}

func TestBriefStallsDoNotCostLaterCommitsTheirSpares(t *testing.T) {
	withTail(t, healthyStore, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		stallThrice(t, a, store)
		loneCommits(t, a, 16)
		wantSpares(t, c, a, store, before)
	})
}

func TestBriefStallsDoNotCostTheVeryNextCommitItsSpare(t *testing.T) {
	known.Bug(t)
	withTail(t, healthyStore, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		stallThrice(t, a, store)
		commitFiles(t, a, "/next", 16)
		wantSpares(t, c, a, store, before)
	})
}

func TestSlowConnectionsDoNotCostLoneCommitsTheirSpares(t *testing.T) {
	slow := fakestore.Faults{BytesPerSecond: 8 << 20, PutTime: fakestore.Latency{P50: 30 * time.Millisecond, P99: 40 * time.Millisecond}}
	withTail(t, func(f *fakestore.Faults) { *f = slow }, func(t *testing.T, c *Cluster, a *Node, store *fakestore.InProcess) {
		before := a.Latest().Number
		loneCommits(t, a, 64)
		wantSpares(t, c, a, store, before)
	})
}
