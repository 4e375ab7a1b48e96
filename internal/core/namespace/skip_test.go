package namespace_test

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

var skipSeeds = flag.Int("skip-seeds", 15, "how many trees TestSkippingGivesNoWrongAnswer damages")

// rotten is a Source in which one block in so many is damaged.
type rotten struct {
	block.Source
	oneIn uint8
}

func (r rotten) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Pack.Kind == block.Nodes && ref.Hash[0]%r.oneIn == 0 {
		return nil, ref.Corrupt("rotten")
	}
	return r.Source.Load(ref, decode)
}

// flickering is a Source that hides any block now and then, as long as it has dice.
type flickering struct {
	block.Source
	dice *rand.Rand
}

func (f *flickering) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if f.dice != nil && f.dice.IntN(8) == 0 {
		return nil, ref.Missing()
	}
	return f.Source.Load(ref, decode)
}

// corrupt also counts as such a block that is missing.
func corrupt(err error) bool { return block.Unreadable(err) }

// skipDirs are where drawSkipOp acts. Most names go to the first few, which so get inner nodes and insert buffers.
var skipDirs = []string{"/a", "/b", "/a/01", "/a/01/02", "/b/03", ""}

func drawSkipPath(rng *rand.Rand) string {
	dir := rng.IntN(1 + rng.IntN(len(skipDirs)))
	return fmt.Sprintf("%s/%02d", skipDirs[dir], rng.IntN(60/(1+dir*dir)+4))
}

func drawSkipOp(rng *rand.Rand) *api.Op {
	forms := []string{
		"put %[1]s x", "put %[1]s xy -replace", "put %[1]s xyz -replace", "patch %[1]s more -append", "touch %[1]s mtime=7",
		"mkdir %[1]s", "mkdir -p %[1]s/01/02", "rm %[1]s", "rm %[1]s", "rm -r %[1]s -force", "mv %s %s -replace", "mv %s %s", "cp %s %s -replace",
	}
	return optest.Parse(fmt.Sprintf(forms[rng.IntN(len(forms))], drawSkipPath(rng), drawSkipPath(rng)))
}

func picture(e *namespace.Entry) string {
	if e == nil {
		return "nothing"
	}
	return fmt.Sprint(e.Form, e.Mode, e.Moved, e.Arrived, e.Mtime, e.Changed, e.Attached, e.Totals())
}

// wantSameUntilDamage checks that got yields what want does, unless it stops short and reports damage.
func wantSameUntilDamage[T any](t *testing.T, got, want iter.Seq2[T, error], show func(T) string) {
	t.Helper()
	var rest []string
	for item, err := range want {
		must(t, err)
		rest = append(rest, show(item))
	}
	for item, err := range got {
		if corrupt(err) {
			return
		}
		must(t, err)
		if len(rest) == 0 || show(item) != rest[0] {
			t.Fatalf("got %s, want the first of %q", show(item), rest)
		}
		rest = rest[1:]
	}
	if len(rest) > 0 {
		t.Fatalf("%q are left out in silence", rest)
	}
}

// Two servers follow one log, and only one can read every block. Either may commit.
// Whatever the other answers must be what the first does, or else that there is damage.
func TestSkippingGivesNoWrongAnswer(t *testing.T) {
	var skipped, answered int
	for seed := range uint64(*skipSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 0))
			h := drawSkipHistory(t, rng)
			p := newSkipper(t, h, rotten{h.blocks, uint8(4 + rng.IntN(20))})
			for range 120 {
				p.step(drawSkipOp(rng), rng.IntN(3) == 0)
			}
			p.checkWritingOut()
			skipped += p.skipped
			answered += p.answered
		})
	}
	if skipped < *skipSeeds || answered < 1000**skipSeeds {
		t.Errorf("only %d changes were skipped, and %d lookups answered after one", skipped, answered)
	}
}

// A server that lacks blocks makes a checkpoint with placeholders, and goes on committing. Then the blocks come back.
func TestPlaceholdersGiveWayToExactlyWhatWasSkipped(t *testing.T) {
	recalled := 0
	for seed := range uint64(*skipSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 2))
			h := drawSkipHistory(t, rng)
			last := h.checkpoints
			p := newSkipper(t, h, rottenUntil{rotten{h.blocks, uint8(4 + rng.IntN(20))}, last})
			for range 60 {
				p.step(drawSkipOp(rng), false)
			}
			kept, damaged := h.Freeze(), p.Freeze()
			var meanwhile []namespace.Effect // These are committed while the checkpoint is written.
			for range 20 {
				meanwhile = append(meanwhile, p.commitOnBoth(drawSkipOp(rng)))
			}
			p.Reset(p.withPlaceholders(damaged))
			for i, effect := range meanwhile {
				if version := h.version - uint64(len(meanwhile)-1-i); effect.Type != 0 {
					p.Begin(version, int64(version)*1000)
					_, err := p.Replay(&effect.Change)
					must(t, err)
				}
			}
			for range 200 {
				p.commitOnBoth(drawSkipOp(rng))
				if rng.IntN(20) == 0 {
					p.Reset(p.withPlaceholders(p.Freeze()))
				}
			}
			p.step(drawSkipOp(rng), true)

			recall := func(p *btree.Placeholder) (*namespace.Entry, error) {
				recalled++
				found, err := h.Lookup(kept, p.Path)
				return found.Entry, err
			}
			wantRefilled(t, h, p.Freeze(), h.Freeze(), recall)
		})
	}
	if recalled < *skipSeeds {
		t.Errorf("only %d placeholders were recalled", recalled)
	}
}

