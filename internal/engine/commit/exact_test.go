package commit_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/trash"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Bursts of random writes meet on a few paths. Each commit is then replayed one write at a time, and
// what each write left is compared with what its version shows. Bursts are large enough to be applied side by side.
func TestNoWriteIsDisturbedWithinItsVersion(t *testing.T) {
	for seed := range uint64(6) {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			dice := rand.New(rand.NewPCG(seed, 0))
			checked := 0
			for round := range 6 {
				n.Do("mkdir -p /p0; mkdir -p /p1; mkdir -p /p2; mkdir -p /p3")
				if round%2 == 1 {
					Checkpoint() // The next writes meet nodes that are not in memory.
				}
				before := n.Latest()
				writes := map[string]*api.Write{}
				var calls []*Call
				for i := range 1 + dice.IntN(600) {
					if dice.IntN(150) == 0 {
						time.Sleep(20 * time.Millisecond) // New writes now meet those that have waited.
					}
					who := fmt.Sprint("w", round, "-", i)
					writes[who] = randomWrite(dice, who)
					calls = append(calls, n.SendRequest(&commit.Request{Write: writes[who], Who: who}))
				}
				for _, call := range calls {
					if call.Outcome().GetVersion() == 0 {
						t.Fatalf("seed %d: a write ended with {%v}", seed, call.Outcome())
					}
				}
				root := before.Root
				for _, made := range n.Latest().Since(before.Number) {
					root = replayAndCompare(t, n.Reader(), root, made, writes)
					checked += len(made.Changes)
				}
			}
			if checked < 100 {
				t.Errorf("seed %d: only %d changes were checked", seed, checked)
			}
		})
	}
}

func randomWrite(dice *rand.Rand, tag string) *api.Write {
	project := fmt.Sprint("/p", dice.IntN(4))
	path := func() string {
		if dice.IntN(30) == 0 {
			project = fmt.Sprint("/p", dice.IntN(4))
		}
		p := project
		for range 1 + dice.IntN(3) {
			p += "/" + string(rune('a'+dice.IntN(3)))
		}
		return p
	}
	op := func() string {
		switch k := dice.IntN(100); {
		case k < 12:
			return fmt.Sprintf("put %s %s", path(), tag)
		case k < 27:
			return fmt.Sprintf("put %s %s -replace -trash", path(), tag)
		case k < 47:
			return fmt.Sprintf("patch %s %s -append -create", path(), tag)
		case k < 60:
			return "mkdir -p " + path()
		case k < 74:
			return fmt.Sprintf("mv %s %s -replace", path(), path())
		case k < 80:
			return fmt.Sprintf("cp %s %s -replace -force", path(), path())
		case k < 88:
			return "rm -trash " + path()
		case k < 92:
			return "rm -r -force " + path()
		case k < 99:
			return fmt.Sprintf("touch %s mtime=%d", path(), 1+dice.IntN(1000))
		}
		if dice.IntN(4) == 0 {
			return "cp / / -replace -force"
		}
		return fmt.Sprintf("cp %s %[1]s -replace -force", project)
	}
	text := op()
	for dice.IntN(5) == 0 {
		text += "; " + op()
	}
	if dice.IntN(25) == 0 {
		text += "; name " + tag
	}
	return Write("%s", text)
}

