package commitlog

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

func TestNarrowedCommitsGiveTheSameDirectory(t *testing.T) {
	blocks, narrowed := new(block.Memory), 0
	view := func(s *State, dir string) (entries []*api.Entry) {
		r := namespace.NewReader(blocks)
		found, err := r.Lookup(s.Root, dir)
		if err != nil {
			return nil
		}
		entries = append(entries, found.Describe(fmt.Sprint(found.PathAttached, found.PathMoved)))
		for e := range r.List(found.Entry, namespace.Listing{Recursive: true}) {
			entries = append(entries, e.Describe(e.Name))
		}
		return entries
	}
	for seed := range uint64(1000) {
		rng := rand.New(rand.NewPCG(seed, 0))
		path := func(dir string) string {
			for range 1 + rng.IntN(3) {
				dir += "/" + string(rune('a'+rng.IntN(2)))
			}
			return dir
		}
		whole := genesis().state()
		for range 4 {
			start, d := whole, NewDraft(blocks, whole)
			c := &Commit{ID: ID{Number: whole.Number + 1}, Parent: whole.Head, TimeMs: int64(whole.Number) * 1000,
				Checkpoint: whole.Checkpoint}
			_ = d.Begin(c)
			for range 25 {
				near := []string{"", path(""), path("")}[rng.IntN(3)]
				form := []string{"mkdir %s -p", "mkdir %s -p", "put %s/f x", "rm %s -r -force", "touch %s mtime=5",
					"mv %s " + path(near), "cp %s " + path(near)}[rng.IntN(7)]
				if effect, err := d.Tree.Do(optest.Parse(fmt.Sprintf(form, path(near)))); err == nil {
					_ = d.Record(effect, "")
				}
			}
			d.End()
			whole = d.Freeze()

			if seed%2 == 0 {
				var err error
				if c, err = skimCommit(string(c.Seal(0))); err != nil {
					t.Fatal(err)
				}
			}
			dir := path("")
			commits, ok := interest{dir}.narrow([]*Commit{c})
			if !ok {
				continue
			}
			narrowed++
			part := NewDraft(blocks, start)
			if err := part.Replay(commits[0]); err != nil {
				t.Fatalf("seed %d, %s: %v", seed, dir, err)
			}
			if got, want := view(part.Freeze(), dir), view(whole, dir); !proto.Equal(&api.Page{Entries: got}, &api.Page{Entries: want}) {
				t.Fatalf("seed %d, %s: got %v, want %v", seed, dir, got, want)
			}
		}
	}
	if narrowed < 200 {
		t.Errorf("only %d commits could be narrowed, so little was tested", narrowed)
	}
}