// rottenUntil spares the packs after a number.
type rottenUntil struct {
	rotten
	last uint64
}

func (r rottenUntil) Load(ref *block.Ref, decode block.Decoder) (any, error) {
	if ref.Pack.Number > r.last {
		return r.Source.Load(ref, decode)
	}
	return r.rotten.Load(ref, decode)
}

// commitOnBoth makes one version, with op if the skipper can do that.
func (p *skipper) commitOnBoth(op *api.Op) namespace.Effect {
	p.h.next()
	p.Freeze()
	p.Begin(p.h.version, int64(p.h.version)*1000)
	if namespace.Check(op) != nil {
		return namespace.Effect{}
	}
	effect, err := p.Do(op)
	if err == nil {
		_, err = p.h.Do(op)
		must(p.t, err)
	}
	return effect
}

func (p *skipper) withPlaceholders(root *namespace.Entry) *namespace.Entry {
	placeholders := namespace.NewPlaceholders()
	placeholders.Add(root, 1, "/")
	p.h.checkpoints++
	w := block.NewWriter(block.PackID{Number: p.h.checkpoints}, p.h.blocks.Store)
	f := namespace.NewCheckpointer(p.Reader, w, w)
	f.Use(placeholders)
	stored, err := f.Checkpoint(root)
	must(p.t, err)
	w.Flush()
	return &stored
}

func wantRefilled(t *testing.T, h *history, got, want *namespace.Entry, recall namespace.Recall) {
	salvaged, err := h.Salvage(got, recall)
	must(t, err)
	have, all := h.list(salvaged.Entry, namespace.Listing{}), h.list(want, namespace.Listing{})
	if len(salvaged.Losses) > 0 || picture(salvaged.Entry) != picture(want) || len(have) != len(all) {
		t.Fatalf("a directory is %s without %v, want %s", picture(salvaged.Entry), salvaged.Losses, picture(want))
	}
	for i, e := range have {
		if e.Name != all[i].Name || picture(e.Entry) != picture(all[i].Entry) {
			t.Fatalf("%s is %s, want %s as %s", e.Name, picture(e.Entry), all[i].Name, picture(all[i].Entry))
		}
		if e.IsDir() {
			wantRefilled(t, h, e.Entry, all[i].Entry, recall)
		}
	}
}

func drawSkipHistory(t *testing.T, rng *rand.Rand) *history {
	h := newHistory(t, 4+2*rng.IntN(4))
	h.do("mkdir -p /a/01/02; mkdir -p /b/03")
	for i := range 400 {
		_, _ = h.apply(drawSkipOp(rng))
		if i%50 == 49 {
			h.next()
			h.checkpoint()
		}
	}
	return h
}

// A missing block may show at any moment, even between the failure of a change and its skip.
func TestSkippingGivesNoWrongAnswerIfBlocksComeAndGo(t *testing.T) {
	for seed := range uint64(*skipSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rng := rand.New(rand.NewPCG(seed, 1))
			h := drawSkipHistory(t, rng)
			store := &flickering{Source: h.blocks}
			p := newSkipper(t, h, store)
			p.replaying = func() func() {
				store.dice = rng
				return func() { store.dice = nil }
			}
			for range 40 {
				p.step(drawSkipOp(rng), rng.IntN(3) == 0)
			}
			p.checkWritingOut()
		})
	}
}

// skipper is a server that lacks some of the blocks of a history.
type skipper struct {
	namespace.Reader
	*namespace.Editor
	t                 *testing.T
	h                 *history
	skipped, answered int
	// If replaying is set, it is called before each replay, and blocks that could be read may then be missing.
	replaying func() (done func())
}

func newSkipper(t *testing.T, h *history, src block.Source) *skipper {
	p := &skipper{Reader: h.Reader, t: t, h: h}
	p.Source = src
	p.Editor = namespace.NewEditor(p.Reader, h.Freeze())
	return p
}

