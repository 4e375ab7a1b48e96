package namespace_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/codec"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/core/namespace/optest"
)

// trial runs the same operations on the model; on a tree of large nodes that is
// never checkpointed; and on one of tiny nodes that often is. A follower of that
// one replays its changes, after a trip through their encoding.
type trial struct {
	model                 *model
	plain, tiny, follower *history
	versions              []snapshot
}

type snapshot struct {
	model                 *model
	plain, tiny, follower *namespace.Entry
}

func TestAgreesWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tr := &trial{model: newModel(), plain: newHistory(t, 1000), tiny: newHistory(t, 2), follower: newHistory(t, 4)}
		for range rapid.IntRange(1, 25).Draw(t, "versions") {
			for range rapid.IntRange(1, 12).Draw(t, "operations") {
				tr.step(t, drawOp(t, tr.model))
			}
			for _, h := range []*history{tr.tiny, tr.follower} {
				if rapid.Bool().Draw(t, "checkpoint") {
					h.checkpoint()
				}
			}
			tr.versions = append(tr.versions, snapshot{tr.model.clone(), tr.plain.next(), tr.tiny.next(), tr.follower.next()})
			tr.model.version++
		}
		// Only now, so that an edit which reached back into an older version is caught.
		for _, v := range tr.versions {
			want := tr.plain.check(v.plain, v.model)
			for h, root := range map[*history]*namespace.Entry{tr.tiny: v.tiny, tr.follower: v.follower} {
				if got := h.check(root, v.model); !proto.Equal(got, want) {
					t.Fatalf("the trees differ:\n%v\n%v", got, want)
				}
			}
		}
		a, b := rapid.SampledFrom(tr.versions).Draw(t, "a"), rapid.SampledFrom(tr.versions).Draw(t, "b")
		tr.tiny.checkResuming(a.tiny, a.model, b.model.beneath("/"))
		tr.tiny.checkDiff(a.tiny, b.tiny, a.model, b.model)
		tr.plain.checkDiff(a.plain, b.plain, a.model, b.model)
	})
}

func (tr *trial) step(t *rapid.T, text string) {
	op := optest.Parse(text)
	want := tr.model.do(op)
	_, plainErr := tr.plain.apply(op)
	effect, tinyErr := tr.tiny.apply(op)
	t.Logf("v%d: %s: %v", tr.model.version, text, want)
	if api.CodeOf(plainErr) != want || api.CodeOf(tinyErr) != want {
		t.Fatalf("%s: got %v and %v, want %v", text, plainErr, tinyErr, want)
	}
	if effect.Type == 0 {
		return
	}
	var change namespace.Change
	in := codec.NewReader(string(effect.Append(nil)))
	change.Decode(in)
	must(t, in.Close())
	displaced, err := tr.follower.Replay(&change)
	if err != nil || displaced.Totals() != effect.Displaced.Totals() {
		t.Fatalf("replaying %s displaced %v, not %v: %v", text, displaced, effect.Displaced, err)
	}
}

// drawOp favours paths that exist, and new names just beneath them.
func drawOp(t *rapid.T, m *model) string {
	pick := func(options ...string) string { return rapid.SampledFrom(options).Draw(t, "choice") }
	old := func() string { return pick(append(m.beneath("/"), "/")...) }
	// "a" and "a.b" sort one way as names, and "a/x" and "a.b" the other way as strings.
	fresh := func() string {
		return api.Join(pick("/", old(), path.Dir(old())), pick("a", "a.b", "b", "c", "d", "e", "f", "a/b/c"))
	}
	anywhere := func() string { return pick(fresh(), old()) }
	seen := fmt.Sprint("seen=", rapid.Uint64Range(max(m.version, 4)-3, m.version).Draw(t, "seen"))
	words := []string{pick("put", "put", "mkdir", "mkdir", "mv", "mv", "cp", "rm", "touch", "quota", "guard", "patch", "patch")}
	switch words[0] {
	case "put":
		words = append(words, anywhere(), pick("", "x", strings.Repeat("long", 20), strings.Repeat("wide", 20)), pick("", "-replace"))
	case "patch":
		// Some of these make a file too long to stay Small, and some bring it back.
		words = append(words, pick(old(), old(), fresh()), pick("", "y", strings.Repeat("more", 20)), pick("", "-create"),
			pick("-append", "at=0", "at=30", "at=65530", "at=66000"), pick("", "", "", "size=0", "size=40", "size=67000"))
	case "mkdir":
		words = append(words, fresh(), pick("-p", ""))
	case "mv":
		words = append(words, pick(old(), anywhere()), anywhere(), pick("", "-replace"))
	case "cp":
		if len(m.items) > 60 {
			return "rm -r -force " + old()
		}
		words = append(words, pick(old(), anywhere()), anywhere(), pick("", "-replace"), pick("", "-force", seen))
	case "rm":
		words = append(words, pick(old(), anywhere()), pick("-r", ""), pick(seen, "-force", ""))
	case "touch":
		words = append(words, old(), "mtime=7")
	case "quota":
		words = append(words, old(), pick("entries=0", "entries=3", "entries=20"))
	case "guard":
		words = append(words, pick(old(), anywhere()), seen, pick("", "-unchanged"))
	}
	return strings.Join(words, " ")
}

