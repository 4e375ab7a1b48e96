package commit_test

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

var refSeeds = flag.Uint64("ref-seeds", 8, "how many histories TestRefsLeadToTheirEntries makes")

// refsIn returns the Ref of each entry of a version, by its path.
func refsIn(t *testing.T, n *Node, v *commitlog.Version) map[string]*api.Ref {
	t.Helper()
	root, _ := n.Reader().Identify(v.Root, "/")
	refs := map[string]*api.Ref{}
	for e, err := range n.Reader().List(v.Root, namespace.Listing{Recursive: true, Seed: root.Seed}) {
		if err != nil {
			t.Fatal(err)
		}
		refs["/"+e.Name] = &api.Ref{Id: e.ID[:], Path: "/" + e.Name, Version: v.Number}
	}
	return refs
}

// pathOf returns where a Ref's entry is among others, or "".
func pathOf(ref *api.Ref, among map[string]*api.Ref) string {
	for path, other := range among {
		if bytes.Equal(other.GetId(), ref.GetId()) {
			return path
		}
	}
	return ""
}

// writeFrom returns a write whose operations all have this base, and which asks to be described.
func writeFrom(base *api.Ref, format string, args ...any) *api.Write {
	w := Write(format, args...)
	w.Describe = true
	for _, op := range w.GetOps() {
		op.Base = base
	}
	return w
}

// Each round races moves, removals and writes by Ref. Then a server that has seen every move, and one that has just
// started and must read the history, look for Refs of any age.
func TestRefsLeadToTheirEntries(t *testing.T) {
	for seed := range *refSeeds {
		simulate(t, func(t *testing.T, c *Cluster) {
			n, rng := c.Lead("a", commit.Options{}), rand.New(rand.NewPCG(seed, 0))
			var old []*api.Ref
			followed := 0
			for round := range 30 {
				n.Do("mkdir -p /d%d/e/f; put /d%[1]d/e/f/g", round)
				refs := refsIn(t, n, &n.Latest().Version)
				old = append(old, raceRefs(t, n, rng, refs)...)
				if rng.IntN(2) == 0 {
					Checkpoint()
				}
				if round%6 == 5 {
					followed += checkLocate(t, n, old) + checkLocate(t, c.Start(fmt.Sprint(round), commit.Options{}), old)
				}
			}
			if followed < 100 {
				t.Errorf("seed %d: only %d refs had moved, so little was tested", seed, followed)
			}
		})
	}
}

// raceRefs returns the Refs that it wrote by.
func raceRefs(t *testing.T, n *Node, rng *rand.Rand, refs map[string]*api.Ref) (used []*api.Ref) {
	paths := slices.Sorted(maps.Keys(refs))
	pick := func() string { return paths[rng.IntN(len(paths))] }
	var others, calls []*Call
	for range 6 {
		ops := []string{"mv %s %s/m -replace", "mv %s %s/m; mkdir -p %[1]s/e/f", "mv %s /t; mv %s %[1]s; mv /t %[2]s",
			"mv %s %s/n", "cp %s %s -replace -force"}[rng.IntN(5)]
		others = append(others, n.Send(Write(ops, pick(), pick())))
		if rng.IntN(3) == 0 {
			others[len(others)-1].Outcome()
		}
		used = append(used, refs[pick()])
		calls = append(calls, n.Send(writeFrom(used[len(used)-1], "touch / mtime=1")))
	}
	for _, call := range slices.Concat(others, calls) {
		call.Outcome()
	}
	for i, call := range calls {
		outcome := call.Outcome()
		v, err := n.Log.Open(t.Context(), n.Latest(), outcome.GetVersion(), nil, "/")
		if err != nil {
			t.Fatal(outcome, err)
		}
		want := pathOf(used[i], refsIn(t, n, v))
		if want == "" {
			wantCode(t, call, api.Code_STALE)
		} else if outcome.GetPath() != want || !bytes.Equal(outcome.GetEntry().GetId(), used[i].GetId()) {
			t.Fatalf("a write by {%v} gave {%v}, and the entry is at %s", used[i], outcome, want)
		}
	}
	return used
}

// checkLocate returns how many of the Refs had moved.
func checkLocate(t *testing.T, n *Node, refs []*api.Ref) (moved int) {
	v := &n.Latest().Version
	now := refsIn(t, n, v)
	for _, ref := range refs {
		want := pathOf(ref, now)
		got, err := n.Replica.Locate(t.Context(), v, ref)
		if got != want || (want == "") != (api.CodeOf(err) == api.Code_STALE) {
			t.Fatalf("{%v} was found at %q, and is at %q: %v", ref, got, want, err)
		}
		if want != "" && want != ref.GetPath() {
			moved++
		}
	}
	return moved
}

