package fsck

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/coppicefs/coppice/api"
	"github.com/coppicefs/coppice/internal/core/block"
	"github.com/coppicefs/coppice/internal/core/btree"
	"github.com/coppicefs/coppice/internal/core/catalog"
	"github.com/coppicefs/coppice/internal/core/counts"
	"github.com/coppicefs/coppice/internal/core/namespace"
	"github.com/coppicefs/coppice/internal/storage/stored"
)

// trail is a path, kept as a list since it may be very long. Nil is the root.
// It stops growing once it is longer than any path that can be reported.
type trail struct {
	parent *trail
	name   string
	length int // of the path
	depth  int // So many directories of it are on the walk's stack.
}

func trailOf(path string) *trail {
	return &trail{name: strings.TrimPrefix(path, "/"), length: len(path)}
}

func (t *trail) child(name string) *trail {
	if t == nil {
		return trailOf(name)
	}
	if t.length > api.MaxPath {
		return &trail{t.parent, t.name, t.length, t.depth + 1}
	}
	return &trail{t, name, t.length + 1 + len(name), t.depth + 1}
}

func (t *trail) String() string {
	var names []string
	for ; t != nil; t = t.parent {
		if t.name != "" {
			names = append(names, t.name)
		}
	}
	slices.Reverse(names)
	return "/" + strings.Join(names, "/")
}

// walk checks what one holder keeps.
type walk struct {
	*check
	ctx    context.Context
	holder string
	holds  func(catalog.Catalog) (bool, error)
}

// released ends a walk whose holder has gone, so that what it kept may have been collected.
type released struct{ *walk }

func (released) Error() string { return "the holder has gone" }

// judge reports err if it is damage, and returns it if it is anything else.
func (w *walk) judge(path string, err error) error {
	if !errors.Is(err, api.Code_CORRUPT) {
		return err
	}
	damage := describe(w.holder, path, err)
	b, err := w.latestCatalog(w.ctx)
	if err != nil {
		return err
	}
	if held, err := w.holds(b); err != nil {
		return err
	} else if !held {
		return released{w}
	}
	w.damaged.Add(1)
	if damage.GetSpared() {
		w.spared.Add(1)
	}
	w.send(&api.CheckReport{Report: &api.CheckReport_Damage{Damage: damage}})
	return nil
}

// describe turns an error that is CORRUPT into a finding.
func describe(holder, path string, err error) *api.Damage {
	damage := &api.Damage{Holder: holder, Path: path[:min(len(path), api.MaxPath)], Detail: api.AsError(err).GetDetail()}
	damage.Object, damage.Missing = stored.Blamed(err), isLost(err)
	if failed, ok := errors.AsType[blockError](err); ok {
		damage.Block = failed.ref.Append(nil)
		damage.Offset = failed.at.offset
		damage.ObjectSize = failed.at.size
	}
	_, damage.Spared = errors.AsType[sparedError](err)
	if damage.GetSpared() {
		damage.Detail += "; another copy is good"
	}
	return damage
}

func (w *walk) complain(at *trail, format string, args ...any) error {
	return w.judge(at.String(), damaged(format, args...))
}

// once returns what inspect finds, unless some walk has been there or is there now.
func (w *walk) once(seen *otter.Cache[identity, summary], id identity, at *trail, inspect func() (summary, error)) (summary, error) {
	for {
		s, err := seen.Get(w.ctx, id, otter.LoaderFunc[identity, summary](func(context.Context, identity) (summary, error) {
			s, err := inspect()
			if errors.Is(err, api.Code_CORRUPT) {
				return summary{unknown: true}, w.judge(at.String(), err)
			}
			return s, err
		}))
		if r, ok := errors.AsType[released](err); !ok || r.walk == w {
			return s, err
		}
	}
}

// root is entry, for one that no node holds.
func (w *walk) root(at *trail, e *namespace.Entry, limit uint64) error {
	var roots counts.References
	roots.AddEntry(e)
	w.taker.Roots(roots)
	return w.entry(at, e, limit)
}