// step makes one version on both servers, and compares them.
func (p *skipper) step(op *api.Op, commits bool) {
	t, h := p.t, p.h
	wantBefore, gotBefore := h.next(), p.Freeze()
	p.Begin(h.version, int64(h.version)*1000)
	if namespace.Check(op) != nil {
		return
	}
	var refusal error
	if commits {
		_, refusal = p.Do(op)
	}
	if corrupt(refusal) {
		return
	}
	effect, err := h.Do(op)
	if commits && api.CodeOf(refusal) != api.CodeOf(err) {
		t.Fatalf("{%v} gives %v, want %v", op, refusal, err)
	}
	if !commits && err == nil && effect.Type != 0 {
		p.follow(effect)
	}

	want, got := h.Freeze(), p.Freeze()
	wantSameUntilDamage(t, p.Diff("/", gotBefore, got), h.Diff("/", wantBefore, want), func(d namespace.Difference) string {
		return d.Path + picture(d.Before) + picture(d.After)
	})
	for _, dir := range skipDirs {
		for i := range 64 {
			path := fmt.Sprintf("%s/%02d", dir, i)
			p.lookUp(got, want, path)
			if p.replaying == nil {
				p.wantSpared(gotBefore, got, path, effect.Change)
			}
		}
	}
	for _, path := range []string{"/", "/a", "/b"} {
		p.lookUp(got, want, path)
	}
}

func (p *skipper) follow(effect namespace.Effect) {
	if p.replaying != nil {
		defer p.replaying()()
	}
	displaced, err := p.Replay(&effect.Change)
	if corrupt(err) {
		p.skipped++
		displaced, err = p.Skip(&effect.Change, err)
	}
	must(p.t, err)
	if displaced.Totals() != effect.Displaced.Totals() && effect.Type != namespace.Update {
		p.t.Fatalf("%+v displaces %s, want %s", effect.Change, picture(displaced), picture(effect.Displaced))
	}
	if effect.Displaced != nil && displaced.Unknown() == nil && picture(displaced) != picture(effect.Displaced) {
		p.t.Fatalf("%+v displaces %s, want %s", effect.Change, picture(displaced), picture(effect.Displaced))
	}
}

func (p *skipper) lookUp(gotRoot, wantRoot *namespace.Entry, path string) {
	if got, want := p.Disturbs(path, true), p.h.Disturbs(path, true); got && !want {
		p.t.Fatalf("%s seems to have changed in this version", path)
	}
	got, err := p.Lookup(gotRoot, path)
	if corrupt(err) {
		return
	}
	p.answered += min(p.skipped, 1)
	want, wantErr := p.h.Lookup(wantRoot, path)
	if api.CodeOf(err) != api.CodeOf(wantErr) || picture(got.Entry) != picture(want.Entry) {
		p.t.Fatalf("%s is %s (%v), want %s (%v)", path, picture(got.Entry), err, picture(want.Entry), wantErr)
	}
	if err != nil || !got.IsDir() {
		return
	}
	for _, l := range []namespace.Listing{{}, {After: "30"}} {
		wantSameUntilDamage(p.t, p.List(got.Entry, l), p.h.List(want.Entry, l), func(e namespace.Named) string { return e.Name + picture(e.Entry) })
	}
}

// wantSpared checks that a change has not made an entry unknown that it did not touch.
func (p *skipper) wantSpared(before, after *namespace.Entry, path string, c namespace.Change) {
	if c.Type != 0 && api.Within(path, c.Path) || c.From != "" && api.Within(path, c.From) {
		return
	}
	_, was := p.Lookup(before, path)
	if _, err := p.Lookup(after, path); was == nil && err != nil {
		p.t.Fatalf("after %+v, %s gives %v", c, path, err)
	}
}

// checkWritingOut checks that nothing unknown can be checkpointed, and that a salvage brings back nothing stale.
func (p *skipper) checkWritingOut() {
	for _, path := range append([]string{"/"}, skipDirs[:5]...) {
		dir, err := p.Lookup(p.Freeze(), path)
		if err != nil || !dir.IsDir() {
			continue
		}
		p.h.checkpoints++
		w := block.NewWriter(block.PackID{Number: p.h.checkpoints}, func(block.PackID, []byte) {})
		_, err = namespace.NewCheckpointer(p.Reader, w, w).Checkpoint(dir.Entry)
		if _, why := dir.FindUnknown(path); corrupt(err) != corrupt(why) {
			p.t.Fatalf("a checkpoint of %s gives %v, and what is unknown there is %v", path, err, why)
		}
		saved, err := p.Salvage(dir.Entry, nil)
		must(p.t, err)
		salvaged := saved.Entry
		if _, why := salvaged.FindUnknown(path); why == nil {
			files := len(p.h.list(salvaged, namespace.Listing{}))
			salvaged = p.h.checkpointed(salvaged)
			if stored := len(p.h.list(salvaged, namespace.Listing{})); stored != files {
				p.t.Fatalf("a salvage of %s has %d entries, and %d once it is stored", path, files, stored)
			}
		}
		all := p.h.list(p.h.stat(path).Entry, namespace.Listing{})
		for _, e := range p.h.list(salvaged, namespace.Listing{}) {
			same := func(other namespace.Named) bool {
				return other.Name == e.Name && picture(other.Entry) == picture(e.Entry)
			}
			if !slices.ContainsFunc(all, same) {
				p.t.Fatalf("a salvage of %s has %s as %s", path, e.Name, picture(e.Entry))
			}
		}
	}
}
