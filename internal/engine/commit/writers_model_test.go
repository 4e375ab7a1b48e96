package commit_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// putBack copies a file of an earlier version over one of the tree.
func (c *claimant) putBack(v *commitlog.State, from, to string) api.Code {
	found, err := c.node.Reader().Lookup(v.Root, from)
	if err != nil {
		c.t.Fatal(err)
	}
	op := optest.Parse(fmt.Sprintf("cp %s %s -replace -force", from, to))
	op.GetCopy().At = &api.At{Which: &api.At_Number{Number: v.Number}}
	w := WriteOf(op)
	w.Fence = c.fence
	w.Since = c.node.Replica.Current().Number
	source := &commit.ExternalSubtree{Version: v.Number, Base: v.Base, Entry: found.Append(nil)}
	return c.node.SendRequest(&commit.Request{Write: w, Externals: []*commit.ExternalSubtree{source}}).Code()
}

func TestARestoreOfAnothersPartIsNotMadeWholeByAMarkThatOverlapped(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f half")
		first, second := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
		first.want(api.Code_OK, mark(&api.Mark{Path: "/f"}))
		part := n.Latest()
		second.want(api.Code_OK, mark(&api.Mark{Path: "/f"}))
		first.want(api.Code_OK, optest.Parse("patch /f rest -append"), mark(&api.Mark{Finish: true}))
		if code := second.putBack(part, "/f", "/f"); code != api.Code_OK {
			t.Fatal(code)
		}
		second.want(api.Code_OK, mark(&api.Mark{Finish: true}))
		wantUnfinished(t, n, "/f", true)
	})
}

func TestAForcedRewriteKeepsItsSendersMark(t *testing.T) {
	simulate(t, func(t *testing.T, c *Cluster) {
		n := c.Lead("a", commit.Options{})
		n.Do("put /f")
		first, second := newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)
		first.want(api.Code_OK, mark(&api.Mark{Path: "/f"}))
		second.want(api.Code_OK, mark(&api.Mark{Path: "/f"}))
		second.want(api.Code_OK, optest.Parse("put /f half -replace -force"))
		first.want(api.Code_OK, mark(&api.Mark{Finish: true}))
		wantUnfinished(t, n, "/f", true)
		first.want(api.Code_BUSY, optest.Parse("rm /f"))
		second.want(api.Code_OK, mark(&api.Mark{Finish: true}))
		wantUnfinished(t, n, "/f", false)
		first.end()
		second.end()
		wantNoClaims(t, n)
	})
}

// modelFile knows by name the writers that a file only counts. A writer is named by the step that set its mark.
type modelFile struct {
	attached int   // This step put the file at its path.
	live     []int // These writers have it marked.
	dead     int   // So many others have not finished it, and never will.
}

func TestAFileCountsJustTheWritersWhoHaveNotFinishedIt(t *testing.T) {
	for seed := range uint64(20) {
		simulate(t, func(t *testing.T, c *Cluster) { followWriters(t, c.Lead("a", commit.Options{}), seed) })
	}
}

func followWriters(t *testing.T, n *Node, seed uint64) {
	type past struct {
		state *commitlog.State
		files map[string]modelFile
	}
	var history []past
	rng := rand.New(rand.NewPCG(seed, 0))
	paths := []string{"/f", "/g"}
	n.Do("put /f; put /g")
	files := map[string]modelFile{"/f": {}, "/g": {}}
	clients := []*claimant{newClaimant(t, n, "one", 60), newClaimant(t, n, "two", 60)}
	owners := map[int]*claimant{}

	for step := 1; step <= 150; step++ {
		history = append(history, past{n.Latest(), maps.Clone(files)})
		i := rng.IntN(len(paths))
		path, other, sender := paths[i], paths[1-i], clients[rng.IntN(len(clients))]
		file := files[path]
		own := slices.DeleteFunc(slices.Clone(file.live), func(writer int) bool { return owners[writer] != sender })
		switch choice := rng.IntN(20); {
		case choice < 5 && len(file.live) < 3:
			resume := rng.IntN(3) == 0
			sender.want(api.Code_OK, mark(&api.Mark{Claim: uint64(step), Path: path, Resume: resume}))
			owners[step] = sender
			file.live = append(slices.Clone(file.live), step)
			if resume {
				file.dead = 0
			}
		case choice < 10 && len(file.live) > 0:
			writer, abandon := file.live[rng.IntN(len(file.live))], rng.IntN(4) == 0
			owners[writer].want(api.Code_OK, mark(&api.Mark{Claim: uint64(writer), Finish: true, Abandon: abandon}))
			file.live = slices.DeleteFunc(slices.Clone(file.live), func(w int) bool { return w == writer })
			if abandon {
				file.dead++
			}
		case choice == 10:
			sender.want(api.Code_OK, optest.Ops("mv %s /aside; mv %s %[1]s; mv /aside %[2]s", path, other)...)
			file, files[other] = files[other], modelFile{step, file.live, file.dead}
			file.attached = step
		case choice == 11:
			sender.want(api.Code_OK, optest.Ops("put %s -replace -force", path)...)
			file = modelFile{step, own, 0}
		default:
			from, then := path, history[max(0, len(history)-1-rng.IntN(8))]
			if rng.IntN(4) == 0 {
				from = other
			}
			if code := sender.putBack(then.state, from, path); code != api.Code_OK {
				t.Fatal(code)
			}
			source := then.files[from]
			same := from == path && source.attached == file.attached
			file = modelFile{step, own, source.dead}
			for _, writer := range source.live {
				if !same || !slices.Contains(file.live, writer) {
					file.dead++
				}
			}
		}
		files[path] = file

		for path, file := range files {
			found, err := n.Reader().Lookup(n.Latest().Root, path)
			if err != nil {
				t.Fatal(err)
			}
			if want := len(file.live) + file.dead; found.Writers() != uint64(want) {
				t.Errorf("seed %d, step %d: %s counts %d writers, want %d", seed, step, path, found.Writers(), want)
				return
			}
		}
	}
}