// entry checks a checkpointed entry, and all beneath it. Limit is the highest pack number that it may refer to.
func (w *walk) entry(at *trail, e *namespace.Entry, limit uint64) error {
	if ref := e.Children.Ref(); ref != nil && ref.Pack.Number > limit || e.Body != nil && e.Body.Pack.Number > limit {
		return w.complain(at, "it refers to a pack that is newer than its own")
	}
	if !e.IsDir() {
		return w.file(at, e, limit)
	}
	var s summary
	if ref := e.Children.Ref(); ref != nil {
		if at != nil && at.depth >= stackDepth {
			w.putOff(at, e, limit)
			return nil
		}
		var err error
		if s, err = w.node(at, ref, span{}); err != nil {
			return err
		}
	}
	switch claimed := (namespace.Totals{Bytes: e.Size, Files: e.Files, Dirs: e.Dirs, Open: e.Open}); {
	case !s.unknown && s.Totals != claimed:
		return w.complain(at, "its totals are %+v, and it holds %+v", claimed, s.Totals)
	case s.changed > e.Changed:
		return w.complain(at, "it is stamped with version %d, and something in it changed in %d", e.Changed, s.changed)
	}
	return nil
}

// span is the names that a node may hold: from one, up to another unless that
// is empty. If its parent has fingerprints of them, it holds just those.
type span struct{ from, to, fingerprints string }

// of returns the span of a child of n, given that of n.
func (s span) of(n btree.Node[*namespace.Entry], child int) span {
	if child > 0 && child < len(n.Keys) {
		s.from = n.Keys[child].Text
	}
	if child+1 < len(n.Keys) {
		s.to = n.Keys[child+1].Text
	}
	if n.Fingerprints != nil {
		s.fingerprints = n.Fingerprints[child]
	}
	return s
}

func (s span) holds(keys []btree.Key) bool {
	return keys[0].Text >= s.from && (s.to == "" || keys[len(keys)-1].Text < s.to) && (s.fingerprints == "" || s.fingerprints == btree.Fingerprints(keys))
}

func (w *walk) node(dir *trail, ref *block.Ref, names span) (summary, error) {
	id := identity{pack: ref.Pack, offset: ref.Offset}
	if s, ok := w.memory.landmarks.GetIfPresent(id); ok {
		return s, nil
	}
	return w.once(w.memory.nodes, id, dir, func() (summary, error) {
		if has, err := w.taker.HasBlock(ref); has || err != nil {
			return summary{unknown: true}, err
		}
		s, err := w.readNode(dir, ref, names)
		if err == nil {
			w.pass(id, s)
		}
		return s, err
	})
}

func (w *walk) readNode(dir *trail, ref *block.Ref, names span) (summary, error) {
	n, err := namespace.NewReader(source{w.check, w.ctx}).Root(btree.At[*namespace.Entry](ref))
	if err != nil {
		return summary{}, err
	}
	w.nodes.Add(1)
	if len(n.Children) > 0 {
		return w.inner(dir, ref, n, names)
	}
	if !names.holds(n.Keys) {
		return summary{}, ref.Corrupt("it holds names that a lookup would seek elsewhere")
	}
	return w.leaf(dir, ref, n)
}

func (w *walk) inner(dir *trail, ref *block.Ref, n btree.Node[*namespace.Entry], names span) (sum summary, err error) {
	parts, t := make([]summary, len(n.Children)), w.tasks()
	for i, child := range n.Children {
		t.start(func() (err error) {
			if child.Ref().Pack.Number > ref.Pack.Number {
				return ref.Corrupt("it refers to a pack that is newer than its own")
			}
			parts[i], err = w.node(dir, child.Ref(), names.of(n, i))
			return err
		})
	}
	if err := t.wait(); err != nil {
		return sum, err
	}
	for i, part := range parts {
		if !part.unknown && part.Open != n.Children[i].Count() {
			return sum, ref.Corrupt("it miscounts the open files beneath a child")
		}
		if sum.add(part); !sum.unknown && part.height != parts[0].height {
			return sum, ref.Corrupt("its children differ in height")
		}
	}
	sum.height = parts[0].height + 1
	return sum, nil
}

func (w *walk) leaf(dir *trail, ref *block.Ref, n btree.Node[*namespace.Entry]) (sum summary, err error) {
	t := w.tasks()
	for i, e := range n.Values {
		sum.add(summary{Totals: e.Totals(), changed: e.Changed})
		inspect := func() error {
			if api.CheckName(n.Keys[i].Text) != nil {
				return w.complain(dir, "it holds an entry named %.255q", n.Keys[i].Text)
			}
			return w.entry(dir.child(n.Keys[i].Text), e, ref.Pack.Number)
		}
		if e.Children.Empty() && e.Body == nil && e.Form != namespace.Large && w.HeadForeign == nil {
			_ = t.fail(inspect()) // there is nothing to wait for
		} else {
			t.start(inspect)
		}
	}
	return sum, t.wait()
}
