package commit_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/storage/objstore"
)

func TestOneBadRequestDoesNotFailItsBatch(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		version := n.Do("put /file; mkdir /dir; put /taken") + 1
		want := map[*Call]api.Code{}
		for _, request := range []struct {
			ops  string
			code api.Code
		}{
			{"put /first", api.Code_OK},
			{"put /file/x", api.Code_NOT_DIRECTORY},
			{"put /dir -replace", api.Code_IS_DIRECTORY},
			{"mv /dir /dir/in", api.Code_CYCLE},
			// The first of these comes last in its commit, since it names its own version. Others follow the second.
			{"put /dir/half; rm /file -trash; name own; cp /dir /copy; put /taken", api.Code_EXISTS},
			{"put /dir/half; rm /file -trash; name half at=2; cp /dir /copy; put /taken", api.Code_EXISTS},
			{"release half", api.Code_NOT_FOUND},
			{"name future at=99", api.Code_INVALID},
			{"put /last", api.Code_OK},
		} {
			want[n.Send(Write("%s", request.ops))] = request.code
		}
		for call, code := range want {
			if wantCode(t, call, code); call.Outcome().GetVersion() != version {
				t.Errorf("{%v} is not from version %d", call.Outcome(), version)
			}
		}
		for _, n := range []*Node{n, c.Start("follower", commit.Options{})} {
			wantPaths(t, n, "/dir", "/file", "/first", "/last", "/taken")
			for item, err := range n.Log.TrashReader(t.Context()).Scan(n.Latest().Trash, trash.Range{To: trash.Newest}) {
				t.Errorf("the trash holds %v: %v", item.Path, err)
			}
		}
		wantCode(t, n.Send(Write("release own")), api.Code_NOT_FOUND)
	})
}

// slowPacks makes reads of packs wait until open is closed.
type slowPacks struct {
	objstore.Store
	slow string
	open chan struct{}
}

func (s slowPacks) Get(ctx context.Context, key string, r objstore.Range) ([]byte, error) {
	if strings.HasPrefix(key, s.slow) {
		select {
		case <-s.open:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.Store.Get(ctx, key, r)
}

// leaveCold checkpoints /cold/f and then /warm/f, stops the committer, and returns the block of /cold.
func leaveCold(t *testing.T, c *Cluster) *block.Ref {
	n := c.Lead("first", commit.Options{})
	defer n.Kill()
	for _, dir := range []string{"/cold", "/warm"} {
		n.Do("mkdir %s; put %s/f", dir, dir)
		Checkpoint()
	}
	cold, err := n.Reader().Lookup(n.Latest().Root, "/cold")
	if err != nil {
		t.Fatal(err)
	}
	return cold.Children.Ref()
}

func TestAColdPathStallsNobodyElse(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		store := slowPacks{c.Store, c.Register.Root().Tree.Pack(leaveCold(t, c).Pack), make(chan struct{})}
		c.Store = store
		n := c.Lead("a", commit.Options{})
		abandoned := n.Send(Write("put /cold/never"))
		wantCode(t, abandoned, api.Code_UNAVAILABLE)

		cold := n.Send(Write("put /warm/half; put /cold/g"))
		n.Do("put /warm/g")
		if wantPathsUnder(t, n, "/warm", 2); cold.Answered() {
			t.Errorf("got {%v} without the block", cold.Outcome())
		}
		close(store.open)
		wantCode(t, cold, api.Code_OK)
		wantPaths(t, n, "/cold", "/cold/f", "/cold/g", "/warm", "/warm/f", "/warm/g", "/warm/half")
	})
}

func wantPathsUnder(t *testing.T, n *Node, dir string, files uint64) {
	t.Helper()
	if found, err := n.Reader().Lookup(n.Latest().Root, dir); err != nil || found.Files != files {
		t.Errorf("%s is %+v, want %d files: %v", dir, found.Entry, files, err)
	}
}

func TestWritesGoThroughWithNoCacheAtAll(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		leaveCold(t, c)
		c.CacheBytes = 1
		n := c.Lead("a", commit.Options{})
		n.Do("guard /warm/f seen=4; mv /cold/f /warm/g; rm -r /cold -force; name v")
		Checkpoint()
		n.Do("release v; cp /warm /copy")
		wantPaths(t, n, "/copy", "/copy/f", "/copy/g", "/warm", "/warm/f", "/warm/g")
	})
}