// replayAndCompare returns the tree after a commit.
func replayAndCompare(t *testing.T, r namespace.Reader, root *namespace.Entry, c *commitlog.Commit, writes map[string]*api.Write) *namespace.Entry {
	t.Helper()
	e := namespace.NewEditor(r, root)
	e.Begin(c.Number, c.TimeMs)
	left := map[string]*namespace.Entry{} // This is the tree just after each write.
	for i := range c.Changes {
		if _, err := e.Replay(&c.Changes[i]); err != nil {
			t.Fatal(err)
		}
		left[c.Changes[i].Who] = e.Freeze()
	}
	end := e.Freeze()
	for _, change := range c.Changes {
		ops := writes[change.Who].GetOps()
		paths := []string{change.Path}
		if change.Type == namespace.Move {
			paths = append(paths, change.From)
		}
		for _, path := range paths {
			if !stillShows(t, r, left[change.Who], end, path, c.Number) {
				t.Fatalf("version %d does not show what %v left at %s", c.Number, ops, path)
			}
		}
		if ops[len(ops)-1].GetNameVersion() != nil && !maps.Equal(contents(t, r, left[change.Who]), contents(t, r, end)) {
			t.Fatalf("version %d is not the tree that %v named", c.Number, ops)
		}
	}
	return end
}

// stillShows reports whether end has at path what left has. An entry that the version did not attach may have grown since.
func stillShows(t *testing.T, r namespace.Reader, left, end *namespace.Entry, path string, version uint64) bool {
	was, errWas := r.Lookup(left, path)
	is, errIs := r.Lookup(end, path)
	switch {
	case errWas != nil || errIs != nil:
		return namespace.Absent(errWas) && namespace.Absent(errIs)
	case was.PathAttached == version:
		return maps.Equal(contents(t, r, was.Entry), contents(t, r, is.Entry))
	}
	return is.PathAttached == was.PathAttached && strings.HasPrefix(dataOf(t, r, is.Entry), dataOf(t, r, was.Entry))
}

// contents describes an entry, and all that is beneath it.
func contents(t *testing.T, r namespace.Reader, top *namespace.Entry) map[string]string {
	describe := func(e *namespace.Entry) string { return fmt.Sprint(e.Form, e.Mtime, e.Attached, dataOf(t, r, e)) }
	all := map[string]string{"": describe(top)}
	if !top.IsDir() {
		return all
	}
	for e, err := range r.List(top, namespace.Listing{Recursive: true}) {
		if err != nil {
			t.Fatal(err)
		}
		all[e.Name] = describe(e.Entry)
	}
	return all
}

func dataOf(t *testing.T, r namespace.Reader, e *namespace.Entry) string {
	data, err := r.Data(e)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestAFileThatAHundredClientsAppendToIsReplacedWithinAFewCommits(t *testing.T) {
	for _, text := range []string{
		"put /run/log -replace", "put /run/log -replace -force; patch /run/log fresh", "mv /run /done", "rm /run/log; put /run/log; name now",
	} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			n.Do("mkdir /run; put /run/log")
			var appenders sync.WaitGroup
			for range 100 {
				appenders.Go(func() {
					for range 20 {
						n.Send(Write("patch /run/log x -append")).Outcome()
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
			sent := n.Latest().Number
			if commits := n.Do("%s", text) - sent; commits > 4 {
				t.Errorf("%q took %d commits", text, commits)
			}
			appenders.Wait()
			if commits := n.Committer.Commits.Load(); commits > 30 {
				t.Errorf("%q: 20 appends by each client took %d commits", text, commits)
			}
		})
	}
}

func TestWritesThatWaitGoInOrderAndHoldUpNoOthers(t *testing.T) {
	for _, text := range []string{"put /hot %d -replace", "put /hot %[1]d -replace; name v%[1]d"} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{MaxBatch: 64})
			n.Do("put /hot; put /other")
			var calls []*Call
			for i := range 200 {
				calls = append(calls, n.Send(Write(text, i)))
				time.Sleep(2 * time.Millisecond)
			}
			// The second of these has to wait too, but only for the first.
			sent := n.Latest().Number
			for _, call := range []*Call{n.Send(Write("put /other 1 -replace")), n.Send(Write("put /other 2 -replace"))} {
				if commits := call.Outcome().GetVersion() - sent; commits > 6 {
					t.Errorf("%q: a write of another file took %d commits", text, commits)
				}
			}
			// Those of one batch are concurrent, and may go in any order.
			const batch = 16
			for i, call := range calls {
				wantCode(t, call, api.Code_OK)
				if i >= batch && call.Outcome().GetVersion() <= calls[i-batch].Outcome().GetVersion() {
					t.Fatalf("%q: write %d overtook write %d", text, i, i-batch)
				}
			}
		})
	}
}