// check compares a version with its model, and returns all that a client could see of it.
func (h *history) check(root *namespace.Entry, m *model) *api.Page {
	all, paths := append([]namespace.Named{{Entry: root}}, h.list(root, namespace.Listing{Recursive: true})...), append([]string{"/"}, m.beneath("/")...)
	if !slices.Equal(pathsOf("/", all), paths) {
		h.t.Fatalf("v%d holds %v, want %v", m.version, pathsOf("/", all), paths)
	}
	page := new(api.Page)
	for i, e := range all {
		data := h.read(e.Entry)
		described := e.Describe(e.Name)
		if got := (item{e.IsDir(), data, e.Mtime, described.GetQuota().GetEntries()}); got != m.items[paths[i]] {
			h.t.Fatalf("v%d: %s is %+v, want %+v", m.version, paths[i], got, m.items[paths[i]])
		}
		if want := m.totals(paths[i]); e.Totals() != want {
			h.t.Fatalf("v%d: %s has totals %+v, want %+v", m.version, paths[i], e.Totals(), want)
		}
		page.Entries = append(page.Entries, described)
	}
	return page
}

func (m *model) totals(dir string) (sum namespace.Totals) {
	for p, it := range m.items {
		switch {
		case !api.Within(p, dir):
		case it.dir:
			sum.Dirs++
		default:
			sum.Files, sum.Bytes = sum.Files+1, sum.Bytes+uint64(len(it.data))
		}
	}
	return sum
}

func pathsOf(dir string, entries []namespace.Named) (paths []string) {
	for _, e := range entries {
		paths = append(paths, api.Join(dir, e.Name))
	}
	return paths
}

// checkResuming resumes a listing after each of its own paths, and after others that it may lack.
func (h *history) checkResuming(root *namespace.Entry, m *model, others []string) {
	for _, after := range append(m.beneath("/"), others...) {
		for _, recursive := range []bool{true, path.Dir(after) != "/"} {
			want := slices.DeleteFunc(m.beneath("/"), func(p string) bool { return comparePaths(p, after) <= 0 || !recursive && path.Dir(p) != "/" })
			if got := pathsOf("/", h.list(root, namespace.Listing{After: after[1:], Recursive: recursive})); !slices.Equal(got, want) {
				h.t.Fatalf("after %s: got %v, want %v", after, got, want)
			}
		}
	}
}

func (h *history) checkDiff(before, after *namespace.Entry, a, b *model) {
	paths := slices.Concat([]string{"/"}, a.beneath("/"), b.beneath("/"))
	slices.SortFunc(paths, comparePaths)
	want := slices.DeleteFunc(slices.Compact(paths), func(p string) bool {
		x, inA := a.items[p]
		y, inB := b.items[p]
		if x.dir && y.dir {
			x.mtime = y.mtime
		}
		return inA && inB && x == y || !a.items[path.Dir(p)].dir || !b.items[path.Dir(p)].dir
	})
	var got []string
	for d, err := range h.Diff("/", before, after) {
		must(h.t, err)
		// Large files that came to the same bytes by different edits may count as different.
		large := d.Before != nil && d.After != nil && (d.Before.Form == namespace.Large || d.After.Form == namespace.Large)
		if large && a.items[d.Path] == b.items[d.Path] && d.Before.Data != d.After.Data {
			continue
		}
		got = append(got, d.Path)
	}
	if !slices.Equal(got, want) {
		h.t.Fatalf("diff: got %v, want %v", got, want)
	}
}
