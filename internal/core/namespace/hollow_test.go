package namespace_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// A replay that keeps emptied nodes and is then swept gives the committer's tree, and one that can be stored.
func TestASweptReplayEqualsTheOriginal(t *testing.T) {
	for seed := range uint64(4 * *skipSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			h := drawSkipHistory(t, rng)
			for range rng.IntN(100) { // The replay starts from a version that has dirty nodes, and must leave it alone.
				_, _ = h.apply(drawSkipOp(rng))
			}
			pictures := func(e *namespace.Entry) (all []string) {
				for _, e := range h.list(e, namespace.Listing{Recursive: true}) {
					all = append(all, fmt.Sprint(e.Name, picture(e.Entry), e.Children.Empty()))
				}
				return all
			}
			start := h.next()
			before := pictures(start)
			replay := namespace.NewEditor(h.Reader, start)
			replay.Begin(h.version, int64(h.version)*1000)
			replay.KeepEmptied()
			var got, want []*namespace.Entry
			for range 30 {
				ops := optest.Ops("cp /a /b -replace -force")
				for range rng.IntN(5) {
					dir, from := skipDirs[rng.IntN(3)], rng.IntN(60)
					for i := range rng.IntN(40) {
						ops = append(ops, optest.Parse(fmt.Sprintf("rm -r %s/%02d -force", dir, from+i)))
					}
				}
				for range rng.IntN(40) {
					ops = append(ops, drawSkipOp(rng))
				}
				for _, op := range ops[rng.IntN(min(len(ops), 4)):] {
					effect, err := h.apply(op)
					if err != nil || effect.Type == 0 {
						continue
					}
					displaced, err := replay.Replay(&effect.Change)
					must(t, err)
					if displaced != nil && displaced.IsDir() {
						got = append(got, displaced)
						want = append(want, effect.Displaced)
					}
				}
			}
			got = append(got, replay.Freeze())
			want = append(want, h.Freeze())
			namespace.Sweep(slices.Clone(got))
			for i := range got {
				all := pictures(want[i])
				if !slices.Equal(pictures(got[i]), all) || !slices.Equal(pictures(h.checkpointed(got[i])), all) {
					t.Fatalf("got %q, want %q", pictures(got[i]), all)
				}
			}
			if !slices.Equal(pictures(start), before) {
				t.Error("the version that the replay started from has changed")
			}
		})
	}
}
