package commit_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
)

var damageSeeds = flag.Uint64("damage-seeds", 0, "how many more seeds TestWritesAroundADamagedNodeCanBeReplayed tries")

// One node of a directory is damaged, and no server has a copy. Whatever is then accepted, before and during checkpoints, must be replayable.
func TestWritesAroundADamagedNodeCanBeReplayed(t *testing.T) {
	seeds := []uint64{13635, 19016} // Of the first 19,000 or so, only these empty a node that the committer did not, beside the damaged one.
	for seed := range *damageSeeds {
		seeds = append(seeds, seed)
	}
	defer func(old *btree.Format[*namespace.Entry]) { namespace.Format = old }(namespace.Format)
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			fanout := 4 << dice.IntN(2)
			namespace.Format = namespace.NewFormat(fanout)
			simulate(t, func(t *testing.T, c *Cluster) { writeAroundDamage(t, c, dice, 8+dice.IntN(20*fanout)) })
		})
	}
}

func writeAroundDamage(t *testing.T, c *Cluster, dice *rand.Rand, names int) {
	// Each run puts or removes neighbouring names, one to a write, so that leaves empty and split.
	runs := func(n *Node, count int) {
		for range count {
			verb, from := []string{"put", "rm"}[dice.IntN(2)], dice.IntN(names)
			var calls []*Call
			for i := range 1 + dice.IntN(20) {
				w := Write("%s /d/%04d", verb, from+i)
				w.Since = n.Latest().Number
				calls = append(calls, n.Send(w))
			}
			for _, call := range calls {
				call.Outcome()
			}
		}
	}
	a := c.Lead("a", commit.Options{})
	a.Do("mkdir /d; %s", eachName("put", 0, names))
	for range 1 + dice.IntN(3) {
		runs(a, dice.IntN(3))
		Checkpoint()
	}
	dir, err := a.Reader().Lookup(a.Latest().Root, "/d")
	if err != nil {
		t.Fatal(err)
	}
	var refs []*block.Ref
	for trees := []btree.Tree[*namespace.Entry]{dir.Children}; len(trees) > 0 && !trees[0].Empty(); trees = trees[1:] {
		node, err := a.Reader().Root(trees[0])
		if err != nil {
			t.Fatal(err)
		}
		refs = append(refs, trees[0].Ref())
		trees = append(trees, node.Children...)
	}
	if len(refs) == 0 {
		return
	}
	c.Flip(refs[dice.IntN(len(refs))])
	a.Kill()

	b := c.Lead("b", commit.Options{})
	for round := range 4 {
		stop := b.StopAt(commit.BeforeAnnounce)
		runs(b, 1+dice.IntN(4))
		b.Do("put /before%d", round)
		stop.Await()
		runs(b, 1+dice.IntN(4))
		stop.Release()
		Pass(time.Second)
		version := b.Do("put /after%d", round)
		Checkpoint()
		if s := b.Latest(); s.Base < version {
			t.Fatalf("version %d is in no checkpoint: {%v}", version, b.Committer.DescribeCheckpoints(s))
		}
	}
	runs(b, 3)
	b.Kill()
	restarted := c.Lead("c", commit.Options{})
	if damage := restarted.Latest().Damage; damage != nil {
		t.Errorf("a write that did not need the node has been skipped: %v", damage)
	}
	restarted.Do("put /restarted")
}

// eachName returns one operation for each of some names in /d.
func eachName(verb string, from, to int) string {
	var ops []string
	for i := from; i < to; i++ {
		ops = append(ops, fmt.Sprintf("%s /d/%04d", verb, i))
	}
	return strings.Join(ops, ";")
}