func TestARepeatOfAWriteThatWaitsIsAppliedOnce(t *testing.T) {
	for _, text := range []string{"patch /f x -append", "patch /f x -append; name v"} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{Cadence: time.Second})
			n.Do("put /f")
			n.Send(Write("put /f 1 -replace"))
			w := Write("guard / seen=1; put /g -replace; %s", text)
			calls := []*Call{n.Send(w), n.Send(w)}
			time.Sleep(1500 * time.Millisecond)
			for _, call := range append(calls, n.Send(w)) {
				wantCode(t, call, api.Code_OK)
			}
			file, err := n.Reader().Lookup(n.Latest().Root, "/f")
			if err != nil || dataOf(t, n.Reader(), file.Entry) != "1x" {
				t.Errorf("%q: the file is %+v (%v)", text, file.Entry, err)
			}
		})
	}
}

func TestTooManyWritesThatWaitAreShed(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{MaxQueue: 1 << 20})
		var calls []*Call
		for range 600 {
			calls = append(calls, n.Send(Write("put /hot %01000d -replace", 0)))
			time.Sleep(time.Millisecond)
		}
		codes := map[api.Code]int{}
		for _, call := range calls {
			codes[call.Code()]++
		}
		if len(codes) != 2 || codes[api.Code_OK] < 100 || codes[api.Code_OVERLOADED] < 100 {
			t.Errorf("the writes ended with %v", codes)
		}
	})
}

// Such a restore names no path, so only the trash knows where it acts.
func TestARestoreToWhereAnItemWasWaitsLikeAnyOtherWrite(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f old")
		id := trash.ID{Version: n.Do("put /f new -replace -trash")}
		Checkpoint()
		s := n.Latest()
		item, err := n.Log.TrashReader(t.Context()).Get(s.Trash, id)
		if err != nil {
			t.Fatal(err)
		}
		n.Do("put /pace")
		remove := n.Send(Write("rm /f"))
		restore := n.SendRequest(&commit.Request{
			Write:     WriteOf(&api.Op{Op: &api.Op_RestoreTrash{RestoreTrash: &api.RestoreTrash{Id: id.String()}}}),
			Externals: []*commit.ExternalSubtree{{Entry: item.Entry.Append(nil)}},
		})
		wantCode(t, restore, api.Code_OK)
		if restore.Outcome().GetVersion() <= remove.Outcome().GetVersion() {
			t.Errorf("the version of the removal, %d, shows the restored file", remove.Outcome().GetVersion())
		}
	})
}

func TestAWriterWithNoFingerprintStillLearnsOfAPatchBehindItsOwn(t *testing.T) {
	for _, followed := range []bool{false, true} {
		simulate(t, func(t *testing.T, c *Cluster) {
			n := c.Lead("a", commit.Options{})
			blind := func(base uint64) *api.Write {
				w := Write("guard / seen=1; patch /f mine base=%d; mkdir -p /d", base)
				w.GetOps()[1].GetPatch().NoFingerprint = true
				return w
			}
			first := n.Send(blind(n.Do("put /f; mkdir /d")))
			if followed {
				other := n.Send(Write("patch /f your; mkdir -p /d"))
				if other.Outcome().GetVersion() != first.Outcome().GetVersion() {
					t.Fatal("the two patches were meant to share a commit")
				}
			}
			next := n.Send(blind(first.Outcome().GetPatched().GetBase())).Outcome().GetPatched()
			if next.GetTrashed() != followed || next.GetBaseContent() != 0 {
				t.Errorf("with another's patch %v, the next save got {%v}", followed, next)
			}
		})
	}
}