func TestADamagedBlockNamesItself(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		ref := leaveCold(t, c)
		c.Flip(ref)
		n := c.Lead("a", commit.Options{})
		_, readErr := n.Reader().Lookup(n.Latest().Root, "/cold/f")
		for _, err := range []*api.Error{api.AsError(readErr), n.Send(Write("put /cold/g")).Outcome().GetError()} {
			if err.GetCode() != api.Code_CORRUPT || !strings.Contains(err.GetDetail(), ref.String()) {
				t.Errorf("got %v, want an error that names %s", err, ref)
			}
		}
		// The rest of the tree carries on, and can be rid of the damage.
		n.Do("put /warm/g; rm -r /cold -force")
		Checkpoint()
		wantPaths(t, n, "/warm", "/warm/f", "/warm/g")
	})
}

func TestAFullQueuePushesBack(t *testing.T) {
	long := "/" + strings.Repeat("x", 200)
	for _, op := range []string{"put /%d " + strings.Repeat("x", 16<<10), "mkdir -p /%d" + strings.Repeat(long, 80)} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{MaxQueue: 1 << 20})
			stop := n.StopAt(commit.BeforeSwing)
			var calls []*Call
			for i := range 400 {
				calls = append(calls, n.Send(Write(op, i)))
				Pass(5 * time.Millisecond)
			}
			if last := calls[len(calls)-1]; !last.Answered() || last.Code() != api.Code_OVERLOADED {
				t.Errorf("%.8s: 6 MiB of writes were let in behind a commit that is stuck", op)
			}
			stop.Release()
			for i, call := range calls {
				code := call.Code()
				_, err := n.Reader().Lookup(n.Latest().Root, fmt.Sprint("/", i))
				if (err == nil) != (code == api.Code_OK) || err != nil && code != api.Code_OVERLOADED {
					t.Errorf("write %d ended with %v, and its lookup with %v", i, code, err)
				}
			}
		})
	}
}

func TestAnAmendmentNeedsItsRowsAsExpected(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		set := func(value uint64) catalog.Change { return catalog.Settings.Set("x", &catalog.Setting{Value: value}) }
		amend := func(expect, change catalog.Change, w *api.Write) *Call {
			return n.SendRequest(&commit.Request{Write: w, Amendment: &commit.Amendment{Expect: commit.RowsOf(expect), Change: commit.RowsOf(change)}})
		}
		absent := catalog.Settings.Delete("x")
		wantCode(t, amend(absent, set(1), Write("rm /missing")), api.Code_NOT_FOUND)
		wantCode(t, amend(absent, set(0), WriteOf()), api.Code_OK)
		wantCode(t, amend(absent, set(2), WriteOf()), api.Code_CONFLICT) // a row of zeroes is empty, but there
		wantCode(t, amend(set(1), set(2), WriteOf()), api.Code_CONFLICT)
		wantCode(t, amend(set(0), absent, WriteOf()), api.Code_OK)
	})
}

// A third of the transactions fail at their last operation, in a directory that is divided by range.
func TestSmallTransactionsAreAppliedSideBySideAndWhole(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const dirs = 5000
		n := c.Lead("a", commit.Options{})
		follower := c.Start("b", commit.Options{})
		all := func(write func(i int) (*api.Write, api.Code)) {
			calls := map[*Call]api.Code{}
			for i := range dirs {
				w, want := write(i)
				calls[n.Send(w)] = want
			}
			for call, want := range calls {
				wantCode(t, call, want)
			}
		}
		n.Do("mkdir /big")
		all(func(i int) (*api.Write, api.Code) { return Write("mkdir -p /big/%d; put /big/%[1]d/0", i), api.Code_OK })
		serial, seen := n.Committer.Serial.Load(), n.Latest().Number
		all(func(i int) (*api.Write, api.Code) {
			w := Write("mkdir -p /big/%d/a/b; put /big/%[1]d/a/b/f xy; put /big/%[1]d/%d", i, i%3)
			guard := &api.Guard{Path: "/big", Seen: seen}
			w.Ops = slices.Insert(w.Ops, 0, &api.Op{Op: &api.Op_Guard{Guard: guard}})
			return w, []api.Code{api.Code_EXISTS, api.Code_OK, api.Code_OK}[i%3]
		})
		const applied = dirs * 2 / 3
		want := namespace.Totals{Bytes: 2 * applied, Files: dirs + 2*applied, Dirs: 2 + dirs + 2*applied}
		for _, node := range []*Node{n, follower} {
			if got := node.Latest().Root.Totals(); got != want || len(node.Paths()) != int(want.Files+want.Dirs-1) {
				t.Errorf("the tree has %+v and %d paths, not %+v", got, len(node.Paths()), want)
			}
		}
		if alone := n.Committer.Serial.Load() - serial; alone > dirs/20 {
			t.Errorf("%d transactions were applied by themselves", alone)
		}
	})
}