// The directory is large enough to be divided by range, and the batch to be applied on several cores.
func TestEachAnswerOfADividedBatchHasTheEntryThatItsWriteLeft(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		const files, appends = 5000, 3
		n := c.Lead("a", commit.Options{})
		n.Do("mkdir -p /run/out")
		dir := refsIn(t, n, &n.Latest().Version)["/run/out"]
		var writes []*api.Write
		var calls []*Call
		send := func(w *api.Write) { writes, calls = append(writes, w), append(calls, n.Send(w)) }
		for i := range files {
			send(writeFrom(dir, "put /%d", i))
		}
		for i := 0; i < files; i += 10 {
			made := calls[i].Outcome()
			file := &api.Ref{Id: made.GetEntry().GetId(), Path: made.GetPath(), Version: made.GetVersion()}
			for range appends {
				send(writeFrom(file, "patch / x -append"))
			}
			send(writeFrom(dir, "mkdir /%d.d", i))
		}
		for _, call := range calls {
			wantCode(t, call, api.Code_OK)
		}
		refs := refsIn(t, n, &n.Latest().Version)
		n.Do("rm /run -r -force")
		Checkpoint()
		successor := c.Lead("b", commit.Options{})
		var repeats []*Call
		for _, w := range writes {
			repeats = append(repeats, successor.Send(w))
		}
		for i, call := range calls {
			o := call.Outcome()
			entry := o.GetEntry()
			rightID := len(entry.GetId()) == api.IDSize && bytes.Equal(entry.GetId(), refs[o.GetPath()].GetId())
			if !rightID || entry.GetSize() != o.GetPatched().GetSize() || entry.GetChanged() != o.GetVersion() {
				t.Fatalf("{%v} gave {%v}", writes[i], o)
			}
			if again := repeats[i].Outcome(); !proto.Equal(again, o) {
				t.Fatalf("a repeat gave {%v}, and the first attempt {%v}", again, o)
			}
		}
	})
}

func TestAWriteCannotReachAnotherEntryThroughABaseThatItHasMoved(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f old")
		file := refsIn(t, n, &n.Latest().Version)["/f"]
		w := writeFrom(file, "rm /")
		w.Ops = append(optest.Ops("mv /f /g; put /f new"), w.Ops...)
		wantCode(t, n.Send(w), api.Code_CONFLICT)
		wantCode(t, n.Send(writeFrom(file, "put / new -replace; patch / er -append")), api.Code_OK)

		guard := &api.Op{Op: &api.Op_Guard{Guard: &api.Guard{Path: "/f", Id: file.GetId()}}}
		wantCode(t, n.Send(WriteOf(guard)), api.Code_OK)
		n.Do("rm /f; put /f")
		wantCode(t, n.Send(WriteOf(guard)), api.Code_CONFLICT)
	})
}

// Otherwise its client would make a Ref that is true of no version.
func TestADescribedEntryStaysInPlaceForItsVersion(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		made := []*Call{n.Send(Write("mkdir -p /d/e")), n.Send(Write("mkdir /x"))} // The next commit waits its turn.
		wantCode(t, made[0], api.Code_OK)
		wantCode(t, made[1], api.Code_OK)
		look, move := n.Send(writeFrom(nil, "mkdir -p /d/e")), n.Send(Write("mv /d /x/d"))
		if look.Outcome().GetVersion() == move.Outcome().GetVersion() {
			t.Errorf("{%v} was moved in the same version", look.Outcome())
		}
	})
}

// A server follows a write's bases after it has checked the write.
func TestAWriteIsCheckedAgainWhereItsBaseHasBeenFollowedTo(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		name := "/" + strings.Repeat("a", api.MaxName)
		mkdir := WriteOf(&api.Op{Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: strings.Repeat(name, api.MaxPath/len(name)), Parents: true}}})
		mkdir.Describe = true
		deepest := n.Send(mkdir).Outcome()

		base := &api.Ref{Id: deepest.GetEntry().GetId(), Path: "/before", Version: deepest.GetVersion()}
		w := writeFrom(base, "mkdir %s", name)
		if err := commit.Check(w); err != nil {
			t.Fatal(err)
		}
		w.Ops[0].Base.Path = deepest.GetPath()
		answer := make(chan *api.Outcome, 1)
		n.Committer.Submit(&commit.Request{Write: w}, func(o *api.Outcome) { answer <- o })
		if code := (<-answer).GetError().GetCode(); code != api.Code_INVALID {
			t.Errorf("a path that is too long was answered with %v", code)
		}
	})
}
