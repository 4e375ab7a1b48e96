package commit_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/engine/commit"
	. "github.com/coppicefs/coppice/internal/engine/commit/committest"
	"github.com/coppicefs/coppice/internal/engine/commitlog"
)

// Packs that a tail needs are hidden, and servers start and commit without them. Whatever they answer
// meanwhile must be what that version holds once the packs are back, and then checkpoints must go on.
func TestServersThatStartWithoutSomePacksGiveNoWrongAnswer(t *testing.T) {
	for seed := range 5 + *damageSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			dice := rand.New(rand.NewPCG(seed, 0))
			withFanout(t, 4<<dice.IntN(2))
			simulate(t, func(t *testing.T, c *Cluster) { startWithoutPacks(t, c, dice) })
		})
	}
}

func startWithoutPacks(t *testing.T, c *Cluster, dice *rand.Rand) {
	const dirs, names = 4, 60
	path := func(i int) string { return fmt.Sprintf("/%d/%02d", i/names, i%names) }
	forms := []string{
		"put %[1]s x", "put %[1]s xy -replace -trash", "patch %[1]s more -append", "mkdir -p %[1]s/sub",
		"rm %[1]s -trash", "rm -r %[1]s -force", "mv %s %s -replace", "cp %s %s -replace",
	}
	write := func(n *Node, count int) {
		var calls []*Call
		for range count {
			w := Write(forms[dice.IntN(len(forms))], path(dice.IntN(dirs*names)), path(dice.IntN(dirs*names)))
			w.Since = n.Latest().Number
			calls = append(calls, n.Send(w))
		}
		for _, call := range calls {
			call.Outcome()
		}
	}
	a := c.Lead("a", commit.Options{})
	a.Do("mkdir /0; mkdir /1; mkdir /2; mkdir /3")
	var packs []commitlog.Pack
	for _, count := range []int{900, 60, 20, 5} {
		write(a, count)
		Checkpoint()
		packs = append(packs, a.Latest().Checkpoint.Packs...)
	}
	for range 3 {
		write(a, dice.IntN(200))
	}
	a.Kill()
	shows := map[block.PackID]func(){}
	for _, pack := range packs {
		if pack.ID.Kind != block.Catalog && shows[pack.ID] == nil && dice.IntN(3) == 0 {
			shows[pack.ID] = hide(t, c, pack.ID)
		}
	}

	options := commit.Options{CheckpointEvery: time.Second}
	nodes := []*Node{c.Lead("b", options), c.Start("c", options)}
	write(nodes[0], 50)
	states := []*commitlog.State{nodes[0].Latest(), nodes[1].Latest()}
	for _, show := range shows {
		show()
	}
	Pass(2 * time.Minute)
	for i, n := range nodes {
		got := states[i]
		want, err := n.Replica.Resolve(t.Context(), &api.At{Which: &api.At_Number{Number: got.Number}})
		if err != nil || want.Damage != nil {
			t.Fatalf("with the packs back, version %d is %+v (%v)", got.Number, want, err)
		}
		for j := range dirs * names {
			wantSameUnlessMissing(t, n.Reader(), &got.Version, want, path(j))
		}
		wantSameUnlessMissing(t, n.Reader(), &got.Version, want, "/")
	}
	version := nodes[0].Do("put /last")
	Checkpoint()
	if s := nodes[1].Latest(); s.Base < version {
		t.Errorf("version %d is in no checkpoint: %v", version, s.Damage)
	}
}

func wantSameUnlessMissing(t *testing.T, r namespace.Reader, got, want *commitlog.Version, path string) {
	t.Helper()
	g, err := r.Lookup(got.Root, path)
	if errors.Is(err, block.ErrMissing) {
		return
	}
	w, wantErr := r.Lookup(want.Root, path)
	if api.CodeOf(err) != api.CodeOf(wantErr) || err == nil && !proto.Equal(g.Describe(""), w.Describe("")) {
		t.Errorf("%s is %+v (%v), want %+v (%v)", path, g.Entry, err, w.Entry, wantErr)
	}
}
