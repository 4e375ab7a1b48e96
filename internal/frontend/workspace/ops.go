//go:build linux

package workspace

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/coppicefs/coppice/api"
)

const editsPerPatch = 4096

func decimal[N int | uint32 | uint64](n N) []byte { return strconv.AppendUint(nil, uint64(n), 10) }

// idAttr returns the value of an attribute for an owner or a group. An empty one removes it.
func idAttr(id uint32) []byte {
	if id == noID {
		return []byte{}
	}
	return decimal(id)
}

// metadata returns all of n's, as a mount would store it.
func (n *node) metadata() *api.Metadata {
	attrs := map[string][]byte{api.UIDAttr: idAttr(n.uid), api.GIDAttr: idAttr(n.gid)}
	if !n.isDir() && !n.is(unix.S_IFREG) && !n.is(unix.S_IFLNK) {
		attrs[api.TypeAttr], attrs[api.RdevAttr] = decimal(n.mode&unix.S_IFMT), decimal(n.rdev)
	}
	for name, value := range n.xattrs {
		if isUsersXattr(name) {
			attrs[api.XattrPrefix+name] = []byte(api.XattrLead + value)
		}
	}
	for name, value := range n.former.GetAttrs() { // A file keeps the attributes that no mount shows.
		if n.rewrites() && !strings.HasPrefix(name, "posix.") && !strings.HasPrefix(name, api.ContentAttr) {
			attrs[name] = value
		}
	}
	return &api.Metadata{Mode: new(n.mode & 0o7777), MtimeNs: &n.mtime, Attrs: attrs}
}

// changesTo returns what of n's metadata differs from an entry's.
func (n *node) changesTo(e *api.Entry) *api.Metadata {
	m := n.metadata()
	for key := range e.GetAttrs() {
		if name, ok := strings.CutPrefix(key, api.XattrPrefix); ok && isUsersXattr(name) && m.Attrs[key] == nil {
			m.Attrs[key] = []byte{}
		}
	}
	for key, value := range m.Attrs {
		old := e.GetAttrs()[key]
		if len(value) > 0 && (key == api.UIDAttr || key == api.GIDAttr) {
			old = decimal(ownerOf(e, key))
		}
		if bytes.Equal(old, value) {
			delete(m.Attrs, key)
		}
	}
	if m.GetMode() == e.GetMode() {
		m.Mode = nil
	}
	if n.mtime == e.GetMtimeNs() {
		m.MtimeNs = nil
	}
	return m
}

// create returns the operations that make a new entry, without the nodes that are in it.
func (w *work) create(n *node, base *api.Ref, path string, replace bool) ([]*api.Op, error) {
	if n.clones != "" {
		return w.cloneSeen(n, base, path, replace), nil
	}
	if n.isDir() {
		return []*api.Op{{Base: base, Op: &api.Op_Mkdir{Mkdir: &api.Mkdir{Path: path, Metadata: n.metadata()}}}}, nil
	}
	put := &api.Put{Path: path, Replace: replace, Metadata: n.metadata()}
	ops := []*api.Op{{Base: base, Op: &api.Op_Put{Put: put}}}
	switch {
	case n.isLarge():
		for edits := range slices.Chunk(n.edits, editsPerPatch) {
			patch := &api.Patch{Path: path, Edits: edits, Metadata: &api.Metadata{MtimeNs: &n.mtime}}
			ops = append(ops, &api.Op{Base: base, Op: &api.Op_Patch{Patch: patch}})
		}
	case n.is(unix.S_IFREG):
		data, err := layerFS{}.ReadFile(w.upper() + n.path)
		if err != nil {
			return nil, err
		}
		put.Content = &api.Put_Data{Data: data}
	case n.is(unix.S_IFLNK):
		target, err := os.Readlink(w.upper() + n.path)
		if err != nil {
			return nil, err
		}
		put.Content = &api.Put_Target{Target: target}
	}
	if w.isPart(n) {
		save := &api.Save{Writer: w.Name, Number: 1, Stage: api.Save_FINISHED, Partial: true}
		ops = append(ops, &api.Op{Base: base, Op: &api.Op_Patch{Patch: &api.Patch{Path: path, Save: save}}})
	}
	return ops, nil
}

// cloneSeen is create for a clone of an entry of the task's version.
func (w *work) cloneSeen(n *node, base *api.Ref, path string, replace bool) []*api.Op {
	op := &api.Copy{
		From: api.Beneath(string(w.Path), n.clones), At: &api.At{Which: &api.At_Number{Number: w.Version}},
		To: path, Replace: replace, SameOwner: true,
	}
	ops := []*api.Op{{ToBase: base, Op: &api.Op_Copy{Copy: op}}}
	if n.is(unix.S_IFREG) { // Otherwise it is untouched.
		ops = append(ops, update(base, path, n.changesTo(n.source)))
	}
	for _, m := range n.modes {
		ops = append(ops, update(base, path+m.path, &api.Metadata{Mode: &m.mode}))
	}
	return ops
}

func update(base *api.Ref, path string, m *api.Metadata) *api.Op {
	return &api.Op{Base: base, Op: &api.Op_Update{Update: &api.Update{Path: path, Metadata: m}}}
}

func move(base *api.Ref, from, to string) *api.Op {
	return &api.Op{Base: base, ToBase: base, Op: &api.Op_Move{Move: &api.Move{From: from, To: to}}}
}

func clone(base *api.Ref, from, to string, replace bool) *api.Op {
	op := &api.Copy{From: from, To: to, Replace: replace, SameOwner: true}
	return &api.Op{Base: base, ToBase: base, Op: &api.Op_Copy{Copy: op}}
}

func guard(base *api.Ref, path string, seen uint64, unchanged bool) *api.Op {
	return &api.Op{Base: base, Op: &api.Op_Guard{Guard: &api.Guard{Path: path, Seen: seen, Unchanged: unchanged}}}
}

// removeAll sends an entry to the trash, if it is unchanged since a version. With 0 it does so in any case.
func removeAll(base *api.Ref, path string, seen uint64) *api.Op {
	op := &api.Remove{Path: path, Recursive: true, Seen: seen, Force: seen == 0}
	return &api.Op{Base: base, Op: &api.Op_Remove{Remove: op}}
}

// erase removes a file or an empty directory of the stage.
func erase(base *api.Ref, path string) *api.Op {
	return &api.Op{Base: base, Op: &api.Op_Remove{Remove: &api.Remove{Path: path, SkipTrash: true}}}
}

// batch is the operations of one write.
type batch struct {
	ops                   []*api.Op
	bytes, patches, edits int
}

func (b *batch) add(ops ...*api.Op) {
	for _, op := range ops {
		b.ops = append(b.ops, op)
		b.bytes += proto.Size(op) + 8
		if patch := op.GetPatch(); patch != nil {
			b.patches++
			b.edits += len(patch.GetEdits())
		}
	}
}

// within reports whether b is within a fraction of the limits on a write. It leaves room for a base's path to grow.
func (b *batch) within(maxOps, divisor int) bool {
	return len(b.ops) <= maxOps/divisor && b.bytes <= api.MaxWrite*7/8/divisor &&
		b.patches <= api.MaxPatches/divisor && b.edits <= api.MaxEdits/divisor
}
